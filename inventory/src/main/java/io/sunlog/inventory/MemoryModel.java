package io.sunlog.inventory;

/**
 * The modelled size of each part of the inventory: an upper estimate of its heap with 8-byte
 * references. The sizes decide the results of log entries, so they must never change.
 * docs/reference/inventory.md lists them.
 */
final class MemoryModel {
  /** For each seat of a block that has a held or sold seat. */
  static final int SEAT_OWNER_BYTES = 8;

  /** The part of an order's size that is not stored. The rest covers its order index entry. */
  static final int DERIVED_ORDER_BYTES = 20;

  /** For each remembered expiry, in an array that grows by doubling. */
  static final int EXPIRED_HOLD_BYTES = 16;

  /** For each event's catalog record, beyond its id. */
  static final int CATALOG_BYTES = 32;

  /** For each hold's entry in the expiry schedule, which stays when its event is evicted. */
  static final int SCHEDULED_HOLD_BYTES = 96;

  /** An event with a pending opening or closing, in the {@link SaleTimetable}. */
  static final int SCHEDULED_SALE_BYTES = 320;

  /** For each stream, beyond its name. It covers a page that holds no other. */
  static final int STREAM_BYTES = 200;

  /** For each seat of a hold or order that has a seat with an access code or a check-in. */
  static final int TICKET_STATE_BYTES = 3;

  /** For each access code, beyond its text. */
  static final int ACCESS_CODE_BYTES = 48;

  private static final int CHANNEL_BYTES = 1024;
  private static final int CHANNEL_SECTION_BYTES = 32;
  private static final int SEATS_PER_CHANNEL_SEARCH_BYTE = 32;

  /** For each group and each of its events, beyond the id. */
  static final int GROUP_ITEM_BYTES = 128;

  private static final int EVENT_BYTES = 2560;
  private static final int SECTION_BYTES = 512;
  private static final int CATEGORY_BYTES = 256;
  private static final int ROW_TABLE_BYTES = 512;
  private static final int MAP_ITEM_BYTES = 128;
  private static final int SEATS_PER_BITMAP_BYTE = 3;
  private static final int RESERVATION_BYTES = 40;
  private static final int RESERVED_SEAT_BYTES = 3;

  private MemoryModel() {}

  /** Returns the size of an event whose seats are all free. */
  static long computeEventBytes(SeatPlan plan) {
    return EVENT_BYTES + plan.countSeats() / SEATS_PER_BITMAP_BYTE + computePlanBytes(plan);
  }

  /** Returns what {@code event} adds to {@link EventTotals#getIndexBytes}. */
  static long computeIndexBytes(EventEntry.Summary event) {
    long idLength = event.listing().eventId().length();
    return CATALOG_BYTES
        + idLength
        + (long) SCHEDULED_HOLD_BYTES * event.holdCount()
        + (event.times().getNextMillis() == SaleTimes.NO_TIME ? 0 : SCHEDULED_SALE_BYTES)
        + (event.times().group().isEmpty() ? 0 : GROUP_ITEM_BYTES + idLength);
  }

  /**
   * Returns the part of the modelled size of {@code holdCount} holds that takes no heap: the room
   * for their payment references. {@link #SCHEDULED_HOLD_BYTES} counts their scheduled expiries.
   */
  static long computeReservedBytes(int holdCount) {
    return (long) Limits.MAX_TEXT_BYTES * holdCount;
  }

  /** Returns the size of the sections, the categories and the seat map. */
  static long computePlanBytes(SeatPlan plan) {
    return (long) SECTION_BYTES * plan.sections().size()
        + (long) CATEGORY_BYTES * plan.categories().size()
        + ROW_TABLE_BYTES * plan.countMappedSections()
        + MAP_ITEM_BYTES * plan.countMapItems();
  }

  /** Returns the size of the seats' channel numbers, and of each channel with its search. */
  static long computeChannelBytes(SeatLayout layout, int channelCount) {
    return computeChannelBytes(layout.getSeatCount(), layout.getSections().size(), channelCount);
  }

  static long computeChannelBytes(long seatCount, int sectionCount, int channelCount) {
    return Math.min(seatCount, Limits.MAX_CHANNEL_SEATS)
        + channelCount
            * (CHANNEL_BYTES
                + (long) CHANNEL_SECTION_BYTES * sectionCount
                + seatCount / SEATS_PER_CHANNEL_SEARCH_BYTE);
  }

  static int computeReservationBytes(ReservationKind kind, Reservation reservation) {
    return computeReservationBytes(
        kind,
        reservation.seats().length,
        countUtf8Bytes(reservation.buyer()),
        countUtf8Bytes(reservation.paymentReference()));
  }

  /**
   * A hold counts the longest payment reference, which also covers its entry in the expiry
   * schedule. Its purchase or expiry therefore never adds bytes, and need not be refused.
   */
  static int computeReservationBytes(
      ReservationKind kind, int seatCount, int buyerBytes, int paymentReferenceBytes) {
    return RESERVATION_BYTES
        + RESERVED_SEAT_BYTES * seatCount
        + buyerBytes
        + (kind == ReservationKind.HOLD ? Limits.MAX_TEXT_BYTES : paymentReferenceBytes);
  }

  /** {@code text} was decoded from UTF-8, so its surrogates are paired. */
  private static int countUtf8Bytes(String text) {
    int byteCount = text.length();
    for (int index = 0; index < text.length(); index++) {
      char unit = text.charAt(index);
      if (unit >= 0x80) {
        byteCount += unit < 0x800 || Character.isSurrogate(unit) ? 1 : 2;
      }
    }
    return byteCount;
  }
}
