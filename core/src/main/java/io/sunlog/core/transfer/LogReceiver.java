package io.sunlog.core.transfer;

import io.sunlog.core.consensus.replication.Follower;
import io.sunlog.core.model.message.Message;
import io.sunlog.core.state.LocalState;
import io.sunlog.core.state.context.ReplicaContext;
import io.sunlog.core.state.durable.LogView;

/** Appends the committed entries of one download to the log. */
final class LogReceiver {
  /** The transfer is at least this many times as fast as the source's log grows, so it ends. */
  private static final int MIN_RATE_FACTOR = 2;

  final Download download;
  private final LocalState local;
  private final Follower follower;

  // The present period of the measurement of the source's growth.
  private final ReplicaContext.Stopwatch sincePeriodStart;
  private long periodStartIndex;
  private long periodIndexCount;
  private long periodBytes;

  LogReceiver(ReplicaContext context, LocalState local, Follower follower, Download download) {
    this.local = local;
    this.follower = follower;
    this.download = download;
    sincePeriodStart = context.createStopwatch();
  }

  /** Appends the entries that continue the commit index, and returns their size. */
  int appendEntries() {
    LogView log = local.log();
    int appendedBytes = 0;
    download.seekTo(log.getCommitIndex() + 1);
    while (!follower.isBacklogFull() && download.pollMessage() instanceof Message.LogChunk chunk) {
      // Only the leader of a chunk's term is sure to have its entries.
      if (chunk.term() == local.terms().getTerm()) {
        follower.acceptCommittedEntries(chunk.entries());
      }
      if (log.getCommitIndex() < chunk.entries().getLast().getLastIndex()) {
        download.discardBuffer();
      }
      download.seekTo(log.getCommitIndex() + 1);
      appendedBytes += chunk.computeSizeBytes();
      updateMinRate(chunk);
    }
    return appendedBytes;
  }

  private void updateMinRate(Message.LogChunk chunk) {
    if (periodIndexCount == 0) {
      sincePeriodStart.restart();
      periodStartIndex = chunk.availableIndex();
    }
    periodIndexCount +=
        chunk.entries().getLast().getLastIndex() - chunk.entries().getFirst().getFirstIndex() + 1;
    periodBytes += chunk.computeSizeBytes();
    if (sincePeriodStart.hasElapsed(Download.TIMEOUT_NANOS)) {
      double growthBytes =
          (double) (chunk.availableIndex() - periodStartIndex) * periodBytes / periodIndexCount;
      download.minBytesPerSecond =
          MIN_RATE_FACTOR * growthBytes * 1e9 / sincePeriodStart.getElapsedNanos();
      periodIndexCount = 0;
      periodBytes = 0;
    }
  }
}
