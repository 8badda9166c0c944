package io.sunlog.core.apply;

import static io.sunlog.core.support.Invariants.checkInvariant;

import io.sunlog.core.disk.FeedWriter;
import io.sunlog.core.host.BatchExecutor;
import io.sunlog.core.host.LocalState;
import io.sunlog.core.host.ReplicaContext;
import io.sunlog.core.host.Timeouts;
import io.sunlog.core.log.LogEntry;
import io.sunlog.core.log.Payload;
import io.sunlog.core.log.ReplicatedLog;
import io.sunlog.core.memory.MemoryUse;
import io.sunlog.core.peer.LogTimeBounds;
import io.sunlog.core.request.PendingRead;
import io.sunlog.core.session.SessionTable;
import io.sunlog.core.tuning.ReadStrategy;
import io.sunlog.core.tuning.TuningPolicy;
import io.sunlog.statemachine.Snapshot;
import io.sunlog.statemachine.StateMachine;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Applies committed entries in order, adds them to the change feed, and answers reads.
 *
 * <p>It works in batches. A busy replica runs them on the host's {@link BatchExecutor}. While one
 * runs there, nothing else may use the state machine, and the applied index, grants and policy stay
 * those from before the batch.
 */
public final class Applier {
  /** Bounds the time for which a backlog keeps the protocol thread from its messages. */
  private static final int MAX_BATCH_INDEX_COUNT = 4096;

  /** This many reads take less time than handing them to another thread. */
  private static final int MAX_INLINE_READ_COUNT = 16;

  private static final long RATE_INTERVAL = 100 * Timeouts.MILLISECOND;

  /** Observes each entry after it has been applied. */
  @FunctionalInterface
  public interface Listener {
    void onApplied(LogEntry entry, Payload payload, SessionTable.Execution execution);
  }

  /** What the protocol thread keeps of a batch, to publish its results. */
  private record PreparedBatch(ExecutionBatch execution, ReadBatch reads, long logTimeMillis) {}

  private record BackgroundBatch(PreparedBatch prepared, BatchExecutor.RunningBatch running) {}

  private final ReplicaContext context;
  private final ReplicatedLog log;
  private final FeedWriter feed;
  private final LogTimeBounds logTimes;
  private final BatchExecutor executor;
  private final Listener listener;
  private final ReplicaContext.Stopwatch sinceRateSample;
  private final ReplicaContext.Stopwatch sinceBatchStart;

  /** An empty instance, which can compute scopes while a batch uses the real one. */
  private final StateMachine scopeMachine;

  private AppliedState state;
  private TuningPolicy policy;
  private MemoryUse memoryUse;
  private ReadBatch queuedReads = new ReadBatch(0);
  private @Nullable BackgroundBatch backgroundBatch;

  /** Stays true if the state machine throws. Callbacks still run while the replica stops. */
  private boolean inlineBatchUnfinished;

  private boolean usesExecutor;
  private long sampledOperationCount;
  private long appliedBytes;

  public Applier(
      ReplicaContext context,
      LocalState local,
      AppliedState state,
      StateMachine scopeMachine,
      BatchExecutor executor,
      Listener listener) {
    this.context = context;
    this.log = local.log();
    this.feed = local.disk().getFeed();
    this.state = state;
    logTimes = local.peers().getLogTimes();
    memoryUse = state.measureMemoryUse();
    this.scopeMachine = scopeMachine;
    this.executor = executor;
    this.listener = listener;
    sinceRateSample = context.startStopwatch();
    sinceBatchStart = context.createStopwatch();
    policy = state.overridePolicy(context.getConfiguredPolicy());
  }

  public AppliedState getState() {
    return state;
  }

  public long getAppliedIndex() {
    return state.getIndex();
  }

  /** Returns the configured policy with the operator's committed changes. */
  public TuningPolicy getPolicy() {
    return policy;
  }

  /** Returns the size of all entries that this start of the replica has applied. */
  public long getAppliedBytes() {
    return appliedBytes;
  }

  /** Returns the state's size and budget at the applied index. */
  public MemoryUse getMemoryUse() {
    return memoryUse;
  }

  public long getCommandScope(byte[] command) {
    return scopeMachine.getCommandScope(command);
  }

  public long getQueryScope(byte[] query) {
    return scopeMachine.getQueryScope(query);
  }

  /** Returns whether the state machine may be used: no batch runs in the background. */
  public boolean isIdle() {
    return backgroundBatch == null;
  }

  public StateMachine getStateMachine() {
    return getIdleState().getStateMachine();
  }

  public Snapshot captureSnapshot() {
    return getIdleState().captureSnapshot();
  }

  /** Captures the state machine after the background batch, whose results it does not publish. */
  public StateImage captureStateMachine() {
    checkInvariant(!inlineBatchUnfinished, "the state machine holds a part of a failed batch");
    LogEntry last = null;
    if (backgroundBatch != null) {
      backgroundBatch.running().awaitCompletion();
      List<LogEntry> entries = backgroundBatch.prepared().execution().getEntries();
      last = entries.isEmpty() ? null : entries.getLast();
    }
    Snapshot snapshot = state.getStateMachine().captureSnapshot();
    return last == null
        ? new StateImage(state.getIndex(), state.getLogTimeMillis(), snapshot)
        : new StateImage(last.getLastIndex(), last.getLogTimeMillis(), snapshot);
  }

