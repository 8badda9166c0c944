package io.sunlog.core.execution;

import io.sunlog.core.execution.machine.CallbackQueue;
import io.sunlog.core.execution.machine.ColdQueries;
import io.sunlog.core.model.disk.DiskEvent;
import io.sunlog.core.model.disk.DiskRequest;
import io.sunlog.core.model.log.CommandBatch;
import io.sunlog.core.model.log.CommandCursor;
import io.sunlog.core.model.log.LogEntry;
import io.sunlog.core.model.memory.HeapShares;
import io.sunlog.core.model.request.QueryBatch;
import io.sunlog.core.model.support.Timeouts;
import io.sunlog.core.state.LocalState;
import io.sunlog.core.state.context.ProtocolEvent;
import io.sunlog.core.state.context.ReplicaContext;
import io.sunlog.core.state.durable.ExecutionWriter;
import io.sunlog.core.state.durable.LogView;
import io.sunlog.statemachine.Pager;
import io.sunlog.statemachine.StateMachine;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Has storage's threads load the units of a paged state: ahead of their use when a request arrives
 * or is appended, and on demand when execution finds one missing. A query then waits alone, but an
 * entry suspends the execution queue. See journal/state-on-disk.md.
 */
public final class StateLoads {
  /** The room for the units of {@code queries}, from before their load until their answer. */
  private record Reservation(ColdQueries queries, Runnable release) {}

  /** A record, so that equal prefetches are equal requests. */
  private record CommandProgress(StateLoads loads, DiskRequest.Queue queue) implements Runnable {
    @Override
    public void run() {
      loads.recordCommandProgress(queue);
    }
  }

  /** Bounds the loads that precede a repair in their disk queue. The pager bounds their size. */
  private static final int MAX_QUERY_LOAD_COUNT = 8;

  /** Further queries are dropped, and time out. */
  private static final int MAX_WAITING_QUERY_COUNT = 1 << 16;

  private static final int MAX_PREFETCH_COUNT = 256;

  /** Bounds the protocol thread's work for a batch, whose scopes need not exist. */
  private static final int MAX_BATCH_PREFETCH_COUNT = 32;

  /** Bounds the units that change before a snapshot that becomes due can be captured. */
  private static final int MAX_QUEUED_ENTRY_BYTES = 128 << 10;

  private final ReplicaContext context;
  private final LocalState local;
  private final ExecutionWriter writer;
  private final ExecutionQueue queue;
  private final CallbackQueue callbacks;
  private final BiConsumer<ColdQueries, Runnable> queryListener;
  private final Set<DiskRequest.LoadUnits> prefetches = new HashSet<>();
  private final PrefetchWindow window = new PrefetchWindow();
  private final ArrayDeque<ColdQueries> waitingQueries = new ArrayDeque<>();
  private final IdentityHashMap<DiskRequest.LoadUnits, Reservation> loadingQueries =
      new IdentityHashMap<>();
  private final List<ColdQueries> failedQueries = new ArrayList<>();
  private @Nullable Pager pager;
  private final ReplicaContext.Stopwatch sinceHeapCheck;

  /** The heap from which the resident limit of {@link #pager} was computed. */
  private long pagingHeapBytes;

  private long commandLoadBytes;
  private int reservationCount;
  private boolean evictionQueued;

  /** Whether another eviction is due after the queued one. */
  private boolean evictionRepeats;

  /** Whether queries wait for an overdue snapshot, whose spilled parts a load would spill again. */
  private boolean queriesAwaitSnapshot;

  /** The load for which the execution queue is suspended. */
  private DiskRequest.@Nullable LoadUnits entryLoad;

  /** The prefetch that stood in for the latest {@link #entryLoad}, or null. */
  private DiskRequest.@Nullable LoadUnits awaitedPrefetch;

  private boolean entryLoadFailed;
  private boolean entryLoadRunning;

  /** The queue of the latest {@link #entryLoad}. Progress in another one hides no stall of it. */
  private volatile DiskRequest.@Nullable Queue entryLoadQueue;

