package io.sunlog.controller;

/** What one open grant has recently gained, and what it has lost against the alternatives. */
final class GrantRecord {
  private static final double TIME_CONSTANT_SECONDS = 10;

  /** A revocation costs the gain of this long, until the scopes are granted again. */
  private static final double REGRANT_SECONDS = 0.6;

  private static final double MIN_LOSS_MS = 50;

  /** A new leader has not had every gateway's reports before this. */
  private static final double MIN_EVALUATED_AGE_SECONDS = 2;

  private static final double MAX_IDLE_SECONDS = 120;

  /** Scopes that are no longer used leave a grant only when it ends. */
  private static final double MAX_AGE_SECONDS = 3600;

  final long index;
  final int holder;
  final long[] scopes;
  boolean open = true;

  /** Whether the planner has decided to revoke it, or the core is revoking it. */
  boolean ending;

  private double gainMs;
  private double lossMs;
  private double idleSeconds;
  private double ageSeconds;

  GrantRecord(long index, int holder, long[] scopes) {
    this.index = index;
    this.holder = holder;
    this.scopes = scopes;
  }

  void recordUse(double addedGainMs, double addedLossMs) {
    gainMs += addedGainMs;
    lossMs += addedLossMs;
    idleSeconds = 0;
  }

  void advanceTime(double elapsedSeconds) {
    double retainedShare = Math.max(0, 1 - elapsedSeconds / TIME_CONSTANT_SECONDS);
    gainMs *= retainedShare;
    lossMs *= retainedShare;
    idleSeconds += elapsedSeconds;
    ageSeconds += elapsedSeconds;
    ending |=
        (ageSeconds >= MIN_EVALUATED_AGE_SECONDS
                && lossMs > MIN_LOSS_MS + gainMs * REGRANT_SECONDS / TIME_CONSTANT_SECONDS)
            || idleSeconds > MAX_IDLE_SECONDS
            || ageSeconds > MAX_AGE_SECONDS;
  }

  /** Returns the weighted latency that it saves in one second. */
  double getGainRate() {
    return gainMs / Math.clamp(ageSeconds, 0.1, TIME_CONSTANT_SECONDS);
  }
}
