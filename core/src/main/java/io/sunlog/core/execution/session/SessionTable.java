package io.sunlog.core.execution.session;

import io.sunlog.core.model.log.AppliedEntry;
import io.sunlog.core.model.log.ClientId;
import io.sunlog.core.model.log.IndexRanges;
import io.sunlog.core.model.log.Payload;
import io.sunlog.core.model.memory.HeapShares;
import io.sunlog.core.model.support.Limits;
import io.sunlog.statemachine.Snapshot;
import java.io.DataInputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Executes each {@code (client id, sequence)} at most once. Only log entries change the table, so
 * it is the same on every replica.
 */
public final class SessionTable {
  private static final byte[] NO_RESULT = {};

  /** Marks the ids that occupy free slots during a restore. No client has a negative one. */
  private static final long PLACEHOLDER_ISSUE_INDEX = -1;

  private static final int MAX_PREFETCH_COUNT = 256;

  private static final int RADIX_BITS = 13;
  private static final int RADIX = 1 << RADIX_BITS;

  /** Above this part of the byte limit, a session's write drops its own old results. */
  private static final int SOFT_LIMIT_DIVISOR = 4;

  /**
   * A result is old after one entry for every this many bytes of the limit: 1,048,576 by default.
   * With a memory budget it is three entries, as many results of 20 bytes as fit in the limit.
   */
  private static final int LIMIT_BYTES_PER_ENTRY = 256;

  /** The memory of a session besides its results. It is part of the replicated eviction rule. */
  private static final int SESSION_OVERHEAD_BYTES = 256;

  /** Before it, dropping a result also expired the earlier sequences that had not arrived. */
  private static final int FIRST_PROTOCOL_WITH_SKIPPED_SEQUENCES = 4;

  /** Before it, the indexes that a restore has skipped counted toward the results' age. */
  private static final int FIRST_PROTOCOL_WITH_RESTORED_AGES = 5;

  /** The heap that a start needs besides the sessions, at least. */
  private static final long MIN_OTHER_HEAP_BYTES = 64 << 20;

  /** How a client's entry was applied, and the index of the execution that gave {@code result}. */
  public record Execution(AppliedEntry.Disposition disposition, long index, byte[] result) {}

  private final Limits limits;

  private final SessionIndex slotsById = new SessionIndex();
  private final SessionSlots slots = new SessionSlots();

  private final CRC32C upperHash = new CRC32C();
  private final CRC32 lowerHash = new CRC32();
  private long resultBytes;
  private int maxSessionCount;
  private long maxResultBytes;
  private long oldResultEntryCount;
  private boolean keepsSkippedSequences = true;
  private boolean ignoresSkippedIndexes = true;

  private final int[] prefetchedSlots = new int[MAX_PREFETCH_COUNT];
  private final long[] prefetchedBits = new long[MAX_PREFETCH_COUNT];

  @SuppressWarnings("UnusedVariable") // The store keeps the compiler from removing the loads.
  private long prefetchedSum;

  /** An unknown id issued at or before this index may be an evicted one. */
  private long highestEvictedIssueIndex = -1;

  public SessionTable(Limits limits) {
    this.limits = limits;
    maxSessionCount = limits.maxSessionCount();
    maxResultBytes = limits.maxSessionBytes();
    oldResultEntryCount = computeOldResultEntryCount(maxResultBytes);
  }

  /**
   * Limits the sessions, and their results, to half of {@code budgetBytes} each. The next command
   * evicts any excess.
   */
  public void setMemoryBudget(long budgetBytes) {
    maxSessionCount =
        Math.clamp(budgetBytes / 2 / SESSION_OVERHEAD_BYTES, 1, limits.maxSessionCount());
    maxResultBytes = Math.min(budgetBytes / 2, limits.maxSessionBytes());
    oldResultEntryCount =
        computeOldResultEntryCount(Math.max(limits.maxSessionBytes(), 3 * maxResultBytes));
  }

  /**
   * Selects the rules of {@code protocol}, under which the following entries were first applied.
   */
  public void enableProtocol(int protocol) {
    keepsSkippedSequences = protocol >= FIRST_PROTOCOL_WITH_SKIPPED_SEQUENCES;
    ignoresSkippedIndexes = protocol >= FIRST_PROTOCOL_WITH_RESTORED_AGES;
  }

  public long getModelledBytes() {
    return (long) SESSION_OVERHEAD_BYTES * slotsById.getSize() + resultBytes;
  }