  /** The thread of that queue sets it. */
  private volatile boolean hasCommandProgress;

  /** {@code queryListener} queues queries whose units are loaded, and a callback to follow them. */
  StateLoads(
      ReplicaContext context,
      LocalState local,
      ExecutionWriter writer,
      ExecutionQueue queue,
      CallbackQueue callbacks,
      BiConsumer<ColdQueries, Runnable> queryListener) {
    this.context = context;
    this.local = local;
    this.writer = writer;
    this.queue = queue;
    this.callbacks = callbacks;
    this.queryListener = queryListener;
    sinceHeapCheck = context.createStopwatch();
  }

  /** Returns the pager of the present state, or null if that is not paged. */
  public @Nullable Pager getPager() {
    return pager;
  }

  void setPager(@Nullable Pager newPager) {
    if (pager != null) {
      context.submitDiskRequest(new DiskRequest.DiscardState(pager));
    }
    pager = newPager;
    pagingHeapBytes = context.getLimits().heapBytes();
    retryFailedLoads();
  }

  /** Returns an upper estimate of the heap of all units that have been loaded for commands. */
  long getCommandLoadBytes() {
    return commandLoadBytes;
  }

  /** Returns the units for which an entry waits, if their load has failed. */
  public List<String> getFailedEntryUnits() {
    return entryLoad != null && entryLoadFailed ? entryLoad.units() : List.of();
  }

  public void prefetchCommands(CommandBatch batch) {
    if (pager == null || pager.isFullyResident()) {
      return;
    }
    Set<Long> scopes = new HashSet<>();
    for (int slot = 0; slot < batch.getScopeCount(); slot++) {
      if (!pager.isScopeResident(batch.getScope(slot))) {
        scopes.add(batch.getScope(slot));
      }
    }
    for (CommandCursor cursor = batch.openCursor(); !scopes.isEmpty() && cursor.moveToNext(); ) {
      // Each global command can need other units.
      if (cursor.getScope() == StateMachine.GLOBAL_SCOPE || scopes.remove(cursor.getScope())) {
        prefetchUnits(pager, pager.findCommandLoads(cursor.copyCommand()), true);
      }
    }
  }

  public void prefetchQueries(QueryBatch batch) {
    if (pager == null || pager.isFullyResident()) {
      return;
    }
    // Slots are numbered in the order of their first positions.
    int position = 0;
    int missCount = 0;
    for (int slot = 0;
        slot < batch.getScopeCount() && missCount < MAX_BATCH_PREFETCH_COUNT;
        slot++) {
      if (!pager.isScopeResident(batch.getScope(slot))) {
        missCount++;
        while (batch.getScopeSlot(position) != slot) {
          position++;
        }
        byte[] query = batch.getQuery(position);
        if (query != null) {
          prefetchUnits(pager, pager.findQueryLoads(query), false);
        }
      }
    }
  }

  /**
   * Prefetches for the new entries after {@code appliedIndex}, committed or not. Those that exceed
   * the capacity wait for a later call, as each load on demand takes several flushes.
   */
  void prefetchEntries(long appliedIndex) {
    LogView log = local.log();
    window.recordAppliedIndex(appliedIndex);
    long fromIndex = window.getNextIndex();
    long lastIndex = Math.min(log.getLastIndex(), window.getLastIndex());
    window.recordPrefetchedIndex(lastIndex);
    if (pager == null || pager.isFullyResident()) {
      return;
    }
    for (long index = fromIndex; index <= lastIndex; ) {
      LogEntry entry = log.getEntry(index);
      CommandBatch batch = entry.getBatch();
      if (batch != null && entry.getFirstIndex() == index) {
        if (prefetches.size() + batch.getScopeCount() > MAX_PREFETCH_COUNT) {
          window.recordPrefetchedIndex(index - 1);
          return;
        }
        for (int slot = 0; slot < batch.getScopeCount(); slot++) {
          pager.recordUpcomingScope(batch.getScope(slot), entry.getLastIndex());
        }
        prefetchCommands(batch);
      }
      index = entry.getLastIndex() + 1;
    }
  }

