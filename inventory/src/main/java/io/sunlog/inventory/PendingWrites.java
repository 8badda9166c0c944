package io.sunlog.inventory;

import io.sunlog.inventory.Command.EventCommand;
import io.sunlog.inventory.Query.EventQuery;
import io.sunlog.statemachine.PendingCommands;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The pending commands of an {@link Inventory}, numbered consecutively in a ring buffer and indexed
 * by event. The next conflict test updates the index, which moves that work from the one thread
 * that applies commands to those that answer queries. A command that is removed before an older one
 * keeps its slot until that one is removed. The writes of a transaction have one slot each, with
 * the same id.
 */
final class PendingWrites implements PendingCommands {
  /** The most additions, and the most removals, that one call has to index. */
  private static final int MAX_DEFERRED_COUNT = 256;

  private static final int INITIAL_CAPACITY = 8;

  private final Inventory inventory;
  private final EventWrites.Tables tables = new EventWrites.Tables(new WriteLists());
  private final Map<String, EventWrites> eventsById = new HashMap<>();
  private long addedEventCount;

  // By slot. A removed command is null, and so is a write that is not in the index.
  private long[] ids = new long[INITIAL_CAPACITY];
  private byte[] @Nullable [] commands = new byte[INITIAL_CAPACITY][];
  private @Nullable PendingWrite[] writes = new PendingWrite[INITIAL_CAPACITY];

  // The numbers of the oldest command and of the next one: now, and at the index's last update.
  private long firstNumber;
  private long endNumber;
  private long firstIndexedNumber;
  private long endIndexedNumber;

  /** The highest number that was removed before an older one. */
  private long lastGapNumber = -1;

  /** The commands from {@link #firstNumber} on that have the id of their predecessor. */
  private int repeatedIdCount;

  PendingWrites(Inventory inventory) {
    this.inventory = inventory;
  }

  @Override
  public void addCommand(long id, byte[] command) {
    List<byte[]> parts = CommandCodec.listWrites(command);
    if (parts.isEmpty()) {
      addWrite(id, command);
    } else {
      parts.forEach(part -> addWrite(id, part));
    }
  }

  private void addWrite(long id, byte[] command) {
    if (endNumber - firstIndexedNumber == ids.length) {
      doubleCapacity();
    }
    if (endNumber > firstNumber && getId(endNumber - 1) == id) {
      repeatedIdCount++;
    }
    ids[getSlot(endNumber)] = id;
    commands[getSlot(endNumber)] = command;
    if (++endNumber - endIndexedNumber >= MAX_DEFERRED_COUNT) {
      updateIndex();
    }
  }

  @Override
  public void removeCommand(long id) {
    for (long number = findLastNumberThrough(id);
        number >= firstNumber && getId(number) == id;
        number--) {
      commands[getSlot(number)] = null;
      if (id != getId(firstNumber)) {
        removeFromIndex(number);
        lastGapNumber = Math.max(lastGapNumber, number);
      }
    }
    while (firstNumber < endNumber && commands[getSlot(firstNumber)] == null) {
      if (++firstNumber < endNumber
          && repeatedIdCount > 0
          && getId(firstNumber) == getId(firstNumber - 1)) {
        repeatedIdCount--;
      }
    }
    if (firstNumber - firstIndexedNumber >= MAX_DEFERRED_COUNT) {
      updateIndex();
    }
  }

  @Override
  public long findConflict(byte[] query, long throughId) {
    if (firstIndexedNumber != firstNumber || endIndexedNumber != endNumber) {
      updateIndex();
    }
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
    String eventId = eventQuery.eventId();
    EventWrites eventWrites = eventsById.get(eventId);
    return eventWrites == null
        ? NO_CONFLICT
        : new ConflictSearch(this, eventWrites, findLastNumberThrough(throughId))
            .findLastConflict(eventQuery, inventory);
  }

  long getId(long number) {
    return ids[getSlot(number)];
  }

  /** Returns whether the write of a link was removed before an older one. */
  boolean isRemoved(long number) {
    return number <= lastGapNumber && commands[getSlot(number)] == null;
  }

  /** Returns the write of a link, or null if it {@link #isRemoved}. */
  @Nullable PendingWrite findWrite(long number) {
    return writes[getSlot(number)];
  }

  /** Returns the id of a command up to {@code number}, the last if possible, or 0 if none is. */
  long findIdThrough(long number) {
    if (number < firstNumber) {
      return NO_CONFLICT;
    }
    return getId(isRemoved(number) ? firstNumber : number);
  }

  /** Returns the last number with an id up to {@code id}, or {@code firstNumber - 1}. */
  private long findLastNumberThrough(long id) {
    if (firstNumber == endNumber || id < getId(firstNumber)) {
      return firstNumber - 1;
    }
    // Ids never decrease, so this is an upper bound, which is exact if they are consecutive.
    long distance = Math.min(id - getId(firstNumber), endNumber - firstNumber) + repeatedIdCount;
    long high = Math.min(firstNumber + distance, endNumber - 1);
    long low = getId(high) <= id ? high : firstNumber;
    while (low < high) {
      long middle = (low + high + 1) >>> 1;
      if (getId(middle) <= id) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return low;
  }

  private void updateIndex() {
    for (long number = Math.max(firstNumber, endIndexedNumber); number < endNumber; number++) {
      addToIndex(number);
    }
    endIndexedNumber = endNumber;
    for (; firstIndexedNumber < firstNumber; firstIndexedNumber++) {
      removeFromIndex(firstIndexedNumber);
    }
    tables.lists().removeWritesBelow(firstNumber);
  }

  private void addToIndex(long number) {
    byte[] encoded = commands[getSlot(number)];
    // A malformed command will be rejected without effect.
    if (encoded != null && CommandCodec.decodeIfValid(encoded) instanceof EventCommand command) {
      String eventId = command.eventId();
      EventWrites event = eventsById.get(eventId);
      if (event == null) {
        event = new EventWrites(eventId, addedEventCount++, tables);
        eventsById.put(eventId, event);
      }
      writes[getSlot(number)] = event.addWrite(number, command);
    }
  }

  private void removeFromIndex(long number) {
    PendingWrite write = findWrite(number);
    if (write != null) {
      writes[getSlot(number)] = null;
      write.event().removeWrite(write);
      if (write.event().isEmpty()) {
        eventsById.remove(write.event().getEventId());
      }
    }
  }

  private void doubleCapacity() {
    int oldCapacity = ids.length;
    ids = Arrays.copyOf(ids, 2 * oldCapacity);
    commands = Arrays.copyOf(commands, ids.length);
    writes = Arrays.copyOf(writes, ids.length);
    for (long number = firstIndexedNumber; number < endNumber; number++) {
      int oldSlot = getSlot(number) - oldCapacity;
      if (oldSlot >= 0) {
        ids[getSlot(number)] = ids[oldSlot];
        commands[getSlot(number)] = commands[oldSlot];
        writes[getSlot(number)] = writes[oldSlot];
        commands[oldSlot] = null;
        writes[oldSlot] = null;
      }
    }
  }

  private int getSlot(long number) {
    return (int) number & (ids.length - 1);
  }
}
