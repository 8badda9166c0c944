package io.sunlog.simulator.benchmark;

import static java.util.Objects.requireNonNull;

import io.sunlog.core.execution.machine.ExecutionState;
import io.sunlog.core.execution.machine.ExecutionTimer;
import io.sunlog.core.execution.machine.StateLoader;
import io.sunlog.core.model.log.CommandCursor;
import io.sunlog.core.model.log.LogEntry;
import io.sunlog.core.model.memory.HeapShares;
import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.model.support.Limits;
import io.sunlog.inventory.InventoryFactory;
import io.sunlog.inventory.QueryCodec;
import io.sunlog.server.HeapManager;
import io.sunlog.statemachine.PagedSnapshot;
import io.sunlog.statemachine.PagedStateMachineFactory;
import io.sunlog.statemachine.PendingCommands;
import io.sunlog.statemachine.Snapshot;
import io.sunlog.statemachine.StateMachine;
import io.sunlog.statemachine.StoredBytes;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;

/**
 * Measures a replica's execution of {@link SurgeTraffic}. Arguments: variant, seconds of log time,
 * seed, and the milliseconds for which a write is pending, or 0 for no queries. Before each entry
 * it reads 4 MiB of other memory, as the other threads of a busy machine would. It prints checksums
 * of all outputs, to compare two builds. journal/apply-prefetching.md has the command.
 */
public final class ApplyBenchmark {
  private static final int QUERIES_PER_ENTRY = 400;
  private static final int SNAPSHOT_INTERVAL_ENTRIES = 2000;
  private static final int EXPIRY_INTERVAL_ENTRIES = 50;
  private static final int EVICTED_LONGS_PER_ENTRY = (4 << 20) / Long.BYTES;

  private static final long HEAP_BYTES = 5L << 30;

  /** Gives the replica's state the instance that the benchmark queries. */
  private record SharedFactory(StateMachine inventory) implements PagedStateMachineFactory {
    @Override
    public StateMachine createEmpty() {
      return inventory;
    }

    @Override
    public StateMachine restoreSnapshot(DataInputStream input) {
      throw new UnsupportedOperationException();
    }

    @Override
    public StateMachine openSnapshot(StoredBytes content) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void verifySnapshot(DataInputStream input) {
      throw new UnsupportedOperationException();
    }
  }

  private final StateMachine inventory = new InventoryFactory().createEmpty();
  private final ExecutionState state =
      new StateLoader(new SharedFactory(inventory), Limits.DEFAULT.withHeapBytes(HEAP_BYTES))
          .createEmptyState(new Membership(List.of(new Membership.Member("a", "a"))))
          .getExecutionState();
  private final ExecutionTimer timer = new ExecutionTimer(System::nanoTime);
  private final PendingCommands pending = inventory.createPendingCommands();
  private final CostTable costs = new CostTable();
  private final CRC32C resultChecksum = new CRC32C();
  private final CRC32C snapshotChecksum = new CRC32C();
  private final long[] otherMemory = new long[32 * EVICTED_LONGS_PER_ENTRY];
  private Set<Snapshot> savedParts = Set.of();
  private long conflictCount;
  private long conflictIdSum;

  private ApplyBenchmark() {
    inventory.enableVersion(inventory.getVersion());
    state.applyBudget(HeapShares.computeBudget(0, HEAP_BYTES));
    state.setDefersLoads(true);
  }

  public static void main(String[] arguments) {
    if (arguments.length != 4) {
      throw new IllegalArgumentException(
          "expected the arguments VARIANT SECONDS SEED PENDING_MILLIS, not " + List.of(arguments));
    }
    HeapManager.start(CompletableFuture.completedFuture(null));
    SurgeTraffic traffic =
        new SurgeTraffic(
            SurgeTraffic.Variant.valueOf(arguments[0]),
            1000 * Integer.parseInt(arguments[1]),
            Long.parseLong(arguments[2]));
    ApplyBenchmark benchmark = new ApplyBenchmark();
    benchmark.runTraffic(traffic, Integer.parseInt(arguments[3]));
    benchmark.printReport();
  }