  /** Returns an empty table that executes no write of an id issued up to {@code issueIndex}. */
  public static SessionTable createExpiredThrough(long issueIndex) {
    SessionTable table = new SessionTable(Limits.DEFAULT);
    table.highestEvictedIssueIndex = issueIndex;
    return table;
  }

  /**
   * Loads the sessions of {@code payloads} into the processor's cache. Each of the loops follows
   * one reference for all sessions, so their cache misses overlap, whereas {@link #applyCommand}
   * would wait for one after another.
   */
  public void prefetchSessions(Payload[] payloads) {
    if (slots.getSlotCount() == 0) {
      return;
    }
    int count = 0;
    for (int i = 0; i < payloads.length && count < MAX_PREFETCH_COUNT; i++) {
      if (payloads[i] instanceof Payload.ClientCommand command) {
        prefetchedSlots[count] = slotsById.getBucket(command.clientId());
        prefetchedBits[count++] = command.clientId().randomBits();
      }
    }
    prefetchedSum =
        slotsById.prefetchRecords(prefetchedSlots, prefetchedBits, count)
            + slots.prefetchSessions(prefetchedSlots, count);
  }

  /**
   * Applies the entry at {@code index}; {@code executor} runs only for a first execution, whose
   * result is then the array that it has returned.
   */
  public Execution applyCommand(
      long index, Payload.ClientCommand command, Supplier<byte[]> executor) {
    int slot = slotsById.useId(command.clientId());
    if (slot == SessionIndex.NO_SLOT) {
      long issueIndex = command.clientId().issueIndex();
      // Only another restore or recovery of the same data can have issued an id at a later index.
      if (issueIndex <= highestEvictedIssueIndex
          || (issueIndex > index && issueIndex >= IndexRanges.MIN_START_INDEX)) {
        return new Execution(AppliedEntry.Disposition.SESSION_EXPIRED, index, NO_RESULT);
      }
      slot = slotsById.addId(command.clientId());
      slots.addSession(slot, command.clientId());
    }
    Session session = slots.editSession(slot);
    session.setLastUsedIndex(index);
    long commandHash = hashCommand(command.command());
    Execution execution = findEarlierExecution(session, index, command.sequence(), commandHash);
    if (execution == null) {
      Session.Result result =
          new Session.Result(command.sequence(), commandHash, index, executor.get());
      long minSequence =
          Math.max(
              command.sequence() - limits.sessionWindow() + 1,
              Math.min(command.firstUnansweredSequence(), command.sequence()));
      resultBytes -= session.getResultBytes();
      session.addResult(result, minSequence);
      resultBytes += session.getResultBytes();
      execution = new Execution(AppliedEntry.Disposition.EXECUTED, index, result.bytes());
    }
    slots.storeSession(slot, session);
    // One abandoned write keeps all of its session's later results. Trimming them here, a few at a
    // time, spares the pause of trimming every session at the limit. A sealed session does not
    // grow,
    // and its results are of another index range, so their distance from index is not their age.
    if (resultBytes > limits.maxSessionBytes() / SOFT_LIMIT_DIVISOR && !session.isSealed()) {
      dropResultsThrough(slot, index - oldResultEntryCount);
    }
    evictLeastRecentlyUsed(maxSessionCount);
    while (resultBytes > maxResultBytes) {
      dropOldestResults(index);
    }
    return execution;
  }

  /**
   * Returns whether the disposition of {@code sequence} is independent of which results have been
   * dropped. It counts as a use of {@code id}, so the command must be applied next.
   */
  public boolean isNewestSequence(ClientId id, long sequence) {
    int slot = slotsById.useId(id);
    return slot == SessionIndex.NO_SLOT
        || Objects.requireNonNull(slots.findSession(slot)).isNewest(sequence);
  }

  /**
   * Evicts every session, and executes no further write of an id issued up to {@code issueIndex}.
   * The entries that a recovery has lost may have executed or expired any of their sequences.
   */
  public void expireThrough(long issueIndex) {
    evictLeastRecentlyUsed(0);
    highestEvictedIssueIndex = Math.max(highestEvictedIssueIndex, issueIndex);
  }

  /** Like {@link #expireThrough}, but a resent write still gets its kept result. */
  public void sealThrough(long issueIndex) {
    for (int slot = 0; slot < slots.getSlotCount(); slot++) {
      if (slots.findSession(slot) != null) {
        Session session = slots.editSession(slot);
        session.sealSession();
        slots.storeSession(slot, session);
      }
    }
    highestEvictedIssueIndex = Math.max(highestEvictedIssueIndex, issueIndex);
  }

