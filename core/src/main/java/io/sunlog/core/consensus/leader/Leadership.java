package io.sunlog.core.consensus.leader;

import io.sunlog.core.admin.ReportedVersions;
import io.sunlog.core.consensus.lease.Grantor;
import io.sunlog.core.consensus.lease.LeaseHolder;
import io.sunlog.core.consensus.replication.Replicator;
import io.sunlog.core.execution.Applier;
import io.sunlog.core.model.log.CommandBatch;
import io.sunlog.core.model.log.IntentId;
import io.sunlog.core.model.log.Payload;
import io.sunlog.core.model.message.Proposal;
import io.sunlog.core.model.message.VoterState;
import io.sunlog.core.model.support.Digests;
import io.sunlog.core.model.support.Timeouts;
import io.sunlog.core.state.LocalState;
import io.sunlog.core.state.context.ProtocolEvent;
import io.sunlog.core.state.context.ReplicaContext;
import io.sunlog.core.state.durable.LogView;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One leadership, from the leader's first entry until its handoff or the end of its term. */
final class Leadership {
  private static final long REJOIN_REPEAT_INTERVAL_NANOS = 2000 * Timeouts.MILLISECOND;
  private static final long SCHEDULING_INTERVAL_NANOS = 50 * Timeouts.MILLISECOND;

  /** The interval at which the index window is sized for the timetable's next two intervals. */
  private static final long LOOKAHEAD_INTERVAL_NANOS = 500 * Timeouts.MILLISECOND;

  /** The indexes that the first flush may append, in about a millisecond of uncompiled code. */
  private static final int FIRST_FLUSH_INDEX_COUNT = 256;

  private final ReplicaContext context;
  private final LocalState local;
  private final LogView log;
  private final Applier applier;
  private final Replicator replicator;
  private final QuorumChanger quorumChanger;
  private final Grantor grantor;
  private final ReportedVersions versions;
  private final AppendedBatches appendedBatches;
  private final BatchSlicer slicer = new BatchSlicer();
  private final AppendWindow window;
  private final IndexWindow indexWindow;
  private final LoadWindow loadWindow;
  private final LeaderHealth health;
  private final ReplicaContext.Stopwatch sinceScheduling;
  private final ReplicaContext.Stopwatch sinceExpiryRequest;
  private final ReplicaContext.Stopwatch sinceLookahead;
  private final ReplicaContext.Stopwatch[] sinceRejoin;

  /** The index of the first entry, or the last one of its padding. */
  private final long takeoverEndIndex;

  /** The scopes whose scheduled command is on its way to the log, with the time since it left. */
  private final Map<Long, ReplicaContext.Stopwatch> scheduledScopes = new HashMap<>();

  /** The scopes whose scheduled command is the timetable's, until its append. */
  private final Set<Long> timetableScopes = new HashSet<>();

  /** Ends at the timetable's next time, if that is close. */
  private ReplicaContext.@Nullable MinimumWait timetableWait;

  private boolean schedulingDue;
  private boolean expiryRequestDue;
  private long lastScheduledIndex;

  /** The last index of a command that was due by log time, such as an expiry. */
  private long lastExpiryIndex;

  private long lastBudgetIndex;

  /** The index of this leadership's last retention entry, or else of its first entry. */
  private long lastRetentionEntryIndex;

  /** The upper bound of the retention index: the last index with another kind of entry. */
  private long maxRetentionIndex;

  private Payload.ClusterVersion loggedVersion;

