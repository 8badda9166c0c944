package io.sunlog.core.gateway;

import io.sunlog.core.model.support.Timeouts;
import io.sunlog.core.state.context.ReplicaContext;
import org.jspecify.annotations.Nullable;

/**
 * Sets a gateway's credit limit. See journal/credit-limit.md.
 *
 * <p>A queue that outlasts its clients' timeouts does only wasted work. A gateway is overloaded if
 * it answers late while a long queue does not shrink, and then holds only what it can answer in
 * time. An election or a pause gives no answers, and its backlog shrinks, so it sheds nothing.
 */
final class CreditController {
  /** The queueing delay of an overloaded gateway, beyond two round trips to its farthest peer. */
  private static final long QUEUEING_ALLOWANCE_NANOS = 150 * Timeouts.MILLISECOND;

  /** The least time over which late answers measure the capacity. */
  private static final long MIN_SAMPLE_NANOS = 300 * Timeouts.MILLISECOND;

  /**
   * An overload starts with a queue of this duration, and ends this long after the last refusal.
   */
  private static final long OVERLOAD_NANOS = 2000 * Timeouts.MILLISECOND;

  /**
   * While the demand rises, the answers show an earlier and lower demand, not the capacity. A
   * request must therefore have waited for this long too.
   */
  private static final long MIN_OVERLOAD_AGE_NANOS = OVERLOAD_NANOS / 2;

  private static final int MIN_LIMIT = 1024;

  /**
   * At {@link #MIN_LIMIT} credits return so slowly that one client's retries would take them all.
   */
  private static final int RESERVE_COUNT = 256;

  /** Each client may use the reserve for one write in this interval. */
  private static final long RESERVE_INTERVAL_NANOS = 1000 * Timeouts.MILLISECOND;

  /** The number of intervals over which {@link #answersPerNano} is smoothed, if disks are fast. */
  private static final double SMOOTHING_INTERVAL_COUNT = 4;

  /**
   * Keeps the latency target below the request timeout, as a queue at the disks raises their time.
   */
  private static final long MAX_SYNC_NANOS = Timeouts.DISK_STALL_TIMEOUT_NANOS;

  private record Sample(
      long nanos,
      long answeredReadCount,
      long answeredWriteCount,
      int pendingCount,
      double writeShare,
      long refusedCount) {
    /**
     * Returns the rate at which the queue turns over. Only the kind that holds most credits shows
     * it: answers to timely reads do not shorten a queue of writes.
     */
    double computeRateSince(Sample earlier) {
      long readCount = answeredReadCount - earlier.answeredReadCount;
      long writeCount = answeredWriteCount - earlier.answeredWriteCount;
      double answerCount = (double) readCount + writeCount;
      if (pendingCount > 0) {
        answerCount = writeShare > 0.5 ? writeCount / writeShare : readCount / (1 - writeShare);
      }
      return answerCount / Math.max(1, nanos - earlier.nanos);
    }
  }

  private final ReplicaContext context;
  private final Credits credits;
  private final ReplicaContext.Stopwatch sinceOverload;
  private final ReplicaContext.Stopwatch sinceReserveRenewal;
  private final ReplicaContext.Stopwatch sinceLeaderReachable;
  private long latencyTargetNanos = QUEUEING_ALLOWANCE_NANOS;
  private long syncNanos;
  private long answeredReadCount;
  private long answeredWriteCount;
  private boolean answeredLate;
  private double answersPerNano;
  private Sample previous;

  /** The sample since which the oldest batch has been late, or null. */
  private @Nullable Sample firstLate;

  CreditController(ReplicaContext context, Credits credits) {
    this.context = context;
    this.credits = credits;
    sinceOverload = context.createStopwatch();
    sinceReserveRenewal = context.createStopwatch();
    sinceLeaderReachable = context.startStopwatch();
    previous = new Sample(context.getNowNanos(), 0, 0, 0, 0, 0);
  }

