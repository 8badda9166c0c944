/** The capped clock, clock tokens and log time. */
@NullMarked
package io.sunlog.core.model.clock;

import org.jspecify.annotations.NullMarked;