  public Snapshot captureSnapshot() {
    long capturedIssueIndex = highestEvictedIssueIndex;
    int slotCount = slots.getSlotCount();
    List<Snapshot> parts = slots.capturePages();
    parts.addFirst(
        output -> {
          output.writeLong(capturedIssueIndex);
          output.writeInt(slotCount);
        });
    return Snapshot.concatenateParts(() -> parts);
  }

  /**
   * Each session keeps its slot, so that the next snapshot can share the unchanged pages. A page is
   * decoded at its first use.
   *
   * @throws IOException also if the sessions of a larger heap do not fit in that of {@code limits}
   */
  public static SessionTable restoreSnapshot(DataInputStream input, Limits limits)
      throws IOException {
    SessionTable table = new SessionTable(limits);
    table.highestEvictedIssueIndex = input.readLong();
    int slotCount = input.readInt();
    SessionScanner scanner = new SessionScanner(input);
    LongStream.Builder lastUsedIndexes = LongStream.builder();
    int freeSlotCount = 0;
    for (int slot = 0; slot < slotCount; slot++) {
      ClientId id = scanner.scanSlot();
      if (exceedsHeap(scanner, limits.heapBytes())) {
        throw describeNeededHeap(scanner, slotCount - slot - 1, limits.heapBytes());
      }
      freeSlotCount += id == null ? 1 : 0;
      // Equal placeholders would share one hash chain, which each removal traverses.
      table.slotsById.addId(id == null ? new ClientId(PLACEHOLDER_ISSUE_INDEX, slot) : id);
      lastUsedIndexes.add(id == null ? 0 : Math.max(1, scanner.getLastUsedIndex()));
      if ((slot + 1) % SessionSlots.PAGE_SLOTS == 0 || slot + 1 == slotCount) {
        table.slots.addEncodedPage(scanner.takeBytes(), slot % SessionSlots.PAGE_SLOTS + 1);
      }
    }
    table.resultBytes = scanner.getResultBytes();
    for (int slot : sortSlots(lastUsedIndexes.build().toArray())) {
      table.slotsById.useSlot(slot);
    }
    // The placeholders are the oldest.
    for (; freeSlotCount > 0; freeSlotCount--) {
      table.slotsById.removeOldest();
    }
    return table;
  }

  /**
   * Only an entry can lower the budget, and the replay before it may change every session. So a
   * table that is over this heap's budget must fit as it is.
   */
  private static boolean exceedsHeap(SessionScanner scanner, long heapBytes) {
    return heapBytes > MIN_OTHER_HEAP_BYTES
        && computeNeededHeap(scanner) > heapBytes
        && SESSION_OVERHEAD_BYTES * scanner.getSessionCount() + scanner.getResultBytes()
            > HeapShares.computeBudget(0, heapBytes).sessionBytes();
  }

  private static long computeNeededHeap(SessionScanner scanner) {
    long sessionBytes = scanner.getPeakHeapBytes();
    return sessionBytes + Math.max(MIN_OTHER_HEAP_BYTES, sessionBytes / 3);
  }

  private static IOException describeNeededHeap(
      SessionScanner scanner, int remainingSlotCount, long heapBytes) throws IOException {
    for (int slot = 0; slot < remainingSlotCount; slot++) {
      scanner.discardBytes();
      var _ = scanner.scanSlot();
    }
    // The JVM reports a few percent less than -Xmx under some collectors.
    long neededMebibytes = Math.ceilDiv(computeNeededHeap(scanner) * 9 / 8, 1 << 20);
    return new IOException(
        ("the kept results of %d client ids need a larger heap than %d MiB. Start with -Xmx%dm,"
             + " which lowers their budget; a smaller heap fits after the next write and snapshot")
            .formatted(scanner.getSessionCount(), heapBytes >> 20, neededMebibytes));
  }

