package io.sunlog.inventory;

import java.util.List;

/** The result of a {@link Command} or a {@link Query}. Seats are in ascending order. */
public sealed interface Result {
  /** A success with nothing to report. */
  record Done() implements Result {}

  /** A command without effect, or a query for something absent. */
  record Rejected(Rejection rejection) implements Result {}

  /** A hold was created or extended. */
  record Held(long holdId, int[] seats, int expiresInSeconds) implements Result {}

  /** An order was created. */
  record Sold(long orderId, int[] seats) implements Result {}

  /** The holds that an expiry removed. */
  record Expired(long[] holdIds) implements Result {}

  /** One seat: at most one id is not 0, and both are 0 if it is free. */
  record Seat(long holdId, long orderId) implements Result {}

  /** One ASCII letter for each seat: {@code f}, {@code h} or {@code s}. */
  record SeatRange(int from, byte[] states) implements Result {}

  /** An event's settings and seat counts. */
  record EventSummary(
      String eventId, boolean onSale, int maxSeatsPerBuyer, List<SectionSummary> sections)
      implements Result {}

  /** A page of the event list. */
  record EventPage(List<EventListing> events, boolean hasMore) implements Result {}

  /** One hold or order. */
  record FoundReservation(ReservationKind kind, Reservation reservation) implements Result {}

  /** A page of a buyer's holds or orders. */
  record ReservationPage(ReservationKind kind, List<Reservation> reservations, boolean hasMore)
      implements Result {}

  /** An item of an {@link EventSummary}. */
  record SectionSummary(Section section, int heldCount, int soldCount) {}

  /** An item of an {@link EventPage}. */
  record EventListing(String eventId, boolean onSale, int seatCount) {}
}
