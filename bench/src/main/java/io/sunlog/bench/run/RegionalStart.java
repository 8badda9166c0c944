package io.sunlog.bench.run;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;

/**
 * Makes a run the part of one region. The processes of the other regions get the same {@code
 * startTime}, and need no other contact with each other.
 *
 * @param startTime when the first phase starts, by this machine's wall clock
 */
public record RegionalStart(String region, Instant startTime) {
  private static final Duration MAX_WAIT = Duration.ofHours(1);

  public RegionalStart {
    Instant now = Instant.now();
    if (startTime.isBefore(now) || startTime.isAfter(now.plus(MAX_WAIT))) {
      throw new IllegalArgumentException(
          "--start-at must be within the next hour, from %d, but is %d"
              .formatted(now.getEpochSecond(), startTime.getEpochSecond()));
    }
  }

  /** Returns what turns a {@link System#nanoTime} value into nanoseconds since the epoch. */
  static long measureEpochOffsetNanos() {
    // The first call loads classes, which would add milliseconds between the two readings.
    var _ = ChronoUnit.NANOS.between(Instant.EPOCH, Instant.now());
    long nanoTime = System.nanoTime();
    return ChronoUnit.NANOS.between(Instant.EPOCH, Instant.now()) - nanoTime;
  }

  /** Returns the {@link System#nanoTime} value of the start. */
  long getStartNanoTime() {
    return ChronoUnit.NANOS.between(Instant.EPOCH, startTime) - measureEpochOffsetNanos();
  }

  /** Returns the {@link System#nanoTime} value {@code lead} before the start, if it is ahead. */
  long requireTimeBeforeStart(Duration lead) throws IOException {
    long nanoTime = getStartNanoTime() - lead.toNanos();
    long lateNanos = System.nanoTime() - nanoTime;
    if (lateNanos > 0) {
      throw new IOException(
          "the set-up ended %d ms too late; choose a later --start-at"
              .formatted(Duration.ofNanos(lateNanos).toMillis()));
    }
    return nanoTime;
  }
}
