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

  /** Further commands of one call are applied without prefetching. */
  private static final int MAX_COMMAND_COUNT = 64;

  private final EventTable residentEvents;
  private final ExpirySchedule schedule;

  // The first elements describe the prefetched commands. An event is null once it is not resident.
  private final byte[][] commands = new byte[MAX_COMMAND_COUNT][];
  private final EventCommand[] writes = new EventCommand[MAX_COMMAND_COUNT];
  private @Nullable Event[] events = {};
  private int count;

  private final int[] seats = new int[MAX_COMMAND_COUNT];
  private final long[] holdIds = new long[MAX_COMMAND_COUNT];
  private final CacheLoads loads = new CacheLoads(MAX_COMMAND_COUNT);
  private int nextOffset;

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

  /** {@code firstIndex} is the probable log index of the first of {@code announced}. */
  void prefetchCommands(byte[][] announced, long[] scopes, long firstIndex) {
    @Nullable String[] eventIds = new String[announced.length];
    events = residentEvents.findEventsByScope(scopes, eventIds);
    prefetchEvents(eventIds);
    decodeCommands(announced, eventIds);
    prefetchPages();
    prefetchSeats(firstIndex);
  }

  private void prefetchEvents(@Nullable String[] eventIds) {
    long sum = 0;
    for (Event event : events) {
      sum += event == null ? 0 : event.prefetchFields();
    }
    for (String eventId : eventIds) {
      sum += eventId == null ? 0 : eventId.charAt(eventId.length() - 1);
    }
    for (Event event : events) {
      sum += event == null ? 0 : event.prefetchParts();
    }
    for (Event event : events) {
      sum += event == null ? 0 : event.prefetchTables();
    }
    CacheLoads.consumeSum(sum);
  }

  /** Keeps the commands that are well-formed, and whose events have been found. */
  private void decodeCommands(byte[][] announced, @Nullable String[] eventIds) {
    count = 0;
    nextOffset = 0;
    ByteReader reader = new ByteReader();
    for (int i = 0; i < announced.length && count < MAX_COMMAND_COUNT; i++) {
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

  /** Loads the last page of each event's holds, and of its orders if it gets one. */
  private void prefetchPages() {
    RecordPage[] pages = new RecordPage[2 * count];
    int pageCount = 0;
    for (int i = 0; i < count; i++) {
      pageCount = addLastPage(getEvent(i).getTable(ReservationKind.HOLD), pages, pageCount);
      if (writes[i] instanceof Command.PurchaseHold || writes[i] instanceof Command.CreateOrder) {
        pageCount = addLastPage(getEvent(i).getTable(ReservationKind.ORDER), pages, pageCount);
      }
    }
    long sum = 0;
    for (int i = 0; i < pageCount; i++) {
      sum += pages[i].prefetchFields();
    }
    for (int i = 0; i < pageCount; i++) {
      sum += pages[i].prefetchRecords();
    }
    CacheLoads.consumeSum(sum);
  }

  /** Returns the new {@code count} of {@code pages}. */
  private static int addLastPage(ReservationTable table, RecordPage[] pages, int count) {
    RecordPage page = table.findLastPage();
    if (page == null) {
      return count;
    }
    pages[count] = page;
    return count + 1;
  }

  private void prefetchSeats(long firstIndex) {
    ByteReader reader = new ByteReader();
    for (int i = 0; i < count; i++) {
      seats[i] = findFirstSeat(getEvent(i), writes[i], reader);
      if (seats[i] != NO_SEAT) {
        getEvent(i).getSeats().addSeatLoads(seats[i], loads);
        holdIds[i] = getHoldId(writes[i], firstIndex + i);
      }
    }
    loads.loadElements();
    schedule.prefetchHolds(holdIds, count);
    for (int i = 0; i < count; i++) {
      if (seats[i] != NO_SEAT) {
        getEvent(i).getSeats().addOwnerLoad(seats[i], loads);
      }
    }
    loads.loadElements();
  }

  private Event getEvent(int offset) {
    return requireNonNull(events[offset]);
  }

  /** Returns the hold that {@code write} ends, or else {@code index}. */
  private static long getHoldId(EventCommand write, long index) {
    return switch (write) {
      case Command.PurchaseHold purchase -> purchase.holdId();
      case Command.ReleaseHold release -> release.holdId();
      default -> index;
    };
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
