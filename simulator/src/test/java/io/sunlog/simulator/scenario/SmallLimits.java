package io.sunlog.simulator.scenario;

import io.sunlog.core.model.support.Limits;

/** Limits that a script reaches within a few simulated seconds. */
final class SmallLimits {
  static final int SESSION_COUNT = 4;
  static final int PENDING_REQUESTS = 64;
  static final int BACKLOG_BYTES = 128 << 10;
  static final int SNAPSHOT_INTERVAL_BYTES = 32 << 10;

  /** One entry in each append, and many chunks in each snapshot. */
  static final Limits LIMITS =
      new Limits.Builder()
          .setSessionWindow(256)
          .setMaxSessionCount(SESSION_COUNT)
          .setMaxSessionBytes(1 << 20)
          .setMaxPendingRequests(PENDING_REQUESTS)
          .setMaxBatchBytes(1)
          .setMaxBacklogBytes(BACKLOG_BYTES)
          .setLogCacheBytes(8 << 10)
          .setSnapshotIntervalBytes(SNAPSHOT_INTERVAL_BYTES)
          .setSnapshotChunkBytes(128)
          .build();

  private SmallLimits() {}
}
