package io.sunlog.inventory;

import io.sunlog.inventory.Command.EventCommand;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * Selects the events on disk that a group's limit must load for one buyer: those that have holds,
 * and those that the {@link OrderIndex} names. The others have none of the buyer's seats, so no
 * result depends on the selection. Any thread may use it. See
 * journal/hang-190-group-loads-all-events.md.
 */
final class GroupLoads {
  /** The cost of a search for each run, as the size of a load. An entry in memory counts 1. */
  private static final long RUN_SEARCH_BYTES = 32 << 10;

  /** The same for each event on disk, whose catalog entry a write decodes several times. */
  private static final long EVENT_SEARCH_BYTES = 8 << 10;

  /** A transaction with more writes in a group loads it whole. */
  private static final int MAX_COMMAND_SEARCH_COUNT = 4;

  /** A group whose writes are closer than this is on sale, and each loads one more event. */
  private static final long SALE_INTERVAL_MILLIS = 1000;

  private static final int MAX_RECENT_GROUP_COUNT = 256;

  /** A write's search has a unit of its own, whose failure does not make it wait for a repair. */
  private static final String SEARCH_PREFIX = "+";

  /** A group's last command that has searched, and the event that the next one loads, if any. */
  private record LastWrite(
      long index, long timeMillis, int searchCount, @Nullable String nextEventId) {}

  private final EventStore store;
  private final SequencedMap<String, LastWrite> lastWrites = new LinkedHashMap<>();

  GroupLoads(EventStore store) {
    this.store = store;
  }

  /** Returns the buyer whose seats {@code write} can raise, or null. */
  static @Nullable String findBuyer(EventCommand write) {
    return switch (write) {
      case Command.SeatRequest request -> request.buyer();
      case Command.TransferOrder transfer -> transfer.toBuyer();
      default -> null;
    };
  }

  /**
   * Returns the events that one command needs in memory, whose writes have {@code buyers}, or the
   * units of the searches that must come first. It does no I/O.
   */
  List<String> listUnits(String groupId, List<String> buyers) {
    List<String> members = listMembers(groupId);
    if (buyers.size() > MAX_COMMAND_SEARCH_COUNT || !isSearchCheaper(members, buyers.size())) {
      return members;
    }
    List<List<String>> indexed = new ArrayList<>();
    for (String buyer : buyers) {
      OrderIndex.Search search = new OrderIndex.Search(buyer, "");
      List<String> found = store.getOrderIndex().findEvents(search);
      if (found == null) {
        return List.of(SEARCH_PREFIX + search.formatUnit());
      }
      indexed.add(found);
    }
    LastWrite last = findLastWrite(groupId);
    return selectEvents(members, indexed, last == null ? null : last.nextEventId());
  }

  /**
   * Returns the events in which {@code buyer} may have seats, for the command at {@code index}. It
   * blocks, or names an event on disk, only if the units of {@link #listUnits} were not loaded.
   */
  List<String> listCountedEvents(String groupId, String buyer, long index, long timeMillis) {
    List<String> members = listMembers(groupId);
    if (listEventsOnDisk(members).isEmpty() || !store.getBackfill().hasAllOrders()) {
      return members;
    }
    LastWrite last = findLastWrite(groupId);
    boolean sameCommand = last != null && last.index() == index;
    if (recordWrite(groupId, index, timeMillis).searchCount() > MAX_COMMAND_SEARCH_COUNT) {
      return members;
    }
    try {
      List<String> found = store.getOrderIndex().loadEvents(new OrderIndex.Search(buyer, ""));
      return selectEvents(
          members, List.of(found), last == null || sameCommand ? null : last.nextEventId());
    } catch (IOException _) {
      return members;
    }
  }

  /** Returns the size of the next event that the group's writes would load one by one, or 0. */
  long measureNextEvent(String groupId) {
    List<String> eventIds = listEventsOnDisk(listMembers(groupId));
    return eventIds.isEmpty() ? 0 : store.findModelledBytes(eventIds.getFirst());
  }

  static boolean isSearchUnit(String unit) {
    return unit.startsWith(SEARCH_PREFIX);
  }

  void loadSearch(String unit) {
    var search = OrderIndex.Search.parseUnit(unit.substring(SEARCH_PREFIX.length()));
    try {
      var _ = store.getOrderIndex().loadEvents(Objects.requireNonNull(search));
    } catch (IOException _) {
      // The store now knows of damage, so the write loads the whole group.
    }
  }

  private List<String> listMembers(String groupId) {
    return store.getTotals().getGroups().listMembers(groupId);
  }

  private boolean isSearchCheaper(List<String> members, int searchCount) {
    List<String> eventIds = listEventsOnDisk(members);
    if (eventIds.isEmpty() || store.hasDamage() || !store.getBackfill().hasAllOrders()) {
      return false;
    }
    OrderIndex index = store.getOrderIndex();
    long searchBytes =
        searchCount
            * (RUN_SEARCH_BYTES * (index.getRunCount() - index.getFirstRun())
                + index.countTailEntries()
                + EVENT_SEARCH_BYTES * eventIds.size());
    for (String eventId : eventIds) {
      searchBytes -= store.findModelledBytes(eventId);
      if (searchBytes < 0) {
        return true;
      }
    }
    return false;
  }

  private List<String> selectEvents(
      List<String> members, List<List<String>> indexed, @Nullable String addedEventId) {
    return members.stream()
        .filter(
            eventId ->
                store.findResidentEvent(eventId) != null
                    || eventId.equals(addedEventId)
                    || indexed.stream().anyMatch(found -> OrderIndex.mayInclude(found, eventId))
                    || hasHolds(eventId))
        .toList();
  }

  private boolean hasHolds(String eventId) {
    EventEntry.Summary event = store.findSummary(eventId);
    return event != null && event.holdCount() > 0;
  }

  private List<String> listEventsOnDisk(List<String> members) {
    return store.isFullyResident()
        ? List.of()
        : members.stream().filter(eventId -> store.findResidentEvent(eventId) == null).toList();
  }

  private synchronized @Nullable LastWrite findLastWrite(String groupId) {
    return lastWrites.get(groupId);
  }

  private synchronized LastWrite recordWrite(String groupId, long index, long timeMillis) {
    LastWrite last = lastWrites.get(groupId);
    LastWrite next;
    if (last != null && last.index() == index) {
      next = new LastWrite(index, timeMillis, last.searchCount() + 1, last.nextEventId());
    } else {
      List<String> candidates =
          last != null && timeMillis - last.timeMillis() < SALE_INTERVAL_MILLIS
              ? listEventsOnDisk(listMembers(groupId))
              : List.of();
      next =
          new LastWrite(index, timeMillis, 1, candidates.isEmpty() ? null : candidates.getFirst());
    }
    lastWrites.putLast(groupId, next);
    if (lastWrites.size() > MAX_RECENT_GROUP_COUNT) {
      lastWrites.pollFirstEntry();
    }
    return next;
  }
}
