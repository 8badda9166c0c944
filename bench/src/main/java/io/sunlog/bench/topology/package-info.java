/** Topology files. */
@NullMarked
package io.sunlog.bench.topology;

import org.jspecify.annotations.NullMarked;
