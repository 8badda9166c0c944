package io.sunlog.bench.relay;

import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.LongAdder;

/** One direction between two parties. The control thread writes it and the event loops read it. */
final class Link {
  private final long baseDelayNanos;
  private final double jitterFraction;
  private final LongAdder sentBytes = new LongAdder();
  private volatile boolean cut;
  private volatile long extraDelayNanos;
  private volatile List<TransmitQueue> transmitQueues = List.of();

  Link(double delayMs, double jitterPercent) {
    this.baseDelayNanos = Math.round(delayMs * 1e6);
    this.jitterFraction = jitterPercent / 100;
  }

  boolean isCut() {
    return cut;
  }

  void setImpairment(boolean cut, double extraDelayMs) {
    this.extraDelayNanos = Math.round(extraDelayMs * 1e6);
    this.cut = cut;
  }

  void setTransmitQueues(List<TransmitQueue> transmitQueues) {
    this.transmitQueues = transmitQueues;
  }

  /** Queues {@code byteCount} bytes at each capped end, and returns the longest queueing delay. */
  long enqueueBytes(int byteCount) {
    sentBytes.add(byteCount);
    long delayNanos = 0;
    for (TransmitQueue queue : transmitQueues) {
      delayNanos = Math.max(delayNanos, queue.enqueueBytes(byteCount, System.nanoTime()));
    }
    return delayNanos;
  }

  long getSentBytes() {
    return sentBytes.sum();
  }

  long drawDelayNanos() {
    double jitter = baseDelayNanos * jitterFraction * ThreadLocalRandom.current().nextDouble();
    return baseDelayNanos + (long) jitter + extraDelayNanos;
  }
}
