package io.sunlog.simulator.campaign;

import io.sunlog.core.model.clock.ReplicaTime;
import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.model.support.ReplicaSets;
import io.sunlog.core.tuning.LeaseMode;
import io.sunlog.simulator.cluster.SimulatedCluster;
import io.sunlog.simulator.cluster.SimulatedReplica;
import io.sunlog.simulator.invariant.MachineClock;
import java.time.Duration;
import java.util.List;

/** The faults of the replicas' clocks. */
final class ClockFaults {
  /** The largest correction that chrony makes by default. */
  private static final double MAX_SLEW = 1.0 / 12;

  /** A pause between such a message and the next step tests when a lease's clock is read. */
  private static final List<Class<? extends Message>> LEASE_MESSAGE_TYPES =
      List.of(
          Message.Heartbeat.class,
          Message.HeartbeatReply.class,
          Message.ProbeReply.class,
          Message.GrantProbe.class,
          Message.GrantConfirmation.class,
          Message.RegionalRead.class,
          Message.RegionalReply.class,
          Message.ReleaseRequest.class,
          Message.Propose.class);

  private final SimulatedCluster cluster;
  private final RandomChoices choices;
  private final FaultScheduler scheduler;
  private final NetworkFaults networkFaults;
  private final int replicaCount;
  private final boolean stopsClocks;

  ClockFaults(
      SimulatedCluster cluster,
      RandomChoices choices,
      FaultScheduler scheduler,
      NetworkFaults networkFaults,
      boolean stopsClocks) {
    this.stopsClocks = stopsClocks;
    this.cluster = cluster;
    this.choices = choices;
    this.scheduler = scheduler;
    this.networkFaults = networkFaults;
    replicaCount = cluster.getReplicas().size();
  }

  /** Prefers the two extremes. */
  static double drawClockRate(RandomChoices choices) {
    if (choices.drawBoolean(0.7)) {
      return choices.drawBoolean(0.5) ? MachineClock.MIN_RATE : MachineClock.MAX_RATE;
    }
    return choices.random().nextDouble(MachineClock.MIN_RATE, MachineClock.MAX_RATE);
  }

  void changeClockRate(int target) {
    cluster.getReplica(target).setClockRate(drawClockRate(choices));
    cluster.getReplica(target).slewBootClock(1 + choices.drawInteger(-1, 1) * MAX_SLEW);
  }

  /** A step of the raw clock that the capped clock counts would add to the error of its rate. */
  void stepClocks(int target) {
    int targets =
        ReplicaSets.of(target)
            | choices.drawReplicaSet(replicaCount, choices.drawBoolean(0.3) ? 0.9 : 0);
    for (SimulatedReplica replica : getReplicas(targets)) {
      Duration step = choices.drawDuration(10, 600_000);
      boolean stepsRawClock =
          step.toNanos() > ReplicaTime.MAX_STEP_NANOS && choices.drawBoolean(0.6);
      replica.stepClocks(step, stepsRawClock ? step : Duration.ZERO);
      replica.stepStorageClock(Duration.ofDays(stepsRawClock ? 8 : -8));
    }
  }

  /** The replica often resumes in a minority that cannot tell it what it has missed. */
  void suspendReplica(int target) {
    suspendReplicas(ReplicaSets.of(target), scheduler.drawFaultDuration());
    if (choices.drawBoolean(0.6)) {
      networkFaults.partitionNetwork(
          ReplicaSets.of(target)
              | (choices.drawBoolean(0.7)
                  ? ReplicaSets.of(choices.drawIndex(replicaCount))
                  : ReplicaSets.EMPTY));
    }
  }

  /** Suspends the region of {@code target}, and any number of other replicas. */
  void suspendRegion(int target) {
    Membership membership = cluster.getMembership();
    int targets =
        choices.drawReplicaSet(replicaCount, choices.drawElement(List.of(0.0, 0.0, 0.2, 0.9)));
    for (int replica = 0; replica < replicaCount; replica++) {
      if (membership.getRegion(replica).equals(membership.getRegion(target))) {
        targets |= ReplicaSets.of(replica);
      }
    }
    suspendReplicas(targets, choices.drawDuration(300, 3000));
    if (choices.drawBoolean(0.8)) {
      networkFaults.partitionNetwork(targets);
    }
  }

  /** Suspends {@code target} just before it handles the next message of a random type. */
  void suspendAtLeaseMessage(int target) {
    Class<? extends Message> type = choices.drawElement(LEASE_MESSAGE_TYPES);
    cluster
        .getNetwork()
        .runBeforeNextMessage(
            envelope -> envelope.recipient() == target && type.isInstance(envelope.message()),
            () -> {
              if (scheduler.isStopped()) {
                return;
              }
              if (choices.drawBoolean(0.7)) {
                suspendReplica(target);
              } else {
                suspendRegion(target);
              }
            });
  }

  private void suspendReplicas(int targets, Duration duration) {
    boolean stopsAllClocks = choices.drawBoolean(0.8) && stopsClocks;
    for (SimulatedReplica replica : getReplicas(targets)) {
      if (stopsAllClocks && mayFreeze(replica)) {
        replica.freezeMachine();
      } else if (choices.drawBoolean(0.5)) {
        replica.suspendMachine();
      } else {
        replica.pauseProcess();
      }
      scheduler.scheduleAction(duration, replica::resumeProcess);
    }
  }

  /** {@link LeaseMode#ALWAYS} tolerates only one unreliable clock at a time. */
  private boolean mayFreeze(SimulatedReplica target) {
    return cluster.getConfiguredPolicy().leaseMode() != LeaseMode.ALWAYS
        || cluster.getReplicas().stream()
            .allMatch(replica -> replica.equals(target) || replica.isClockReliable());
  }

  private List<SimulatedReplica> getReplicas(int replicaSet) {
    return cluster.getReplicas().stream()
        .filter(replica -> ReplicaSets.contains(replicaSet, replica.getIndex()))
        .toList();
  }
}
