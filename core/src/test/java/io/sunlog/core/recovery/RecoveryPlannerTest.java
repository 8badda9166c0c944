package io.sunlog.core.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.apply.ApplierFixture;
import io.sunlog.core.apply.EchoStateMachine;
import io.sunlog.core.log.Payload;
import io.sunlog.core.state.Metadata;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The plans of a survivor whose log ends in term 1, before protocol 3 is enabled. */
class RecoveryPlannerTest {
  private static final long CLOCK_MICROS = 1_800_123_456_000_000L;
  private static final long PROTOCOL_2_INDEXES_PER_TERM = 60_000_000;

  private final ApplierFixture fixture = ApplierFixture.createFixture(new EchoStateMachine());
  private final Metadata metadata = fixture.local().metadata();

  @BeforeEach
  void appendEntry() {
    metadata.raiseTerm(1);
    fixture.log().appendNew(1, new Payload.NoOp(0));
  }

  @Test
  void failedElectionsDoNotMoveTheRangeAheadOfTheClock() {
    metadata.raiseTerm(4);

    assertThat(startRecovery(CLOCK_MICROS)).isEqualTo(CLOCK_MICROS);
  }

  /** A recovery of protocol 2 takes the next term, also after interrupted ones of protocol 3. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 3})
  void rangeStartsAfterAnyThatProtocol2HasInALostTerm(int interruptedCount) {
    for (int count = 0; count < interruptedCount; count++) {
      startRecovery(CLOCK_MICROS);
    }
    long lostTerm = metadata.getTerm() + 1;
    metadata.raiseTerm(lostTerm);
    metadata.recordUnanimousVote();
    long lostStartIndex = CLOCK_MICROS + (lostTerm - 1) * PROTOCOL_2_INDEXES_PER_TERM;

    for (int seconds = 1; seconds <= 2; seconds++) {
      assertThat(startRecovery(CLOCK_MICROS + seconds * 1_000_000L))
          .isStrictlyBetween(lostStartIndex + seconds * 1_000_000L - 1, 1L << 53);
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 1, 500_000, 10_000_000, 59_000_000_000L})
  void rangeStartsAfterThatOfALostRecoveryWithALaterClock(long lagMicros) {
    long lostStartIndex = startRecovery(CLOCK_MICROS);

    assertThat(startRecovery(CLOCK_MICROS - lagMicros) - lostStartIndex)
        .isBetween(1_000_000L, 2_000_000L);
  }

  @Test
  void rangeStartsAfterThatOfALostRecoveryWithoutAnyClock() {
    for (int count = 0; count < 3; count++) {
      long lostStartIndex = startRecovery(0);

      assertThat(startRecovery(0)).isGreaterThanOrEqualTo(lostStartIndex + 1_000_000);
    }
  }

  @Test
  void repeatedElectionsDoNotOverflowTheIndexOfProtocol2() {
    RecoveryPlanner planner = new RecoveryPlanner(fixture.context(), fixture.local());
    for (int count = 0; count < 1000; count++) {
      metadata.raiseTerm(planner.planElection(CLOCK_MICROS));
    }

    assertThat(metadata.getTerm())
        .isLessThan(((1L << 53) - CLOCK_MICROS) / PROTOCOL_2_INDEXES_PER_TERM);
  }

  /** Votes in the election of a new start, and returns the start of its range. */
  private long startRecovery(long clockMicros) {
    RecoveryPlanner planner = new RecoveryPlanner(fixture.context(), fixture.local());
    metadata.raiseTerm(planner.planElection(clockMicros));
    metadata.recordUnanimousVote();
    return planner.getPlannedStartIndex();
  }
}
