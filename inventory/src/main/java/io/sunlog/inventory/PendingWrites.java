package io.sunlog.inventory;

import io.sunlog.inventory.Command.EventCommand;
import io.sunlog.inventory.Query.EventQuery;
import io.sunlog.statemachine.PendingCommands;
import java.util.HashMap;
import java.util.Map;

/** The pending commands of an {@link Inventory}, by event. Each is decoded once. */
final class PendingWrites implements PendingCommands {
  private final Inventory inventory;
  private final Map<Long, EventWrites> eventsByWriteId = new HashMap<>();
  private final Map<String, EventWrites> eventsById = new HashMap<>();

  PendingWrites(Inventory inventory) {
    this.inventory = inventory;
  }

  @Override
  public void addCommand(long id, byte[] command) {
    Command decoded;
    try {
      decoded = CommandCodec.decodeCommand(command);
    } catch (IllegalArgumentException malformed) {
      return; // It will be rejected without effect.
    }
    if (decoded instanceof EventCommand eventCommand) {
      EventWrites writes = eventsById.computeIfAbsent(eventCommand.eventId(), EventWrites::new);
      writes.addWrite(new PendingWrite(id, eventCommand));
      eventsByWriteId.put(id, writes);
    }
  }

  @Override
  public void removeCommand(long id) {
    EventWrites writes = eventsByWriteId.remove(id);
    if (writes != null) {
      writes.removeWrite(id);
      if (writes.isEmpty()) {
        eventsById.remove(writes.getEventId());
      }
    }
  }

  @Override
  public long findConflict(byte[] query, long throughId) {
    if (eventsById.isEmpty()) {
      return NO_CONFLICT;
    }
    Query decoded;
    try {
      decoded = QueryCodec.decodeQuery(query);
    } catch (IllegalArgumentException malformed) {
      return NO_CONFLICT; // Its answer is a rejection in every state.
    }
    if (!(decoded instanceof EventQuery eventQuery)) {
      throw new IllegalArgumentException(decoded + " has the global scope");
    }
    EventWrites writes = eventsById.get(eventQuery.eventId());
    return writes == null
        ? NO_CONFLICT
        : new ConflictSearch(writes, throughId)
            .findLastConflict(
                eventQuery, inventory.findEvent(eventQuery.eventId()), inventory.getAppliedIndex());
  }
}
