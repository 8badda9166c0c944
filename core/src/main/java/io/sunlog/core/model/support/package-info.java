/** Limits, timeouts, versions and invariant checks. */
@NullMarked
package io.sunlog.core.model.support;

import org.jspecify.annotations.NullMarked;
