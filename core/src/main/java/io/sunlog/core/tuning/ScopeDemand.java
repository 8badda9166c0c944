package io.sunlog.core.tuning;

import io.sunlog.core.model.support.Timeouts;
import io.sunlog.core.model.support.Wire;

/**
 * The requests that arrived at one gateway since its last report. The arrays are parallel, and omit
 * the reads of the global scope.
 */
public record ScopeDemand(
    @Wire.Size(max = ScopeDemand.MAX_SCOPE_COUNT) @Wire.Fixed long[] scopes,
    int[] readCounts,
    int[] writeCounts) {
  /** A report has the first this many scopes that were requested in its interval. */
  public static final int MAX_SCOPE_COUNT = 4096;

  /** The time between a gateway's reports. An empty report is not sent. */
  public static final long INTERVAL_NANOS = 250 * Timeouts.MILLISECOND;
}
