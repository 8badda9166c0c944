package io.sunlog.inventory;

import java.util.List;
import java.util.Objects;

/**
 * A group's limit on the seats of a buyer who has none outside {@code eventIds}. It counts in the
 * events themselves, so no change of a hold, an order or a member has to update anything else.
 */
record GroupLimit(EventStore events, List<String> eventIds, int maxSeatsPerBuyer) {
  boolean isExceeded(String buyer, int addedCount) {
    if (addedCount <= 0) {
      return false;
    }
    long seatCount = addedCount;
    for (String eventId : eventIds) {
      Event event = Objects.requireNonNull(events.findEvent(eventId), eventId);
      seatCount += countSeats(event.getTable(ReservationKind.HOLD), buyer);
      seatCount += countSeats(event.getTable(ReservationKind.ORDER), buyer);
      if (seatCount > maxSeatsPerBuyer) {
        return true;
      }
    }
    return false;
  }

  private static int countSeats(ReservationTable table, String buyer) {
    if (table.isEmpty()) {
      return 0;
    }
    table.prepareSharedReads();
    return table.countSeatsOfBuyer(buyer);
  }
}
