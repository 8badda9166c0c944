package io.sunlog.core.transfer;

import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.support.Timeouts;
import io.sunlog.core.state.context.ReplicaContext;
import org.jspecify.annotations.Nullable;

/**
 * Paces the requests to one source, so that the responses take only the bandwidth that other
 * traffic leaves (journal/background-transfers.md).
 *
 * <p>The rate grows exponentially until response times show a standing queue, and then falls by a
 * quarter, unless the queue ends before that can be its cause. It approaches the same rate again
 * slowly, as the queue grows for a round trip before the rate falls. A queue anywhere on the path
 * counts: at either replica's interface, between them, or at the source's disk. A request asks for
 * a millisecond's bytes, so no response is a long burst, and the caller must pipeline its requests.
 */
final class TransferPacer {
  /** The most requests that await a response. A source must accept that many from each peer. */
  static final int MAX_PENDING_REQUESTS = 512;

  /** The most bytes that those requests ask for: 250 ms at 1 Gbit/s. */
  static final int MAX_PENDING_BYTES = 32 << 20;

  static final int MIN_REQUEST_BYTES = 4 << 10;

  private static final double NANOS_PER_SECOND = 1e9;
  private static final double MIN_BYTES_PER_SECOND = 128 << 10;
  private static final double INITIAL_BYTES_PER_SECOND = 1 << 20;
  private static final double MAX_BYTES_PER_SECOND = 1 << 30;
  private static final double DECREASE_FACTOR = 0.75;
  private static final long REQUEST_INTERVAL_NANOS = Timeouts.MILLISECOND;

  /** Pending requests cover the base response time and at most this much more. */
  private static final long WINDOW_MARGIN_NANOS = 50 * Timeouts.MILLISECOND;

  /** The rate grows by a factor of e in this time plus {@link #GROWTH_ROUND_TRIPS}. */
  private static final long MIN_GROWTH_TIME_NANOS = 200 * Timeouts.MILLISECOND;

  private static final int GROWTH_ROUND_TRIPS = 4;

  /** Growth is this many times slower near the rate that last caused a queue. */
  private static final int PROBING_SLOWDOWN = 48;

  /** The rates within this part below that one, and a third of it above, count as near. */
  private static final double PROBING_MARGIN = 0.1;

  private static final int MIN_URGENT_WINDOW_REQUESTS = 2;
  private static final int MAX_URGENT_WINDOW_REQUESTS = 16;

  /** A pending request. {@code paced} is whether it had to wait, and so tests the present rate. */
  record Permit(
      TransferPacer pacer, long sentNanos, int sizeBytes, double bytesPerSecond, boolean paced) {
    /** {@code timed} is false if the response may be that of an earlier request. */
    void recordResponse(int responseBytes, boolean timed) {
      cancel();
      pacer.adjustRate(this, responseBytes, timed);
    }

    void cancel() {
      pacer.pendingCount--;
      pacer.pendingBytes -= sizeBytes;
    }
  }

  private record Rates(
      double bytesPerSecond, double congestedBytesPerSecond, long lastDecreaseNanos) {}

  private final ReplicaContext context;
  private final QueueDetector detector = new QueueDetector();
  private final boolean urgent;

  private final ReplicaContext.Stopwatch sinceRequest;
  private int pendingCount;
  private long pendingBytes;

  /** The bytes that were charged for requests, but that their responses did not contain. */
  private int overchargedBytes;

  private double bytesPerSecond = INITIAL_BYTES_PER_SECOND;
  private double minBytesPerSecond = MIN_BYTES_PER_SECOND;
  private double congestedBytesPerSecond;
  private long nextRequestNanos;
  private long lastDecreaseNanos;
  private boolean waiting;

  /** The state before the last decrease, or null if that was undone or followed a timeout. */
  private @Nullable Rates beforeDecrease;

  private int urgentWindowRequests = MIN_URGENT_WINDOW_REQUESTS;

  /** An {@code urgent} pacer has only a window of requests, and no rate. */
  TransferPacer(ReplicaContext context, boolean urgent) {
    this.context = context;
    this.urgent = urgent;
    sinceRequest = context.startStopwatch();
    nextRequestNanos = context.getNowNanos();
    lastDecreaseNanos = context.getNowNanos();
  }

  /** Returns whether it has been unused for so long that its measurements are obsolete. */
  boolean isStale() {
    return pendingCount == 0 && sinceRequest.hasElapsed(Download.FAILURE_NANOS);
  }

  /** Sets a rate that is kept despite a queue, for a transfer that would never end below it. */
  void setMinRate(double requiredBytesPerSecond) {
    minBytesPerSecond =
        Math.clamp(requiredBytesPerSecond, MIN_BYTES_PER_SECOND, MAX_BYTES_PER_SECOND);
    bytesPerSecond = Math.max(bytesPerSecond, minBytesPerSecond);
  }

