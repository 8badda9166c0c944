/** Seeded random runs: topology, clients, faults and the final checks. */
@NullMarked
package io.sunlog.simulator.campaign;

import org.jspecify.annotations.NullMarked;
