package io.sunlog.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayDeque;

/**
 * Limits the concurrent attempts at a replica, once they outlast a short client timeout, to those
 * that it has answered in a part of that timeout. A replica cannot refuse the requests that wait in
 * the client and in the sockets, and would read each only after its caller has left.
 */
final class TimeoutWindow {
  /** The part of the timeout that an attempt takes while the limit applies. */
  private static final double TARGET_FRACTION = 0.6;

  /** The limit starts once this many attempts have timed out within the target latency. */
  private static final int MIN_TIMEOUT_COUNT = 32;

  /** They must also exceed this part of the answers. */
  private static final int TIMEOUT_DIVISOR = 8;

  /** The limit ends after this time in which it has admitted every attempt. */
  private static final long RETENTION_NANOS = MILLISECONDS.toNanos(1000);

  private static final int MIN_SIZE = 64;

  private record Tick(long elapsedNanos, int answerCount, int timeoutCount) {}

  private final ArrayDeque<Tick> ticks = new ArrayDeque<>();

  // The sums of the ticks.
  private long recentNanos;
  private int recentAnswerCount;
  private int recentTimeoutCount;

  private int answerCount;
  private int timeoutCount;
  private long remainingNanos;

  boolean isLimited() {
    return remainingNanos > 0;
  }

  boolean admitAttempt(int pendingCount) {
    if (!isLimited() || pendingCount < Math.max(MIN_SIZE, recentAnswerCount + answerCount)) {
      return true;
    }
    remainingNanos = RETENTION_NANOS;
    return false;
  }

  void recordAnswer() {
    answerCount++;
  }

  void recordTimeout() {
    timeoutCount++;
  }

  void recordElapsedTime(long elapsedNanos, long timeoutNanos) {
    addTick(new Tick(elapsedNanos, answerCount, timeoutCount));
    answerCount = 0;
    timeoutCount = 0;
    while (ticks.size() > 1 && recentNanos > TARGET_FRACTION * (double) timeoutNanos) {
      updateSums(ticks.removeFirst(), -1);
    }
    remainingNanos =
        recentTimeoutCount >= Math.max(MIN_TIMEOUT_COUNT, recentAnswerCount / TIMEOUT_DIVISOR)
            ? RETENTION_NANOS
            : Math.max(0, remainingNanos - elapsedNanos);
  }

  private void addTick(Tick tick) {
    ticks.addLast(tick);
    updateSums(tick, 1);
  }

  private void updateSums(Tick tick, int sign) {
    recentNanos += sign * tick.elapsedNanos();
    recentAnswerCount += sign * tick.answerCount();
    recentTimeoutCount += sign * tick.timeoutCount();
  }
}
