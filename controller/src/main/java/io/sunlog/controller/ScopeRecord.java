package io.sunlog.controller;

import org.jspecify.annotations.Nullable;

/** One scope's recent reads and writes at each gateway. */
final class ScopeRecord {
  /** The window spans this many operations, within the two limits below. */
  private static final float WINDOW_OPERATION_COUNT = 200;

  private static final float MIN_WINDOW_SECONDS = 1;
  private static final float MAX_WINDOW_SECONDS = 30;
  private static final float INITIAL_WINDOW_SECONDS = 0.5f;
  private static final float MIN_BUSY_RATE = 20;

  final long scope;

  /** The latest grant that included this scope, which may have ended. */
  @Nullable GrantRecord grant;

  /** The queue in which this scope waits for a new grant. */
  @Nullable GrantQueue queue;

  /** The weighted latency that it loses there in one second. */
  float queuedLossRate;

  /** Each gateway's reads, followed by its writes. */
  private final float[] counts;

  private float operationCount;
  private float writeCount;
  private float windowSeconds = INITIAL_WINDOW_SECONDS;
  private long updateNanos;

  ScopeRecord(long scope, int replicaCount, long nowNanos) {
    this.scope = scope;
    counts = new float[2 * replicaCount];
    updateNanos = nowNanos;
  }

  /** Extends the window to {@code nowNanos}, and shrinks it to its limit at unchanged rates. */
  void advanceTime(long nowNanos) {
    windowSeconds += (float) Math.max(0, nowNanos - updateNanos) / 1e9f;
    updateNanos = nowNanos;
    float countScale =
        Math.max(
            WINDOW_OPERATION_COUNT / Math.max(1, operationCount),
            MIN_WINDOW_SECONDS / windowSeconds);
    float scale = Math.min(countScale, MAX_WINDOW_SECONDS / windowSeconds);
    if (scale < 1) {
      windowSeconds *= scale;
      operationCount *= scale;
      writeCount *= scale;
      for (int index = 0; index < counts.length; index++) {
        // Subnormal values make float arithmetic slow.
        counts[index] = counts[index] < 1e-6f ? 0 : counts[index] * scale;
      }
    }
  }

  void addArrivals(int gateway, int reads, int writes) {
    counts[2 * gateway] += (float) reads;
    counts[2 * gateway + 1] += (float) writes;
    operationCount += (float) reads + (float) writes;
    writeCount += (float) writes;
  }

  double getReadCount(int gateway) {
    return counts[2 * gateway];
  }

  double getWriteCount(int gateway) {
    return counts[2 * gateway + 1];
  }

  double getOperationCount() {
    return operationCount;
  }

  double getWriteRate() {
    return writeCount / windowSeconds;
  }

  double getRate() {
    return operationCount / windowSeconds;
  }

  /** Returns the rate as it would be after {@link #advanceTime}. */
  double getRateAt(long nowNanos) {
    return operationCount / (windowSeconds + Math.max(0, nowNanos - updateNanos) / 1e9);
  }

  boolean isIdleAt(long nowNanos) {
    return (nowNanos - updateNanos) / 1e9 > MAX_WINDOW_SECONDS;
  }

  boolean isBusy() {
    return isBusy(1);
  }

  boolean isBusy(double loadFactor) {
    return getRate() >= MIN_BUSY_RATE * loadFactor;
  }

  @Nullable GrantRecord getOpenGrant() {
    if (grant != null && !grant.open) {
      grant = null;
    }
    return grant;
  }
}
