package io.sunlog.core.log;

/**
 * Identifies an operator's request, and orders it among the others. A request is executed only with
 * a ticket, and all of its copies carry the same one.
 *
 * @param term the term in which it was issued; for a recovery, the generation
 * @param logTimeMillis the cluster time at the submission of the request; before protocol 3, the
 *     issuer's log time
 */
public record Ticket(long term, long logTimeMillis, long randomBits) {
  /** Covers the transit from the issuer, which must not order a request before its predecessor. */
  public static final long MAX_TRANSIT_MILLIS = 250;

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
