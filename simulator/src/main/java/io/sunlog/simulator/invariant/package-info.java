/** Checks of the protocol's invariants, from the replicas' inputs and outputs alone. */
@NullMarked
package io.sunlog.simulator.invariant;

import org.jspecify.annotations.NullMarked;