  boolean isOverloaded() {
    return !sinceOverload.hasElapsed(OVERLOAD_NANOS);
  }

  void recordAnswers(boolean writes, int count, long latencyNanos) {
    answeredWriteCount += writes ? count : 0;
    answeredReadCount += writes ? 0 : count;
    answeredLate |= latencyNanos > latencyTargetNanos;
  }

  /**
   * Sets the mean time of a write on the disks that commits wait for. With a latency target below
   * it, the limit would fall to its minimum and stay there.
   */
  void setSyncNanos(long newSyncNanos) {
    syncNanos = Math.min(newSyncNanos, MAX_SYNC_NANOS);
  }

  /**
   * Ends a measuring interval.
   *
   * @param floorNanos the latency that the network alone can cause
   * @param refusedCount the number of refusals since the start
   */
  void sampleLoad(
      long floorNanos, long oldestAgeNanos, long refusedCount, boolean leaderReachable) {
    latencyTargetNanos = floorNanos + 2 * syncNanos + QUEUEING_ALLOWANCE_NANOS;
    Sample sample =
        new Sample(
            context.getNowNanos(),
            answeredReadCount,
            answeredWriteCount,
            credits.getUsedCount(),
            credits.getWriteShare(),
            refusedCount);
    if (!leaderReachable || isOverloaded() || oldestAgeNanos <= latencyTargetNanos) {
      firstLate = null;
    } else if (answeredLate) {
      detectOverload(sample, oldestAgeNanos);
    }
    if (leaderReachable && isOverloaded()) {
      updateRate(sample);
      if (refusedCount != previous.refusedCount()) {
        sinceOverload.restart();
      }
    }
    previous = sample;
    answeredLate = false;
  }

  /** Sets the limit. Once requests time out for lack of a leader, clients should go elsewhere. */
  void updateLimit(boolean leaderReachable) {
    if (leaderReachable) {
      sinceLeaderReachable.restart();
    }
    long limit = Long.MAX_VALUE;
    if (sinceLeaderReachable.hasElapsed(Timeouts.REQUEST_TIMEOUT_NANOS)) {
      limit = MIN_LIMIT;
    } else if (isOverloaded()) {
      limit = Math.max(MIN_LIMIT, (long) (answersPerNano * latencyTargetNanos));
    }
    if (sinceReserveRenewal.restartIfElapsed(RESERVE_INTERVAL_NANOS)) {
      credits.renewReserveSlots();
    }
    credits.setLimit(limit);
    credits.setReserveLimit(leaderReachable && limit == MIN_LIMIT ? MIN_LIMIT + RESERVE_COUNT : 0);
  }

  /** While most credits are free, a low answer rate shows the demand, not the capacity. */
  private void updateRate(Sample sample) {
    double sampledRate = sample.computeRateSince(previous);
    if (sampledRate > answersPerNano
        || 2.0 * previous.pendingCount() >= answersPerNano * latencyTargetNanos) {
      // Slow disks answer in one burst for each fsync.
      double intervalCount =
          SMOOTHING_INTERVAL_COUNT + (double) syncNanos / Gateway.SCAN_INTERVAL_NANOS;
      answersPerNano += (sampledRate - answersPerNano) / intervalCount;
    }
  }

  private void detectOverload(Sample sample, long oldestAgeNanos) {
    Sample start = firstLate;
    if (start != null && sample.nanos() - start.nanos() < MIN_SAMPLE_NANOS) {
      return;
    }
    firstLate = sample;
    if (start != null && sample.pendingCount() >= start.pendingCount()) {
      answersPerNano = sample.computeRateSince(start);
      if (sample.pendingCount() > answersPerNano * OVERLOAD_NANOS) {
        firstLate = start;
        if (oldestAgeNanos > MIN_OVERLOAD_AGE_NANOS) {
          sinceOverload.restart();
        }
      }
    }
  }
}
