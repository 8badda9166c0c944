package io.sunlog.core.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.execution.ApplierFixture;
import io.sunlog.core.execution.EchoStateMachine;
import io.sunlog.core.model.clock.ClockReading;
import io.sunlog.core.state.context.ReplicaContext;
import org.junit.jupiter.api.Test;

final class VerificationClockTest {
  @Test
  void jumpOfTwoBootClocksIsNoStall() {
    ReplicaContext context = ApplierFixture.createFixture(new EchoStateMachine()).context();
    VerificationClock clock = new VerificationClock(context);
    clock.recordHeartbeat(0, 1, 0, 1);
    context.advanceClocks(new ClockReading(900_000_000, 0));
    clock.recordHeartbeat(0, 1, 900_000_000, 2);
    assertThat(clock.getElapsedNanos()).isZero();
  }

  @Test
  void jumpOfAllClocksCountsOnlyAsLongAsItsHeartbeats() {
    ReplicaContext context = ApplierFixture.createFixture(new EchoStateMachine()).context();
    VerificationClock clock = new VerificationClock(context);
    clock.recordHeartbeat(0, 1, 0, 1);
    context.advanceClocks(new ClockReading(900_000_000, 900_000_000));
    clock.recordHeartbeat(0, 1, 900_000_000, 2);
    assertThat(clock.getElapsedNanos()).isLessThanOrEqualTo(200_000_000);
  }

  @Test
  void delayedHeartbeatsDoNotConfirmALocalClockJump() {
    long intervalNanos = 50_000_000;
    int intervalCount = 50;
    long trueNanos = intervalCount * intervalNanos;
    ReplicaContext context = ApplierFixture.createFixture(new EchoStateMachine()).context();
    VerificationClock clock = new VerificationClock(context);
    for (int index = 1; index <= intervalCount; index++) {
      context.advanceClocks(new ClockReading(index * intervalNanos, index * intervalNanos));
    }
    long steppedNanos = trueNanos + 2_000_000_000L;
    context.advanceClocks(new ClockReading(steppedNanos, steppedNanos));

    for (int index = 0; index <= intervalCount; index++) {
      clock.recordHeartbeat(0, 1, index * intervalNanos, index + 1);
    }

    assertThat(clock.getElapsedNanos()).isLessThanOrEqualTo(trueNanos);
  }
}