  Leadership(
      ReplicaContext context,
      LocalState local,
      Applier applier,
      Replicator replicator,
      LeaseHolder holder,
      AppendWindow window,
      LeaderHealth health,
      Payload firstEntry) {
    this.context = context;
    this.local = local;
    this.log = local.log();
    this.applier = applier;
    this.replicator = replicator;
    quorumChanger = new QuorumChanger(context, log, replicator, applier);
    grantor = new Grantor(context, local, applier, replicator, holder.getWitness());
    appendedBatches = new AppendedBatches(context.getReplicaCount());
    this.window = window;
    window.startLeadership();
    this.health = health;
    loadWindow = new LoadWindow(applier);
    sinceScheduling = context.createStopwatch();
    sinceExpiryRequest = context.createStopwatch();
    sinceLookahead = context.createStopwatch();
    sinceRejoin = new ReplicaContext.Stopwatch[context.getReplicaCount()];
    Arrays.setAll(
        sinceRejoin,
        _ ->
            firstEntry instanceof Payload.RejoinAll
                ? context.startStopwatch()
                : context.createStopwatch());
    indexWindow = new IndexWindow(context, log, applier.getState(), replicator);
    boolean startsTerm = log.getLastPosition().term() < replicator.getTerm();
    lastScheduledIndex = replicator.appendEntry(firstEntry);
    // No command precedes a bootstrap's leader, or a recovery's in its index range.
    if (startsTerm && !(firstEntry instanceof Payload.RejoinAll)) {
      lastScheduledIndex = indexWindow.appendPadding();
    }
    if (local.metadata().getEpoch().hasAnonymousOrigin()
        && applier.getState().getConfirmedDigest() == Digests.NONE) {
      lastScheduledIndex = replicator.appendEntry(new Payload.StateCheck());
    }
    // A term's first commit includes all its padding, also if a handoff precedes that commit.
    if (log.getTerm(log.getCommitIndex()) < replicator.getTerm()) {
      replicator.setMinCommitIndex(lastScheduledIndex);
    }
    takeoverEndIndex = lastScheduledIndex;
    lastExpiryIndex = lastScheduledIndex;
    lastBudgetIndex = lastScheduledIndex;
    lastRetentionEntryIndex = lastScheduledIndex;
    maxRetentionIndex = lastScheduledIndex;
    versions = new ReportedVersions(context, local, applier);
    loggedVersion = versions.findLoggedVersion();
    appendVersionIfRaised();
  }

  Replicator getReplicator() {
    return replicator;
  }

  QuorumChanger getQuorumChanger() {
    return quorumChanger;
  }

  Grantor getGrantor() {
    return grantor;
  }

  IndexWindow getIndexWindow() {
    return indexWindow;
  }

  LeaderHealth getHealth() {
    return health;
  }

  /** Returns whether the applied policy has the changes that earlier leaders have logged. */
  boolean isPolicyCurrent() {
    return applier.getAppliedIndex() >= replicator.getTakeoverIndex();
  }

  long appendEntry(Payload payload) {
    long index = replicator.appendEntry(payload);
    quorumChanger.observeEntry(index, payload);
    return index;
  }

  /**
   * Returns whether the cluster has formed, {@code w} has its minimum, and the log's backlog is
   * within its bounds.
   */
  boolean acceptsCommands() {
    return health.isBootstrapComplete()
        && quorumChanger.isMinimumInForce()
        && !isBacklogFull()
        && window.checkRoom();
  }

  /**
   * Returns the index at which the present flush stops appending proposals. A flush at most doubles
   * this leadership's entries, so the first commit does not wait for a takeover's whole backlog.
   */
  long computeFlushEndIndex() {
    long lastIndex = log.getLastIndex();
    return lastIndex + Math.max(FIRST_FLUSH_INDEX_COUNT, lastIndex - takeoverEndIndex);
  }

  /** Returns whether this leadership has recently appended all commands of {@code batch}. */
  boolean hasAppended(CommandBatch batch) {
    return appendedBatches.containsBatch(batch);
  }

  private void appendWholeBatch(CommandBatch batch, @Nullable IntentId intent) {
    long lastIndex = replicator.appendBatch(batch, intent);
    appendedBatches.addBatch(batch);
    if (batch.isScheduled()) {
      lastScheduledIndex = lastIndex;
      for (int slot = 0; slot < batch.getScopeCount(); slot++) {
        scheduledScopes.remove(batch.getScope(slot));
        if (!timetableScopes.remove(batch.getScope(slot))) {
          lastExpiryIndex = lastIndex;
        }
      }
    }
  }

  /** Returns the loads of the commands of {@code batch} that no entry has yet, or null. */
  LoadWindow.@Nullable Demand measureLoads(CommandBatch batch) {
    return loadWindow.measureDemand(batch, slicer.getNextOrdinal(batch));
  }

