package io.sunlog.core.model.clock;

import static io.sunlog.core.model.clock.ReplicaTime.MAX_STEP_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ReplicaTimeTest {
  /** The raw clock overflows in the first step. */
  private ReplicaTime time = ReplicaTime.startAt(new ClockReading(0, Long.MAX_VALUE));

  private long advanceRawClock(long stepNanos) {
    time = time.advanceTo(new ClockReading(0, time.rawNanos() + stepNanos));
    return time.cappedNanos();
  }

  @Test
  void cappedClockSkipsLongAndBackwardStepsAndThenContinues() {
    assertThat(advanceRawClock(MAX_STEP_NANOS)).isEqualTo(MAX_STEP_NANOS);
    assertThat(advanceRawClock(MAX_STEP_NANOS + 1)).isEqualTo(MAX_STEP_NANOS);
    assertThat(advanceRawClock(-1000)).isEqualTo(MAX_STEP_NANOS);
    assertThat(advanceRawClock(7)).isEqualTo(MAX_STEP_NANOS + 7);
  }

  @Test
  void outdatedReadingCountsNoTimeTwice() {
    ClockReading first = new ClockReading(0, time.rawNanos());
    ClockReading second = new ClockReading(60, time.rawNanos() + 60);

    assertThat(time.advanceTo(second).advanceTo(first).advanceTo(second).cappedNanos())
        .isEqualTo(60);
  }

  @Test
  void leaseClockCoversStepWithSlewAndSuspend() {
    long runningNanos = 50_000_000;
    long suspendedNanos = 10_000_000;

    time =
        time.advanceTo(
            new ClockReading(
                runningNanos * 9 / 10 + suspendedNanos, time.rawNanos() + runningNanos));

    assertThat(time.leaseNanos()).isEqualTo(runningNanos + suspendedNanos);
  }

  @Test
  void tokenFromAnInstantBeforeABackwardStepIsUnusable() {
    ReplicaTime published = time;
    advanceRawClock(-20 * MAX_STEP_NANOS);
    advanceRawClock(MAX_STEP_NANOS);

    assertThat(new CallerTime(published.createToken(1, time.rawNanos()), 0).isUsableBy(1))
        .isFalse();
  }

  @Test
  void backwardStepOfBothClocksDoesNotSetTheLeaseClockBack() {
    time =
        time.advanceTo(new ClockReading(-2 * MAX_STEP_NANOS, time.rawNanos() - 2 * MAX_STEP_NANOS));

    assertThat(time.leaseNanos()).isNotNegative();
  }

  @Test
  void tokenFromAnOlderInstantIsNotBeforeTheCappedClock() {
    ReplicaTime published = time;
    advanceRawClock(MAX_STEP_NANOS);
    long cappedNanos = advanceRawClock(MAX_STEP_NANOS);

    assertThat(published.createToken(1, time.rawNanos())).isEqualTo(new ClockToken(1, cappedNanos));
  }
}
