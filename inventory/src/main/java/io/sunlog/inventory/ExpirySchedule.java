package io.sunlog.inventory;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The holds of all events by deadline. It is derived from the holds, so snapshots omit it. */
final class ExpirySchedule {
  private static final int MAX_DUE_HOLDS = 4096;

  private record Deadline(long millis, long holdId) implements Comparable<Deadline> {
    @Override
    public int compareTo(Deadline other) {
      int order = Long.compare(millis, other.millis);
      return order != 0 ? order : Long.compare(holdId, other.holdId);
    }
  }

  private final NavigableMap<Deadline, String> eventIds = new TreeMap<>();

  void addHold(String eventId, Reservation hold) {
    eventIds.put(new Deadline(hold.deadlineMillis(), hold.id()), eventId);
  }

  void removeHold(Reservation hold) {
    eventIds.remove(new Deadline(hold.deadlineMillis(), hold.id()));
  }

  /** Returns one command for each event, for the earliest holds due at {@code logTimeMillis}. */
  List<byte[]> getDueCommands(long logTimeMillis) {
    if (eventIds.isEmpty() || eventIds.firstKey().millis() > logTimeMillis) {
      return List.of();
    }
    Map<String, List<Long>> holdIdsByEvent = new LinkedHashMap<>();
    int holdCount = 0;
    for (Map.Entry<Deadline, String> entry : eventIds.entrySet()) {
      if (entry.getKey().millis() > logTimeMillis || holdCount++ == MAX_DUE_HOLDS) {
        break;
      }
      holdIdsByEvent
          .computeIfAbsent(entry.getValue(), _ -> new ArrayList<>())
          .add(entry.getKey().holdId());
    }
    List<byte[]> commands = new ArrayList<>();
    holdIdsByEvent.forEach(
        (eventId, holdIds) ->
            commands.add(
                CommandCodec.encodeCommand(
                    new Command.ExpireHolds(
                        eventId, holdIds.stream().mapToLong(Long::longValue).toArray()))));
    return commands;
  }
}
