package io.sunlog.inventory;

/**
 * A hold or an order.
 *
 * @param id the log index that created it
 * @param seats ascending
 * @param deadlineMillis a hold's deadline in log time; 0 for an order
 * @param paymentReference empty for a hold
 */
public record Reservation(
    long id, String buyer, int[] seats, long deadlineMillis, String paymentReference) {
  /** Returns the whole seconds from {@code logTimeMillis} to a hold's deadline, or 0 after it. */
  public int getRemainingSeconds(long logTimeMillis) {
    return Math.clamp((deadlineMillis - logTimeMillis) / 1000, 0, Integer.MAX_VALUE);
  }

  /** Writes everything but the id, the seats first, so that they can be scanned in place. */
  void writeBodyTo(ByteWriter writer) {
    writer
        .writeSeats(seats)
        .writeText(buyer)
        .writeNumber(deadlineMillis)
        .writeText(paymentReference);
  }

  static Reservation readBodyFrom(long id, ByteReader reader) {
    int[] seats = reader.readSeats();
    return new Reservation(id, reader.readText(), seats, reader.readNumber(), reader.readText());
  }
}
