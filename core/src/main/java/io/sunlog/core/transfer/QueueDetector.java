package io.sunlog.core.transfer;

import io.sunlog.core.model.support.Timeouts;
import io.sunlog.core.model.support.WindowedMinimum;
import java.util.Arrays;

/** Detects a standing queue on a transfer's path from the response times of its requests. */
final class QueueDetector {
  enum Verdict {
    NO_QUEUE,
    /** The response was late, but jitter, a pause or a draining queue may be the cause. */
    UNDECIDED,
    STANDING_QUEUE
  }

  private static final long MIN_QUEUE_DELAY_NANOS = Timeouts.MILLISECOND;

  /** Noise of this part of the base response time is jitter, which that base includes. */
  private static final int JITTER_DIVISOR = 40;

  /** A standing queue delays all requests of this period, and {@link #MIN_LATE_COUNT} or more. */
  private static final long MIN_LATE_PERIOD_NANOS = 12 * Timeouts.MILLISECOND;

  private static final int MIN_LATE_COUNT = 10;

  /** A queue is draining if its delay falls by this part of the elapsed time. */
  private static final int DRAIN_DIVISOR = 16;

  /**
   * The base response time is the lowest maximum of this many consecutive responses, which includes
   * the path's jitter. The lowest single one is so rare on a busy machine that nearly every
   * response would count as late.
   */
  private static final int BASE_SAMPLE_COUNT = 15;

  /** The base response time covers the last one to two such periods. */
  private static final long BASE_PERIOD_NANOS = 5000 * Timeouts.MILLISECOND;

  private static final long MAX_NOISE_NANOS = 25 * Timeouts.MILLISECOND;
  private static final long JUMP_DECAY_TIME_NANOS = 500 * Timeouts.MILLISECOND;

  private final WindowedMinimum base = new WindowedMinimum(BASE_PERIOD_NANOS);
  private final long[] samples = new long[BASE_SAMPLE_COUNT];
  private long sampleCount;
  private long lastSentNanos;
  private long lastResponseNanos;

  /** The largest recent rise of the response time from one request to the next. */
  private long jumpNanos;

  /** The second largest, so that one pause does not count. */
  private long repeatedJumpNanos;

  // The present run of late responses.
  private int lateCount;
  private long firstLateSentNanos;
  private long firstLateResponseNanos;

  /** Returns the response time without a queue, or 0 before the first response. */
  long getBaseNanos() {
    return sampleCount < BASE_SAMPLE_COUNT ? samples[0] : base.getMinimum();
  }

  /** Classifies a response that took {@code responseNanos} from {@code sentNanos}. */
  Verdict classifyResponse(long sentNanos, long responseNanos) {
    samples[(int) (sampleCount++ % BASE_SAMPLE_COUNT)] = responseNanos;
    if (sampleCount % BASE_SAMPLE_COUNT == 0) {

      base.recordSample(Arrays.stream(samples).max().orElseThrow(), sentNanos);
    }
    updateJump(sentNanos, responseNanos);
    long baseNanos = getBaseNanos();
    if (responseNanos - baseNanos
        <= Math.max(
            MIN_QUEUE_DELAY_NANOS,
            Math.min(2 * repeatedJumpNanos, MAX_NOISE_NANOS) - baseNanos / JITTER_DIVISOR)) {
      lateCount = 0;
      return Verdict.NO_QUEUE;
    }
    if (lateCount++ == 0) {
      firstLateSentNanos = sentNanos;
      firstLateResponseNanos = responseNanos;
    }
    long periodNanos = sentNanos - firstLateSentNanos;
    if (lateCount < MIN_LATE_COUNT || periodNanos < MIN_LATE_PERIOD_NANOS) {
      return Verdict.UNDECIDED;
    }
    lateCount = 0;
    return responseNanos < firstLateResponseNanos - periodNanos / DRAIN_DIVISOR
        ? Verdict.UNDECIDED
        : Verdict.STANDING_QUEUE;
  }

  /**
   * A paced transfer builds a queue gradually. A sudden rise comes from a burst or a busy machine,
   * and a lower rate would not remove a delay of its size.
   */
  private void updateJump(long sentNanos, long responseNanos) {
    if (sampleCount > 1) {
      long elapsedNanos = Math.clamp(sentNanos - lastSentNanos, 0, JUMP_DECAY_TIME_NANOS);
      jumpNanos -= jumpNanos * elapsedNanos / JUMP_DECAY_TIME_NANOS;
      repeatedJumpNanos -= repeatedJumpNanos * elapsedNanos / JUMP_DECAY_TIME_NANOS;
      long riseNanos = Math.min(responseNanos - lastResponseNanos, MAX_NOISE_NANOS);
      repeatedJumpNanos = Math.max(repeatedJumpNanos, Math.min(riseNanos, jumpNanos));
      jumpNanos = Math.max(jumpNanos, riseNanos);
    }
    lastSentNanos = sentNanos;
    lastResponseNanos = responseNanos;
  }
}
