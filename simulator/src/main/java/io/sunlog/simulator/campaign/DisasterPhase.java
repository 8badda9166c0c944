package io.sunlog.simulator.campaign;

import io.sunlog.core.model.message.VoterState;
import io.sunlog.core.model.request.Request;
import io.sunlog.core.model.support.ReplicaSets;
import io.sunlog.core.state.context.ProtocolEvent;
import io.sunlog.simulator.cluster.Call;
import io.sunlog.simulator.cluster.ObservedEvent;
import io.sunlog.simulator.cluster.SimulatedCluster;
import io.sunlog.simulator.cluster.SimulatedReplica;
import io.sunlog.simulator.invariant.InvariantViolation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** Loses more than {@code f} disks under load, and confirms recoveries while replicas crash. */
final class DisasterPhase {
  private static final Set<ProtocolEvent> TRIGGERS =
      Set.of(
          ProtocolEvent.ELECTION_STARTED,
          ProtocolEvent.ELECTION_WON,
          ProtocolEvent.RECOVERY_STARTED,
          ProtocolEvent.INDEX_RANGE_STARTED,
          ProtocolEvent.SNAPSHOT_INSTALLED,
          ProtocolEvent.REJOINED);
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);
  private static final int MAX_POLL_COUNT = 90;

  private final SimulatedCluster cluster;
  private final RandomChoices choices;
  private int remainingCrashCount;
  private int crashCount;

  DisasterPhase(SimulatedCluster cluster, RandomChoices choices) {
    this.cluster = cluster;
    this.choices = choices;
  }

  /** Needs a cluster without faults, and leaves every replica a voter. */
  void loseDisksAndRecover() {
    cluster.acceptRecoveryLoss();
    List<SimulatedReplica> lostReplicas = new ArrayList<>(cluster.getReplicas());
    SimulatedReplica leader = lostReplicas.remove(cluster.awaitReady());
    // A surviving leader is deposed first, and its uncommitted entries are overwritten.
    boolean leaderSurvives = choices.drawBoolean(0.25);
    int followerCount =
        leaderSurvives
            ? choices.drawInteger(cluster.getMembership().getElectionQuorum(), lostReplicas.size())
            : choices.drawInteger(
                cluster.getMembership().getToleratedFailures(), lostReplicas.size() - 1);
    while (lostReplicas.size() > followerCount) {
      lostReplicas.remove(choices.drawIndex(lostReplicas.size()));
    }
    if (!leaderSurvives) {
      lostReplicas.add(leader);
    }
    cluster
        .getNetwork()
        .isolateReplicas(lostReplicas.stream().mapToInt(SimulatedReplica::getIndex).toArray());
    cluster.runFor(choices.drawDuration(10, leaderSurvives ? 5000 : 1500));
    acceptSurvivorsGaps(lostReplicas);
    lostReplicas.forEach(SimulatedReplica::wipeDisk);

    cluster.getNetwork().healAllLinks();
    remainingCrashCount = choices.drawIndex(4);
    cluster.addEventListener(this::crashAfterEvent);
    recoverCluster();
    remainingCrashCount = 0;
    cluster.getReplicas().forEach(SimulatedReplica::cancelDiskFaults);
  }

  /** A survivor that has just installed a snapshot lacks records that only the lost disks store. */
  private void acceptSurvivorsGaps(List<SimulatedReplica> lostReplicas) {
    int lostSet = ReplicaSets.EMPTY;
    long lastIndex = 0;
    for (SimulatedReplica replica : cluster.getReplicas()) {
      if (lostReplicas.contains(replica)) {
        lostSet |= ReplicaSets.of(replica.getIndex());
      } else if (replica.isRunning()) {
        lastIndex = Math.max(lastIndex, replica.getFeedCoverage().lastIndex());
      }
    }
    cluster.acceptFeedLoss(lostSet, lastIndex);
    cluster.acceptEvictionsUntilHeartbeat(lostSet);
  }

  /** Confirms whenever no request is pending. Only a crash may make a recovery need another. */
  private void recoverCluster() {
    Call confirmation = null;
    for (int poll = 0; poll < MAX_POLL_COUNT && !areAllVoters(); poll++) {
      boolean restarted = !cluster.getReplicas().stream().allMatch(SimulatedReplica::isRunning);
      cluster.getReplicas().forEach(SimulatedReplica::startProcess);
      if (confirmation == null || confirmation.isDone() || restarted) {
        confirmation =
            cluster.submitRequest(
                choices.drawIndex(cluster.getReplicas().size()), new Request.Recover(true));
      }
      cluster.runFor(POLL_INTERVAL);
    }
    int recoveryCount = cluster.getEvents(ProtocolEvent.RECOVERY_STARTED).size();
    if (recoveryCount > 1 + crashCount) {
      throw new InvariantViolation(
          InvariantViolation.Kind.LIVENESS,
          "%d recoveries were needed with %d crashes".formatted(recoveryCount, crashCount));
    }
  }

  private boolean areAllVoters() {
    return cluster.getReplicas().stream()
        .allMatch(
            replica -> replica.isRunning() && replica.getStatus().voterState() == VoterState.VOTER);
  }

  private void crashAfterEvent(ObservedEvent event) {
    if (remainingCrashCount == 0
        || !TRIGGERS.contains(event.kind())
        || !choices.drawBoolean(0.25)) {
      return;
    }
    remainingCrashCount--;
    crashCount++;
    SimulatedReplica target =
        choices.drawBoolean(0.7)
            ? cluster.getReplica(event.replica())
            : choices.drawElement(cluster.getReplicas());
    if (choices.drawBoolean(0.3)) {
      target.losePower();
    } else {
      target.crashDuringDiskOperation(choices.drawIndex(20), choices.drawBoolean(0.8));
    }
  }
}
