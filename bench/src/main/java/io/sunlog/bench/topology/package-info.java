/** Topology files, and the strict YAML reader that also reads workload files. */
@NullMarked
package io.sunlog.bench.topology;

import org.jspecify.annotations.NullMarked;
