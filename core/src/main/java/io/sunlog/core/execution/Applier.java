package io.sunlog.core.execution;

import static io.sunlog.core.model.support.Invariants.checkInvariant;

import io.sunlog.core.execution.machine.AppliedState;
import io.sunlog.core.execution.machine.BatchExecutor;
import io.sunlog.core.execution.machine.CallbackQueue;
import io.sunlog.core.execution.machine.ColdQueries;
import io.sunlog.core.execution.machine.ExecutionState;
import io.sunlog.core.execution.machine.ExecutionTimer;
import io.sunlog.core.execution.machine.KindCost;
import io.sunlog.core.execution.machine.OperatorState;
import io.sunlog.core.execution.machine.StateExecutor;
import io.sunlog.core.execution.machine.StateImage;
import io.sunlog.core.model.log.ChangeResult;
import io.sunlog.core.model.log.FeedRecord;
import io.sunlog.core.model.log.LogEntry;
import io.sunlog.core.model.log.LogPosition;
import io.sunlog.core.model.log.LogPrefix;
import io.sunlog.core.model.log.Payload;
import io.sunlog.core.model.log.SplitScopes;
import io.sunlog.core.model.memory.MemoryUse;
import io.sunlog.core.model.request.PendingResults;
import io.sunlog.core.model.request.ResultBatch;
import io.sunlog.core.model.request.ResultSink;
import io.sunlog.core.model.support.ByteCounter;
import io.sunlog.core.model.support.Limits;
import io.sunlog.core.state.LocalState;
import io.sunlog.core.state.context.ReplicaContext;
import io.sunlog.core.state.durable.DiskView;
import io.sunlog.core.state.durable.ExecutionWriter;
import io.sunlog.core.state.durable.FeedWriter;
import io.sunlog.core.state.durable.LogView;
import io.sunlog.core.state.peer.LogTimeBounds;
import io.sunlog.core.tuning.TuningPolicy;
import io.sunlog.statemachine.Pager;
import io.sunlog.statemachine.Snapshot;
import io.sunlog.statemachine.StateMachine;
import io.sunlog.statemachine.Timetable;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Queues committed entries and other work for the {@link StateExecutor}, and publishes each entry
 * once that has applied it: to the applied index, grants and policy, and to the change feed.
 */
public final class Applier {
  /** Bounds the time for which a backlog delays reads, or the protocol thread if it runs there. */
  private static final int MAX_QUEUED_INDEX_COUNT = 4096;

  /**
   * A larger backlog is that of a replay or a catch-up. Half of the excess, up to this count, is
   * queued at once, or execution would wait for a cold protocol thread after each small step.
   */
  private static final int MAX_REPLAY_INDEX_COUNT = 32_768;

  /** Each queued index can add an evicted unit that keeps 1 KiB until the next snapshot. */
  private static final int HEAP_BYTES_PER_REPLAY_INDEX = 32 << 10;

  /** A paged state below this part of the heap is far from its resident limit. */
  private static final int SMALL_STATE_DIVISOR = 16;

  /**
   * A result's size is unknown until its command has committed. At this size of results a feed
   * record ends, and execution is suspended until the feed has room. Replicas exchange whole
   * records, so all must use the same value.
   */
  public static final int MAX_RESULT_BYTES = 8 << 20;

  /** Connects the applier with the rest of the replica, on the protocol thread. */
  public interface Listener {
    /** Returns what takes the outcomes of the commands of {@code entry}, or null. */
    default @Nullable PendingResults findResults(LogEntry entry) {
      return null;
    }

    /** Observes an applied entry that has no commands. */
    default void handleProtocolEntry(LogEntry entry, Payload payload) {}

    /** Observes the {@code result} of {@code change}, the payload of the entry at {@code index}. */
    default void handleChangeResult(
        long index, Payload.OperatorChange change, ChangeResult result) {}
  }

  /** Applies {@code entries}, in several runs if a slice ends or their results are large. */
  private final class EntryTask implements ExecutionQueue.Task {
    private final List<LogEntry> entries;
    private final List<@Nullable PendingResults> recipients;
    private List<FeedRecord> records = new ArrayList<>();
    private int appliedCount;
    private int publishedCount;
    private long durationNanos;

    EntryTask(List<LogEntry> entries, List<@Nullable PendingResults> recipients) {
      this.entries = entries;
      this.recipients = recipients;
    }

