/** Production replicas on a simulated network, disks and clocks, for scripts and random runs. */
@NullMarked
package io.sunlog.simulator.cluster;

import org.jspecify.annotations.NullMarked;
