package io.sunlog.bench.relay;

import java.util.concurrent.ThreadLocalRandom;

/** One direction between two parties. The control thread writes it and the event loops read it. */
final class Link {
  private final long baseDelayNanos;
  private final double jitterFraction;
  private volatile boolean cut;
  private volatile long extraDelayNanos;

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

  long drawDelayNanos() {
    double jitter = baseDelayNanos * jitterFraction * ThreadLocalRandom.current().nextDouble();
    return baseDelayNanos + (long) jitter + extraDelayNanos;
  }
}
