package io.sunlog.server.network;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class InputThrottleTest {
  private static final long DELAY_NANOS = Duration.ofSeconds(30).toNanos();

  private final EmbeddedChannel channel = new EmbeddedChannel();
  private boolean draining;

  /** OTHER-487. A drain closes the listeners after 1 s. */
  @Test
  void drainEndsAPauseAndPreventsTheNext() {
    InputThrottle throttle = new InputThrottle(channel, () -> null, () -> draining);
    throttle.addDelay(DELAY_NANOS, System.nanoTime());
    runTimers();
    assertThat(channel.config().isAutoRead()).isFalse();

    draining = true;
    runTimers();
    assertThat(channel.config().isAutoRead()).isTrue();

    throttle.addDelay(DELAY_NANOS, System.nanoTime());
    assertThat(channel.config().isAutoRead()).isTrue();
  }

  private void runTimers() {
    channel.advanceTimeBy(500, TimeUnit.MILLISECONDS);
    channel.runPendingTasks();
  }
}
