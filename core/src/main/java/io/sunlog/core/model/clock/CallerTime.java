package io.sunlog.core.model.clock;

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

  /** How much longer than the request for its token a read may take to reach the gateway. */
  private static final long MAX_TRANSIT_NANOS = 100_000_000;

  /** Returns whether the start {@code bootId} issued the token, and the token has not expired. */
  public boolean isUsableBy(long bootId) {
    return token.bootId() == bootId
        && token.issueNanos() >= 0
        && elapsedNanos >= 0
        && elapsedNanos <= MAX_ELAPSED_NANOS;
  }

  /**
   * Returns whether the token is older at {@code gatewayTime} than this usable time allows. The
   * caller's clock may then have stopped, and a lease would seem longer by that much.
   */
  public boolean isBehind(ReplicaTime gatewayTime) {
    return gatewayTime.cappedNanos() - token.issueNanos()
        > elapsedNanos * 100 / ReplicaTime.MIN_RATE_PERCENT + MAX_TRANSIT_NANOS;
  }

  /**
   * Returns a time at which a lease holds only if it holds at both this time and {@code other}.
   * Both must be usable by the same start.
   */
  public CallerTime combineWith(CallerTime other) {
    if (token.issueNanos() < other.token.issueNanos()) {
      return other.combineWith(this);
    }
    long tokenGapNanos = token.issueNanos() - other.token.issueNanos();
    long otherElapsedNanos =
        other.elapsedNanos - tokenGapNanos / 100 * ReplicaTime.MIN_RATE_PERCENT;
    return otherElapsedNanos <= elapsedNanos ? this : new CallerTime(token, otherElapsedNanos);
  }
}
