package io.sunlog.core.consensus.replication;

import io.sunlog.core.model.support.Timeouts;
import io.sunlog.core.state.context.ReplicaContext;

/**
 * Spreads the entries that a returning follower lacks over time, as one burst would delay the
 * appends that commits wait for. It holds back a part of the log's end that shrinks to nothing.
 */
final class BacklogRelease {
  /**
   * The backlog adds 1 MB a second to the follower's stream, within {@link #MAX_DURATION_NANOS}.
   */
  private static final long NANOS_PER_BYTE = 1000;

  private static final long MAX_DURATION_NANOS = 2000 * Timeouts.MILLISECOND;

  private final ReplicaContext.Stopwatch sinceStart;
  private long entryCount;
  private long durationNanos;

  BacklogRelease(ReplicaContext context) {
    sinceStart = context.createStopwatch();
  }

  void startRelease(long backlogEntryCount, long backlogBytes) {
    sinceStart.restart();
    entryCount = backlogEntryCount;
    durationNanos = Math.min(backlogBytes * NANOS_PER_BYTE, MAX_DURATION_NANOS);
  }

  void releaseAllEntries() {
    durationNanos = 0;
  }

  long getHeldEntryCount() {
    return sinceStart.hasElapsed(durationNanos)
        ? 0
        : (long) (entryCount * (1 - (double) sinceStart.getElapsedNanos() / durationNanos));
  }
}
