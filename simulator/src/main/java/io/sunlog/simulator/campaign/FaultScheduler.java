package io.sunlog.simulator.campaign;

import io.sunlog.simulator.cluster.SimulatedCluster;
import java.time.Duration;

/** Schedules a run's faults and repairs, and cancels them all when the fault phase ends. */
final class FaultScheduler {
  private final SimulatedCluster cluster;
  private final RandomChoices choices;
  private final int maxDurationMillis;
  private boolean stopped;

  FaultScheduler(SimulatedCluster cluster, RandomChoices choices) {
    this.cluster = cluster;
    this.choices = choices;
    maxDurationMillis = choices.drawLogUniform(1500, 8000);
  }

  void scheduleAction(Duration delay, Runnable action) {
    cluster.scheduleAction(
        delay,
        () -> {
          if (!stopped) {
            action.run();
          }
        });
  }

  Duration drawFaultDuration() {
    return choices.drawDuration(choices.drawBoolean(0.3) ? 10 : 700, maxDurationMillis);
  }

  void stopActions() {
    stopped = true;
  }

  boolean isStopped() {
    return stopped;
  }
}
