package io.sunlog.core.state.durable;

import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.execution.ApplierFixture;
import io.sunlog.core.execution.EchoStateMachine;
import io.sunlog.core.model.clock.ClockReading;
import io.sunlog.core.model.support.Timeouts;
import org.junit.jupiter.api.Test;

final class TermStateTest {
  private final ApplierFixture fixture = ApplierFixture.createFixture(new EchoStateMachine());
  private final TermState terms = fixture.local().terms();
  private long clockNanos;

  @Test
  void candidateHoldsProposalsAfterALateVoteForItself() {
    terms.observeTerm(4);
    advanceClock(6000);

    terms.recordVote(fixture.context().getSelf());

    assertThat(terms.getExpectedLeader()).isEqualTo(fixture.context().getSelf());
    assertThat(terms.holdsProposals()).isTrue();
  }

  private void advanceClock(int durationMillis) {
    for (int step = 0; step < durationMillis; step++) {
      clockNanos += Timeouts.MILLISECOND;
      fixture.context().advanceClocks(new ClockReading(clockNanos, clockNanos));
    }
  }
}
