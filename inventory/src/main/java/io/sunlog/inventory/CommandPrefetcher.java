package io.sunlog.inventory;

import static java.util.Objects.requireNonNull;

import io.sunlog.inventory.Command.EventCommand;
import io.sunlog.inventory.SeatSelection.BestAvailable;
import io.sunlog.inventory.SeatSelection.Named;
import org.jspecify.annotations.Nullable;

/**
 * Decodes the next commands of buyers, finds their events, and loads their state into the
 * processor's cache. Each loop follows one reference for all commands, so that their cache misses
 * overlap. It changes no event. Only the thread that applies commands uses it. See
 * journal/apply-prefetching.md.
 */
final class CommandPrefetcher {
  private static final int NO_SEAT = -1;

  private final EventTable residentEvents;
  private final ExpirySchedule schedule;

  // The first elements describe the prefetched commands. An event is null once it is not resident.
  private byte[][] commands = {};
  private EventCommand[] writes = {};
  private @Nullable Event[] events = {};
  private int count;

  private int nextOffset;

  @SuppressWarnings("UnusedVariable") // The store keeps the compiler from removing the loads.
  private long prefetchedSum;

  CommandPrefetcher(EventTable residentEvents, ExpirySchedule schedule) {
    this.residentEvents = residentEvents;
    this.schedule = schedule;
  }

  /** Returns the event of {@code command} if that was prefetched and is resident, or null. */
  @SuppressWarnings("ReferenceEquality")
  @Nullable Event moveToCommand(byte[] command) {
    for (int offset = nextOffset; offset < count; offset++) {
      if (commands[offset] == command) {
        nextOffset = offset + 1;
        return events[offset];
      }
    }
    return null;
  }

  /** Returns the command for which {@link #moveToCommand} has returned an event. */
  EventCommand getWrite() {
    return writes[nextOffset - 1];
  }

  void prefetchCommands(byte[][] announced, long[] scopes) {
    @Nullable String[] eventIds = new String[announced.length];
    events = residentEvents.findEventsByScope(scopes, eventIds);
    long sum = prefetchEvents(eventIds);
    decodeCommands(announced, eventIds);
    prefetchedSum = sum + prefetchTables() + prefetchSeats();
  }

  private long prefetchEvents(@Nullable String[] eventIds) {
    long sum = 0;
    for (String eventId : eventIds) {
      sum += eventId == null ? 0 : eventId.charAt(eventId.length() - 1);
    }
    for (Event event : events) {
      sum += event == null ? 0 : event.prefetchFields();
    }
    for (Event event : events) {
      sum += event == null ? 0 : event.getModelledBytes();
    }
    return sum;
  }

  /** Keeps the commands that are well-formed, and whose events have been found. */
  private void decodeCommands(byte[][] announced, @Nullable String[] eventIds) {
    commands = new byte[announced.length][];
    writes = new EventCommand[announced.length];
    count = 0;
    nextOffset = 0;
    ByteReader reader = new ByteReader();
    for (int i = 0; i < announced.length; i++) {
      String eventId = eventIds[i];
      if (eventId == null || !CommandCodec.isSmallSaleCommand(announced[i])) {
        continue;
      }
      try {
        EventCommand write =
            (EventCommand) CommandCodec.decodeCommand(announced[i], reader, eventId);
        if (write.eventId().equals(eventId)) {
          commands[count] = announced[i];
          writes[count] = write;
          events[count++] = events[i];
        }
      } catch (IllegalArgumentException _) {
        // Its execution rejects it.
      }
    }
  }

  private long prefetchTables() {
    @Nullable RecordPage[] pages = new RecordPage[2 * count];
    int pageCount = 0;
    long sum = 0;
    for (int i = 0; i < count; i++) {
      pages[pageCount++] = getEvent(i).getTable(ReservationKind.HOLD).findLastPage();
      if (writes[i] instanceof Command.PurchaseHold purchase) {
        pages[pageCount++] = getEvent(i).getTable(ReservationKind.ORDER).findLastPage();
        sum += schedule.prefetchHold(purchase.holdId());
      }
    }
    for (int i = 0; i < pageCount; i++) {
      RecordPage page = pages[i];
      sum += page == null ? 0 : page.prefetchFields();
    }
    for (int i = 0; i < pageCount; i++) {
      RecordPage page = pages[i];
      sum += page == null ? 0 : page.prefetchRecords();
    }
    return sum;
  }

  private long prefetchSeats() {
    int[] seats = new int[count];
    ByteReader reader = new ByteReader();
    for (int i = 0; i < count; i++) {
      seats[i] = findFirstSeat(getEvent(i), writes[i], reader);
    }
    long sum = 0;
    for (int i = 0; i < count; i++) {
      sum += seats[i] == NO_SEAT ? 0 : getEvent(i).getSeats().prefetchSeat(seats[i]);
    }
    for (int i = 0; i < count; i++) {
      sum += seats[i] == NO_SEAT ? 0 : getEvent(i).getSeats().prefetchOwner(seats[i]);
    }
    return sum;
  }

  private Event getEvent(int offset) {
    return requireNonNull(events[offset]);
  }

  /** Returns the first seat that {@code write} is likely to read, or {@link #NO_SEAT}. */
  private static int findFirstSeat(Event event, EventCommand write, ByteReader reader) {
    ReservationTable holds = event.getTable(ReservationKind.HOLD);
    return switch (write) {
      case Command.PurchaseHold purchase -> holds.findFirstSeat(purchase.holdId(), reader);
      case Command.ReleaseHold release -> holds.findFirstSeat(release.holdId(), reader);
      case Command.CreateHold hold -> findFirstSeat(event.getSeats().getLayout(), hold.selection());
      case Command.CreateOrder order ->
          findFirstSeat(event.getSeats().getLayout(), order.selection());
      default -> NO_SEAT;
    };
  }

  private static int findFirstSeat(SeatLayout layout, SeatSelection selection) {
    return switch (selection) {
      case Named named -> named.seats()[0] < layout.getSeatCount() ? named.seats()[0] : NO_SEAT;
      case BestAvailable best ->
          layout.getSectionStart(Math.max(0, layout.findSection(best.section())));
    };
  }
}
