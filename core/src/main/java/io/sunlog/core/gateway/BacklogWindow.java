package io.sunlog.core.gateway;

import io.sunlog.core.model.support.Timeouts;
import io.sunlog.core.state.context.ReplicaContext;
import io.sunlog.core.state.context.WorkLimit;
import java.util.SequencedCollection;
import java.util.function.Consumer;

/**
 * Applies the {@link WorkLimit} to the writes that a gateway sends after a long outage, newest
 * first. Sent at once, those that are about to time out would queue on the link before all others.
 * The backlog of an ordinary failover is not held.
 */
final class BacklogWindow {
  private static final long MIN_OUTAGE_NANOS = 2000 * Timeouts.MILLISECOND;
  private static final long MIN_BYTES = 32 << 10;
  private static final long TARGET_LATENCY_NANOS = 1000 * Timeouts.MILLISECOND;

  private final WorkLimit limit;
  private final ReplicaContext.Stopwatch sinceStart;
  private boolean active;
  private long answeredBytes;
  private long inFlightBytes;

  BacklogWindow(ReplicaContext context) {
    limit = new WorkLimit(context, MIN_BYTES);
    sinceStart = context.createStopwatch();
  }

  /** Records a new route for a backlog whose oldest batch has {@code oldestAgeNanos}. */
  void recordRouteChange(long oldestAgeNanos) {
    if (oldestAgeNanos >= MIN_OUTAGE_NANOS) {
      active = true;
      sinceStart.restart();
    }
  }

  void recordAnswer(long sizeBytes) {
    answeredBytes += sizeBytes;
  }

  /** Returns whether only {@link #releaseBatches} may send {@code batch} in {@code term}. */
  boolean holdsBatch(PendingBatch batch, long term) {
    return active && isPendingWrite(batch) && !isSent(batch, term);
  }

  /** Passes the held {@code batches} that fit to {@code sender}. Call it at each tick. */
  void releaseBatches(
      SequencedCollection<PendingBatch> batches, long term, Consumer<PendingBatch> sender) {
    limit.addSample(answeredBytes, inFlightBytes, TARGET_LATENCY_NANOS);
    inFlightBytes = 0;
    if (!active) {
      return;
    }
    limit.recordCongestion();
    for (PendingBatch batch : batches) {
      inFlightBytes += isPendingWrite(batch) && isSent(batch, term) ? batch.getSizeBytes() : 0;
    }
    // Once the outage's writes have timed out, the admission limit bounds the queue.
    long maxBytes =
        sinceStart.hasElapsed(Timeouts.REQUEST_TIMEOUT_NANOS) ? Long.MAX_VALUE : limit.getLimit(0);
    boolean holding = false;
    for (PendingBatch batch : batches.reversed()) {
      if (!holdsBatch(batch, term)) {
        continue;
      }
      if (inFlightBytes < maxBytes) {
        sender.accept(batch);
        inFlightBytes += isSent(batch, term) ? batch.getSizeBytes() : 0;
      } else {
        holding = true;
      }
    }
    active = holding;
  }

  /** A write that waits for a grant's witnesses must not occupy the window. */
  private static boolean isPendingWrite(PendingBatch batch) {
    return batch instanceof PendingCommandBatch
        && !batch.isBlocked()
        && !batch.getResults().isCompleted();
  }

  private static boolean isSent(PendingBatch batch, long term) {
    return batch.attemptCount > 0 && batch.attemptTerm == term;
  }
}
