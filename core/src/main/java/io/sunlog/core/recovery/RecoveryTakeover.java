package io.sunlog.core.recovery;

import io.sunlog.core.execution.Applier;
import io.sunlog.core.execution.Snapshotter;
import io.sunlog.core.model.log.IndexRanges;
import io.sunlog.core.model.log.LogEntry;
import io.sunlog.core.model.log.Payload;
import io.sunlog.core.model.message.VoterState;
import io.sunlog.core.state.LocalState;
import io.sunlog.core.state.context.ProtocolEvent;
import io.sunlog.core.state.context.ReplicaContext;
import io.sunlog.core.state.durable.Metadata;
import io.sunlog.core.state.durable.ReplicatedLog;
import io.sunlog.core.state.peer.PeerView;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongUnaryOperator;

/**
 * Moves the winner of a recovery to a new index range, and then lets it lead.
 *
 * <p>It commits its {@link CertainPrefix}, applies a {@link Payload.Recovery} entry at the start of
 * the range and then the rest of its log, and saves a snapshot there, which every other replica
 * must install. The log keeps that rest until the snapshot is durable. That is safe while more than
 * {@code f} replicas are flagged: any later election quorum includes one that has rejoined after
 * the snapshot, or else all replicas.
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
  private final CertainPrefix certainPrefix;
  private Step step = Step.NONE;
  private long term;
  private long certainIndex;
  private Runnable startLeadership = () -> {};

  public RecoveryTakeover(
      ReplicaContext context,
      LocalState local,
      ReplicatedLog log,
      Applier applier,
      Snapshotter snapshotter) {
    this.context = context;
    this.local = local;
    this.log = log;
    this.applier = applier;
    this.snapshotter = snapshotter;
    certainPrefix = new CertainPrefix(context, local);
  }

  public CertainPrefix getCertainPrefix() {
    return certainPrefix;
  }

  /**
   * Fixes the certain prefix, and returns the term of the election that is about to start. The step
   * shows that no ordinary leader has that term.
   */
  public long planElection() {
    certainIndex = certainPrefix.findLastIndex();
    return local.terms().getTerm() + Metadata.MIN_RECOVERY_TERM_STEP;
  }

  /** Throws what {@code StateMachine.moveCommand} would throw for an uncertain command. */
  public void checkTailIsMovable() {
    if (!needsNewIds()) {
      return;
    }
    TailMover mover = new TailMover(applier.getEmptyStateMachine(), context.getSelf());
    listEntriesAfter(findLastCertainIndex()).stream()
        .flatMap(entry -> entry.expandCommands().stream())
        .forEach(entry -> mover.movePayload(entry.decodePayload(), LongUnaryOperator.identity()));
  }

  /** Returns whether a recovery would give the uncertain commands new ids. */
  public boolean needsNewIds() {
    long lastCertainIndex = findLastCertainIndex();
    Payload.ClusterVersion version = applier.getState().getClusterVersion();
    for (LogEntry entry :
        log.getEntries(applier.getAppliedIndex() + 1, lastCertainIndex, Long.MAX_VALUE)) {
      version = version.advanceTo(entry);
    }
    return TailMover.needsNewIds(listEntriesAfter(lastCertainIndex), version);
  }

  private long findLastCertainIndex() {
    return Math.max(certainPrefix.findLastIndex(), log.getCommitIndex());
  }

  private List<LogEntry> listEntriesAfter(long index) {
    return log.getEntries(index + 1, log.getLastIndex(), Long.MAX_VALUE);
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
      log.commitThrough(Math.min(certainIndex, log.getLastIndex()));
      context.reportEvent(
          ProtocolEvent.RECOVERY_STARTED,
          "the log is certain through index " + log.getCommitIndex());
      step = Step.APPLYING_LOG;
    }
  }

  /** A replica that is flagged in this epoch cannot rejoin by an entry of an earlier one. */
  private int countReplicas(boolean flagged) {
    PeerView peers = local.peers();
    return (local.metadata().isRejoinRequired() == flagged ? 1 : 0)
        + peers.countConnectedPeers(
            heartbeat ->
                heartbeat.epoch().term() == term
                    && (heartbeat.voterState() == VoterState.REJOIN_REQUIRED) == flagged);
  }

  private void applyRecoveryEntry() {
    if (local.terms().getTerm() != term) {
      step = Step.NONE;
    } else if (applier.getAppliedIndex() == log.getCommitIndex()) {
      applier.applyRecoveryEntries(createEntries());
      snapshotter.requestSnapshot();
      step = Step.SAVING_SNAPSHOT;
    }
  }

  /** Returns the recovery entry, and the uncommitted entries at the indexes after it. */
  private List<LogEntry> createEntries() {
    long commitIndex = log.getCommitIndex();
    long lastIndex = log.getLastIndex();
    List<LogEntry> tail = log.getEntries(commitIndex + 1, lastIndex, Long.MAX_VALUE);
    boolean renumbered = TailMover.needsNewIds(tail, applier.getState().getClusterVersion());
    LogEntry recoveryEntry =
        LogEntry.create(
                IndexRanges.chooseStart(lastIndex, context.getRandom()),
                term,
                tail.isEmpty()
                    ? log.getContinuationLogTimeMillis()
                    : tail.getFirst().getLogTimeMillis(),
                new Payload.Recovery(commitIndex, lastIndex - commitIndex, renumbered))
            .withWallTime(context.getWallTimeMillis());
    List<LogEntry> entries = new ArrayList<>(List.of(recoveryEntry));
    entries.addAll(
        new TailMover(applier.getEmptyStateMachine(), context.getSelf())
            .moveEntries(tail, recoveryEntry, applier.getState().getWallClockOffset()));
    return entries;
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
