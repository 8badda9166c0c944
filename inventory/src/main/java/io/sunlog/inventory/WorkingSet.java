package io.sunlog.inventory;

import io.sunlog.inventory.Command.EventCommand;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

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

  /** Returns whether {@code write} can raise a buyer's number of seats. */
  static boolean isLimitedByGroup(EventCommand write) {
    return write instanceof Command.SeatRequest || write instanceof Command.TransferOrder;
  }

  /** Returns the position of the first of {@code writes} whose events do not fit, or -1. */
  int findExcessWrite(List<EventCommand> writes) {
    return allEventsFit ? -1 : addWrites(writes);
  }

  /** Returns the events of {@code writes}, or only the first one's if they do not fit together. */
  List<String> listEventIds(List<EventCommand> writes) {
    return addWrites(writes) < 0 ? List.copyOf(eventIds) : List.of(writes.getFirst().eventId());
  }

  /** Returns the modelled size of the events of {@code writes}, which fit together. */
  long measureEvents(List<EventCommand> writes) {
    long eventBytes = 0;
    for (String eventId : listEventIds(writes)) {
      eventBytes += events.findModelledBytes(eventId);
    }
    return eventBytes;
  }

  private int addWrites(List<EventCommand> writes) {
    EventGroups groups = events.getTotals().getGroups();
    for (int ordinal = 0; ordinal < writes.size(); ordinal++) {
      EventCommand write = writes.get(ordinal);
      addEvent(write.eventId());
      EventEntry.Summary event =
          groups.hasMembers() && isLimitedByGroup(write)
              ? events.findSummary(write.eventId())
              : null;
      if (event != null && groups.getLimit(event.times().group()) != 0) {
        groups.listMembers(event.times().group()).forEach(this::addEvent);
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
