package io.sunlog.server.security;

import java.time.Duration;

/**
 * The event loops' CPU time for all connections of one rate-limited token, or for all without a
 * token. It is thread-safe. See journal/cpu-budgets-at-the-edge.md.
 */
public final class CpuBudget {
  private static final double BASE_CORE_SHARE = 0.1;

  /** An ordinary request takes about a tenth of this. */
  private static final double SECONDS_PER_REQUEST = 250e-6;

  private static final double BURST_NANOS = (double) Duration.ofMillis(250).toNanos();

  /** Each such debt lengthens the delays as if one more connection shared the budget. */
  private static final long DEBT_STEP_NANOS = Duration.ofMillis(25).toNanos();

  private static final double MAX_DEBT_NANOS = (double) Duration.ofSeconds(5).toNanos();

  private final double coreShare;
  private double availableNanos = BURST_NANOS;
  private long updateNanos;

  /** {@code requestsPerSecond} is 0 for connections without a token. */
  public CpuBudget(long requestsPerSecond, long nowNanos) {
    coreShare = BASE_CORE_SHARE + requestsPerSecond * SECONDS_PER_REQUEST;
    updateNanos = nowNanos;
  }

  /**
   * Charges {@code cpuNanos}, and returns the delay that its connection owes. That is proportional
   * to the charge, so a light connection hardly waits while heavy ones exhaust the budget.
   */
  public synchronized long chargeTime(long cpuNanos, long nowNanos) {
    refillBudget(nowNanos);
    double delayFactor = 1 + Math.max(0, -availableNanos) / DEBT_STEP_NANOS;
    availableNanos = Math.max(-MAX_DEBT_NANOS, availableNanos - cpuNanos);
    return availableNanos >= 0 ? 0 : (long) (cpuNanos * delayFactor / coreShare);
  }

  synchronized boolean isExhausted(long nowNanos) {
    refillBudget(nowNanos);
    return availableNanos < 0;
  }

  private void refillBudget(long nowNanos) {
    long elapsedNanos = Math.max(0, nowNanos - updateNanos);
    updateNanos += elapsedNanos;
    availableNanos = Math.min(BURST_NANOS, availableNanos + elapsedNanos * coreShare);
  }
}
