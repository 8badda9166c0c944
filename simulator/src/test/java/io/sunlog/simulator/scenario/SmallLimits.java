package io.sunlog.simulator.scenario;

import io.sunlog.core.support.Limits;

/** Limits that a script reaches within a few simulated seconds. */
final class SmallLimits {
  static final int SESSION_COUNT = 4;
  static final int PENDING_REQUESTS = 64;
  static final int BACKLOG_BYTES = 128 << 10;
  static final int SNAPSHOT_INTERVAL_BYTES = 32 << 10;

  /** One entry in each append, and many chunks in each snapshot. */
  static final Limits LIMITS =
      new Limits(
          256,
          SESSION_COUNT,
          1 << 20,
          PENDING_REQUESTS,
          1,
          BACKLOG_BYTES,
          8 << 10,
          SNAPSHOT_INTERVAL_BYTES,
          128);

  private SmallLimits() {}
}
