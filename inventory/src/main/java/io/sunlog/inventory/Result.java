package io.sunlog.inventory;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The result of a {@link Command} or a {@link Query}. Seats are in ascending order. */
public sealed interface Result {
  /** Returns whether the command had no effect, or the query has no answer. */
  default boolean isRejection() {
    return this instanceof Rejected
        || this instanceof AlreadyPurchased
        || this instanceof IndexMismatch
        || this instanceof Aborted;
  }

  /** A success with nothing to report. */
  record Done() implements Result {}

  /** A command without effect, or a query for something absent. */
  record Rejected(Rejection rejection) implements Result {}

  /** The results of all writes of a transaction. */
  record Committed(List<Result> results) implements Result {}

  /** A transaction had no effect, because its write {@code failedWrite} got {@code rejection}. */
  record Aborted(int failedWrite, Result rejection) implements Result {}

  /** A hold was created or extended. */
  record Held(long holdId, int[] seats, int expiresInSeconds) implements Result {}

  /** A record was appended to a stream. {@code lastIndex} is 0 if that has deleted the stream. */
  record Appended(long lastIndex) implements Result {}

  /** An append was rejected with {@link Rejection#INDEX_MISMATCH}. */
  record IndexMismatch(long lastIndex) implements Result {}

  /** An order was created. */
  record Sold(long orderId, int[] seats) implements Result {}

  /** The holds that an expiry removed under inventory version 1, or in an absent event. */
  record Expired(long[] holdIds) implements Result {}

  /** The holds that an expiry removed, with their seats. */
  record ExpiredSeats(List<Released> holds) implements Result {}

  /** A hold was removed, and its seats are free. */
  record Released(long holdId, int[] seats) implements Result {}

  /** {@code seats} of an order are free. Without {@code remainingSeats} the order was removed. */
  record Refunded(long orderId, int[] seats, int[] remainingSeats, String paymentReference)
      implements Result {}

  /** An order now has {@code seats}, after it lost {@code freedSeats} and got {@code soldSeats}. */
  record Exchanged(
      long orderId, int[] seats, int[] freedSeats, int[] soldSeats, String paymentReference)
      implements Result {}

  /**
   * A purchase was rejected with {@link Rejection#HOLD_NOT_FOUND}: the hold became {@code order}.
   */
  record AlreadyPurchased(Reservation order) implements Result {}

  /** {@code seats} moved from {@code fromOrderId}, which still has {@code remainingSeats}. */
  record Transferred(
      long orderId, int[] seats, long fromOrderId, int[] remainingSeats, String paymentReference)
      implements Result {}

  /** {@code seats} of an order were admitted. */
  record CheckedIn(long orderId, int[] seats) implements Result {}

  /** The number of seats that moved to a channel. */
  record ChannelChanged(int changedCount) implements Result {}

  /** The number of access codes that did not exist before. */
  record AccessCodesSet(int createdCount) implements Result {}

  /** An event's channels in the order of their creation, after the public one. */
  record ChannelList(List<ChannelSummary> channels) implements Result {}

  /** An item of a {@link ChannelList}. */
  record ChannelSummary(
      ChannelSettings settings, int seatCount, int heldCount, int soldCount, int blockedCount) {}

  /** Some access codes. {@code lastNumber} is 0 on the last page. */
  record AccessCodePage(List<AccessCodeSummary> codes, int lastNumber) implements Result {}

  /** An item of an {@link AccessCodePage}. */
  record AccessCodeSummary(String code, String channel, int maxUses, int useCount) {}

  /** An event got {@code seatCount} more seats. */
  record SectionsAdded(int firstSeat, int seatCount) implements Result {}

  /** The number of seats that became blocked, or unblocked. */
  record BlockChanged(int changedCount) implements Result {}

  /** Some sections and all categories. {@code nextSection} is 0 on the last page. */
  record SeatMapPage(int firstSeat, SeatPlan plan, int nextSection) implements Result {}

  /**
   * One seat: at most one id is not 0, and both are 0 if it is free or blocked.
   *
   * @param description null in a uniform section without a category
   * @param channel empty for a public seat
   */
  record Seat(
      long holdId,
      long orderId,
      boolean blocked,
      @Nullable SeatDescription description,
      String channel)
      implements Result {
    public Seat(long holdId, long orderId, boolean blocked, @Nullable SeatDescription description) {
      this(holdId, orderId, blocked, description, "");
    }

    public Seat(long holdId, long orderId) {
      this(holdId, orderId, false, null);
    }
  }

  /** The names of a {@link Seat}. All but {@code category} are empty in a uniform section. */
  record SeatDescription(String section, String row, String label, String category) {}

  /** One ASCII letter for each seat: {@code f}, {@code h}, {@code s} or {@code b}. */
  record SeatRange(int from, byte[] states) implements Result {}

  /** An event's settings and seat counts. */
  record EventSummary(
      String eventId,
      boolean onSale,
      boolean cancelled,
      int maxSeatsPerBuyer,
      SaleTimes times,
      List<CategorySummary> categories,
      List<SectionSummary> sections)
      implements Result {}

  /**
   * An event's totals. {@code settings} has no categories and no sections. {@code creationIndex} is
   * 0 if the event was created before inventory version 4.
   */
  record EventCounts(
      EventSummary settings,
      int seatCount,
      int heldCount,
      int soldCount,
      int blockedCount,
      long creationIndex)
      implements Result {}

  /** A group's limit, and its events in ascending order. */
  record GroupSummary(String groupId, int maxSeatsPerBuyer, List<String> eventIds)
      implements Result {}

  /**
   * A page of a buyer's orders, and where the next starts. {@code lastEventId} is empty at the end.
   */
  record BuyerOrderPage(List<EventOrder> orders, String lastEventId, long lastOrderId)
      implements Result {}

  /** An item of a {@link BuyerOrderPage}. */
  record EventOrder(String eventId, Reservation order) {}

  /** A page of the event list. */
  record EventPage(List<EventListing> events, boolean hasMore) implements Result {}

  /** One hold or order. */
  record FoundReservation(ReservationKind kind, Reservation reservation) implements Result {}

  /** A page of holds or orders. */
  record ReservationPage(ReservationKind kind, List<Reservation> reservations, boolean hasMore)
      implements Result {}

  /** An item of an {@link EventSummary}. Encoding drops the section's category and rows. */
  record SectionSummary(Section section, int heldCount, int soldCount, int blockedCount) {}

  /** An item of an {@link EventSummary}. */
  record CategorySummary(
      Category category, int seatCount, int heldCount, int soldCount, int blockedCount) {}

  /** An item of an {@link EventPage}. */
  record EventListing(String eventId, boolean onSale, boolean cancelled, int seatCount) {}
}
