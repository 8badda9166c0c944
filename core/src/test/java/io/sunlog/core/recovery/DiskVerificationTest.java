package io.sunlog.core.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.execution.ApplierFixture;
import io.sunlog.core.execution.EchoStateMachine;
import io.sunlog.core.execution.machine.BatchExecutor;
import io.sunlog.core.model.clock.ClockReading;
import io.sunlog.core.model.log.LogPosition;
import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.model.support.ReplicaSets;
import io.sunlog.core.model.support.Timeouts;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class DiskVerificationTest {
  private final ApplierFixture fixture =
      ApplierFixture.createFixture(
          new EchoStateMachine(),
          BatchExecutor.NONE,
          new Membership(
              IntStream.range(0, 9)
                  .mapToObj(index -> new Membership.Member("replica-" + index, "region"))
                  .toList()));
  private final DiskVerification verification =
      new DiskVerification(fixture.context(), fixture.local(), fixture.mutable().metadata());
  private long clockNanos;

  @Test
  void reportedSenderWithoutReplyBlocksVotesUntilItsReportsEnd() {
    advanceClock(5000);
    assertThat(verification.mayElectLog(LogPosition.ORIGIN)).isTrue();

    for (int reportCount = 0; reportCount < 5; reportCount++) {
      verification.recordReportedTransfers(ReplicaSets.of(1));
      advanceClock(1000);
      assertThat(verification.mayElectLog(LogPosition.ORIGIN)).isFalse();
    }

    advanceClock(1500);
    assertThat(verification.mayElectLog(LogPosition.ORIGIN)).isTrue();
  }

  /** Advances in steps of 1 ms, because a longer step could count as a pause of the process. */
  private void advanceClock(int durationMillis) {
    for (int step = 0; step < durationMillis; step++) {
      clockNanos += Timeouts.MILLISECOND;
      fixture.context().advanceClocks(new ClockReading(clockNanos, clockNanos));
    }
  }
}
