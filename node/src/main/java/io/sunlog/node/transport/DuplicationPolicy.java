package io.sunlog.node.transport;

import io.sunlog.core.model.support.WindowedMinimum;
import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * Decides when a link sends its bytes twice: after a loss, unless the link is congested, as
 * duplicates would then cause the next losses (journal/background-transfers.md).
 */
final class DuplicationPolicy {
  /** The time after the last loss at which duplication ends. */
  static final Duration DUPLICATION_PERIOD = Duration.ofSeconds(5);

  /** The time after the last sign of congestion in which losses are attributed to it. */
  static final Duration CONGESTION_PERIOD = Duration.ofSeconds(1);

  private static final Duration BASE_ROUND_TRIP_PERIOD = Duration.ofMinutes(1);
  private static final long MIN_QUEUE_DELAY_MICROS = 15_000;

  private final LongSupplier clock;
  private final WindowedMinimum baseRoundTripMicros =
      new WindowedMinimum(BASE_ROUND_TRIP_PERIOD.toNanos());
  private long duplicationEndNanos;
  private long congestionEndNanos;

  /** {@code clock} returns nanoseconds that are not negative. */
  DuplicationPolicy(LongSupplier clock) {
    this.clock = clock;
  }

  boolean isDuplicating() {
    return clock.getAsLong() < duplicationEndNanos;
  }

  void recordLoss() {
    if (clock.getAsLong() >= congestionEndNanos) {
      duplicationEndNanos = clock.getAsLong() + DUPLICATION_PERIOD.toNanos();
    }
  }

  /** Takes the kernel's smoothed round trip, which shows a queue anywhere on the path. */
  void recordRoundTrip(long roundTripMicros) {
    baseRoundTripMicros.recordSample(roundTripMicros, clock.getAsLong());
    if (roundTripMicros - baseRoundTripMicros.getMinimum() >= MIN_QUEUE_DELAY_MICROS) {
      recordCongestion();
    }
  }

  void recordCongestion() {
    duplicationEndNanos = 0;
    congestionEndNanos = clock.getAsLong() + CONGESTION_PERIOD.toNanos();
  }
}
