/** Measurements for monitoring. The protocol does not depend on them. */
@NullMarked
package io.sunlog.core.metrics;

import org.jspecify.annotations.NullMarked;
