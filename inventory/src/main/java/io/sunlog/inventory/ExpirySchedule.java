package io.sunlog.inventory;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The holds of all events by deadline. It is derived from the holds, so snapshots omit it. The
 * newest holds wait in arrays, so that one which ends early never enters the slower sorted map.
 */
final class ExpirySchedule {
  /** Bounds the work of one call to a few milliseconds. */
  private static final int MAX_OMITTED_HOLDS = 1 << 18;

  private static final int MAX_DUE_HOLDS = 4096;

  /** It bounds the duration of an expiry, and the size of its result. */
  private static final int MAX_DUE_SEATS = 32_768;

  private static final int RECENT_CAPACITY = 1 << 14;

  /** Spreads the holds of a transaction over the slots of earlier indexes. */
  private static final int ORDINAL_STRIDE = 163;

  /**
   * A search moves the holds that are due within this time, so that few searches scan the slots.
   */
  private static final long LOOKAHEAD_MILLIS = 1000;

  // The fields of a slot.
  private static final int ID = 0;
  private static final int DEADLINE = 1;
  private static final int SEAT_COUNT = 2;
  private static final int FIELD_COUNT = 3;

  private record Deadline(long millis, long holdId, int seatCount) implements Comparable<Deadline> {
    @Override
    public int compareTo(Deadline other) {
      int order = Long.compare(millis, other.millis);
      return order != 0 ? order : ReservationId.compareIds(holdId, other.holdId);
    }
  }

  private final NavigableMap<Deadline, String> eventIds = new TreeMap<>();

  // A slot has the last hold whose id maps to it. A free slot has the id 0.
  private final long[] recentHolds = new long[FIELD_COUNT * RECENT_CAPACITY];
  private final @Nullable String[] recentEventIds = new String[RECENT_CAPACITY];

  /** No recent hold has an earlier deadline. */
  private long minRecentDeadline = Long.MAX_VALUE;

  void addHold(String eventId, Reservation hold) {
    int slot = getSlot(hold.id());
    if (recentHolds[FIELD_COUNT * slot + ID] != 0) {
      moveToMap(slot);
    }
    recentHolds[FIELD_COUNT * slot + ID] = hold.id();
    recentHolds[FIELD_COUNT * slot + DEADLINE] = hold.deadlineMillis();
    recentHolds[FIELD_COUNT * slot + SEAT_COUNT] = hold.seats().length;
    recentEventIds[slot] = eventId;
    minRecentDeadline = Math.min(minRecentDeadline, hold.deadlineMillis());
  }

  void removeHold(Reservation hold) {
    int slot = getSlot(hold.id());
    if (recentHolds[FIELD_COUNT * slot + ID] == hold.id()) {
      freeSlot(slot);
    } else {
      eventIds.remove(new Deadline(hold.deadlineMillis(), hold.id(), hold.seats().length));
    }
  }

  /** Loads the slots of the first {@code count} of {@code holdIds} into the processor's cache. */
  void prefetchHolds(long[] holdIds, int count) {
    long sum = 0;
    for (int i = 0; i < count; i++) {
      int slot = getSlot(holdIds[i]);
      sum += recentHolds[FIELD_COUNT * slot + ID] + (recentEventIds[slot] == null ? 0 : 1);
    }
    CacheLoads.consumeSum(sum);
  }

  private static int getSlot(long holdId) {
    return ((int) holdId - ORDINAL_STRIDE * ReservationId.getOrdinal(holdId))
        & (RECENT_CAPACITY - 1);
  }

  private void freeSlot(int slot) {
    recentHolds[FIELD_COUNT * slot + ID] = 0;
    recentEventIds[slot] = null;
  }

  private void moveToMap(int slot) {
    int offset = FIELD_COUNT * slot;
    eventIds.put(
        new Deadline(
            recentHolds[offset + DEADLINE],
            recentHolds[offset + ID],
            (int) recentHolds[offset + SEAT_COUNT]),
        Objects.requireNonNull(recentEventIds[slot]));
    freeSlot(slot);
  }

  private void moveDueHoldsToMap(long logTimeMillis) {
    minRecentDeadline = Long.MAX_VALUE;
    for (int slot = 0; slot < RECENT_CAPACITY; slot++) {
      if (recentHolds[FIELD_COUNT * slot + ID] == 0) {
        continue;
      }
      long deadlineMillis = recentHolds[FIELD_COUNT * slot + DEADLINE];
      if (deadlineMillis - LOOKAHEAD_MILLIS <= logTimeMillis) {
        moveToMap(slot);
      } else {
        minRecentDeadline = Math.min(minRecentDeadline, deadlineMillis);
      }
    }
  }

  /**
   * Returns one command for each event, for the earliest holds due at {@code logTimeMillis}. It
   * omits the events whose commands meet {@code isOmitted}.
   */
  List<byte[]> getDueCommands(long logTimeMillis, Predicate<byte[]> isOmitted) {
    if (minRecentDeadline <= logTimeMillis) {
      moveDueHoldsToMap(logTimeMillis);
    }
    if (eventIds.isEmpty() || eventIds.firstKey().millis() > logTimeMillis) {
      return List.of();
    }
    Map<String, List<Long>> holdIdsByEvent = new LinkedHashMap<>();
    Map<String, Boolean> omissionsByEvent = new HashMap<>();
    int omittedCount = 0;
    int holdCount = 0;
    int seatCount = 0;
    for (Map.Entry<Deadline, String> entry : eventIds.entrySet()) {
      if (entry.getKey().millis() <= logTimeMillis
          && omittedCount < MAX_OMITTED_HOLDS
          && omissionsByEvent.computeIfAbsent(
              entry.getValue(),
              eventId -> isOmitted.test(encodeExpiry(eventId, List.of(entry.getKey().holdId()))))) {
        omittedCount++;
        continue;
      }
      seatCount += entry.getKey().seatCount();
      if (entry.getKey().millis() > logTimeMillis
          || holdCount++ == MAX_DUE_HOLDS
          || seatCount > MAX_DUE_SEATS) {
        break;
      }
      holdIdsByEvent
          .computeIfAbsent(entry.getValue(), _ -> new ArrayList<>())
          .add(entry.getKey().holdId());
    }
    List<byte[]> commands = new ArrayList<>();
    holdIdsByEvent.forEach((eventId, holdIds) -> commands.add(encodeExpiry(eventId, holdIds)));
    return commands;
  }

  private static byte[] encodeExpiry(String eventId, List<Long> holdIds) {
    return CommandCodec.encodeCommand(
        new Command.ExpireHolds(eventId, holdIds.stream().mapToLong(Long::longValue).toArray()));
  }
}
