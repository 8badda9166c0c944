package io.sunlog.simulator.campaign;

import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.model.support.ReplicaSets;
import io.sunlog.core.state.context.ProtocolEvent;
import io.sunlog.simulator.cluster.ObservedEvent;
import io.sunlog.simulator.cluster.SimulatedCluster;
import io.sunlog.simulator.cluster.SimulatedReplica;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/**
 * Injects faults at random times, and right after protocol events. Each run uses a random subset of
 * the faults, because one kind often hides the states that another needs.
 */
final class FaultInjector {
  private final SimulatedCluster cluster;
  private final RandomChoices choices;
  private final int replicaCount;
  private final List<IntConsumer> faults = new ArrayList<>();
  private final Map<ProtocolEvent, Double> triggerProbabilities =
      new EnumMap<>(ProtocolEvent.class);
  private final int meanGapMillis;
  private final FaultScheduler scheduler;
  private final NetworkFaults network;
  private final MachineFaults machines;
  private final ClockFaults clocks;

  FaultInjector(SimulatedCluster cluster, RandomChoices choices, FaultProfile profile) {
    this.cluster = cluster;
    this.choices = choices;
    replicaCount = cluster.getReplicas().size();
    meanGapMillis = choices.drawLogUniform(400, 3000);
    scheduler = new FaultScheduler(cluster, choices);
    network = new NetworkFaults(cluster, choices, scheduler);
    machines = new MachineFaults(cluster, choices, profile, scheduler);
    clocks =
        new ClockFaults(cluster, choices, scheduler, network, profile != FaultProfile.STALE_READS);
    if (profile == FaultProfile.ROLLBACKS) {
      faults.addAll(listRollbackFaults());
    } else {
      List<IntConsumer> allFaults = listFaults();
      double share = choices.drawInteger(2, 10) / 10.0;
      allFaults.stream().filter(_ -> choices.drawBoolean(share)).forEach(faults::add);
      faults.add(choices.drawElement(allFaults));
    }
    for (ProtocolEvent event : ProtocolEvent.values()) {
      boolean frequent =
          event == ProtocolEvent.ROUTE_CHANGED
              || event == ProtocolEvent.FAST_VOTE_CAST
              || event == ProtocolEvent.SNAPSHOT_SAVED
              || event == ProtocolEvent.GRANT_APPENDED
              || event == ProtocolEvent.GRANT_RELEASED;
      triggerProbabilities.put(
          event,
          choices.drawBoolean(0.5) ? 0 : frequent ? 0.02 : 1.0 / choices.drawLogUniform(2, 12));
    }
  }

  void startFaults() {
    if (choices.drawBoolean(0.4)) {
      IntStream.range(0, replicaCount).forEach(clocks::changeClockRate);
    }
    cluster.addEventListener(this::handleEvent);
    scheduleNextFault();
    machines.superviseReplicas();
  }

  /** Cancels all future faults and repairs. The present faults stay, and drains end. */
  void stopFaults() {
    scheduler.stopActions();
    machines.endDrains();
  }

