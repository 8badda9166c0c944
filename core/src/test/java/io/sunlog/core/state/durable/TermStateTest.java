package io.sunlog.core.state.durable;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import io.sunlog.core.execution.ApplierFixture;
import io.sunlog.core.execution.EchoStateMachine;
import io.sunlog.core.model.clock.ClockReading;
import io.sunlog.core.model.support.Timeouts;
import org.junit.jupiter.api.Test;

final class TermStateTest {
  private final ApplierFixture fixture = ApplierFixture.createFixture(new EchoStateMachine());
  private final TermState terms = fixture.mutable().terms();
  private long clockNanos;

  @Test
  void candidateHoldsProposalsAfterALateVoteForItself() {
    terms.observeTerm(4);
    advanceClock(6000);

    terms.recordVote(fixture.context().getSelf());

    assertThat(terms.getExpectedLeader()).isEqualTo(fixture.context().getSelf());
    assertThat(terms.holdsProposals()).isTrue();
  }

  @Test
  void secondVoteInOneTermViolatesAnInvariant() {
    terms.observeTerm(4);
    terms.recordVote(1);
    terms.observeTerm(5);
    terms.recordVote(2);

    assertThatIllegalStateException()
        .isThrownBy(() -> terms.recordVote(1))
        .withMessage("a vote for replica 1 follows one for replica 2 in the same term");
  }

  private void advanceClock(int durationMillis) {
    for (int step = 0; step < durationMillis; step++) {
      clockNanos += Timeouts.MILLISECOND;
      fixture.context().advanceClocks(new ClockReading(clockNanos, clockNanos));
    }
  }
}
