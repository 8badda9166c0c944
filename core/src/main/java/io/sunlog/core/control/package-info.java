/** Collects the controller's observations, and asks it for plans. */
@NullMarked
package io.sunlog.core.control;

import org.jspecify.annotations.NullMarked;
