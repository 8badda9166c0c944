package io.sunlog.server.security;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.PriorityQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CpuBudgetTest {
  private static final long MINUTE_NANOS = Duration.ofMinutes(1).toNanos();

  @ParameterizedTest
  @ValueSource(ints = {1, 4, 100})
  void connectionsThatWaitForTheirDelaysShareATenthOfACore(int connectionCount) {
    CpuBudget budget = new CpuBudget(0, 0);
    long costNanos = Duration.ofMillis(5).toNanos();
    PriorityQueue<Long> resumeTimes = new PriorityQueue<>();
    for (int count = 0; count < connectionCount; count++) {
      resumeTimes.add(0L);
    }
    long usedNanos = 0;
    for (long nowNanos = 0; nowNanos < MINUTE_NANOS; usedNanos += costNanos) {
      nowNanos = Math.max(nowNanos, resumeTimes.remove()) + costNanos;
      resumeTimes.add(nowNanos + budget.chargeTime(costNanos, nowNanos));
    }

    assertThat((double) usedNanos / MINUTE_NANOS).isBetween(0.08, 0.16);
  }

  @Test
  void ordinaryRequestsAtTheTokensRateHaveNoDelay() {
    CpuBudget budget = new CpuBudget(10_000, 0);
    for (long nowNanos = 0; nowNanos < MINUTE_NANOS; nowNanos += 100_000) {
      assertThat(budget.chargeTime(200_000, nowNanos)).isZero();
    }
  }
}
