package io.sunlog.core.transfer;

import io.sunlog.core.model.support.Timeouts;
import io.sunlog.core.state.context.ReplicaContext;

/** Detects a transfer of entries that is slower than its source's log grows. */
final class LagTrend {
  /** The first sample follows the second in which the pacer measures the log's growth. */
  private static final long SAMPLE_INTERVAL_NANOS = 2000 * Timeouts.MILLISECOND;

  private final ReplicaContext.Stopwatch sinceSample;
  private long sampledLag = Long.MAX_VALUE;

  LagTrend(ReplicaContext context) {
    sinceSample = context.startStopwatch();
  }

  void discardSample() {
    sampledLag = Long.MAX_VALUE;
    sinceSample.restart();
  }

  /** Samples {@code lag}, in indexes, if that is due, and returns true if it has increased. */
  boolean checkIncrease(long lag) {
    if (!sinceSample.restartIfElapsed(SAMPLE_INTERVAL_NANOS)) {
      return false;
    }
    boolean increased = lag > sampledLag;
    sampledLag = lag;
    return increased;
  }
}
