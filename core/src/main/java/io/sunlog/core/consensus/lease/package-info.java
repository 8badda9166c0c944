/** Term leases and regional grants. */
@NullMarked
package io.sunlog.core.consensus.lease;

import org.jspecify.annotations.NullMarked;
