package io.sunlog.core.log;

/**
 * Identifies an operator's request, and orders it among the others. A request is executed only with
 * a ticket, and all of its copies carry the same one.
 *
 * @param term the term in which it was issued; for a recovery, the generation
 * @param logTimeMillis the cluster time at the submission of the request; before protocol 3, the
 *     issuer's log time
 * @param uncertaintyMillis in a log entry, by how much the submission may have been later than that
 *     time. It is 0 in a request, and before protocol 3
 */
public record Ticket(long term, long logTimeMillis, long randomBits, int uncertaintyMillis) {
  /** Covers the transit from the issuer, which must not order a request before its predecessor. */
  public static final long MAX_TRANSIT_MILLIS = 250;

  public Ticket(long term, long logTimeMillis, long randomBits) {
    this(term, logTimeMillis, randomBits, 0);
  }

  public Ticket withUncertainty(long millis) {
    return new Ticket(term, logTimeMillis, randomBits, Math.clamp(millis, 0, Integer.MAX_VALUE));
  }

  /**
   * Returns, before protocol 3, the ticket of a request that waited {@code delayMillis} for this
   * one.
   */
  public Ticket subtractDelay(long delayMillis) {
    return subtractMillis(delayMillis - MAX_TRANSIT_MILLIS);
  }

  /** Returns this ticket, dated {@code millis} earlier if that is positive. */
  public Ticket subtractMillis(long millis) {
    return new Ticket(term, logTimeMillis - Math.max(0, millis), randomBits);
  }
}
