/** Passing the leadership within a term, without an election. */
@NullMarked
package io.sunlog.core.handoff;

import org.jspecify.annotations.NullMarked;