  /**
   * Returns the number of bytes for which a request may ask now, or 0 if it must wait. Call it
   * during each flush while there is something to request: it schedules the next flush.
   */
  int getRequestBytes() {
    int maxBytes =
        Math.min(
            context.getLimits().snapshotChunkBytes(),
            Message.Fetch.MAX_BYTES / Download.SIZE_TOLERANCE);
    int sizeBytes =
        urgent
            ? maxBytes
            : (int)
                Math.min(
                    Math.max(computeBytes(REQUEST_INTERVAL_NANOS), MIN_REQUEST_BYTES), maxBytes);
    if (!isWindowOpen() || pendingBytes + sizeBytes > MAX_PENDING_BYTES) {
      return 0;
    }
    if (!urgent && nextRequestNanos - context.getNowNanos() > 0) {
      waiting = true;
      context.requestFlushBy(nextRequestNanos);
      return 0;
    }
    return sizeBytes;
  }

  /** Records a request for about {@code sizeBytes}. */
  Permit recordRequest(int sizeBytes) {
    long nowNanos = context.getNowNanos();
    Permit permit = new Permit(this, nowNanos, sizeBytes, bytesPerSecond, waiting);
    sinceRequest.restart();

    pendingCount++;
    pendingBytes += sizeBytes;
    // A late flush makes up for at most one interval.
    if (nowNanos - nextRequestNanos > REQUEST_INTERVAL_NANOS) {
      nextRequestNanos = nowNanos - REQUEST_INTERVAL_NANOS;
      waiting = false;
    }
    chargeBytes(sizeBytes);
    return permit;
  }

  void recordTimeout() {
    urgentWindowRequests = 1;
    beforeDecrease = null;
    decreaseRate(bytesPerSecond);
    if (detector.getBaseNanos() == 0) {
      // No rate has been tested. The answer may be an offer, which waits for this replica's replay.
      congestedBytesPerSecond = 0;
    }
  }

  private void adjustRate(Permit request, int sizeBytes, boolean timed) {
    if (urgent) {
      urgentWindowRequests = Math.min(urgentWindowRequests + 1, MAX_URGENT_WINDOW_REQUESTS);
      return;
    }
    int excessBytes = sizeBytes - request.sizeBytes() - overchargedBytes;
    overchargedBytes = Math.clamp(-excessBytes, 0, context.getLimits().snapshotChunkBytes());
    chargeBytes(Math.max(0, excessBytes));
    if (!timed) {
      return;
    }
    long sentNanos = request.sentNanos();
    QueueDetector.Verdict verdict =
        detector.classifyResponse(sentNanos, context.getNowNanos() - sentNanos);
    if (sentNanos - lastDecreaseNanos < 0) {
      // A queue of this transfer would have lasted until the lower rate took effect.
      if (verdict == QueueDetector.Verdict.NO_QUEUE && beforeDecrease != null) {
        bytesPerSecond = beforeDecrease.bytesPerSecond();
        congestedBytesPerSecond = beforeDecrease.congestedBytesPerSecond();
        lastDecreaseNanos = beforeDecrease.lastDecreaseNanos();
        beforeDecrease = null;
      }
      return;
    }
    if (verdict == QueueDetector.Verdict.STANDING_QUEUE) {
      beforeDecrease = new Rates(bytesPerSecond, congestedBytesPerSecond, lastDecreaseNanos);
      decreaseRate(request.bytesPerSecond());
    } else if (verdict == QueueDetector.Verdict.NO_QUEUE && request.paced()) {
      increaseRate(request.sizeBytes());
    }
  }

  private boolean isWindowOpen() {
    double windowBytes =
        urgent
            ? (double) urgentWindowRequests * context.getLimits().snapshotChunkBytes()
            : computeBytes(detector.getBaseNanos() + WINDOW_MARGIN_NANOS);
    return pendingCount < MAX_PENDING_REQUESTS && pendingBytes < windowBytes;
  }

  private double computeBytes(long durationNanos) {
    return bytesPerSecond * durationNanos / NANOS_PER_SECOND;
  }

  private void chargeBytes(int sizeBytes) {
    if (!urgent) {
      nextRequestNanos += (long) (sizeBytes * NANOS_PER_SECOND / bytesPerSecond);
    }
  }

  private void increaseRate(int requestedBytes) {
    long growthNanos = MIN_GROWTH_TIME_NANOS + GROWTH_ROUND_TRIPS * detector.getBaseNanos();
    double excess = bytesPerSecond / congestedBytesPerSecond - 1;
    if (excess > -PROBING_MARGIN && excess < PROBING_MARGIN / 3) {
      growthNanos *= PROBING_SLOWDOWN;
    }
    bytesPerSecond =
        Math.min(
            bytesPerSecond + requestedBytes * NANOS_PER_SECOND / growthNanos, MAX_BYTES_PER_SECOND);
  }

  /** The rate has kept growing for a round trip after {@code causeBytesPerSecond}. */
  private void decreaseRate(double causeBytesPerSecond) {
    lastDecreaseNanos = context.getNowNanos();
    congestedBytesPerSecond = causeBytesPerSecond;
    bytesPerSecond = Math.max(causeBytesPerSecond * DECREASE_FACTOR, minBytesPerSecond);
  }
}