    @Override
    public void runTask(boolean inBackground) {
      ExecutionTimer timer = queue.getTimer();
      long startNanos = timer.readNanos();
      executor.getState().setDefersLoads(!finishing);
      while (isInterrupted() && entries.get(appliedCount).getLastIndex() <= executor.getIndex()) {
        // A snapshot has replaced the state while the entry waited for a damaged unit.
        publishedCount = ++appliedCount;
        if (!isInterrupted()) {
          return;
        }
      }
      while (isInterrupted() && resultBytesSinceSuspension < MAX_RESULT_BYTES) {
        LogEntry entry = entries.get(appliedCount);
        FeedRecord record =
            executor.applyEntry(entry, recipients.get(appliedCount), timer, MAX_RESULT_BYTES);
        if (record == null) {
          break;
        }
        records.add(record);
        resultBytesSinceSuspension += record.results().length;
        if (record.entry().getLastIndex() == entry.getLastIndex()) {
          appliedCount++;
        }
      }
      durationNanos += timer.readNanos() - startNanos;
      if (resultBytesSinceSuspension >= MAX_RESULT_BYTES) {
        resultBytesSinceSuspension = 0;
        queuePublication();
        queue.suspendTasks();
      } else if (!isInterrupted()) {
        queuePublication();
      } else {
        suspendIfUnitsAreMissing();
      }
    }

    private void suspendIfUnitsAreMissing() {
      List<String> units = executor.getState().takeMissingUnits();
      Pager pager = executor.getState().getPager();
      if (pager != null && !units.isEmpty()) {
        if (!records.isEmpty()) {
          queuePublication();
        }
        callbacks.addCallback(() -> loads.loadForEntry(pager, units));
        queue.suspendTasks();
      }
    }

    @Override
    public boolean isInterrupted() {
      return appliedCount < entries.size();
    }

    private void queuePublication() {
      List<LogEntry> newEntries = entries.subList(publishedCount, appliedCount);
      List<FeedRecord> newRecords = records;
      long newDurationNanos = durationNanos;
      List<KindCost> newCosts = queue.getTimer().takeCosts();
      MemoryUse newMemoryUse = executor.getState().measureMemoryUse();
      Timetable newTimetable = executor.getState().getTimetable();
      OperatorState newOperatorState = executor.getState().getOperatorState();
      publishedCount = appliedCount;
      records = new ArrayList<>();
      durationNanos = 0;
      callbacks.addCallback(
          () -> {
            costs.recordCosts(newCosts);
            executionNanos += newDurationNanos;
            setOperatorState(newOperatorState);
            timetable = newTimetable;
            publishRecords(newEntries, newRecords, newMemoryUse);
          });
    }
  }

  private final ReplicaContext context;
  private final LogView log;
  private final DiskView disk;
  private final FeedWriter feed;
  private final ExecutionWriter writer;
  private final Listener listener;
  private final ByteCounter protocolSinkBytes = new ByteCounter();
  private final CallbackQueue callbacks = new CallbackQueue();
  private final ExecutionQueue queue;
  private final QueryScheduler queries;
  private final CostEstimator costs;
  private final StateLoads loads;

  /** Only tasks of {@link #queue} may use it. */
  private final StateExecutor executor;

  /** An empty instance, which computes scopes on the protocol thread. */
  private final StateMachine scopeMachine;

  private final Payload.ClusterVersion supportedVersion;
  private final int maxReplayIndexCount;

  /** Only tasks of {@link #queue} may use it. */
  private long resultBytesSinceSuspension;

  /** Whether the protocol thread waits for the queued entries, which then load for themselves. */
  private volatile boolean finishing;

  private AppliedState state;
  private LogPosition queuedPosition;
  private OperatorState operatorState;
  private TuningPolicy policy;
  private MemoryUse memoryUse;
  private Timetable timetable;
  private long unconfirmedLimit = Long.MAX_VALUE;
  private long appliedBytes;
  private long executionNanos;
  private @Nullable Runnable deferredAction;

  /** No entry is queued behind these captures, until it is known whether it must await a save. */
  private int queuedCaptureCount;

