/** Invariant checks and sets of replicas. */
@NullMarked
package io.sunlog.core.support;

import org.jspecify.annotations.NullMarked;
