package io.sunlog.core.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.apply.ApplierFixture;
import io.sunlog.core.apply.EchoStateMachine;
import io.sunlog.core.clock.ClockReading;
import io.sunlog.core.context.ReplicaContext;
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
}
