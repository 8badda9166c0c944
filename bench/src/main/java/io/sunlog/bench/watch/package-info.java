/** Watchers of a seat stream during a benchmark: their delay, and their final seat maps. */
@NullMarked
package io.sunlog.bench.watch;

import org.jspecify.annotations.NullMarked;
