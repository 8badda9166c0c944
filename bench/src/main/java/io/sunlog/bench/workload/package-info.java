/** Workload files and the schedule that they describe. */
@NullMarked
package io.sunlog.bench.workload;

import org.jspecify.annotations.NullMarked;
