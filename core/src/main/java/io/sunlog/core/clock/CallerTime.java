package io.sunlog.core.clock;

/**
 * The time of a read, or of a batch of reads, on the caller's clock. It reveals a pause that
 * stopped the clocks of the replicas.
 *
 * @param elapsedNanos the time on the caller's clock from before it sent the request that {@code
 *     token} answered, until after the reads were invoked. A larger value is always safe
 */
public record CallerTime(ClockToken token, long elapsedNanos) {
  /** A read with a larger {@code elapsedNanos} is treated like one without a token. */
  public static final long MAX_ELAPSED_NANOS = 5_000_000_000L;

  /** Returns whether the start {@code bootId} issued the token, and the token has not expired. */
  public boolean isUsableBy(long bootId) {
    return token.bootId() == bootId && elapsedNanos >= 0 && elapsedNanos <= MAX_ELAPSED_NANOS;
  }

  /**
   * Returns a time at which a lease holds only if it holds at both this time and {@code other}.
   * Both must be usable by the same start.
   */
  public CallerTime combineWith(CallerTime other) {
    long tokenGapNanos = token.issueNanos() - other.token.issueNanos();
    if (tokenGapNanos < 0) {
      return other.combineWith(this);
    }
    long otherElapsedNanos =
        other.elapsedNanos - tokenGapNanos / 100 * ReplicaTime.MIN_RATE_PERCENT;
    return otherElapsedNanos <= elapsedNanos ? this : new CallerTime(token, otherElapsedNanos);
  }
}
