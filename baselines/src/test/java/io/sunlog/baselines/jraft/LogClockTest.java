package io.sunlog.baselines.jraft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class LogClockTest {
  @Test
  void ignoresAStepOfTheWallClock() {
    AtomicLong wallMillis = new AtomicLong(1000);
    AtomicLong monotonicNanos = new AtomicLong(-7);
    LogClock clock = new LogClock(wallMillis::get, monotonicNanos::get);

    wallMillis.addAndGet(8000);
    monotonicNanos.addAndGet(5_000_000);

    assertThat(clock.readMillis()).isEqualTo(1005);
  }
}
