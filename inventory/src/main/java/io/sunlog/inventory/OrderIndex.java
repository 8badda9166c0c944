package io.sunlog.inventory;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.NavigableSet;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds the events in which a buyer may have orders. Each new order appends an entry in memory, and
 * each {@link OrderIndexRun#ENTRY_COUNT} entries become a run on disk, or fewer if their events'
 * ids take much heap or disk. An entry outlasts its order until the {@link OrderBackfill} has
 * replaced its run, so a reader must check the event. See journal/groups-and-buyer-orders.md.
 *
 * <p>Only the thread that applies commands appends, and any thread may search.
 */
final class OrderIndex {
  /** A page of events, the event of its token, and one that shows that more follow. */
  private static final int MAX_FOUND_EVENTS = Limits.MAX_PAGE_EVENTS + 2;

  /** A first search of more entries is left to a loading thread. */
  private static final int MAX_DIRECT_ENTRIES = 8192;

  private static final int MAX_CACHED_SEARCHES = 1024;

  /** The entries in memory may keep ids of this part of the working set's budget. */
  private static final int ID_BUDGET_DIVISOR = 16;

  private static final long MIN_ID_LIMIT_BYTES = 1 << 20;

  /**
   * The heap of an id besides its characters. It decides a snapshot's bytes, so it must not change.
   */
  private static final int ID_BYTES = 96;

  /** The chunks' stored ids, and the runs' beyond one for each event, may each have this part. */
  private static final int DISK_BUDGET_DIVISOR = 32;

  private static final long MIN_STORED_ID_LIMIT_BYTES = 2 << 20;

  /** An id in a run or a chunk, with its length. */
  static final int MAX_STORED_ID_BYTES = 1 + Limits.MAX_EVENT_ID_LENGTH;

  private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

  /** Asks for a buyer's events from {@code fromEventId} on. Its unit name is no event id. */
  record Search(long buyerHash, String fromEventId) {
    private static final String UNIT_PREFIX = "?";

    Search(String buyer, String fromEventId) {
      this(hashBuyer(buyer), fromEventId);
    }

    /** Returns null if {@code unit} is an event. */
    static @Nullable Search parseUnit(String unit) {
      int space = unit.indexOf(' ');
      return unit.startsWith(UNIT_PREFIX)
          ? new Search(Long.parseLong(unit, 1, space, 10), unit.substring(space + 1))
          : null;
    }

    String formatUnit() {
      return UNIT_PREFIX + buyerHash + " " + fromEventId;
    }
  }

  /** The result of a search of the first {@code entryCount} entries. */
  private record Progress(long entryCount, List<String> eventIds) {
    static final Progress NONE = new Progress(0, List.of());
  }

  /**
   * The entries after the runs, of which those before {@code firstRun} have been removed. Only the
   * last chunk may have room.
   */
  private record Tail(int firstRun, int runCount, List<OrderIndexChunk> chunks) {
    long getFirstEntry() {
      return (long) runCount * OrderIndexRun.ENTRY_COUNT;
    }
  }

  private final EventStore store;
  private final SequencedMap<Search, Progress> searches = new LinkedHashMap<>();
  private volatile Tail tail = new Tail(0, 0, List.of());
  private long idLimitBytes = Long.MAX_VALUE;
  private long storedIdLimitBytes = Long.MAX_VALUE;

  // The distinct ids of the tail's first chunks, and their heap.
  private final Set<String> countedIds = new HashSet<>();
  private int countedChunkCount;
  private long countedIdBytes;

  /** The chunks by which the runs since the start of the last rebuild fall short of full ones. */
  private long missingChunkCount;

  /** The size of the ids in the runs that inventory version 4 or later has ended. */
  private long runIdBytes;

  /** The part of {@link #runIdBytes} that the rebuild in progress will remove. */
  private long obsoleteIdBytes;

  OrderIndex(EventStore store) {
    this.store = store;
  }

  /**
   * Only inventory version 4 and later may call it. {@code diskBytes} is 0 if it is unknown. See
   * journal/crash-640-order-index-ids.md and journal/crash-810-order-index-fills-the-volume.md.
   */
  void setBudgets(long memoryBytes, long diskBytes) {
    idLimitBytes = Math.max(MIN_ID_LIMIT_BYTES, memoryBytes / ID_BUDGET_DIVISOR);
    storedIdLimitBytes =
        diskBytes == 0
            ? Long.MAX_VALUE
            : Math.max(MIN_STORED_ID_LIMIT_BYTES, diskBytes / DISK_BUDGET_DIVISOR);
  }

  /** Returns the size of the runs' repeated ids that counts in the disk budget until a rebuild. */
  long getExcessIdBytes() {
    long repeatedBytes =
        runIdBytes - (long) MAX_STORED_ID_BYTES * store.getTotals().getEventCount();
    return repeatedBytes > storedIdLimitBytes ? repeatedBytes - storedIdLimitBytes : 0;
  }

  /** Returns the size of the ids that the entries in memory can add to the runs. */
  long measureTailIdBytes() {
    Set<String> ids = new HashSet<>();
    for (OrderIndexChunk chunk : tail.chunks()) {
      ids.addAll(Arrays.asList(chunk.eventIds).subList(0, chunk.getCount()));
    }
    return ids.stream().mapToLong(eventId -> 1 + eventId.length()).sum();
  }

  /** Makes the present runs obsolete. */
  void startRebuild() {
    missingChunkCount = 0;
    obsoleteIdBytes = runIdBytes;
  }

  void addOrder(String buyer, String eventId) {
    if (isLastChunkFull() && exceedsIdLimit()) {
      finishRun();
      store.requestSnapshot();
    }
    addEntry(hashBuyer(buyer), eventId);
  }

  /** Returns the number of entries in the runs, unless a rebuild is in progress. */
  long countRunEntries() {
    return (long) (tail.runCount() - tail.firstRun()) * OrderIndexRun.ENTRY_COUNT
        - missingChunkCount * OrderIndexChunk.CAPACITY;
  }

  /** Returns the numbers for {@link #restoreCounts}, which are 0 before inventory version 4. */
  long[] listCounts() {
    return new long[] {missingChunkCount, runIdBytes, obsoleteIdBytes};
  }

  void restoreCounts(long newMissingChunkCount, long newRunIdBytes, long newObsoleteIdBytes) {
    missingChunkCount = newMissingChunkCount;
    runIdBytes = newRunIdBytes;
    obsoleteIdBytes = newObsoleteIdBytes;
  }

  /**
   * Returns the first events in ascending order, or null if {@link #loadEvents} must come first.
   */
  @Nullable List<String> findEvents(Search search) {
    Progress progress = getProgress(search);
    Tail present = tail;
    if (progress.entryCount() < present.getFirstEntry()
        || (progress.entryCount() == 0
            && present.chunks().size() * OrderIndexChunk.CAPACITY > MAX_DIRECT_ENTRIES)) {
      return null;
    }
    return searchTail(search, present, progress);
  }

  /** As {@link #findEvents}, but it blocks to read the runs. */
  List<String> loadEvents(Search search) throws IOException {
    while (true) {
      Tail present = tail;
      try {
        return searchRuns(search, present);
      } catch (IOException e) {
        if (tail.firstRun() == present.firstRun()) {
          throw e;
        }
      }
    }
  }

  private List<String> searchRuns(Search search, Tail present) throws IOException {
    Progress progress = getProgress(search);
    NavigableSet<String> found = new TreeSet<>(progress.eventIds());
    for (long run = Math.max(present.firstRun(), progress.entryCount() / OrderIndexRun.ENTRY_COUNT);
        run < present.runCount();
        run++) {
      String runId = OrderIndexRun.formatId((int) run);
      OrderIndexRun.findEvents(
          (offset, length) -> store.readRun(runId, offset, length),
          search.buyerHash(),
          createCollector(search, found));
    }
    long entryCount = Math.max(progress.entryCount(), present.getFirstEntry());
    return searchTail(search, present, new Progress(entryCount, List.copyOf(found)));
  }

  /** Returns whether the search that has returned {@code found} can have {@code eventId}. */
  static boolean mayInclude(List<String> found, String eventId) {
    return Collections.binarySearch(found, eventId) >= 0
        || (found.size() == MAX_FOUND_EVENTS && eventId.compareTo(found.getLast()) > 0);
  }

  /** Returns an upper bound of the entries that are in memory. */
  int countTailEntries() {
    return tail.chunks().size() * OrderIndexChunk.CAPACITY;
  }

  int getFirstRun() {
    return tail.firstRun();
  }

  /** Removes the runs before {@code run}, whose orders later entries have. */
  void removeRunsBefore(int run) {
    Tail previous = tail;
    tail = new Tail(run, previous.runCount(), previous.chunks());
    runIdBytes -= obsoleteIdBytes;
    obsoleteIdBytes = 0;
    for (int removed = previous.firstRun(); removed < run; removed++) {
      store.removeRun(OrderIndexRun.formatId(removed));
    }
  }

  /** Includes the removed runs. */
  int getRunCount() {
    return tail.runCount();
  }

  void captureChunks(List<MeasuredPart> parts) {
    tail.chunks().forEach(chunk -> parts.add(chunk.captureEntries()));
  }

  /** Precedes {@link #restoreChunk}. */
  void restoreRuns(int firstRun, int runCount) {
    Limits.checkRange("the first run", firstRun, 0, runCount);
    tail = new Tail(firstRun, runCount, List.of());
  }

  void restoreChunk(ByteReader body) {
    List<String> eventIds = body.readList(() -> body.readText().intern());
    eventIds.forEach(Limits::checkEventId);
    for (int remaining = body.readLength(); remaining > 0; remaining--) {
      addEntry(body.readNumber(), eventIds.get(body.readInt()));
    }
    body.finishMessage(this);
  }

  private void addEntry(long buyerHash, String eventId) {
    if (tail.chunks().isEmpty() || isLastChunkFull()) {
      startChunk();
    }
    tail.chunks().getLast().addEntry(buyerHash, eventId);
  }

  private boolean isLastChunkFull() {
    List<OrderIndexChunk> chunks = tail.chunks();
    return !chunks.isEmpty() && chunks.getLast().getCount() == OrderIndexChunk.CAPACITY;
  }

  /** The result depends only on the tail, whose chunks must all be full, and on the limits. */
  private boolean exceedsIdLimit() {
    if (idLimitBytes == Long.MAX_VALUE) {
      return false;
    }
    List<OrderIndexChunk> chunks = tail.chunks();
    for (; countedChunkCount < chunks.size(); countedChunkCount++) {
      for (String eventId : chunks.get(countedChunkCount).eventIds) {
        countedIdBytes += countedIds.add(eventId) ? ID_BYTES + eventId.length() : 0;
      }
    }
    // A snapshot stores the distinct ids of each chunk.
    long maxChunkIdBytes =
        Math.min(getCountedStoredBytes(), MAX_STORED_ID_BYTES * OrderIndexChunk.CAPACITY);
    return countedIdBytes > idLimitBytes || maxChunkIdBytes * chunks.size() > storedIdLimitBytes;
  }

  private long getCountedStoredBytes() {
    return countedIdBytes - (ID_BYTES - 1L) * countedIds.size();
  }

  private void startChunk() {
    if (countTailEntries() == OrderIndexRun.ENTRY_COUNT) {
      finishRun();
    }
    List<OrderIndexChunk> chunks = new ArrayList<>(tail.chunks());
    chunks.add(new OrderIndexChunk());
    tail = new Tail(tail.firstRun(), tail.runCount(), Collections.unmodifiableList(chunks));
  }

  private void finishRun() {
    missingChunkCount +=
        (OrderIndexRun.ENTRY_COUNT - countTailEntries()) / OrderIndexChunk.CAPACITY;
    runIdBytes += getCountedStoredBytes();
    store.addRun(new OrderIndexRun(tail.runCount(), tail.chunks()));
    tail = new Tail(tail.firstRun(), tail.runCount() + 1, List.of());
    countedIds.clear();
    countedChunkCount = 0;
    countedIdBytes = 0;
  }

  private List<String> searchTail(Search search, Tail present, Progress progress) {
    NavigableSet<String> found = new TreeSet<>(progress.eventIds());
    Consumer<String> collector = createCollector(search, found);
    long entryCount = progress.entryCount();
    for (int index = (int) (entryCount - present.getFirstEntry()) / OrderIndexChunk.CAPACITY;
        index < present.chunks().size();
        index++) {
      OrderIndexChunk chunk = present.chunks().get(index);
      int count = chunk.getCount();
      chunk.findEvents(search.buyerHash(), count, collector);
      entryCount = present.getFirstEntry() + (long) index * OrderIndexChunk.CAPACITY + count;
    }
    List<String> eventIds = List.copyOf(found);
    putProgress(search, new Progress(entryCount, eventIds));
    return eventIds;
  }

  private static Consumer<String> createCollector(Search search, NavigableSet<String> found) {
    return eventId -> {
      if (eventId.compareTo(search.fromEventId()) >= 0
          && found.add(eventId)
          && found.size() > MAX_FOUND_EVENTS) {
        found.pollLast();
      }
    };
  }

  private synchronized Progress getProgress(Search search) {
    return searches.getOrDefault(search, Progress.NONE);
  }

  private synchronized void putProgress(Search search, Progress progress) {
    searches.putLast(search, progress);
    if (searches.size() > MAX_CACHED_SEARCHES) {
      searches.pollFirstEntry();
    }
  }

  /** Snapshots store the hashes, so it must never change. */
  private static long hashBuyer(String buyer) {
    long hash = buyer.length();
    for (int index = 0; index < buyer.length(); index++) {
      hash = (hash ^ buyer.charAt(index)) * HASH_MULTIPLIER;
    }
    return ((hash ^ (hash >>> Integer.SIZE)) * HASH_MULTIPLIER)
        >>> (Long.SIZE - OrderIndexRun.HASH_BITS);
  }
}
