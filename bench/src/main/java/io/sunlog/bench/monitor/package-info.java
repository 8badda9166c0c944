/** Observation of the cluster during a run: status polling and the change feed. */
@NullMarked
package io.sunlog.bench.monitor;

import org.jspecify.annotations.NullMarked;
