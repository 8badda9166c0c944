/** Linearizable reads: rounds of probes, and the waits after them. */
@NullMarked
package io.sunlog.core.read;

import org.jspecify.annotations.NullMarked;