  public Applier(
      ReplicaContext context,
      LocalState local,
      ExecutionWriter writer,
      AppliedState state,
      StateMachine scopeMachine,
      BatchExecutor batchExecutor,
      Listener listener) {
    this.context = context;
    this.log = local.log();
    this.disk = local.disk();
    this.feed = local.disk().getFeed();
    this.writer = writer;
    this.state = state;
    this.scopeMachine = scopeMachine;
    supportedVersion = Payload.ClusterVersion.getSupported(scopeMachine);
    long heapBytes = context.getLimits().heapBytes();
    maxReplayIndexCount =
        heapBytes == Limits.UNKNOWN_HEAP
            ? MAX_REPLAY_INDEX_COUNT
            : Math.clamp(
                heapBytes / HEAP_BYTES_PER_REPLAY_INDEX,
                MAX_QUEUED_INDEX_COUNT,
                MAX_REPLAY_INDEX_COUNT);
    this.listener = listener;
    LogPrefix prefix = state.getPrefix();
    queuedPosition = prefix.position();
    memoryUse = state.getExecutionState().measureMemoryUse();
    timetable = state.getExecutionState().getTimetable();
    operatorState = state.getExecutionState().getOperatorState();
    policy = operatorState.overridePolicy(context.getConfiguredPolicy());
    executor = new StateExecutor(state.getExecutionState(), prefix, callbacks);
    ExecutionTimer timer = new ExecutionTimer(batchExecutor.getClock());
    queue = new ExecutionQueue(context, batchExecutor, callbacks, timer);
    costs = new CostEstimator(context, scopeMachine, timer.hasClock());
    loads = new StateLoads(context, local, writer, queue, callbacks, this::queueLoadedQueries);
    loads.setPager(state.getExecutionState().getPager());
    LogTimeBounds logTimes = local.peers().getLogTimes();
    queries =
        new QueryScheduler(
            context,
            queue,
            executor,
            callbacks,
            loads::loadForQueries,
            () ->
                logTimes.getUpperBoundMillis(
                    local.log().getLogTimeMillis(), context.getNowNanos()));
  }

  public AppliedState getState() {
    return state;
  }

  public QueryScheduler getQueries() {
    return queries;
  }

  public StateLoads getLoads() {
    return loads;
  }

  public CostEstimator getCosts() {
    return costs;
  }

  /** Returns the time that this start of the replica has spent on applying entries. */
  long getExecutionNanos() {
    return executionNanos;
  }

  public long getAppliedIndex() {
    return state.getIndex();
  }

  /** Returns the last entry that is applied before any work that is queued now. */
  public LogPosition getQueuedPosition() {
    return queuedPosition;
  }

  /**
   * Returns the last index that needs no peer's snapshot: the commit index, or the applied index if
   * the next entry has waited for a damaged unit until the disk counts as stalled.
   */
  public long getApplicableIndex() {
    return isBlockedByDamage() && disk.isStalled() ? state.getIndex() : log.getCommitIndex();
  }

  /** Returns false if damage, or a state that its peers have yet to confirm, prevents it. */
  public boolean mayApplyThrough(long index) {
    return unconfirmedLimit == Long.MAX_VALUE && getApplicableIndex() >= index;
  }

  public OperatorState getOperatorState() {
    return operatorState;
  }

  /** Returns the applied log's cluster-wide settings, with this replica's lease settings. */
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

  /** Returns the size that the applied state machine would have in a snapshot. */
  public long estimateStoredBytes() {
    return state.estimateStoredBytes(memoryUse.stateBytes());
  }

  /** Returns what the applied state has scheduled by the wall clock. */
  public Timetable getTimetable() {
    return timetable;
  }

  /** Returns the highest versions that this replica's code implements. */
  public Payload.ClusterVersion getSupportedVersion() {
    return supportedVersion;
  }

  /** Returns an instance for the calls that need no state. */
  public StateMachine getEmptyStateMachine() {
    return scopeMachine;
  }

  public long getCommandScope(byte[] command) {
    return scopeMachine.getCommandScope(command);
  }

  public long[] listSplitScopes(byte[] command) {
    return SplitScopes.listScopes(scopeMachine, command);
  }

  public long getQueryScope(byte[] query) {
    return scopeMachine.getQueryScope(query);
  }

  /** Returns a sink that passes answers to {@code consumer} during a flush, and may omit some. */
  public ResultSink createProtocolSink(Consumer<ResultBatch> consumer) {
    return new ProtocolSink(callbacks, protocolSinkBytes, consumer);
  }

  /** Passes a snapshot to {@code callback}, while its index is the applied index. */
  public void captureSnapshot(Consumer<Snapshot> callback) {
    queuedCaptureCount++;
    queue.addTask(
        _ -> {
          long index = executor.getIndex();
          ExecutionState.Capture capture = executor.getState().captureSnapshot();
          callbacks.addCallback(
              () -> {
                queuedCaptureCount--;
                checkInvariant(
                    index == state.getIndex(),
                    "a capture at index %d is published at %d",
                    index,
                    state.getIndex());
                callback.accept(state.createSnapshot(capture));
              });
        });
  }