  /** Returns the slots in ascending order of their non-negative {@code keys}, by a radix sort. */
  private static int[] sortSlots(long[] keys) {
    int[] slots = IntStream.range(0, keys.length).toArray();
    long maxKey = Arrays.stream(keys).max().orElse(0);
    for (int shift = 0; shift < Long.SIZE && maxKey >>> shift != 0; shift += RADIX_BITS) {
      int[] starts = new int[RADIX + 1];
      for (long key : keys) {
        starts[(int) ((key >>> shift) % RADIX) + 1]++;
      }
      for (int digit = 0; digit < RADIX; digit++) {
        starts[digit + 1] += starts[digit];
      }
      int[] sorted = new int[keys.length];
      for (int slot : slots) {
        sorted[starts[(int) ((keys[slot] >>> shift) % RADIX)]++] = slot;
      }
      slots = sorted;
    }
    return slots;
  }

  /** Returns null if the sequence is new, and so may be executed. */
  private static @Nullable Execution findEarlierExecution(
      Session session, long index, long sequence, long commandHash) {
    Session.Result earlier = session.findResult(sequence);
    if (earlier == null) {
      if (session.isExecutable(sequence)) {
        return null;
      }
      // A caller may replace its id once its last sequence has expired, so none may run later.
      session.expireSkippedBefore(sequence);
      return new Execution(AppliedEntry.Disposition.SESSION_EXPIRED, index, NO_RESULT);
    }
    return earlier.commandHash() == commandHash
        ? new Execution(AppliedEntry.Disposition.DUPLICATE, earlier.index(), earlier.bytes())
        : new Execution(AppliedEntry.Disposition.SEQUENCE_REUSED, index, NO_RESULT);
  }

  private long computeOldResultEntryCount(long limitBytes) {
    return Math.max(limits.sessionWindow(), limitBytes / LIMIT_BYTES_PER_ENTRY);
  }

  private void evictLeastRecentlyUsed(long keptCount) {
    while (slotsById.getSize() > keptCount) {
      int slot = slotsById.removeOldest();
      Session evicted = Objects.requireNonNull(slots.findSession(slot));
      slots.removeSession(slot);
      resultBytes -= evicted.getResultBytes();
      highestEvictedIssueIndex =
          Math.max(highestEvictedIssueIndex, evicted.getClientId().issueIndex());
    }
  }

  /**
   * Drops the results from the oldest eighth of the indexes that have any. Their sessions remain,
   * so that only late retries, and not new writes, are answered as expired.
   */
  private void dropOldestResults(long index) {
    long oldestIndex =
        IntStream.range(0, slots.getSlotCount())
            .mapToLong(this::getFirstResultIndex)
            .min()
            .orElseThrow();
    long throughIndex = oldestIndex + countIndexes(oldestIndex, index) / 8;
    for (int slot = 0; slot < slots.getSlotCount(); slot++) {
      dropResultsThrough(slot, throughIndex);
    }
  }

  /** Returns the distance between two results, without the indexes that a restore has skipped. */
  private long countIndexes(long oldestIndex, long index) {
    if (!ignoresSkippedIndexes || index - oldestIndex < IndexRanges.MIN_GAP) {
      return index - oldestIndex;
    }
    LongSummaryStatistics restored = new LongSummaryStatistics();
    LongSummaryStatistics present = new LongSummaryStatistics();
    restored.accept(oldestIndex);
    present.accept(index);
    for (int slot = 0; slot < slots.getSlotCount(); slot++) {
      Session session = slots.findSession(slot);
      if (session != null) {
        session.forEachResultIndex(
            resultIndex -> {
              if (resultIndex - oldestIndex < IndexRanges.MIN_GAP) {
                restored.accept(resultIndex);
              } else if (index - resultIndex < IndexRanges.MIN_GAP) {
                present.accept(resultIndex);
              }
            });
      }
    }
    return restored.getMax() - oldestIndex + index - present.getMin();
  }

  private long getFirstResultIndex(int slot) {
    Session session = slots.findSession(slot);
    return session == null ? Long.MAX_VALUE : session.getFirstResultIndex();
  }

  private void dropResultsThrough(int slot, long index) {
    if (getFirstResultIndex(slot) <= index) {
      Session trimmed = slots.editSession(slot);
      resultBytes -= trimmed.getResultBytes();
      trimmed.dropResultsThrough(index, keepsSkippedSequences);
      resultBytes += trimmed.getResultBytes();
      slots.storeSession(slot, trimmed);
    }
  }

  /** Two checksums with different polynomials make a 64-bit hash; clients are not adversaries. */
  private long hashCommand(byte[] command) {
    upperHash.reset();
    upperHash.update(command);
    lowerHash.reset();
    lowerHash.update(command);
    return (upperHash.getValue() << Integer.SIZE) | lowerHash.getValue();
  }
}
