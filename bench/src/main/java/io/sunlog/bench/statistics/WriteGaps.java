package io.sunlog.bench.statistics;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * The intervals in which a region had unacknowledged writes and received no acknowledgement. Time
 * in which it offered no write is not a gap. Gaps under {@link #MIN_GAP_NANOS} are not kept.
 * Thread-safe.
 */
public final class WriteGaps {
  public static final long MIN_GAP_NANOS = 10_000_000;
  private static final long NO_GAP = Long.MIN_VALUE;

  private record Gap(long startNanos, long endNanos) {}

  private final List<Gap> gaps = new ArrayList<>();
  private final AtomicInteger pendingCount = new AtomicInteger();
  private long gapStartNanos = NO_GAP;
  private long lastCompletionNanos;
  private long firstAcknowledgementNanos = Long.MAX_VALUE;

  /** Takes no lock while writes are pending, so that a preempted thread delays no generator. */
  public void recordSend(long nowNanos) {
    if (pendingCount.getAndIncrement() == 0) {
      startGap(nowNanos);
    }
  }

  private synchronized void startGap(long nowNanos) {
    if (gapStartNanos == NO_GAP) {
      gapStartNanos = nowNanos;
    }
  }

  public synchronized void recordCompletion(long nowNanos, boolean acknowledged) {
    // The sender of an earlier write may not have started the gap yet.
    startGap(nowNanos);
    int remainingCount = pendingCount.decrementAndGet();
    lastCompletionNanos = Math.max(lastCompletionNanos, nowNanos);
    if (!acknowledged) {
      return;
    }
    firstAcknowledgementNanos = Math.min(firstAcknowledgementNanos, nowNanos);
    if (lastCompletionNanos - gapStartNanos >= MIN_GAP_NANOS) {
      gaps.add(new Gap(gapStartNanos, lastCompletionNanos));
    }
    gapStartNanos = remainingCount > 0 ? lastCompletionNanos : NO_GAP;
  }

  synchronized void writeTo(DataOutput output) throws IOException {
    output.writeLong(gapStartNanos);
    output.writeLong(lastCompletionNanos);
    output.writeLong(firstAcknowledgementNanos);
    output.writeInt(gaps.size());
    for (Gap gap : gaps) {
      output.writeLong(gap.startNanos());
      output.writeLong(gap.endNanos());
    }
  }

  synchronized void readFrom(DataInput input) throws IOException {
    gapStartNanos = input.readLong();
    lastCompletionNanos = input.readLong();
    firstAcknowledgementNanos = input.readLong();
    for (int remaining = input.readInt(); remaining > 0; remaining--) {
      gaps.add(new Gap(input.readLong(), input.readLong()));
    }
  }

  /** Returns {@link Long#MAX_VALUE} if no write was acknowledged. */
  public synchronized long getFirstAcknowledgementNanos() {
    return firstAcknowledgementNanos;
  }

  /** Returns the longest part of any gap that lies between the two times. */
  public synchronized long getLongestNanos(long fromNanos, long toNanos) {
    long longest = 0;
    for (Gap gap : gaps) {
      longest =
          Math.max(
              longest, Math.min(gap.endNanos(), toNanos) - Math.max(gap.startNanos(), fromNanos));
    }
    if (gapStartNanos != NO_GAP) {
      longest =
          Math.max(
              longest, Math.min(lastCompletionNanos, toNanos) - Math.max(gapStartNanos, fromNanos));
    }
    return longest;
  }
}
