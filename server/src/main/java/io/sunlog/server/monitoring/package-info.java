/** Health checks and Prometheus metrics. */
@NullMarked
package io.sunlog.server.monitoring;

import org.jspecify.annotations.NullMarked;
