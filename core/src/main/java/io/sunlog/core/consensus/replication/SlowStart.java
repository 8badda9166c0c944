package io.sunlog.core.consensus.replication;

import io.sunlog.core.state.durable.LogView;

/**
 * Limits the earlier terms' entries that an elected leader has in flight before its first commit.
 * On a slow uplink, a copy of its whole tail for each follower would delay its heartbeats, and
 * still occupy that link after it has stepped down.
 */
final class SlowStart {
  private static final long INITIAL_WINDOW_BYTES = 64 << 10;

  /** The window grows by this many bytes for each acknowledged one. */
  private static final int GROWTH_FACTOR = 3;

  private final LogView log;
  private final long takeoverIndex;
  private final boolean elected;
  private final long[] sentBytes;

  /** Call this before the leader of {@code term} appends its entry at {@code takeoverIndex}. */
  SlowStart(LogView log, long term, long takeoverIndex, int replicaCount) {
    this.log = log;
    this.takeoverIndex = takeoverIndex;
    elected = log.getLastPosition().term() < term;
    sentBytes = new long[replicaCount];
  }

  void recordSentBytes(int follower, long sizeBytes) {
    sentBytes[follower] += sizeBytes;
  }

  /** Returns how many more bytes the follower may be sent now, which can be negative. */
  long getAvailableBytes(FollowerProgress progress) {
    if (!elected || log.getCommitIndex() >= takeoverIndex || progress.nextIndex >= takeoverIndex) {
      return Long.MAX_VALUE;
    }
    long unacknowledgedBytes = progress.getUnacknowledgedBytes();
    long acknowledgedBytes = sentBytes[progress.follower] - unacknowledgedBytes;
    return INITIAL_WINDOW_BYTES + GROWTH_FACTOR * acknowledgedBytes - unacknowledgedBytes;
  }
}