  /** Answers {@code read} from exactly the present state, with the next batch. */
  public void queueRead(PendingRead read, ReadStrategy strategy) {
    checkInvariant(isIdle(), "a read is queued while a batch changes the state");
    queuedReads.addRead(read, strategy);
  }

  /** Returns whether another flush would apply anything. */
  public boolean hasWork() {
    return isIdle() && state.getIndex() < log.getCommitIndex() && !feed.isBacklogFull();
  }

  /** Returns whether the committed entries that have yet to be applied are at their bound. */
  public boolean isBacklogFull() {
    return log.getBytesAfter(state.getIndex()) - log.getBytesAfter(log.getCommitIndex())
        >= 2L * context.getLimits().maxBacklogBytes();
  }

  /**
   * Publishes the background batch if it is done. It waits for a late one, so that a state machine
   * that hangs stops the heartbeats, and the replica's duties fail over.
   */
  public void pollBackgroundBatch() {
    if (backgroundBatch != null
        && (backgroundBatch.running().isDone() || sinceBatchStart.hasElapsed(Timeouts.CONTACT))) {
      awaitBackgroundBatch();
    }
  }

  /**
   * Applies committed entries on this thread, unless {@link #executeQueuedWork} will hand them
   * over.
   */
  public void applyCommitted() {
    long elapsedNanos = sinceRateSample.getElapsedNanos();
    if (sinceRateSample.restartIfElapsed(RATE_INTERVAL)) {
      usesExecutor = executor.acceptsBatches((long) (sampledOperationCount * 1e9 / elapsedNanos));
      sampledOperationCount = 0;
    }
    if (!usesExecutor && hasWork()) {
      executeInline(takeCommittedEntries());
    }
  }

  /** Answers the queued reads, or starts a background batch. It ends a flush's use of the state. */
  public void executeQueuedWork() {
    if (usesExecutor && (hasWork() || queuedReads.getQueries().size() > MAX_INLINE_READ_COUNT)) {
      PreparedBatch prepared = prepareBatch(hasWork() ? takeCommittedEntries() : List.of());
      backgroundBatch = new BackgroundBatch(prepared, executor.startBatch(prepared.execution()));
      sinceBatchStart.restart();
    } else {
      answerQueuedReads();
    }
  }

  /** Applies the first entry of a new index range, after the whole log. */
  public void applyRecoveryEntry(LogEntry entry) {
    executeInline(List.of(entry));
  }

  /** Replaces the state with that of a snapshot, unless that would move it backwards. */
  public void installState(AppliedState installed) {
    awaitBackgroundBatch();
    answerQueuedReads();
    if (installed.getIndex() > state.getIndex()) {
      log.acceptSnapshot(installed.getPrefix());
      state = installed;
      memoryUse = state.measureMemoryUse();
      policy = state.overridePolicy(context.getConfiguredPolicy());
    }
  }

  private AppliedState getIdleState() {
    checkInvariant(isIdle(), "the state machine is used while a batch changes it");
    return state;
  }

  private List<LogEntry> takeCommittedEntries() {
    long throughIndex = Math.min(log.getCommitIndex(), state.getIndex() + MAX_BATCH_INDEX_COUNT);
    return log.getEntries(state.getIndex() + 1, throughIndex, Long.MAX_VALUE);
  }

  private PreparedBatch prepareBatch(List<LogEntry> entries) {
    ReadBatch reads = queuedReads;
    queuedReads = new ReadBatch(2 * reads.getQueries().size());
    sampledOperationCount += reads.getQueries().size() + ExecutionBatch.countIndexes(entries);
    return new PreparedBatch(
        new ExecutionBatch(getIdleState(), reads.getQueries(), entries),
        reads,
        logTimes.getUpperBoundMillis(log.getLogTimeMillis(), context.getNowNanos()));
  }

  private void answerQueuedReads() {
    if (!queuedReads.getQueries().isEmpty()) {
      executeInline(List.of());
    }
  }

  private void executeInline(List<LogEntry> entries) {
    PreparedBatch prepared = prepareBatch(entries);
    inlineBatchUnfinished = true;
    prepared.execution().run();
    inlineBatchUnfinished = false;
    publishResults(prepared);
  }

  private void awaitBackgroundBatch() {
    if (backgroundBatch != null) {
      PreparedBatch prepared = backgroundBatch.prepared();
      backgroundBatch.running().awaitCompletion();
      backgroundBatch = null;
      prepared.execution().prefetchResults();
      publishResults(prepared);
    }
  }

  private void publishResults(PreparedBatch prepared) {
    ExecutionBatch batch = prepared.execution();
    prepared.reads().completeReads(batch, state.getIndex(), prepared.logTimeMillis());
    List<LogEntry> entries = batch.getEntries();
    if (entries.isEmpty()) {
      return;
    }
    long sizeBytes = 0;
    int offset = 0;
    for (LogEntry entry : entries) {
      Payload payload = batch.getPayload(offset);
      state.observeEntry(entry, payload);
      if (payload instanceof Payload.PolicyChange) {
        policy = state.overridePolicy(context.getConfiguredPolicy());
      }
      sizeBytes += entry.getEncoded().length;
      for (int end = offset + entry.getIndexCount(); offset < end; offset++) {
        listener.onApplied(entry, batch.getPayload(offset), batch.getExecution(offset));
      }
    }
    appliedBytes += sizeBytes;
    memoryUse = state.measureMemoryUse();
    feed.appendRecords(batch.getFeedRecords());
  }
}
