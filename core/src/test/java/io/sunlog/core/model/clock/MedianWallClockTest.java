package io.sunlog.core.model.clock;

import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.model.support.Timeouts;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Replica 0 of five estimates the median. The replies of its peers arrive at {@link #NOW}. */
class MedianWallClockTest {
  private static final long TRUE_MILLIS = 1_000_000_000;
  private static final ReplicaTime NOW = new ReplicaTime(0, 0, 0, 0);

  private final MedianWallClock clock = new MedianWallClock(0, 5);

  @Test
  void correctClocksGiveTheTrueTimeWithoutTheLinkDelay() {
    recordReplies(100, 100, 0, 0, 0, 0);

    assertThat(clock.readMillis(TRUE_MILLIS, NOW)).isEqualTo(TRUE_MILLIS);
  }

  @Test
  void timeIsUnknownUntilAMajorityHasBeenRead() {
    recordReplies(1, 1, 0);

    assertThat(clock.readMillis(TRUE_MILLIS, NOW)).isEqualTo(MedianWallClock.UNKNOWN);
  }

  @Test
  void wrongMinorityNeitherAdvancesTheTimeNorDelaysItBeyondTheLinkDelay() {
    long[] errorsMillis = {-3_600_000, -50, 0, 5, 20, 21, 150, 3_600_000};
    for (long peerErrorMillis : errorsMillis) {
      recordReplies(100, 100, peerErrorMillis, 0, 0, 0);
      for (long ownErrorMillis : errorsMillis) {
        assertThat(clock.readMillis(TRUE_MILLIS + ownErrorMillis, NOW))
            .isBetween(TRUE_MILLIS - 100, TRUE_MILLIS);
      }
    }
  }

  @Test
  void asymmetricLinksDoNotAdvanceTheTime() {
    recordReplies(500, 10, 0, 0, 0, 0);

    assertThat(clock.readMillis(TRUE_MILLIS, NOW)).isEqualTo(TRUE_MILLIS);
    assertThat(clock.readMillis(TRUE_MILLIS + 60_000, NOW)).isEqualTo(TRUE_MILLIS - 10);
  }

  @Test
  void fastOscillatorDoesNotAdvanceTheTimeWhileAllWallClocksAreCorrect() {
    recordReplies(1, 1, 0, 0, 0, 0);

    long localNanos = 990 * Timeouts.MILLISECOND;
    ReplicaTime after900Millis = new ReplicaTime(localNanos, localNanos, localNanos, localNanos);

    assertThat(clock.readMillis(TRUE_MILLIS + 900, after900Millis))
        .isLessThanOrEqualTo(TRUE_MILLIS + 900);
  }

  @Test
  void oldFastestReadingDoesNotAdvanceTheTimeIfBothOwnClocksAreFast() {
    long leadMillis = 60_000;
    for (int millis = 0; millis <= 800; millis += 100) {
      ReplicaTime now = createTime(millis * 11L / 10);
      for (int peer = 1; peer < 5; peer++) {
        // The first reply is the fastest.
        long sentNanos = now.bootNanos() - Timeouts.MILLISECOND - millis;
        clock.recordReply(
            peer,
            TRUE_MILLIS + millis,
            sentNanos,
            TRUE_MILLIS + leadMillis + millis * 11L / 10,
            now);
      }
    }

    assertThat(clock.readMillis(TRUE_MILLIS + leadMillis + 990, createTime(990)))
        .isBetween(TRUE_MILLIS + 890, TRUE_MILLIS + 900);
  }

  @Test
  void ownWallClockThatIsAsFastAsTheOscillatorDoesNotAdvanceTheTime() {
    recordReplies(1, 1, 0, 0, 0, 0);

    // 100 ms have passed.
    assertThat(clock.readMillis(TRUE_MILLIS + 110, createTime(110)))
        .isLessThanOrEqualTo(TRUE_MILLIS + 100);
  }

  @Test
  void correctClocksAreLateByATenthOfAHeartbeatIntervalAtMost() {
    for (int millis = 0; millis <= 900; millis += 100) {
      ReplicaTime now = createTime(millis);
      for (int peer = 1; peer < 5; peer++) {
        // The first reply is the fastest.
        long sentNanos = now.bootNanos() - 100 * Timeouts.MILLISECOND - millis;
        clock.recordReply(peer, TRUE_MILLIS + millis - 50, sentNanos, TRUE_MILLIS + millis, now);
      }

      assertThat(clock.readMillis(TRUE_MILLIS + millis + 100, createTime(millis + 100)))
          .isBetween(TRUE_MILLIS + millis + 90, TRUE_MILLIS + millis + 100);
    }
  }

  @Test
  void stepsOfTheOwnWallClockChangeAReadingsAgeByATenthAtMost() {
    recordReplies(0, 0, 0, 0, 0, 0);

    assertThat(clock.readMillis(TRUE_MILLIS + 3_600_000, createTime(10_000)))
        .isEqualTo(TRUE_MILLIS + 9890);
    assertThat(clock.readMillis(TRUE_MILLIS - 3_600_000, createTime(10_000)))
        .isEqualTo(TRUE_MILLIS + 9000);
  }

  @Test
  @ExpectedToFail(value = "OTHER-384", withExceptions = AssertionError.class)
  void timeIsNotLateAfterAMajorityHasBeenDownForAnHour() {
    recordReplies(0, 0, 0, 0, 0, 0);
    long trueMillis = TRUE_MILLIS + 3_600_000;
    ReplicaTime now = createTime(3_600_000);
    clock.recordReply(1, trueMillis, now.bootNanos(), trueMillis, now);

    assertThat(clock.readMillis(trueMillis, now)).isGreaterThan(trueMillis - 125);
  }

  private static ReplicaTime createTime(long millis) {
    long nanos = millis * Timeouts.MILLISECOND;
    return new ReplicaTime(nanos, nanos, nanos, nanos);
  }

  private void recordReplies(long outboundMillis, long inboundMillis, long... errorsMillis) {
    for (int peer = 1; peer <= errorsMillis.length; peer++) {
      clock.recordReply(
          peer,
          TRUE_MILLIS - inboundMillis + errorsMillis[peer - 1],
          -(outboundMillis + inboundMillis) * Timeouts.MILLISECOND,
          TRUE_MILLIS,
          NOW);
    }
  }
}