  /**
   * Appends the commands of {@code proposal} that the window and {@code loads} admit, and returns
   * it to {@code queue} if any remain. The batch of an {@code intent} is not divided.
   */
  void appendAdmittedCommands(
      Proposal proposal,
      @Nullable IntentId intent,
      LoadWindow.@Nullable Demand loads,
      ProposalQueue queue) {
    CommandBatch batch = proposal.batch();
    boolean divisible = intent == null && !batch.isScheduled();
    int fromOrdinal = divisible ? slicer.getNextOrdinal(batch) : 0;
    CommandBatch loadable =
        divisible && loads != null
            ? batch.sliceCommands(0, fromOrdinal + loads.getAdmittedCount())
            : batch;
    int count = window.admitCommands(loadable, fromOrdinal, divisible);
    if (count == 0) {
      queue.restoreFirst(proposal);
      return;
    }
    if (loads != null) {
      loadWindow.addCharge(loads, log.getLastIndex() + count);
    }
    if (!divisible) {
      appendWholeBatch(batch, intent);
    } else {
      BatchSlicer.Slice slice = slicer.takeSlice(batch, count);
      replicator.appendBatch(slice.commands(), null);
      if (slice.last()) {
        appendedBatches.addBatch(batch);
      } else {
        queue.restoreFirst(proposal);
      }
    }
  }

  /** The entries that the present flush applies make room for further proposals. */
  void requestFlushAfterExecution() {
    if (applier.hasWork()) {
      context.requestFlushBy(context.getNowNanos());
    }
  }

  /** Appends or schedules the entries that the leader itself originates. */
  void appendDueEntries() {
    if (isBacklogFull()) {
      return;
    }
    appendVersionIfRaised();
    appendBudgetIfChanged();
    expiryRequestDue |=
        applier.getAppliedIndex() >= lastExpiryIndex
            && sinceExpiryRequest.restartIfElapsed(SCHEDULING_INTERVAL_NANOS);
    // The timetable goes first in an expiry's round, or expiries could always occupy a scope.
    if (applier.getAppliedIndex() >= lastScheduledIndex
        && (expiryRequestDue || sinceScheduling.hasElapsed(SCHEDULING_INTERVAL_NANOS))) {
      schedulingDue = true;
      sinceScheduling.restart();
    }
    for (int peer = 0; peer < context.getReplicaCount(); peer++) {
      if (needsRejoin(peer) && sinceRejoin[peer].restartIfElapsed(REJOIN_REPEAT_INTERVAL_NANOS)) {
        appendEntry(new Payload.Rejoin(peer, local.peers().getBootId(peer)));
      }
    }
  }

  /** A scheduled command passes through its scope's lease holder, like any other. */
  void proposeDueCommands(ProposalRouter proposals) {
    if (schedulingDue || hasTimetableWaitEnded()) {
      schedulingDue = false;
      proposeTimetableCommands(proposals);
    }
    if (expiryRequestDue) {
      expiryRequestDue = false;
      proposeExpiries(proposals);
    }
  }

  /** These do not wait for the timetable's commands, which can need many loads. */
  private void proposeExpiries(ProposalRouter proposals) {
    Set<Long> scopesInFlight = listScopesInFlight(proposals);
    long previousIndex = lastExpiryIndex;
    applier.requestDueCommands(
        log.getConfirmedLogTimeMillis(),
        scopesInFlight,
        commands -> {
          // Several requests can wait behind one load, and all then find the same commands.
          if (lastExpiryIndex == previousIndex) {
            var _ = proposeCommands(commands, scopesInFlight, proposals);
          }
        });
  }

  private void proposeTimetableCommands(ProposalRouter proposals) {
    long wallTimeMillis = context.getMedianWallTimeMillis();
    long delayMillis = applier.getTimetable().nextDueMillis() - wallTimeMillis;
    timetableWait =
        delayMillis > 0 && delayMillis <= 2 * SCHEDULING_INTERVAL_NANOS / Timeouts.MILLISECOND
            ? context.startMinimumWait(delayMillis * Timeouts.MILLISECOND)
            : null;
    if (timetableWait != null) {
      context.requestFlushBy(context.getNowNanos() + timetableWait.getRemainingNanos());
    }
    prepareIndexWindow(wallTimeMillis);
    if (delayMillis <= 0) {
      Set<Long> scopesInFlight = listScopesInFlight(proposals);
      applier.requestTimetableCommands(
          wallTimeMillis,
          scopesInFlight,
          commands -> timetableScopes.addAll(proposeCommands(commands, scopesInFlight, proposals)));
    }
  }

  /** An overdue command may be lost, unless it still waits in one of this replica's queues. */
  private Set<Long> listScopesInFlight(ProposalRouter proposals) {
    if (scheduledScopes.values().stream().anyMatch(Leadership::isOverdue)) {
      proposals.forEachScheduledScope(
          scope -> scheduledScopes.replace(scope, context.startStopwatch()));
      scheduledScopes.values().removeIf(Leadership::isOverdue);
    }
    return Set.copyOf(scheduledScopes.keySet());
  }

