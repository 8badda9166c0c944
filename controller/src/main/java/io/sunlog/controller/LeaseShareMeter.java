package io.sunlog.controller;

import io.sunlog.core.tuning.GatewayLoad;
import io.sunlog.core.tuning.LeaseMode;
import io.sunlog.core.tuning.Observation.ReplicaObservation;

/**
 * Measures the share of one gateway's reads that may use a lease. A successor does not inherit it,
 * but starts from the share since the gateway's start.
 */
final class LeaseShareMeter {
  private static final double TIME_CONSTANT_SECONDS = 1;

  /** The share spans at least this many reads. */
  private static final double MIN_READ_COUNT = 50;

  private long bootId;
  private GatewayLoad previous = GatewayLoad.NONE;
  private double readCount;
  private double tokenReadCount;

  /** Returns the share after {@code report}. A gateway without reads is expected to get tokens. */
  double measureShare(ReplicaObservation report, LeaseMode mode) {
    GatewayLoad load = report.load();
    if (report.bootId() != bootId || previous.equals(GatewayLoad.NONE)) {
      bootId = report.bootId();
      previous = load;
      double scale = MIN_READ_COUNT / Math.max(MIN_READ_COUNT, (double) load.readCount());
      readCount = scale * load.readCount();
      tokenReadCount = scale * load.tokenReadCount();
    } else if (load.readCount() > previous.readCount()) {
      double seconds = Math.max(0, load.sampleNanos() - previous.sampleNanos()) / 1e9;
      double retainedShare = Smoothing.smoothValue(1, 0, seconds, TIME_CONSTANT_SECONDS);
      double scale = Math.clamp(MIN_READ_COUNT / Math.max(1, readCount), retainedShare, 1);
      readCount = scale * readCount + (load.readCount() - previous.readCount());
      tokenReadCount = scale * tokenReadCount + (load.tokenReadCount() - previous.tokenReadCount());
      previous = load;
    }
    return switch (mode) {
      case NEVER -> 0;
      case WITH_CLOCK_TOKEN -> readCount > 0 ? Math.clamp(tokenReadCount / readCount, 0, 1) : 1;
      case ALWAYS -> 1;
    };
  }
}
