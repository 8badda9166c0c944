package io.sunlog.bench.workload;

/**
 * Arrivals that fall into the first {@code durationNanos} of each period, at the same mean rate.
 */
public record Bursts(long periodNanos, long durationNanos) {
  /** Maps the time of a steady arrival, from the start of the phase. It preserves the order. */
  public long moveIntoBurst(long timeNanos) {
    long offsetNanos = timeNanos % periodNanos;
    return timeNanos - offsetNanos + (long) ((double) offsetNanos / periodNanos * durationNanos);
  }
}