  private List<IntConsumer> listFaults() {
    return List.of(
        target -> machines.stopReplica(target, SimulatedReplica::killProcess),
        target -> machines.stopReplica(target, SimulatedReplica::losePower),
        target -> cluster.getReplica(target).restartProcess(),
        machines::toggleLeases,
        machines::drainReplica,
        machines::losePowerTogether,
        target ->
            cluster
                .getReplica(target)
                .crashDuringDiskOperation(choices.drawIndex(12), choices.drawBoolean(0.8)),
        target -> cluster.getReplica(target).failSync(choices.drawIndex(6)),
        target ->
            machines.applyTemporarily(
                target, SimulatedReplica::pauseProcess, SimulatedReplica::resumeProcess),
        target ->
            machines.applyTemporarily(
                target, SimulatedReplica::hangDisk, SimulatedReplica::repairDiskSpeed),
        target ->
            machines.applyTemporarily(
                target,
                replica -> replica.slowDisk(choices.drawDuration(30, 1000)),
                SimulatedReplica::repairDiskSpeed),
        target -> machines.loseDisk(target, SimulatedReplica::wipeDisk),
        target -> machines.loseDisk(target, machines::corruptDisk),
        machines::rollBackDisk,
        target -> network.partitionNetwork(ReplicaSets.of(target)),
        target ->
            network.partitionNetwork(
                ReplicaSets.of(target) | choices.drawReplicaSet(replicaCount, 0.3)),
        network::cutRandomLinks,
        network::partitionLaggingReplica,
        network::delayLinks,
        network::resetConnections,
        network::blockMessages,
        network::capBandwidth,
        machines::throttleReplica,
        _ -> network.addNoise(),
        new RandomOperator(cluster, choices, scheduler)::sendRequests,
        clocks::changeClockRate,
        clocks::stepClocks,
        clocks::suspendReplica,
        clocks::suspendRegion,
        clocks::suspendAtLeaseMessage);
  }

  private List<IntConsumer> listRollbackFaults() {
    return List.of(
        target -> machines.stopReplica(target, SimulatedReplica::killProcess),
        target -> machines.stopReplica(target, SimulatedReplica::losePower),
        machines::drainReplica,
        machines::losePowerTogether,
        target ->
            machines.applyTemporarily(
                target, SimulatedReplica::pauseProcess, SimulatedReplica::resumeProcess),
        machines::rollBackDisk,
        machines::rollBackDisk,
        machines::rollBackDisk,
        machines::rollBackDisk,
        target -> network.partitionNetwork(ReplicaSets.of(target)),
        target ->
            network.partitionNetwork(
                ReplicaSets.of(target) | choices.drawReplicaSet(replicaCount, 0.3)),
        network::resetConnections,
        network::cutRandomLinks);
  }

  private void scheduleNextFault() {
    scheduler.scheduleAction(
        Duration.ofMillis(choices.drawIndex(2 * meanGapMillis)),
        () -> {
          injectFault(drawTarget());
          scheduleNextFault();
        });
  }

  /** Prefers the leader and the grants' witnesses, the holders most. */
  private int drawTarget() {
    int leader = cluster.findLeader();
    if (leader == Membership.NO_REPLICA) {
      return choices.drawIndex(replicaCount);
    }
    if (choices.drawBoolean(0.4)) {
      return leader;
    }
    List<Integer> targets =
        choices.drawBoolean(0.6) ? cluster.getHolders(leader) : cluster.getWitnesses(leader);
    return targets.isEmpty() || choices.drawBoolean(0.4)
        ? choices.drawIndex(replicaCount)
        : choices.drawElement(targets);
  }

  /** Aims at the replica that reported {@code event}, at its handoff target, or at any replica. */
  private void handleEvent(ObservedEvent event) {
    SimulatedReplica reporter = cluster.getReplica(event.replica());
    if (scheduler.isStopped()
        || !choices.drawBoolean(triggerProbabilities.getOrDefault(event.kind(), 0.0))) {
      return;
    }
    if (event.kind() == ProtocolEvent.QUORUM_CHANGE_APPENDED && choices.drawBoolean(0.5)) {
      network.partitionLaggingReplica(choices.drawIndex(replicaCount));
      return;
    }
    int handoffTarget =
        reporter.isRunning() ? reporter.getStatus().handoffTarget() : Membership.NO_REPLICA;
    int other =
        handoffTarget == Membership.NO_REPLICA ? choices.drawIndex(replicaCount) : handoffTarget;
    int target = choices.drawBoolean(0.6) ? event.replica() : other;
    scheduler.scheduleAction(
        choices.drawBoolean(0.4) ? Duration.ZERO : choices.drawDuration(1, 300),
        () -> injectFault(target));
  }

  private void injectFault(int target) {
    choices.drawElement(faults).accept(target);
  }
}
