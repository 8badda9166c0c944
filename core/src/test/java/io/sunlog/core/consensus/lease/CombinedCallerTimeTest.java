package io.sunlog.core.consensus.lease;

import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.model.clock.CallerTime;
import io.sunlog.core.model.clock.ClockToken;
import io.sunlog.core.model.clock.ReplicaTime;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class CombinedCallerTimeTest {
  private static final long MAX_ROUNDING_NANOS = 200;

  @Test
  void leaseHoldsAtTheCombinedTimeOnlyIfItHoldsAtBoth() {
    SplittableRandom random = new SplittableRandom(1);
    for (int trial = 0; trial < 10_000; trial++) {
      CallerTime first = drawTime(random);
      CallerTime second = drawTime(random);
      long startNanos = Math.max(first.token().issueNanos(), second.token().issueNanos()) + 1;
      long endNanos = Math.max(computeMinEndNanos(first), computeMinEndNanos(second));

      CallerTime combined = first.combineWith(second);

      assertThat(new Lease(startNanos, endNanos + MAX_ROUNDING_NANOS, 0).holdsAt(combined))
          .isTrue();
      assertThat(new Lease(startNanos - 1, Long.MAX_VALUE, 0).holdsAt(combined)).isFalse();
      assertThat(new Lease(startNanos, endNanos - 1, 0).holdsAt(combined)).isFalse();
    }
  }

  private static CallerTime drawTime(SplittableRandom random) {
    return new CallerTime(
        new ClockToken(1, random.nextLong(CallerTime.MAX_ELAPSED_NANOS)),
        random.nextLong(CallerTime.MAX_ELAPSED_NANOS));
  }

  private static long computeMinEndNanos(CallerTime time) {
    return time.token().issueNanos() + time.elapsedNanos() * 100 / ReplicaTime.MIN_RATE_PERCENT + 1;
  }
}