  private void runTraffic(SurgeTraffic traffic, int pendingEntryCount) {
    List<LogEntry> entries = traffic.generateEntries();
    for (int number = 0; number < entries.size() - pendingEntryCount; number++) {
      if (number == entries.size() / 10) {
        costs.clearCosts(); // The first tenth warms up the compiler.
      }
      LogEntry entry = entries.get(number);
      evictCaches(number);
      costs.measureCost(
          "apply",
          entry.getIndexCount(),
          () ->
              resultChecksum.update(
                  requireNonNull(state.applyEntry(entry, null, timer, Integer.MAX_VALUE))
                      .results()));
      if (number % EXPIRY_INTERVAL_ENTRIES == 0) {
        costs.measureCost(
            "due",
            EXPIRY_INTERVAL_ENTRIES * SurgeTraffic.COMMANDS_PER_ENTRY,
            () ->
                state
                    .getDueCommands(entry.getLogTimeMillis(), Set.of())
                    .forEach(resultChecksum::update));
      }
      if (number % SNAPSHOT_INTERVAL_ENTRIES == 0) {
        costs.measureCost(
            "snapshot",
            SNAPSHOT_INTERVAL_ENTRIES * SurgeTraffic.COMMANDS_PER_ENTRY,
            this::saveSnapshot);
      }
      if (pendingEntryCount > 0) {
        LogEntry added = entries.get(number + pendingEntryCount);
        costs.measureCost(
            "pending", added.getIndexCount(), () -> replacePendingEntry(entry, added));
        runQueries(traffic, entry.getLogTimeMillis());
      }
    }
  }

  private void replacePendingEntry(LogEntry removed, LogEntry added) {
    for (long index = removed.getFirstIndex(); index <= removed.getLastIndex(); index++) {
      pending.removeCommand(index);
    }
    CommandCursor cursor = Objects.requireNonNull(added.getBatch()).openCursor();
    while (cursor.moveToNext()) {
      pending.addCommand(added.getFirstIndex() + cursor.getOrdinal(), cursor.copyCommand());
    }
  }

  private void runQueries(SurgeTraffic traffic, long timeMillis) {
    byte[][] queries = new byte[QUERIES_PER_ENTRY][];
    Arrays.setAll(queries, _ -> QueryCodec.encodeQuery(traffic.drawQuery(timeMillis)));
    costs.measureCost("query", queries.length, () -> executeQueries(queries));
    costs.measureCost("conflict", queries.length, () -> findConflicts(queries));
  }

  private void executeQueries(byte[][] queries) {
    for (byte[] query : queries) {
      resultChecksum.update(inventory.executeQuery(query));
    }
  }

  private void findConflicts(byte[][] queries) {
    for (byte[] query : queries) {
      long conflictId = pending.findConflict(query, Long.MAX_VALUE);
      conflictCount += Long.signum(conflictId);
      conflictIdSum += conflictId;
    }
  }

  /** Writes the parts that the previous snapshot did not have, as storage does. */
  private void saveSnapshot() {
    ExecutionState.Capture capture = state.captureSnapshot();
    Set<Snapshot> parts = Collections.newSetFromMap(new IdentityHashMap<>());
    try (DataOutputStream output =
        new DataOutputStream(
            new BufferedOutputStream(
                new CheckedOutputStream(OutputStream.nullOutputStream(), snapshotChecksum)))) {
      for (Snapshot snapshot : List.of(capture.sessions(), capture.stateMachine())) {
        for (Snapshot part : snapshot.getParts()) {
          parts.add(part);
          if (!savedParts.contains(part)) {
            part.writeTo(output);
          }
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    savedParts = parts;
    ((PagedSnapshot) capture.stateMachine()).retainParts().run(); // Ends the capture.
  }

  private void evictCaches(int number) {
    int start = number % (otherMemory.length / EVICTED_LONGS_PER_ENTRY) * EVICTED_LONGS_PER_ENTRY;
    long sum = 0;
    for (int offset = 0; offset < EVICTED_LONGS_PER_ENTRY; offset += 8) {
      sum += otherMemory[start + offset];
    }
    otherMemory[start] = sum;
  }

  private void printReport() {
    costs.printCosts();
    System.out.printf(
        "state %d MB; results %08x, snapshots %08x, conflicts %d %x%n",
        inventory.getModelledBytes() / 1_000_000,
        resultChecksum.getValue(),
        snapshotChecksum.getValue(),
        conflictCount,
        conflictIdSum);
  }
}
