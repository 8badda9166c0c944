/** The ticketing state machine. */
@NullMarked
package io.sunlog.inventory;

import org.jspecify.annotations.NullMarked;