  private void prefetchUnits(Pager target, List<String> units, boolean forCommand) {
    // Commands keep half of the capacity.
    int maxCount = forCommand ? MAX_PREFETCH_COUNT : MAX_PREFETCH_COUNT / 2;
    if (!units.isEmpty() && prefetches.size() < maxCount && !target.isSnapshotOverdue()) {
      var request = createRequest(target, units, forCommand, /* optional= */ true);
      if (prefetches.add(request)) {
        context.submitDiskRequest(request);
      }
    }
  }

  private DiskRequest.LoadUnits createRequest(
      Pager target, List<String> units, boolean forCommand, boolean optional) {
    Runnable progress =
        forCommand
            ? new CommandProgress(this, DiskRequest.selectCommandLoadQueue(units))
            : () -> {};
    return new DiskRequest.LoadUnits(target, units, forCommand, optional, progress);
  }

  /** It runs for each order, and a read of the flag is far cheaper than a write. */
  private void recordCommandProgress(DiskRequest.Queue loadQueue) {
    if (!hasCommandProgress && loadQueue == entryLoadQueue) {
      hasCommandProgress = true;
    }
  }

  /** The disk is stalled only while an entry's load, and those queued before it, make no step. */
  void observeProgress() {
    if (hasCommandProgress) {
      hasCommandProgress = false;
      if (entryLoad != null && !entryLoadFailed) {
        restartStallTimer();
      }
    }
  }

  /** Follows a change of the peers' heaps. */
  void updateResidentLimit() {
    Pager target = pager;
    if (target == null || !sinceHeapCheck.restartIfElapsed(Timeouts.HEARTBEAT_INTERVAL_NANOS)) {
      return;
    }
    long heapBytes = local.peers().getHeaps().findPagingHeapBytes();
    if (heapBytes != pagingHeapBytes) {
      pagingHeapBytes = heapBytes;
      queue.addTask(_ -> target.setResidentLimit(HeapShares.computeResidentLimit(heapBytes)));
      queueEviction();
    }
  }

  void resumeQueriesAfterSnapshot() {
    if (queriesAwaitSnapshot && (pager == null || !pager.isSnapshotOverdue())) {
      queriesAwaitSnapshot = false;
      queueEviction();
    }
  }

  private void restartStallTimer() {
    writer.startLoad();
  }

  /** Loads the {@code units} of {@code target}, for which the execution queue is suspended. */
  void loadForEntry(Pager target, List<String> units) {
    entryLoad = createRequest(target, units, true, /* optional= */ false);
    entryLoadQueue = entryLoad.getQueue();
    entryLoadFailed = false;
    entryLoadRunning = true;
    restartStallTimer();
    // A new request would wait behind all later prefetches. A skipped one is not awaited twice.
    var prefetch = createRequest(target, units, true, /* optional= */ true);
    awaitedPrefetch =
        prefetches.contains(prefetch) && !prefetch.equals(awaitedPrefetch) ? prefetch : null;
    if (awaitedPrefetch == null) {
      context.submitDiskRequest(entryLoad);
      window.recordMiss();
    }
  }

  /** Returns whether further entries may follow the {@code queuedBytes} of unapplied ones. */
  boolean hasRoomForEntries(long queuedBytes) {
    return queuedBytes < getMaxQueuedBytes() && (pager == null || !pager.isSnapshotOverdue());
  }

  long getMaxQueuedBytes() {
    return pager == null || pager.isFullyResident() ? Long.MAX_VALUE : MAX_QUEUED_ENTRY_BYTES;
  }

  public boolean isEntryWaiting() {
    return entryLoad != null;
  }

  /** Lets the entry go on, which then loads its units itself. */
  void cancelEntryLoad() {
    entryLoad = null;
    writer.finishLoad();
  }

  void loadForQueries(ColdQueries queries) {
    if (queries.strategy() == null) {
      prefetchUnits(queries.pager(), queries.units(), false);
    } else if (waitingQueries.size() + failedQueries.size() < MAX_WAITING_QUERY_COUNT) {
      waitingQueries.addLast(queries);
      if (waitingQueries.size() == 1) {
        queueEviction();
      }
    }
  }