  private static boolean isOverdue(ReplicaContext.Stopwatch sinceProposal) {
    return sinceProposal.hasElapsed(Timeouts.RESEND_INTERVAL_NANOS);
  }

  /** The window takes a commit to grow, so it must do that before many commands are due. */
  private void prepareIndexWindow(long wallTimeMillis) {
    long endMillis = wallTimeMillis + 2 * LOOKAHEAD_INTERVAL_NANOS / Timeouts.MILLISECOND;
    if (applier.getTimetable().nextDueMillis() <= endMillis
        && sinceLookahead.restartIfElapsed(LOOKAHEAD_INTERVAL_NANOS)) {
      applier.requestTimetableCommands(
          endMillis, Set.of(), commands -> indexWindow.expectDemand(commands.size()));
    }
  }

  /** Requests a flush for the end of a wait that has not ended. */
  private boolean hasTimetableWaitEnded() {
    if (timetableWait == null) {
      return false;
    }
    if (!timetableWait.hasEnded()) {
      context.requestFlushBy(context.getNowNanos() + timetableWait.getRemainingNanos());
      return false;
    }
    return applier.getAppliedIndex() >= lastScheduledIndex;
  }

  /** Returns the scopes of the proposed commands. */
  private Set<Long> proposeCommands(
      List<byte[]> dueCommands, Set<Long> scopesInFlight, ProposalRouter proposals) {
    List<Payload.Command> commands = new ArrayList<>();
    Set<Long> scopes = new HashSet<>();
    for (byte[] command : dueCommands) {
      long scope = applier.getCommandScope(command);
      if (!scopesInFlight.contains(scope) && !scheduledScopes.containsKey(scope)) {
        scopes.add(scope);
        commands.add(new Payload.ScheduledCommand(command));
      }
    }
    scopes.forEach(scope -> scheduledScopes.put(scope, context.startStopwatch()));
    proposals.getIncoming().addCommands(commands, applier::getCommandScope);
    return scopes;
  }

  private void appendVersionIfRaised() {
    Payload.ClusterVersion next = versions.computeNextVersion(loggedVersion);
    if (!loggedVersion.includesVersion(next)) {
      loggedVersion = next;
      long index = replicator.appendEntry(next);
      context.reportEvent(ProtocolEvent.CLUSTER_VERSION_APPENDED, next + " at index " + index);
    }
  }

  /** The applied budget is the log's last once {@link #lastBudgetIndex} is applied. */
  private void appendBudgetIfChanged() {
    if (applier.getAppliedIndex() >= lastBudgetIndex) {
      Payload.MemoryBudget next =
          local
              .peers()
              .getHeaps()
              .findNextBudget(applier.getMemoryUse().budget(), applier.estimateStoredBytes());
      if (next != null) {
        lastBudgetIndex = appendEntry(next);
      }
    }
  }

  /** Raises the retention index to at most {@code firstIndex}. */
  void appendRetentionIfRaised(long firstIndex) {
    // If retention entries could expire each other, an idle log might never stop growing.
    if (log.getLastIndex() > lastRetentionEntryIndex) {
      maxRetentionIndex = log.getLastIndex();
    }
    long nextIndex = Math.min(firstIndex, maxRetentionIndex);
    if (applier.getAppliedIndex() >= lastRetentionEntryIndex
        && nextIndex > applier.getState().getRetentionIndex()) {
      lastRetentionEntryIndex = appendEntry(new Payload.Retention(nextIndex));
    }
  }

  /** The entry is appended once the learner is fed from the log, so that no snapshot hides it. */
  private boolean needsRejoin(int peer) {
    return replicator.isEstablished()
        && local
            .peers()
            .isConnected(
                peer,
                heartbeat ->
                    heartbeat.voterState() == VoterState.REJOIN_REQUIRED
                        || heartbeat.voterState() == VoterState.UNVERIFIED)
        && replicator.isReceivingLog(peer)
        && !grantor.blocksRejoin(peer);
  }

  private boolean isBacklogFull() {
    return local.disk().isBacklogFull()
        || log.getBytesAfter(applier.getAppliedIndex()) >= context.getLimits().maxBacklogBytes();
  }
}
