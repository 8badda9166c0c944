/** A replica's log and term, and the writes that make them durable. */
@NullMarked
package io.sunlog.core.state;

import org.jspecify.annotations.NullMarked;
