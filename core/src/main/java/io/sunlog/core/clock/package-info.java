/** A replica's clocks, and the tokens that relate a caller's clock to them. */
@NullMarked
package io.sunlog.core.clock;

import org.jspecify.annotations.NullMarked;
