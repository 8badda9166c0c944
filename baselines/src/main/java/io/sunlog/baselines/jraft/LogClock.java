package io.sunlog.baselines.jraft;

import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * The time of new log entries. It reads the wall clock only once, as the replicas' common origin,
 * because a later step of that clock would expire holds early.
 */
final class LogClock {
  private final LongSupplier monotonicNanos;
  private final long originMillis;
  private final long originNanos;

  LogClock(LongSupplier wallMillis, LongSupplier monotonicNanos) {
    this.monotonicNanos = monotonicNanos;
    originMillis = wallMillis.getAsLong();
    originNanos = monotonicNanos.getAsLong();
  }

  long readMillis() {
    return originMillis + TimeUnit.NANOSECONDS.toMillis(monotonicNanos.getAsLong() - originNanos);
  }
}
