package io.sunlog.core.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.model.clock.ClockReading;
import io.sunlog.core.model.support.Timeouts;
import org.junit.jupiter.api.Test;

/** Log time on a replica that has no peer to compare its clocks with. */
final class LocalLogTimeTest {
  private final ApplierFixture fixture = ApplierFixture.createFixture(new EchoStateMachine());
  private ClockReading now = new ClockReading(0, 0);

  @Test
  void backupHasThePresentLogTime() {
    repeatStep(1001, 10, 10, 10);
    assertThat(fixture.applier().captureStateMachine().logTimeMillis()).isEqualTo(10_000);
  }

  @Test
  void omitsJumpsOfTheMonotonicClocks() {
    repeatStep(100, 90, 90, 10);
    assertThat(fixture.log().getLogTimeMillis()).isBetween(850L, 1000L);
  }

  @Test
  void omitsLongJumpsOfAllClocks() {
    repeatStep(100, 150, 150, 150);
    assertThat(fixture.log().getLogTimeMillis()).isZero();
  }

  @Test
  void runsSlowerThanTheRawClockWhateverNtpDoes() {
    repeatStep(1001, 11, 10, 11);
    assertThat(fixture.log().getLogTimeMillis()).isEqualTo(10_000);
    repeatStep(1001, 9, 10, 9);
    assertThat(fixture.log().getLogTimeMillis()).isEqualTo(20_000);
  }

  @Test
  void continuesThroughStepsAndStopsOfTheWallClock() {
    repeatStep(1001, 10, 10, 3_600_000);
    repeatStep(1001, 10, 10, -1_000_000);
    repeatStep(1001, 10, 10, 0);
    assertThat(fixture.log().getLogTimeMillis()).isEqualTo(30_000);
  }

  private void repeatStep(int stepCount, long bootMillis, long rawMillis, long wallMillis) {
    for (int count = 0; count < stepCount; count++) {
      now =
          new ClockReading(
              now.bootNanos() + bootMillis * Timeouts.MILLISECOND,
              now.rawNanos() + rawMillis * Timeouts.MILLISECOND,
              now.wallTimeMillis() + wallMillis);
      fixture.context().advanceClocks(now);
    }
  }
}
