/** Batching, admitting, routing and resending callers' requests. */
@NullMarked
package io.sunlog.core.gateway;

import org.jspecify.annotations.NullMarked;
