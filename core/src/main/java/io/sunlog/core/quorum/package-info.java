/** Membership and quorum arithmetic. */
@NullMarked
package io.sunlog.core.quorum;

import org.jspecify.annotations.NullMarked;
