package io.sunlog.inventory;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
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

  private static final int RECENT_CAPACITY = 8192;

  /** How many holds move to the map together. It bounds the pause. */
  private static final int MOVE_COUNT = 1024;

  private record Deadline(long millis, long holdId, int seatCount) implements Comparable<Deadline> {
    @Override
    public int compareTo(Deadline other) {
      int order = Long.compare(millis, other.millis);
      return order != 0 ? order : ReservationId.compareIds(holdId, other.holdId);
    }
  }

  private final NavigableMap<Deadline, String> eventIds = new TreeMap<>();

  // The recent holds, by the ascending sort keys of their ids. A removed hold has no event id.
  private final long[] recentKeys = new long[RECENT_CAPACITY];
  private final long[] recentDeadlines = new long[RECENT_CAPACITY];
  private final char[] recentSeatCounts = new char[RECENT_CAPACITY];
  private final @Nullable String[] recentEventIds = new String[RECENT_CAPACITY];
  private int recentCount;

  /** No recent hold has an earlier deadline. */
  private long minRecentDeadline = Long.MAX_VALUE;

  void addHold(String eventId, Reservation hold) {
    long key = ReservationId.getSortKey(hold.id());
    if (recentCount > 0 && key <= recentKeys[recentCount - 1]) {
      eventIds.put(new Deadline(hold.deadlineMillis(), hold.id(), hold.seats().length), eventId);
      return;
    }
    if (recentCount == RECENT_CAPACITY) {
      moveOldestToMap(MOVE_COUNT);
    }
    recentKeys[recentCount] = key;
    recentDeadlines[recentCount] = hold.deadlineMillis();
    recentSeatCounts[recentCount] = (char) hold.seats().length;
    recentEventIds[recentCount++] = eventId;
    minRecentDeadline = Math.min(minRecentDeadline, hold.deadlineMillis());
  }

  void removeHold(Reservation hold) {
    int slot = Arrays.binarySearch(recentKeys, 0, recentCount, ReservationId.getSortKey(hold.id()));
    if (slot >= 0 && recentEventIds[slot] != null) {
      recentEventIds[slot] = null;
    } else {
      eventIds.remove(new Deadline(hold.deadlineMillis(), hold.id(), hold.seats().length));
    }
  }

  private void moveOldestToMap(int count) {
    for (int slot = 0; slot < count; slot++) {
      String eventId = recentEventIds[slot];
      if (eventId != null) {
        long holdId = ReservationId.getIdOfSortKey(recentKeys[slot]);
        eventIds.put(new Deadline(recentDeadlines[slot], holdId, recentSeatCounts[slot]), eventId);
      }
    }
    recentCount -= count;
    System.arraycopy(recentKeys, count, recentKeys, 0, recentCount);
    System.arraycopy(recentDeadlines, count, recentDeadlines, 0, recentCount);
    System.arraycopy(recentSeatCounts, count, recentSeatCounts, 0, recentCount);
    System.arraycopy(recentEventIds, count, recentEventIds, 0, recentCount);
    minRecentDeadline = Arrays.stream(recentDeadlines, 0, recentCount).min().orElse(Long.MAX_VALUE);
  }

  /**
   * Returns one command for each event, for the earliest holds due at {@code logTimeMillis}. It
   * omits the events whose commands meet {@code isOmitted}.
   */
  List<byte[]> getDueCommands(long logTimeMillis, Predicate<byte[]> isOmitted) {
    while (recentCount > 0 && minRecentDeadline <= logTimeMillis) {
      moveOldestToMap(Math.min(MOVE_COUNT, recentCount));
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
