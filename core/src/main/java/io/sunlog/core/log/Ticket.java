package io.sunlog.core.log;

/**
 * Identifies an operator's request, and orders it among the others. A request is executed only with
 * a ticket, and all of its copies carry the same one.
 *
 * @param term the term in which it was issued; for a recovery, the generation
 * @param logTimeMillis the issuer's log time at the submission of the request
 */
public record Ticket(long term, long logTimeMillis, long randomBits) {
  /** Covers the transit from the issuer, which must not order a request before its predecessor. */
  private static final long MAX_TRANSIT_MILLIS = 250;

  /** Returns the ticket of a request that was submitted {@code delayMillis} before this arrived. */
  public Ticket subtractDelay(long delayMillis) {
    return new Ticket(
        term, logTimeMillis - Math.max(0, delayMillis - MAX_TRANSIT_MILLIS), randomBits);
  }
}
