package io.sunlog.inventory;

import static java.util.Objects.requireNonNull;

import io.sunlog.inventory.Command.EventCommand;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The events that one command needs in memory together. It loads none of them. Other threads than
 * the one that applies commands get an estimate.
 */
final class WorkingSet {
  private final EventStore events;
  private final Set<String> eventIds = new LinkedHashSet<>();
  private final boolean allEventsFit;
  private long availableBytes;

  WorkingSet(EventStore events, long budgetBytes) {
    this.events = events;
    availableBytes = budgetBytes - events.getTotals().getIndexBytes();
    allEventsFit = events.getTotals().getModelledBytes() < availableBytes;
  }

  /** Returns whether the budget rejects {@code write}, which a transaction may contain, alone. */
  static boolean isLimitedByBudget(EventCommand write) {
    return GroupLoads.findBuyer(write) != null
        || (write instanceof Command.SetBlocked set && set.blocked());
  }

  /** Returns the position of the first of {@code writes} whose events do not fit, or -1. */
  int findExcessWrite(List<EventCommand> writes) {
    return allEventsFit ? -1 : addWrites(writes);
  }

  /** Returns what {@code writes} need loaded, or the first one's event if they do not fit. */
  List<String> listUnits(List<EventCommand> writes, GroupLoads groupLoads) {
    if (findExcessWrite(writes) >= 0) {
      return List.of(writes.getFirst().eventId());
    }
    Set<String> units = new LinkedHashSet<>();
    writes.forEach(write -> units.add(write.eventId()));
    listBuyersByGroup(writes)
        .forEach((groupId, buyers) -> units.addAll(groupLoads.listUnits(groupId, buyers)));
    return List.copyOf(units);
  }

  /** Returns the buyer of each of {@code writes} that a group limits, by that group. */
  Map<String, List<String>> listBuyersByGroup(List<EventCommand> writes) {
    Map<String, List<String>> buyersByGroup = new LinkedHashMap<>();
    for (EventCommand write : writes) {
      String groupId = findLimitingGroup(write);
      if (groupId != null) {
        buyersByGroup
            .computeIfAbsent(groupId, _ -> new ArrayList<>())
            .add(requireNonNull(GroupLoads.findBuyer(write)));
      }
    }
    return buyersByGroup;
  }

  /** Returns the group whose limit applies to {@code write}, or null. */
  private @Nullable String findLimitingGroup(EventCommand write) {
    EventGroups groups = events.getTotals().getGroups();
    EventEntry.Summary event =
        groups.hasMembers() && GroupLoads.findBuyer(write) != null
            ? events.findSummary(write.eventId())
            : null;
    return event == null || groups.getLimit(event.times().group()) == 0
        ? null
        : event.times().group();
  }

  /** Returns the modelled size of the events of {@code writes}, which fit together. */
  long measureEvents(List<EventCommand> writes) {
    long eventBytes = 0;
    var _ = addWrites(writes);
    for (String eventId : eventIds) {
      eventBytes += events.findModelledBytes(eventId);
    }
    return eventBytes;
  }

  private int addWrites(List<EventCommand> writes) {
    for (int ordinal = 0; ordinal < writes.size(); ordinal++) {
      EventCommand write = writes.get(ordinal);
      addEvent(write.eventId());
      String groupId = findLimitingGroup(write);
      if (groupId != null) {
        events.getTotals().getGroups().listMembers(groupId).forEach(this::addEvent);
      }
      if (availableBytes <= 0 && eventIds.size() > 1) {
        return ordinal;
      }
    }
    return -1;
  }

  private void addEvent(String eventId) {
    EventEntry.Summary event =
        eventIds.add(eventId) && !allEventsFit ? events.findSummary(eventId) : null;
    if (event != null) {
      availableBytes -= event.modelledBytes();
    }
  }
}
