/** A replica's identity, options, meters and outputs. */
@NullMarked
package io.sunlog.core.state.context;

import org.jspecify.annotations.NullMarked;
