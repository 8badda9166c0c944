package io.sunlog.inventory;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/**
 * The one account of a paged inventory's heap. Resident events have the <em>limit</em>. A second
 * limit covers unsaved parts, captures and the events of queries, and what those take beyond it
 * comes out of the first. Each load reserves its size before it allocates. The sizes are local, and
 * decide no result. See journal/heap-account.md.
 *
 * <p>Any thread may use this class. It takes no other lock while it holds its own.
 */
final class HeapAccount {
  /** A snapshot is due when evicted events keep this part of the limit in memory. */
  private static final int SNAPSHOT_DIVISOR = 8;

  private static final long MIN_SNAPSHOT_BYTES = 1 << 20;

  /**
   * This part of the limit bounds each of the unsaved parts, their slots, the prefetches, and the
   * events of concurrent queries. It is also the least that resident events keep.
   */
  private static final int SHARE_DIVISOR = 4;

  private static final int QUERY_PAGE_DIVISOR = 8;

  /** An event that queries keep from being evicted. */
  private static final class Pin {
    final long bytes;
    int count;
    boolean resident;

    Pin(long bytes) {
      this.bytes = bytes;
    }
  }

  private final OpenCaptures captures;
  private final Map<String, Pin> pins = new HashMap<>();
  private int residentPinCount;
  private long prefetchBytes;

  // Threads read these without the lock. The limit is low enough for sums not to overflow.
  private volatile long limitBytes = Long.MAX_VALUE / 4;
  private volatile long unsavedBytes;
  private volatile long slotBytes;
  private volatile long pinnedBytes;
  private volatile long residentPinnedBytes;
  private volatile long commandBytes;
  private volatile Set<String> commandEventIds = Set.of();

  HeapAccount(OpenCaptures captures) {
    this.captures = captures;
  }

  void setLimit(long newLimitBytes) {
    limitBytes = Math.min(newLimitBytes, Long.MAX_VALUE / 4);
  }

  long getLimit() {
    return limitBytes;
  }

  /** Returns the size to which the resident events and the indexes are evicted. */
  long getResidentLimit() {
    long limit = limitBytes;
    return Math.clamp(2 * limit - getOtherBytes(), limit / SHARE_DIVISOR, limit)
        + residentPinnedBytes
        - commandBytes;
  }

  /** Returns the heap of evicted events and of captures. */
  long getUnsavedBytes() {
    return unsavedBytes + slotBytes + captures.getHeapBytes();
  }

  private long getOtherBytes() {
    return getUnsavedBytes() + pinnedBytes;
  }

  /** Returns the modelled size of the events that one query may need together. */
  long getQueryPageLimit() {
    return limitBytes / QUERY_PAGE_DIVISOR;
  }

  /** Adds to the heap of the evicted events' unsaved parts, and to that of their slots. */
  synchronized void addEvictedBytes(long addedUnsavedBytes, long addedSlotBytes) {
    unsavedBytes += addedUnsavedBytes;
    slotBytes += addedSlotBytes;
  }

  boolean needsSpill() {
    return unsavedBytes > limitBytes / SHARE_DIVISOR;
  }

  boolean needsSnapshot() {
    return unsavedBytes + slotBytes > Math.max(MIN_SNAPSHOT_BYTES, limitBytes / SNAPSHOT_DIVISOR);
  }

  /** Slots cannot spill, so only a snapshot frees them. */
  boolean isSnapshotOverdue() {
    return slotBytes > Math.max(2 * MIN_SNAPSHOT_BYTES, limitBytes / SHARE_DIVISOR);
  }

  /** Returns whether {@code eventBytes} can be loaded ahead of their use, with no eviction. */
  synchronized boolean canPrefetch(long residentBytes, long eventBytes) {
    long shareBytes = limitBytes / SHARE_DIVISOR;
    return eventBytes <= shareBytes
        && residentBytes + prefetchBytes + eventBytes < getResidentLimit() + shareBytes;
  }

  /** Reserves {@code eventBytes} until {@link #releasePrefetch}, or returns false. */
  synchronized boolean reservePrefetch(long residentBytes, long eventBytes) {
    boolean granted = canPrefetch(residentBytes, eventBytes);
    prefetchBytes += granted ? eventBytes : 0;
    return granted;
  }

  synchronized void releasePrefetch(long eventBytes) {
    prefetchBytes -= eventBytes;
  }

  /** Keeps the next command's {@code eventIds}, and room for its {@code missingBytes}. */
  void reserveForCommand(Set<String> eventIds, long missingBytes) {
    commandEventIds = eventIds;
    commandBytes = missingBytes;
  }

  void releaseCommand() {
    if (!commandEventIds.isEmpty()) {
      reserveForCommand(Set.of(), 0);
    }
  }

  /**
   * Pins the events of {@code bytesById} until the result runs, unless other queries leave no room.
   * {@code isResident} must agree with the calls of {@link #recordResidency}.
   */
  synchronized Optional<Runnable> reserveForQuery(
      Map<String, Long> bytesById, Predicate<String> isResident) {
    long addedBytes =
        bytesById.entrySet().stream()
            .filter(event -> !pins.containsKey(event.getKey()))
            .mapToLong(Map.Entry::getValue)
            .sum();
    if (addedBytes > 0
        && pinnedBytes > 0
        && pinnedBytes + addedBytes > limitBytes / SHARE_DIVISOR) {
      return Optional.empty();
    }
    pinnedBytes += addedBytes;
    bytesById.forEach(
        (eventId, bytes) -> {
          pins.computeIfAbsent(eventId, _ -> new Pin(bytes)).count++;
          recordResidency(eventId, isResident.test(eventId));
        });
    return Optional.of(() -> bytesById.keySet().forEach(this::releasePin));
  }

  synchronized void recordResidency(String eventId, boolean resident) {
    Pin pin = pins.get(eventId);
    if (pin != null && pin.resident != resident) {
      pin.resident = resident;
      residentPinCount += resident ? 1 : -1;
      residentPinnedBytes += resident ? pin.bytes : -pin.bytes;
    }
  }

  synchronized boolean isReserved(String eventId) {
    return pins.containsKey(eventId) || commandEventIds.contains(eventId);
  }

  /**
   * Returns how many events stay resident whatever their size: those of queries, and one more, as
   * that may alone exceed the limit, unless the limit is 0 or a command needs its room.
   */
  synchronized int getKeptEventCount() {
    return residentPinCount + (limitBytes == 0 || commandBytes > 0 ? 0 : 1);
  }

  private synchronized void releasePin(String eventId) {
    Pin pin = Objects.requireNonNull(pins.get(eventId));
    if (--pin.count == 0) {
      recordResidency(eventId, false);
      pins.remove(eventId);
      pinnedBytes -= pin.bytes;
    }
  }
}
