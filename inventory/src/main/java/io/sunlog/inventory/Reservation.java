package io.sunlog.inventory;

/**
 * A hold or an order.
 *
 * @param id a {@link ReservationId}
 * @param seats ascending
 * @param deadlineMillis a hold's deadline in log time; 0 for an order
 * @param paymentReference empty for a hold
 * @param holdId the hold whose purchase created this order, from inventory version 2; otherwise 0
 * @param ticketStates empty, or a value of {@link TicketStates} for each seat
 */
public record Reservation(
    long id,
    String buyer,
    int[] seats,
    long deadlineMillis,
    String paymentReference,
    long holdId,
    int[] ticketStates) {
  public Reservation(
      long id,
      String buyer,
      int[] seats,
      long deadlineMillis,
      String paymentReference,
      long holdId) {
    this(id, buyer, seats, deadlineMillis, paymentReference, holdId, TicketStates.NONE);
  }

  public Reservation(
      long id, String buyer, int[] seats, long deadlineMillis, String paymentReference) {
    this(id, buyer, seats, deadlineMillis, paymentReference, 0);
  }

  /** Returns the seats of an order that have been checked in, ascending. */
  public int[] listCheckedInSeats() {
    return TicketStates.listCheckedInSeats(this);
  }

  /** Returns the whole seconds from {@code logTimeMillis} to a hold's deadline, or 0 after it. */
  public int getRemainingSeconds(long logTimeMillis) {
    return Math.clamp((deadlineMillis - logTimeMillis) / 1000, 0, Integer.MAX_VALUE);
  }

  /**
   * Writes everything but the id, the ticket states and the seats first, so that they can be
   * scanned in place. One number is a hold's deadline, or the distance from an order's hold id to
   * its own.
   */
  void writeBodyTo(ByteWriter writer) {
    TicketStates.writePrefix(writer, ticketStates);
    writer
        .writeSeats(seats)
        .writeText(buyer)
        .writeNumber(holdId == 0 ? deadlineMillis : id - holdId)
        .writeText(paymentReference);
  }

  static Reservation readBodyFrom(ReservationKind kind, long id, ByteReader reader) {
    return readBodyFrom(kind, id, reader, "");
  }

  static Reservation readBodyFrom(
      ReservationKind kind, long id, ByteReader reader, String expectedBuyer) {
    int[] ticketStates = TicketStates.readPrefix(reader);
    int[] seats = reader.readSeats();
    String buyer = reader.readText(expectedBuyer);
    long number = reader.readNumber();
    boolean isHold = kind == ReservationKind.HOLD;
    return new Reservation(
        id,
        buyer,
        seats,
        isHold ? number : 0,
        reader.readText(),
        isHold || number == 0 ? 0 : id - number,
        ticketStates);
  }
}
