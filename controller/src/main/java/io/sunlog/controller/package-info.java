/** Chooses the leader, the quorum sizes and the read strategies from measurements. */
@NullMarked
package io.sunlog.controller;

import org.jspecify.annotations.NullMarked;
