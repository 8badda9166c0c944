/** Heartbeats, and what they tell of each peer. */
@NullMarked
package io.sunlog.core.peer;

import org.jspecify.annotations.NullMarked;
