package io.sunlog.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class OverloadDetectorTest {
  private final OverloadDetector detector = new OverloadDetector();

  @Test
  void anOverloadIsLastingAfterFiveSecondsAndEndsAfterAQuietOne() {
    for (int millis = 0; millis < 5000; millis += 100) {
      assertThat(detector.recordRefusal(MILLISECONDS.toNanos(millis))).isFalse();
    }

    assertThat(detector.recordRefusal(MILLISECONDS.toNanos(5000))).isTrue();
    assertThat(detector.recordRefusal(MILLISECONDS.toNanos(6000))).isFalse();
  }
}
