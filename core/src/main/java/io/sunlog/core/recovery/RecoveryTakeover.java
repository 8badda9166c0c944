package io.sunlog.core.recovery;

import io.sunlog.core.apply.Applier;
import io.sunlog.core.context.ProtocolEvent;
import io.sunlog.core.context.ReplicaContext;
import io.sunlog.core.host.LocalState;
import io.sunlog.core.log.LogEntry;
import io.sunlog.core.log.LogPosition;
import io.sunlog.core.log.Payload;
import io.sunlog.core.message.VoterState;
import io.sunlog.core.peer.PeerTable;
import io.sunlog.core.snapshot.Snapshotter;
import io.sunlog.core.state.ReplicatedLog;

/**
 * Moves the winner of a recovery to a new index range, and then lets it lead.
 *
 * <p>It commits the entries that it keeps, applies a {@link Payload.Recovery} entry at the start of
 * the range, and saves a snapshot there, which every other replica must install. That is safe while
 * more than {@code f} replicas are flagged: any later election quorum includes one that has
 * rejoined after the snapshot, or else all replicas.
 */
public final class RecoveryTakeover {

  private enum Step {
    NONE,
    AWAITING_FLAGGED_PEERS,
    APPLYING_LOG,
    SAVING_SNAPSHOT
  }

  private final ReplicaContext context;
  private final LocalState local;
  private final ReplicatedLog log;
  private final Applier applier;
  private final Snapshotter snapshotter;
  private final RecoveryPlanner planner;
  private Step step = Step.NONE;
  private long term;
  private Runnable startLeadership = () -> {};

  public RecoveryTakeover(
      ReplicaContext context, LocalState local, Applier applier, Snapshotter snapshotter) {
    this.context = context;
    this.local = local;
    this.log = local.log();
    this.applier = applier;
    this.snapshotter = snapshotter;
    planner = new RecoveryPlanner(context, local, applier::getState);
  }

  public RecoveryPlanner getPlanner() {
    return planner;
  }

  /** Starts after this replica has won the current term. */
  public void startTakeover(Runnable startLeadership) {
    this.startLeadership = startLeadership;
    term = local.terms().getTerm();
    step = Step.AWAITING_FLAGGED_PEERS;
  }

  public boolean isInProgress() {
    return step != Step.NONE;
  }

  /** Takes the next step if the present one is complete. */
  public void advanceTakeover() {
    switch (step) {
      case NONE -> {}
      case AWAITING_FLAGGED_PEERS -> commitSurvivingLog();
      case APPLYING_LOG -> applyRecoveryEntry();
      case SAVING_SNAPSHOT -> restartLog();
    }
  }

  private void commitSurvivingLog() {
    int toleratedCount = context.getMembership().getToleratedFailures();
    if (local.terms().getTerm() != term
        || countReplicas(false) >= context.getReplicaCount() - toleratedCount) {
      step = Step.NONE;
    } else if (countReplicas(true) > toleratedCount) {
      long keptIndex = planner.getPlannedKeptIndex();
      context.reportEvent(
          ProtocolEvent.RECOVERY_STARTED, "keeps the log through index " + keptIndex);
      if (keptIndex < log.getLastIndex()) {
        log.truncateFrom(keptIndex + 1);
      }
      log.commitThrough(keptIndex);
      step = Step.APPLYING_LOG;
    }
  }

  /** A replica that is flagged in this generation cannot rejoin by an entry of an earlier one. */
  private int countReplicas(boolean flagged) {
    PeerTable peers = local.peers();
    return (local.metadata().isFlagged() == flagged ? 1 : 0)
        + peers.countPeers(
            peer ->
                peers.isConnected(
                    peer,
                    heartbeat ->
                        heartbeat.generation() == term
                            && (heartbeat.voterState() == VoterState.REJOIN_REQUIRED) == flagged));
  }

  private void applyRecoveryEntry() {
    if (local.terms().getTerm() != term) {
      step = Step.NONE;
    } else if (applier.getAppliedIndex() == log.getLastIndex()) {
      LogPosition last = log.getLastPosition();
      applier.applyRecoveryEntry(
          LogEntry.create(
                  planner.getPlannedStartIndex(),
                  term,
                  log.getLogTimeMillis(),
                  new Payload.Recovery(last.index()))
              .withWallTime(context.getWallTimeMillis()));
      snapshotter.requestSnapshot();
      step = Step.SAVING_SNAPSHOT;
    }
  }

  private void restartLog() {
    if (snapshotter.isSnapshotRequested()) {
      return;
    }
    step = Step.NONE;
    log.acceptSnapshot(applier.getState().getPrefix());
    if (local.terms().getTerm() == term) {
      context.reportEvent(ProtocolEvent.INDEX_RANGE_STARTED, "at index " + log.getLastIndex());
      startLeadership.run();
    }
  }

  /** Returns whether the log may be about to restart, so that no vote or entry may rest on it. */
  public boolean isReplacingLog() {
    return step == Step.SAVING_SNAPSHOT;
  }
}
