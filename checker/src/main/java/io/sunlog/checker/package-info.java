/** The history checker, with its own model of the inventory. */
@NullMarked
package io.sunlog.checker;

import org.jspecify.annotations.NullMarked;
