package io.sunlog.core.model.clock;

import io.sunlog.core.model.support.Timeouts;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Estimates the latest time that a majority of the replicas' wall clocks have reached, from earlier
 * heartbeat replies. See journal/scheduled-sales.md.
 */
public final class MedianWallClock {
  /** The result until a majority of the clocks have been read. It precedes every deadline. */
  public static final long UNKNOWN = 0;

  /** A reply with a longer round trip replaces a reading only at this age. */
  private static final long MAX_READING_AGE_NANOS = 1000 * Timeouts.MILLISECOND;

  /** The own clock counts as wrong if it leads the estimated median by more. */
  private static final long MAX_OWN_LEAD_MILLIS = 20;

  /** The local oscillator may be faster than real time by this part. */
  private static final int RATE_TOLERANCE_DIVISOR = 1000;

  private record Reading(long wallTimeMillis, long roundTripNanos, ReplicaTime arrival) {}

  private final int self;
  private final @Nullable Reading[] readings;

  public MedianWallClock(int self, int replicaCount) {
    this.self = self;
    readings = new Reading[replicaCount];
  }

  /** Records the reply to a heartbeat that left at {@code sentNanos} on the boot clock. */
  public void recordReply(int peer, long wallTimeMillis, long sentNanos, ReplicaTime now) {
    long roundTripNanos = now.bootNanos() - sentNanos;
    Reading previous = readings[peer];
    if (wallTimeMillis > 0
        && roundTripNanos >= 0
        && (previous == null
            || roundTripNanos <= previous.roundTripNanos()
            || Math.abs(now.bootNanos() - previous.arrival().bootNanos())
                >= MAX_READING_AGE_NANOS)) {
      readings[peer] = new Reading(wallTimeMillis, roundTripNanos, now);
    }
  }

  /**
   * Returns the median in milliseconds since 1970, or {@link #UNKNOWN}. Half a round trip is added
   * to the readings only as far as the own clock confirms it, because a link can be asymmetric.
   */
  public long readMillis(long ownMillis, ReplicaTime now) {
    long[] lowerBounds = new long[readings.length];
    long[] midpoints = new long[readings.length];
    for (int replica = 0; replica < readings.length; replica++) {
      Reading reading = readings[replica];
      if (replica == self) {
        lowerBounds[replica] = ownMillis;
        midpoints[replica] = ownMillis;
      } else if (reading != null) {
        long ageNanos = now.cappedNanos() - reading.arrival().cappedNanos();
        lowerBounds[replica] =
            reading.wallTimeMillis()
                + (ageNanos - ageNanos / RATE_TOLERANCE_DIVISOR) / Timeouts.MILLISECOND;
        midpoints[replica] =
            lowerBounds[replica] + reading.roundTripNanos() / 2 / Timeouts.MILLISECOND;
      }
    }
    long lowerMillis = selectMedian(lowerBounds);
    long midpointMillis = selectMedian(midpoints);
    return ownMillis > midpointMillis + MAX_OWN_LEAD_MILLIS
        ? lowerMillis
        : Math.max(lowerMillis, Math.min(ownMillis, midpointMillis));
  }

  private static long selectMedian(long[] values) {
    Arrays.sort(values);
    return values[(values.length - 1) / 2];
  }
}
