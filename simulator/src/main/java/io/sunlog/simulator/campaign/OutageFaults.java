package io.sunlog.simulator.campaign;

import io.sunlog.core.model.message.Lane;
import io.sunlog.simulator.cluster.Envelope;
import io.sunlog.simulator.cluster.ProcessThrottle;
import io.sunlog.simulator.cluster.SimulatedCluster;
import io.sunlog.simulator.cluster.SimulatedNetwork;
import io.sunlog.simulator.cluster.SimulatedReplica;
import java.time.Duration;
import java.util.List;

/** The faults that {@link FaultProfile#OUTAGES} adds to the resumption phase. */
final class OutageFaults {
  private final SimulatedCluster cluster;
  private final SimulatedNetwork network;
  private final RandomChoices choices;
  private boolean stopped;

  OutageFaults(SimulatedCluster cluster, RandomChoices choices) {
    this.cluster = cluster;
    this.choices = choices;
    network = cluster.getNetwork();
  }

  /** Adds one to three faults to {@code replica}, which is outside the quorum. */
  void degradeReplica(SimulatedReplica replica) {
    for (int count = choices.drawLogUniform(1, 3); count > 0; count--) {
      addFault(replica);
    }
  }

  /** Restarts some members of {@code quorum}, or all, and slows a disk. They stay connected. */
  void disturbQuorum(List<SimulatedReplica> quorum) {
    if (choices.drawBoolean(0.6)) {
      SimulatedReplica first = choices.drawElement(quorum);
      double probability = choices.drawElement(List.of(0.0, 0.0, 0.3, 1.0));
      for (SimulatedReplica replica : quorum) {
        if (replica.equals(first) || choices.drawBoolean(probability)) {
          restartReplica(replica);
        }
      }
    }
    if (choices.drawBoolean(0.3)) {
      choices.drawElement(quorum).slowDisk(choices.drawDuration(50, 300));
    }
  }

  /** Ends the recurring faults. The caller repairs the links and disks. */
  void stopFaults() {
    stopped = true;
  }

  private void addFault(SimulatedReplica replica) {
    int index = replica.getIndex();
    switch (choices.drawIndex(10)) {
      case 0 -> network.dropMessages(envelope -> envelope.sender() == index && isLogLane(envelope));
      case 1 ->
          network.dropMessages(envelope -> envelope.recipient() == index && isLogLane(envelope));
      case 2 -> network.dropLargeMessages(index, choices.drawInteger(1000, 1500));
      case 3 -> network.limitUplink(index, choices.drawLogUniform(100_000, 1_000_000));
      case 4 -> network.limitDownlink(index, choices.drawLogUniform(100_000, 1_000_000));
      case 5 -> replica.slowDisk(choices.drawDuration(100, 5000));
      case 6 -> replica.hangDisk();
      case 7 ->
          new ProcessThrottle(
                  cluster,
                  index,
                  choices.drawDuration(100, 3000),
                  choices.drawDuration(10, 2000),
                  () -> !stopped)
              .startStalls();
      case 8 -> repeatAction(choices.drawDuration(500, 5000), () -> restartReplica(replica));
      default -> repeatAction(choices.drawDuration(300, 3000), () -> redrawLinks(index));
    }
  }

  private void restartReplica(SimulatedReplica replica) {
    if (choices.drawBoolean(0.3)) {
      replica.losePower();
    }
    replica.restartProcess();
  }

  /** Cuts none, about half or all of the links of {@code replica}, and heals the others. */
  private void redrawLinks(int replica) {
    double probability = choices.drawInteger(0, 2) / 2.0;
    for (int peer = 0; peer < cluster.getReplicas().size(); peer++) {
      if (peer != replica && choices.drawBoolean(probability)) {
        network.cutLink(replica, peer);
      } else {
        network.healLink(replica, peer);
      }
    }
  }

  private void repeatAction(Duration interval, Runnable action) {
    cluster.scheduleAction(
        interval,
        () -> {
          if (!stopped) {
            action.run();
            repeatAction(interval, action);
          }
        });
  }

  private static boolean isLogLane(Envelope envelope) {
    return envelope.message().getLane() != Lane.CONTROL;
  }
}
