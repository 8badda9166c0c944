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

  /** For the midpoints, a reply with a longer round trip replaces a reading only at this age. */
  private static final long MAX_READING_AGE_NANOS = 1000 * Timeouts.MILLISECOND;

  /** The same for the lower bounds, which the own clocks' errors enter with a reading's age. */
  private static final long MAX_BOUND_AGE_NANOS = Timeouts.HEARTBEAT_INTERVAL_NANOS / 2;

  /** The own clock counts as wrong if it leads the estimated median by more. */
  private static final long MAX_OWN_LEAD_MILLIS = 30;

  /** What a reading loses in its first second, in which it ages at the least rate of a clock. */
  private static final long INITIAL_LOSS_MILLIS = 100;

  /** The local oscillator and wall clock may together be faster than real time by this part. */
  private static final int RATE_TOLERANCE_DIVISOR = 1000;

  /** {@code ownMillis} is the own wall clock at its {@code arrival}. */
  private record Reading(
      long wallTimeMillis, long roundTripNanos, long ownMillis, ReplicaTime arrival) {
    boolean replacesReading(@Nullable Reading previous, long maxAgeNanos) {
      return previous == null
          || roundTripNanos <= previous.roundTripNanos
          || Math.abs(arrival.bootNanos() - previous.arrival.bootNanos()) >= maxAgeNanos;
    }

    /**
     * The own wall clock can be as fast as the oscillator, so it corrects only an old reading's
     * age.
     */
    long extrapolateMillis(long presentOwnMillis, ReplicaTime now) {
      long ageNanos = now.cappedNanos() - arrival.cappedNanos();
      long minAgeMillis = ageNanos / 100 * ReplicaTime.MIN_RATE_PERCENT / Timeouts.MILLISECOND;
      long maxAgeMillis = (ageNanos - ageNanos / RATE_TOLERANCE_DIVISOR) / Timeouts.MILLISECOND;
      long ageMillis = Math.min(presentOwnMillis - ownMillis, maxAgeMillis);
      return wallTimeMillis + Math.max(minAgeMillis, ageMillis - INITIAL_LOSS_MILLIS);
    }
  }

  private final int self;
  private final @Nullable Reading[] fastestReadings;
  private final @Nullable Reading[] latestReadings;

  public MedianWallClock(int self, int replicaCount) {
    this.self = self;
    fastestReadings = new Reading[replicaCount];
    latestReadings = new Reading[replicaCount];
  }

  /** Records the reply to a heartbeat that left at {@code sentNanos} on the boot clock. */
  public void recordReply(
      int peer, long wallTimeMillis, long sentNanos, long ownMillis, ReplicaTime now) {
    Reading reading = new Reading(wallTimeMillis, now.bootNanos() - sentNanos, ownMillis, now);
    if (wallTimeMillis <= 0 || reading.roundTripNanos() < 0) {
      return;
    }
    if (reading.replacesReading(fastestReadings[peer], MAX_READING_AGE_NANOS)) {
      fastestReadings[peer] = reading;
    }
    if (reading.replacesReading(latestReadings[peer], MAX_BOUND_AGE_NANOS)) {
      latestReadings[peer] = reading;
    }
  }

  /** Returns a time that the wall clock of {@code peer} has reached, or {@link #UNKNOWN}. */
  public long readLowerBound(int peer, long ownMillis, ReplicaTime now) {
    Reading reading = latestReadings[peer];
    return reading == null ? UNKNOWN : reading.extrapolateMillis(ownMillis, now);
  }

  /**
   * Returns the median in milliseconds since 1970, or {@link #UNKNOWN}. Half a round trip is added
   * to the readings only as far as the own clock confirms it, because a link can be asymmetric.
   */
  public long readMillis(long ownMillis, ReplicaTime now) {
    long[] lowerBounds = new long[fastestReadings.length];
    long[] midpoints = new long[fastestReadings.length];
    for (int replica = 0; replica < fastestReadings.length; replica++) {
      Reading fastest = fastestReadings[replica];
      Reading latest = latestReadings[replica];
      if (replica == self) {
        lowerBounds[replica] = ownMillis;
        midpoints[replica] = ownMillis;
      } else if (fastest != null && latest != null) {
        long roundTripNanos = Math.min(fastest.roundTripNanos(), latest.roundTripNanos());
        lowerBounds[replica] = latest.extrapolateMillis(ownMillis, now);
        midpoints[replica] =
            Math.max(lowerBounds[replica], fastest.extrapolateMillis(ownMillis, now))
                + roundTripNanos / 2 / Timeouts.MILLISECOND;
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