  /** Passes bytes that are equal on replicas of equal state to {@code callback}. */
  public void captureComparableState(Consumer<Snapshot> callback) {
    queue.addTask(
        _ -> {
          Snapshot snapshot = executor.getState().captureComparableState();
          callbacks.addCallback(() -> callback.accept(snapshot));
        });
  }

  /** Unless {@code index} is {@link Long#MAX_VALUE}, runs no query, and no entry after it. */
  public void setUnconfirmedLimit(long index) {
    unconfirmedLimit = index;
    queries.setBlocked(index != Long.MAX_VALUE);
  }

  /** Passes the commands that are due at {@code logTimeMillis}, if any, to {@code callback}. */
  public void requestDueCommands(
      long logTimeMillis, Set<Long> pendingScopes, Consumer<List<byte[]>> callback) {
    requestCommands(
        () -> executor.getState().getDueCommands(logTimeMillis, pendingScopes), callback);
  }

  /** As {@link #requestDueCommands}, for the commands that are due at {@code wallTimeMillis}. */
  public void requestTimetableCommands(
      long wallTimeMillis, Set<Long> pendingScopes, Consumer<List<byte[]>> callback) {
    requestCommands(
        () -> executor.getState().getTimetableCommands(wallTimeMillis, pendingScopes), callback);
  }

  private void requestCommands(Supplier<List<byte[]>> source, Consumer<List<byte[]>> callback) {
    queue.addTask(
        _ -> {
          List<byte[]> commands = source.get();
          if (!commands.isEmpty()) {
            callbacks.addCallback(
                () -> {
                  callback.accept(commands);
                  context.requestFlushBy(context.getNowNanos());
                });
          }
        });
  }

  /**
   * Waits for the started work, and captures the state machine with the present log time. It
   * publishes nothing.
   */
  public StateImage captureStateMachine() {
    queue.awaitStartedTasks();
    return executor
        .captureStateMachine()
        .withLostIndexes(state.getLostIndexes())
        .advanceLogTime(log.getContinuationLogTimeMillis());
  }

  /** Returns whether another flush would queue or resume an entry, or run a deferred action. */
  public boolean hasWork() {
    return (queue.isSuspended()
            || deferredAction != null
            || (queuedPosition.index() < getQueueLimit()
                && (queuedCaptureCount == 0 || loads.getPager() == null)
                && loads.hasRoomForEntries(mayEvictUnits() ? getQueuedBytes() : 0)))
        && !feed.isBacklogFull()
        && !loads.isEntryWaiting();
  }

  /** Returns whether the committed entries that have yet to be applied are at their bound. */
  public boolean isBacklogFull() {
    return log.getBytesAfter(state.getIndex()) - log.getBytesAfter(log.getCommitIndex())
        >= 2L * context.getLimits().maxBacklogBytes();
  }

  /** Publishes the work that has been done in the background. */
  public void pollBackgroundWork() {
    queue.pollTasks();
    Runnable action = deferredAction;
    if (action != null && (!queue.isSuspended() || isBlockedByDamage())) {
      deferredAction = null;
      runAfterQueuedWork(action);
    }
  }

  /**
   * Runs {@code action} once the queued work is done or blocked by damage: now, or in a later
   * {@link #pollBackgroundWork} if large results must wait for the feed. No entry is queued
   * meanwhile.
   */
  public void runAfterQueuedWork(Runnable action) {
    checkInvariant(deferredAction == null, "another action awaits the queued work");
    runUntilSuspension();
    if (queue.isSuspended() && !isBlockedByDamage()) {
      deferredAction = action;
    } else {
      action.run();
    }
  }

  /** Starts applying the next committed entries. */
  public void applyCommitted() {
    loads.observeProgress();
    loads.updateResidentLimit();
    loads.resumeQueriesAfterSnapshot();
    loads.prefetchEntries(state.getIndex());
    if (!hasWork()) {
      return;
    }
    if (queue.isSuspended()) {
      queue.resumeTasks();
    } else {
      long maxBytes = mayEvictUnits() ? loads.getMaxQueuedBytes() : Long.MAX_VALUE;
      startEntries(log.getEntries(queuedPosition.index() + 1, getQueueLimit(), maxBytes));
    }
  }

  /** Starts the work that has been queued since {@link #applyCommitted}. */
  public void executeQueuedWork() {
    queue.startTasks();
  }

  /** Applies the first entries of a new index range, after all committed ones. */
  public void applyRecoveryEntries(List<LogEntry> entries) {
    startEntries(entries);
    finishQueuedWork();
  }

