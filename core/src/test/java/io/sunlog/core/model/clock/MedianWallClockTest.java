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
  @ExpectedToFail(value = "OTHER-401", withExceptions = AssertionError.class)
  void fastOscillatorDoesNotAdvanceTheTimeWhileAllWallClocksAreCorrect() {
    recordReplies(1, 1, 0, 0, 0, 0);

    long localNanos = 990 * Timeouts.MILLISECOND;
    ReplicaTime after900Millis = new ReplicaTime(localNanos, localNanos, localNanos, localNanos);

    assertThat(clock.readMillis(TRUE_MILLIS + 900, after900Millis))
        .isLessThanOrEqualTo(TRUE_MILLIS + 900);
  }

  private void recordReplies(long outboundMillis, long inboundMillis, long... errorsMillis) {
    for (int peer = 1; peer <= errorsMillis.length; peer++) {
      clock.recordReply(
          peer,
          TRUE_MILLIS - inboundMillis + errorsMillis[peer - 1],
          -(outboundMillis + inboundMillis) * Timeouts.MILLISECOND,
          NOW);
    }
  }
}
