/** Latency distributions and write gaps recorded during a run. */
@NullMarked
package io.sunlog.bench.statistics;

import org.jspecify.annotations.NullMarked;
