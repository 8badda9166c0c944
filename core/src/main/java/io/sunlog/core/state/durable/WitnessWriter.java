package io.sunlog.core.state.durable;

import io.sunlog.core.model.disk.DiskRequest;
import io.sunlog.core.model.disk.WitnessedCommit;
import io.sunlog.core.model.log.LogPosition;
import io.sunlog.core.model.support.Timeouts;
import io.sunlog.core.state.context.ReplicaContext;

/**
 * Stores the witnessed commit position beside the log, if the log's writes are slow. Commits that
 * wait for this witness then wait for one write, and not also for the one in progress. See
 * journal/hang-377-slow-witnesses.md.
 */
final class WitnessWriter {
  /**
   * Without another witness, the commits have ended a window of 1 s after the first position that
   * is not durable here, and a heartbeat has reported the last one.
   */
  private static final long DELAY_NANOS = 1150 * Timeouts.MILLISECOND;

  private final ReplicaContext context;
  private final MetadataView metadata;
  private final ReplicaContext.Stopwatch sinceAwaited;
  private LogPosition awaitedPosition = LogPosition.ORIGIN;
  private WitnessedCommit saved = WitnessedCommit.NONE;
  private boolean saving;

  WitnessWriter(ReplicaContext context, MetadataView metadata) {
    this.context = context;
    this.metadata = metadata;
    sinceAwaited = context.startStopwatch();
  }

  static WitnessedCommit getCommit(MetadataView metadata) {
    return new WitnessedCommit(metadata.getEpoch().term(), metadata.getWitnessedCommit());
  }

  LogPosition getSavedPosition() {
    return saved.epochTerm() == metadata.getEpoch().term() ? saved.position() : LogPosition.ORIGIN;
  }

  /** A start ignores a saved position unless it is of the epoch of {@code durableEpochTerm}. */
  void advanceTime(LogPosition durablePosition, long durableEpochTerm) {
    WitnessedCommit commit = getCommit(metadata);
    if (!awaitedPosition.isAfter(durablePosition) || commit.epochTerm() != durableEpochTerm) {
      awaitedPosition = commit.position();
      sinceAwaited.restart();
    } else if (!saving
        && sinceAwaited.hasElapsed(DELAY_NANOS)
        && commit.position().isAfter(durablePosition)) {
      saving = true;
      context.submitDiskRequest(new DiskRequest.SaveWitnessedCommit(commit));
    }
  }

  void completeSave(WitnessedCommit commit) {
    saving = false;
    saved = commit;
  }
}
