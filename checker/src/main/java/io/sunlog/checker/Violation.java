package io.sunlog.checker;

/** A broken guarantee, with a one-line explanation. */
public record Violation(Kind kind, String message) {
  /** The guarantee that was broken. */
  public enum Kind {
    /** The change feed skips or repeats an index. */
    FEED_GAP,
    /** A result differs from the model's, or from the result that the log recorded. */
    WRONG_RESULT,
    /** The log sells a seat that is sold already. */
    DOUBLE_SALE,
    /** A hold expired before its ttl had passed. */
    EARLY_EXPIRY,
    /** A write reported more time than its hold ever had, or any time after the expiry. */
    OVERSTATED_LIFETIME,
    /** An acknowledged write is not in the log at its index. */
    LOST_WRITE,
    /** The log executes a write that no client sent. */
    PHANTOM_WRITE,
    /** The log executes one {@code (client_id, sequence)} twice. */
    DUPLICATE_WRITE,
    /** A write that was reported as failed took effect. */
    FALSE_FAILURE,
    /** A write is in the log before a write that completed before it was invoked. */
    REORDERED_WRITE,
    /** A read missed a write that completed before it was invoked. */
    STALE_READ,
    /** A read returned an older state than a read that completed before it was invoked. */
    READ_INVERSION,
    /** A read saw a write that was invoked after it completed. */
    FUTURE_READ,
    /** A read's answer matches no permitted state, although its {@code index} is permitted. */
    WRONG_READ
  }

  @Override
  public String toString() {
    return kind + ": " + message;
  }
}
