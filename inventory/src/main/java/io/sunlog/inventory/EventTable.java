package io.sunlog.inventory;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The resident events by scope and id. One thread at a time changes it, while others look up
 * events: its chains are immutable, and every version of a chain has all the events that were not
 * added or removed.
 */
final class EventTable {
  private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

  private record Link(long scope, String eventId, Event event, @Nullable Link next) {}

  private volatile @Nullable Link[] buckets = new Link[16];
  private int eventCount;
  private @Nullable Event[] foundEvents = {};

  @Nullable Event findEvent(String eventId) {
    @Nullable Link[] table = buckets;
    long scope = ByteSlice.computeAsciiHash(eventId);
    for (Link link = table[getBucket(scope, table)]; link != null; link = link.next()) {
      if (link.scope() == scope && link.eventId().equals(eventId)) {
        return link.event();
      }
    }
    return null;
  }

  /**
   * Returns an event of each of {@code scopes}, or null, and puts its id into {@code eventIds}. The
   * cache misses of these lookups overlap. Until the next call, {@link #removeEvent} clears the
   * event's elements of the result, so only the thread that removes events may call it.
   */
  @Nullable Event[] findEventsByScope(long[] scopes, @Nullable String[] eventIds) {
    int count = scopes.length;
    @Nullable Link[] table = buckets;
    int[] indexes = new int[count];
    for (int i = 0; i < count; i++) {
      indexes[i] = getBucket(scopes[i], table);
    }
    long sum = 0;
    for (int index : indexes) {
      sum += table[index] == null ? 0 : 1;
    }
    for (int index : indexes) {
      Link link = table[index];
      sum += link == null ? 0 : link.scope();
    }
    CacheLoads.consumeSum(sum);
    @Nullable Event[] events = new Event[count];
    for (int i = 0; i < count; i++) {
      Link link = table[indexes[i]];
      while (link != null && link.scope() != scopes[i]) {
        link = link.next();
      }
      if (link != null) {
        events[i] = link.event();
        eventIds[i] = link.eventId();
      }
    }
    foundEvents = events;
    return events;
  }

  boolean containsScope(long scope) {
    @Nullable Link[] table = buckets;
    for (Link link = table[getBucket(scope, table)]; link != null; link = link.next()) {
      if (link.scope() == scope) {
        return true;
      }
    }
    return false;
  }

  /** Adds an event whose id is absent. */
  void addEvent(Event event) {
    if (2 * ++eventCount > buckets.length) {
      @Nullable Link[] doubled = new Link[2 * buckets.length];
      for (Link chain : buckets) {
        listEvents(chain).forEach(kept -> prependEvent(kept, doubled));
      }
      buckets = doubled;
    }
    prependEvent(event, buckets);
  }

  void removeEvent(Event event) {
    @Nullable Link[] table = buckets;
    int bucket = getBucket(ByteSlice.computeAsciiHash(event.getId()), table);
    Link chain = null;
    for (Event other : listEvents(table[bucket])) {
      chain = other.equals(event) ? chain : createLink(other, chain);
    }
    table[bucket] = chain;
    eventCount--;
    for (int i = 0; i < foundEvents.length; i++) {
      foundEvents[i] = event.equals(foundEvents[i]) ? null : foundEvents[i];
    }
  }

  private static void prependEvent(Event event, @Nullable Link[] table) {
    int bucket = getBucket(ByteSlice.computeAsciiHash(event.getId()), table);
    table[bucket] = createLink(event, table[bucket]);
  }

  private static Link createLink(Event event, @Nullable Link next) {
    // A lookup reads the link and its id, and this copy lies next to the link in memory.
    String eventId = String.valueOf(event.getId().toCharArray());
    return new Link(ByteSlice.computeAsciiHash(eventId), eventId, event, next);
  }

  private static List<Event> listEvents(@Nullable Link chain) {
    List<Event> events = new ArrayList<>(0);
    for (Link link = chain; link != null; link = link.next()) {
      events.add(link.event());
    }
    return events;
  }

  private static int getBucket(long scope, @Nullable Link[] table) {
    return (int) ((scope * HASH_MULTIPLIER) >>> Long.numberOfLeadingZeros(table.length - 1));
  }
}
