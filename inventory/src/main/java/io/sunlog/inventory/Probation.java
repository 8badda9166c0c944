package io.sunlog.inventory;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * The probationary queue of the 2Q algorithm: the most recently loaded events. One that leaves it
 * after a single request is evicted at once, so that it displaces no event in use, and the garbage
 * collector rarely copies it. Its next load within the resident limit's worth of loads skips the
 * queue. The lock of the {@link EventStore} guards it. See journal/loads-of-old-events.md.
 */
final class Probation {
  /** The queue has this part of the resident limit. A larger event skips it. */
  private static final int LIMIT_DIVISOR = 16;

  /** The ids' heap is outside the account. */
  private static final int MAX_EVICTED_ID_COUNT = 4096;

  private final HeapAccount account;
  private final UpcomingScopes upcomingScopes;

  /** The events' sizes at their loads. */
  private final SequencedMap<EventSlot, Long> bytesBySlot = new LinkedHashMap<>();

  /** By the id of an event that was evicted from the queue, {@link #loadedBytes} at that time. */
  private final SequencedMap<String, Long> evictionsById = new LinkedHashMap<>();

  private long loadedBytes;

  /** Threads read it without the lock. */
  private volatile long queuedBytes;

  Probation(HeapAccount account, UpcomingScopes upcomingScopes) {
    this.account = account;
    this.upcomingScopes = upcomingScopes;
  }

  /** Notes the load of the event of {@code slot}, whose heap is {@code eventBytes}. */
  void recordLoad(EventSlot slot, long eventBytes) {
    Long eviction = evictionsById.remove(slot.eventId);
    long limitBytes = account.getLimit();
    if (eventBytes <= limitBytes / LIMIT_DIVISOR
        && (eviction == null || loadedBytes - eviction > limitBytes)) {
      bytesBySlot.put(slot, eventBytes);
      addQueuedBytes(eventBytes);
    }
    loadedBytes += eventBytes;
  }

  /** Follows each end of an event's residency. */
  void removeSlot(EventSlot slot) {
    Long eventBytes = bytesBySlot.remove(slot);
    if (eventBytes != null) {
      addQueuedBytes(-eventBytes);
    }
  }

  boolean isOverLimit() {
    return queuedBytes > account.getLimit() / LIMIT_DIVISOR;
  }

  /**
   * Shortens the queue to its limit, or until it finds an event to evict. An event that has yet to
   * be used stays resident, because it was loaded ahead of its request. So does one that an
   * upcoming entry needs.
   */
  @Nullable EventSlot takeVictim() {
    while (isOverLimit()) {
      EventSlot slot = bytesBySlot.firstEntry().getKey();
      removeSlot(slot);
      if (slot.resident != null
          && slot.resident.event().hasServedOneRequest()
          && !upcomingScopes.containsScope(slot.scope)
          && !account.isReserved(slot.eventId)) {
        evictionsById.put(slot.eventId, loadedBytes);
        if (evictionsById.size() > MAX_EVICTED_ID_COUNT) {
          evictionsById.pollFirstEntry();
        }
        return slot;
      }
    }
    return null;
  }

  private synchronized void addQueuedBytes(long addedBytes) {
    queuedBytes += addedBytes;
  }
}
