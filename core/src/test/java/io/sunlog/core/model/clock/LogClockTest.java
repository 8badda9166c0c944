package io.sunlog.core.model.clock;

import static io.sunlog.core.model.support.Timeouts.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** One replica's clock and those of two peers, in steps of 1 ms of real time. */
final class LogClockTest {
  private static final int CORRECT_PEER = 1;

  /** Has the local clock's rate, and a round trip of 0. */
  private static final int NEAR_PEER = 2;

  private record Reply(long arrivalMillis, ClockSample sample) {}

  private final LogClock clock = new LogClock(3);
  private final PriorityQueue<Reply> replies =
      new PriorityQueue<>(Comparator.comparingLong(Reply::arrivalMillis));
  private IntSupplier outboundMillis = () -> 10;
  private IntSupplier inboundMillis = () -> 10;
  private boolean appendsEntries = true;
  private int gainPercent;
  private long realMillis;
  private long bootNanos;

  /** The lowest offset of the log clock from real time, at an entry, which may create a hold. */
  private long minOffsetNanos = Long.MAX_VALUE;

  /** The most by which a confirmed reading has ended such a hold early. */
  private long maxEarlyNanos = Long.MIN_VALUE;

  static IntStream createSeeds() {
    return IntStream.range(0, 50);
  }

  @ParameterizedTest
  @MethodSource("createSeeds")
  void delaysNeverSlowCorrectClocks(int seed) {
    Random random = new Random(seed);
    for (int phase = 0; phase < 100; phase++) {
      chooseDelays(random, 3000);
      runFor(random.nextInt(3000));
    }

    assertThat(clock.getNanos()).isEqualTo(realMillis * MILLISECOND);
  }

  @ParameterizedTest
  @MethodSource("createSeeds")
  void oneCorrectPeerExcludesEarlyExpiryUnderChangingDelaysAndRates(int seed) {
    Random random = new Random(seed);
    chooseDelays(random, 250);
    runFor(2000);
    for (int phase = 0; phase < 100; phase++) {
      chooseDelays(random, 250);
      gainPercent = random.nextInt(-3, 11);
      appendsEntries = random.nextBoolean();
      runFor(random.nextInt(3000));
    }

    assertThat(maxEarlyNanos).isNegative();
  }

  @Test
  void fallingDelayHidesNoGain() {
    inboundMillis = () -> 700;
    runFor(5000);
    gainPercent = 10;
    runFor(6000);
    gainPercent = 0;
    inboundMillis = () -> 10;
    runFor(5000);

    assertThat(maxEarlyNanos).isNegative();
  }

  @Test
  void gainDuringAPeersSilenceIsNotConfirmed() {
    runFor(3000);
    gainPercent = 10;
    inboundMillis = () -> 3500;
    runFor(3500);
    inboundMillis = () -> 10;
    runFor(1000);

    assertThat(maxEarlyNanos).isNegative();
  }

  /** The replies of the three correct peers are too slow to prove the jump yet. */
  @Test
  void oneOfFourPeersDoesNotConfirmAJump() {
    LogClock jumpingClock = new LogClock(5);
    for (int peer = 1; peer <= 4; peer++) {
      jumpingClock.recordReply(peer, new ClockSample(1, 0, 0), 0);
    }
    long jumpNanos = 390 * MILLISECOND;
    jumpingClock.addStep(jumpNanos, jumpNanos);

    jumpingClock.recordReply(1, new ClockSample(1, jumpNanos, jumpNanos), jumpNanos);

    assertThat(jumpingClock.getNanos()).isEqualTo(jumpNanos);
    assertThat(jumpingClock.getConfirmedNanos()).isNegative();
  }

  @Test
  void slowLinkDelaysConfirmationByAtMostOneSecond() {
    for (int delayMillis = 0; delayMillis < 20_000; delayMillis += 100) {
      int linkMillis = delayMillis;
      outboundMillis = () -> linkMillis;
      runFor(1000);
      assertThat(clock.getNanos() - clock.getConfirmedNanos())
          .isBetween(100 * MILLISECOND, 1000 * MILLISECOND);
    }
  }

  @Test
  void outageWithoutEntriesDelaysNoLaterConfirmation() {
    runFor(3000);
    appendsEntries = false;
    runFor(1000);
    long lagNanos = clock.getNanos() - clock.getConfirmedNanos();

    outboundMillis = () -> 3000;
    runFor(3000);
    outboundMillis = () -> 10;
    runFor(4000);

    assertThat(clock.getNanos() - clock.getConfirmedNanos()).isEqualTo(lagNanos);
  }

  private void chooseDelays(Random random, int maxMillis) {
    int outboundBound = 1 + random.nextInt(maxMillis);
    int inboundBound = 1 + random.nextInt(maxMillis);
    boolean constant = random.nextBoolean();
    outboundMillis = () -> constant ? outboundBound : random.nextInt(outboundBound);
    inboundMillis = () -> constant ? inboundBound : random.nextInt(inboundBound);
  }

  private void runFor(int durationMillis) {
    for (int step = 0; step < durationMillis; step++) {
      realMillis++;
      long stepNanos = MILLISECOND * (100 + gainPercent) / 100;
      bootNanos += stepNanos;
      clock.addStep(stepNanos, stepNanos);
      exchangeHeartbeats();
      // Log time runs 0.1% slower than the clock.
      long realNanos = realMillis * MILLISECOND * 1001 / 1000;
      if (appendsEntries) {
        clock.recordEntry();
        minOffsetNanos = Math.min(minOffsetNanos, clock.getNanos() - realNanos);
      }
      maxEarlyNanos =
          Math.max(maxEarlyNanos, clock.getConfirmedNanos() - realNanos - minOffsetNanos);
    }
  }

  private void exchangeHeartbeats() {
    if (realMillis % 100 == 0) {
      clock.recordReply(NEAR_PEER, new ClockSample(1, bootNanos, bootNanos), bootNanos);
      long replyMillis = realMillis + outboundMillis.getAsInt();
      replies.add(
          new Reply(
              replyMillis + inboundMillis.getAsInt(),
              new ClockSample(1, replyMillis * MILLISECOND, bootNanos)));
    }
    while (!replies.isEmpty() && replies.element().arrivalMillis() <= realMillis) {
      clock.recordReply(CORRECT_PEER, replies.remove().sample(), bootNanos);
    }
  }
}
