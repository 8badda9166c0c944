package io.sunlog.core.model.support;

/** The minimum of the samples of the last one to two periods. */
public final class WindowedMinimum {
  private final long periodNanos;
  private long periodStartNanos;
  private long currentMinimum = Long.MAX_VALUE;
  private long previousMinimum = Long.MAX_VALUE;

  public WindowedMinimum(long periodNanos) {
    this.periodNanos = periodNanos;
  }

  public void recordSample(long value, long nowNanos) {
    if (currentMinimum == Long.MAX_VALUE || nowNanos - periodStartNanos >= periodNanos) {
      periodStartNanos = nowNanos;
      previousMinimum = currentMinimum;
      currentMinimum = value;
    }
    currentMinimum = Math.min(currentMinimum, value);
  }

  /** Returns 0 before the first sample. */
  public long getMinimum() {
    return currentMinimum == Long.MAX_VALUE ? 0 : Math.min(currentMinimum, previousMinimum);
  }
}
