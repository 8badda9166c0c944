package io.sunlog.core.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.apply.ApplierFixture;
import io.sunlog.core.apply.EchoStateMachine;
import io.sunlog.core.execution.BatchExecutor;
import io.sunlog.core.log.LogEntry;
import io.sunlog.core.log.LogPosition;
import io.sunlog.core.log.Payload;
import io.sunlog.core.quorum.Membership;
import io.sunlog.core.state.Metadata;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The plans of a survivor whose log ends in term 1, beside peers that may have protocol 2. */
class RecoveryPlannerTest {
  private static final long CLOCK_MICROS = 1_800_123_456_000_000L;
  private static final long PROTOCOL_2_INDEXES_PER_TERM = 60_000_000;

  private final ApplierFixture fixture =
      ApplierFixture.createFixture(
          new EchoStateMachine(),
          BatchExecutor.NONE,
          new Membership(
              List.of(
                  new Membership.Member("a-1", "a"),
                  new Membership.Member("a-2", "a"),
                  new Membership.Member("b-1", "b"))));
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
    metadata.recordUnanimousVote(7);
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
    RecoveryPlanner planner =
        new RecoveryPlanner(fixture.context(), fixture.local(), fixture.applier()::getState);
    for (int count = 0; count < 1000; count++) {
      metadata.raiseTerm(planner.planElection(CLOCK_MICROS));
    }

    assertThat(metadata.getTerm())
        .isLessThan(((1L << 53) - CLOCK_MICROS) / PROTOCOL_2_INDEXES_PER_TERM);
  }

  /** Both plans start from one state, as after the loss of every disk that knew the first. */
  @Test
  void rangeOfALogThatIsAheadOfTheClockAdvancesWithTheClock() {
    long leadIndex = CLOCK_MICROS + Duration.ofDays(331).toMillis() * 1000;
    applyRecoveryEntry(leadIndex, CLOCK_MICROS / 1000);

    for (long ageMicros : new long[] {10_000_000, 30_000_000}) {
      assertThat(planStartIndex(CLOCK_MICROS + ageMicros)).isEqualTo(leadIndex + ageMicros);
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {30_000, 3_600_000, 365 * 86_400_000L})
  void slowWallClockOfTheLastLeaderDoesNotMoveTheRangeAheadOfTheClock(long lagMillis) {
    applyRecoveryEntry(CLOCK_MICROS, CLOCK_MICROS / 1000 - lagMillis);

    assertThat(planStartIndex(CLOCK_MICROS + 2_000_000)).isEqualTo(CLOCK_MICROS + 2_000_000);
  }

  @Test
  @ExpectedToFail(value = "WRONG-3", withExceptions = AssertionError.class)
  void rangeAdvancesWhileTheClockPassesALogThatWasAheadOfIt() {
    long leadIndex = CLOCK_MICROS + 10 * PROTOCOL_2_INDEXES_PER_TERM;
    applyRecoveryEntry(leadIndex, CLOCK_MICROS / 1000);

    assertThat(planStartIndex(leadIndex + 30_000_000))
        .isGreaterThan(planStartIndex(leadIndex - 30_000_000));
  }

  @Test
  void markOrdersTwoRangesWhileTheClockPassesALogThatWasAheadOfIt() {
    long leadIndex = CLOCK_MICROS + 10 * PROTOCOL_2_INDEXES_PER_TERM;
    applyRecoveryEntry(leadIndex, CLOCK_MICROS / 1000);
    long lostIndex = planStartIndex(leadIndex - 30_000_000);
    RecoveryPlanner planner =
        new RecoveryPlanner(fixture.context(), fixture.local(), fixture.applier()::getState);
    planner.setHighestMarkedPosition(new LogPosition(lostIndex / 1000, lostIndex));

    planner.planElection(leadIndex + 30_000_000);

    assertThat(planner.getPlannedStartIndex()).isGreaterThanOrEqualTo(lostIndex + 1_000_000);
  }

  private void applyRecoveryEntry(long index, long wallTimeMillis) {
    LogEntry entry =
        LogEntry.create(index, 2, 0, new Payload.Recovery(0)).withWallTime(wallTimeMillis);
    metadata.raiseTerm(2);
    fixture.applier().getState().observeEntry(entry, entry.decodePayload());
    fixture.log().acceptSnapshot(fixture.applier().getState().getPrefix());
  }

  /** Returns the start of a new plan's range, and leaves the replica's state unchanged. */
  private long planStartIndex(long clockMicros) {
    RecoveryPlanner planner =
        new RecoveryPlanner(fixture.context(), fixture.local(), fixture.applier()::getState);
    planner.planElection(clockMicros);
    return planner.getPlannedStartIndex();
  }

  /** Votes in the election of a new start, and returns the start of its range. */
  private long startRecovery(long clockMicros) {
    RecoveryPlanner planner =
        new RecoveryPlanner(fixture.context(), fixture.local(), fixture.applier()::getState);
    metadata.raiseTerm(planner.planElection(clockMicros));
    metadata.recordUnanimousVote(7);
    return planner.getPlannedStartIndex();
  }
}