  /**
   * Replaces the state with that of a snapshot, unless that would move it backwards. Call it
   * through {@link #runAfterQueuedWork}, which bounds the queued entries' results. Work that is
   * blocked by damage continues on the new state, without the entries that the snapshot covers.
   */
  public void installState(AppliedState installed) {
    boolean blocked = isBlockedByDamage();
    if (!blocked) {
      finishQueuedWork();
    }
    if (installed.getIndex() > state.getIndex()) {
      LogPrefix prefix = installed.getPrefix();
      if (blocked) {
        // No task runs during the suspension.
        queue.awaitStartedTasks();
        executor.installState(installed.getExecutionState(), prefix);
        loads.cancelEntryLoad();
      } else {
        queue.addTask(_ -> executor.installState(installed.getExecutionState(), prefix));
      }
      writer.acceptSnapshot(prefix);
      state = installed;
      loads.setPager(installed.getExecutionState().getPager());
      if (!blocked || installed.getIndex() > queuedPosition.index()) {
        queuedPosition = prefix.position();
      }
      memoryUse = state.getExecutionState().measureMemoryUse();
      timetable = state.getExecutionState().getTimetable();
      setOperatorState(state.getExecutionState().getOperatorState());
    }
  }

  /** Queues {@code task}, which gets the state that is current when it runs. */
  void addTask(Consumer<ExecutionState> task) {
    queue.addTask(_ -> task.accept(executor.getState()));
  }

  private boolean isBlockedByDamage() {
    return !loads.getFailedEntryUnits().isEmpty();
  }

  private long getQueuedBytes() {
    return log.getBytesAfter(state.getIndex()) - log.getBytesAfter(queuedPosition.index());
  }

  /** After a start, even a small state is not fully resident. */
  private boolean mayEvictUnits() {
    return memoryUse.stateBytes() >= context.getLimits().heapBytes() / SMALL_STATE_DIVISOR;
  }

  private long getQueueLimit() {
    long lastIndex = Math.min(log.getCommitIndex(), unconfirmedLimit);
    long maxCount =
        Math.clamp(
            (lastIndex - state.getIndex() - MAX_REPLAY_INDEX_COUNT) / 2,
            MAX_QUEUED_INDEX_COUNT,
            maxReplayIndexCount);
    long limit = Math.min(lastIndex, state.getIndex() + maxCount);
    // Padding takes no time to apply, and all writes after an election wait behind it.
    while (limit < lastIndex && log.getEntry(limit + 1).isPadding()) {
      limit = log.getEntry(limit + 1).getLastIndex();
    }
    return limit;
  }

  private void runUntilSuspension() {
    queue.startTasks();
    queue.awaitStartedTasks();
    queue.pollTasks();
  }

  private void queueLoadedQueries(ColdQueries loaded, Runnable callback) {
    queries.queueReads(loaded.queries(), Objects.requireNonNull(loaded.strategy()), callback);
  }

  private void finishQueuedWork() {
    finishing = true;
    runUntilSuspension();
    while (queue.isSuspended()) {
      loads.cancelEntryLoad();
      queue.resumeTasks();
      queue.awaitStartedTasks();
      queue.pollTasks();
    }
    finishing = false;
  }

  private void startEntries(List<LogEntry> entries) {
    List<@Nullable PendingResults> recipients = new ArrayList<>(entries.size());
    for (LogEntry entry : entries) {
      recipients.add(entry.hasCommands() ? listener.findResults(entry) : null);
    }
    queuedPosition = entries.getLast().getPosition();
    queue.addTask(new EntryTask(entries, recipients));
    queue.startTasks();
  }

  @SuppressWarnings("ReferenceEquality") // An entry that changes the state replaces the instance.
  private void setOperatorState(OperatorState next) {
    if (next != operatorState) {
      operatorState = next;
      policy = next.overridePolicy(context.getConfiguredPolicy());
    }
  }

  /** {@code entries} are those that end in {@code records}. */
  private void publishRecords(
      List<LogEntry> entries, List<FeedRecord> records, MemoryUse newMemoryUse) {
    for (LogEntry entry : entries) {
      Payload payload = entry.hasCommands() ? null : entry.decodePayload();
      state.observeEntry(entry, payload);
      if (payload != null) {
        listener.handleProtocolEntry(entry, payload);
      }
    }
    for (FeedRecord record : records) {
      appliedBytes += record.entry().getEncoded().length;
      if (!record.entry().hasCommands()
          && record.entry().decodePayload() instanceof Payload.OperatorChange change) {
        byte[] result = record.expandCommands().getFirst().result();
        listener.handleChangeResult(
            record.entry().getIndex(), change, ChangeResult.decodeResult(result));
      }
    }
    memoryUse = newMemoryUse;
    writer.appendFeedRecords(records);
  }
}
