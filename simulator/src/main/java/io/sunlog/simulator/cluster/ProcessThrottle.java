package io.sunlog.simulator.cluster;

import java.time.Duration;
import java.util.function.BooleanSupplier;

/**
 * Starves a replica of CPU: pauses its process for {@code stall} after each {@code run}, for as
 * long as {@code isActive} holds.
 */
public record ProcessThrottle(
    SimulatedCluster cluster, int replica, Duration stall, Duration run, BooleanSupplier isActive) {
  /** Starts the first stall now. A stall is skipped while another fault pauses the process. */
  public void startStalls() {
    if (!isActive.getAsBoolean()) {
      return;
    }
    SimulatedReplica target = cluster.getReplica(replica);
    if (!target.isPaused()) {
      target.pauseProcess();
      cluster.scheduleAction(stall, target::resumeProcess);
    }
    cluster.scheduleAction(stall.plus(run), this::startStalls);
  }
}
