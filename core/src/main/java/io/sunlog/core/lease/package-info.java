/** Term leases and regional leases: the only rules whose safety depends on clocks. */
@NullMarked
package io.sunlog.core.lease;

import org.jspecify.annotations.NullMarked;
