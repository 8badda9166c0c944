package io.sunlog.server.service;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class StreamLagTest {
  private static final long MAX_LAG_NANOS = StreamLag.MAX_LAG.toNanos();

  private final StreamLag lag = new StreamLag();

  @Test
  void streamThatFollowsAGrowingFeedIsLiveWithoutReachingItsEnd() {
    lag.recordPage(100, 1_000, 0);
    lag.recordPage(200, 1_100, 1);
    assertThat(lag.isLive()).isFalse();

    for (long step = 1; step <= 10; step++) {
      lag.recordPage(1_000 * step + 1, 1_000 * step + 500, step * MAX_LAG_NANOS / 2);
      assertThat(lag.isLive()).isTrue();
    }
  }

  @Test
  void streamThatStaysBehindABurstForTheMaxLagIsNotLive() {
    lag.recordPage(101, 100, 0);
    lag.recordPage(200, 5_000, 0);
    lag.recordPage(300, 5_000, MAX_LAG_NANOS - 1);
    assertThat(lag.isLive()).isTrue();

    lag.recordPage(400, 5_000, MAX_LAG_NANOS);
    assertThat(lag.isLive()).isFalse();

    lag.recordPage(5_001, 5_000, 2 * MAX_LAG_NANOS);
    assertThat(lag.isLive()).isTrue();
  }
}