  public void completeLoad(DiskEvent.UnitsLoaded event) {
    DiskRequest.LoadUnits request = event.request();
    // The files of a state that has been replaced may be gone.
    boolean failed = event.failure() != null && request.pager().equals(pager);
    if (failed && !request.optional() && failedQueries.isEmpty() && !entryLoadFailed) {
      context.reportEvent(ProtocolEvent.STATE_DAMAGE_FOUND, String.valueOf(event.failure()));
    }
    prefetches.remove(request);
    if (request.forCommand() && event.failure() == null) {
      request.units().forEach(unit -> commandLoadBytes += request.pager().getUnitBytes(unit));
    }
    Reservation reservation = loadingQueries.remove(request);
    if (reservation != null && failed) {
      failedQueries.add(reservation.queries());
      endReservation(reservation);
    } else if (reservation != null) {
      queryListener.accept(reservation.queries(), () -> endReservation(reservation));
    } else {
      if (request.equals(entryLoad)) {
        entryLoadFailed = failed;
        entryLoadRunning = false;
        if (!failed) {
          cancelEntryLoad();
        }
      } else if (request.equals(awaitedPrefetch)) {
        cancelEntryLoad();
      }
      queueEviction();
    }
  }

  /** Repeats the loads that have failed, after a repair or in case the error was transient. */
  public void retryFailedLoads() {
    if (entryLoad != null && !entryLoadRunning) {
      entryLoadRunning = true;
      context.submitDiskRequest(entryLoad);
    }
    if (!failedQueries.isEmpty()) {
      waitingQueries.addAll(failedQueries);
      failedQueries.clear();
      queueEviction();
    }
  }

  private void endReservation(Reservation reservation) {
    reservation.release().run();
    reservationCount--;
    queueEviction();
  }

  /** Has the state's owner evict, and then reserve room for the first waiting queries. */
  private void queueEviction() {
    Pager target = pager;
    evictionRepeats = evictionQueued;
    if (evictionQueued || target == null) {
      return;
    }
    evictionQueued = true;
    List<ColdQueries> candidates = new ArrayList<>();
    queriesAwaitSnapshot = target.isSnapshotOverdue();
    while (!queriesAwaitSnapshot
        && !waitingQueries.isEmpty()
        && reservationCount + candidates.size() < MAX_QUERY_LOAD_COUNT) {
      ColdQueries queries = waitingQueries.removeFirst();
      if (!queries.queries().isCompleted()) {
        candidates.add(queries);
      }
    }
    queue.addTask(
        _ -> {
          target.evictUnits();
          List<Reservation> granted = reserveRoom(candidates);
          callbacks.addCallback(() -> startQueryLoads(candidates, granted));
        });
    context.requestFlushBy(context.getNowNanos());
  }

  /** It ends at the first refusal, so that small loads cannot starve a large one. */
  private static List<Reservation> reserveRoom(List<ColdQueries> candidates) {
    List<Reservation> granted = new ArrayList<>();
    for (ColdQueries queries : candidates) {
      Optional<Runnable> release = queries.pager().reserveForQuery(queries.units());
      if (release.isEmpty()) {
        break;
      }
      granted.add(new Reservation(queries, release.get()));
    }
    return granted;
  }

  /** The end of a reservation lets the {@code candidates} after the {@code granted} try again. */
  private void startQueryLoads(List<ColdQueries> candidates, List<Reservation> granted) {
    evictionQueued = false;
    candidates
        .subList(granted.size(), candidates.size())
        .reversed()
        .forEach(waitingQueries::addFirst);
    for (Reservation reservation : granted) {
      ColdQueries queries = reservation.queries();
      var request = createRequest(queries.pager(), queries.units(), false, /* optional= */ false);
      reservationCount++;
      loadingQueries.put(request, reservation);
      context.submitDiskRequest(request);
    }
    if (evictionRepeats) {
      queueEviction();
    }
  }
}
