package io.sunlog.core.consensus.leader;

import io.sunlog.core.consensus.replication.Replicator;
import io.sunlog.core.execution.machine.AppliedState;
import io.sunlog.core.model.log.LogEntry;
import io.sunlog.core.model.log.Payload;
import io.sunlog.core.model.support.Timeouts;
import io.sunlog.core.state.context.ReplicaContext;
import io.sunlog.core.state.durable.LogView;

/**
 * Keeps two leaders from appending commands at one index, even uncommitted ones. An id that is
 * derived from an index then names one write, whichever log survives a disaster.
 *
 * <p>A leader appends commands only within the logged window after its commit index. An elected
 * leader has every committed entry, and first fills that window after its last entry with padding.
 * The size follows the load, so that an idle log gets little padding. See
 * journal/ids-survive-a-recovery.md.
 */
final class IndexWindow {
  /**
   * A leader whose last commit is at most this many terms old appends commands before its padding
   * is committed. Each such term takes two windows, which later leaders must pad too.
   */
  private static final int MAX_EARLY_TERM_DISTANCE = 2;

  /** The size is this multiple of the demand, so that it usually grows before it is full. */
  private static final int DEMAND_MULTIPLE = 4;

  /** Each growth can delay writes by a round trip, so the first one covers a sale's opening. */
  private static final int MIN_GROWN_SIZE = 8192;

  private static final long SHRINK_INTERVAL_NANOS = 60_000 * Timeouts.MILLISECOND;

  private final LogView log;
  private final Replicator replicator;
  private final long term;
  private final ReplicaContext.Stopwatch sincePeakReset;

  /** The largest size from the applied index to the takeover. */
  private final int maxInheritedSize;

  private int loggedSize;
  private long loggedIndex;

  /** The smallest size that may be in force, until {@link #loggedIndex} is committed. */
  private int minUncommittedSize;

  /** How many further windows this leader may use until its padding is committed. */
  private long earlyWindowCount;

  private final long precedingTerm;
  private long lastPaddingIndex;
  private long peakDemand;

  IndexWindow(ReplicaContext context, LogView log, AppliedState state, Replicator replicator) {
    this.log = log;
    this.replicator = replicator;
    term = replicator.getTerm();
    precedingTerm = log.getLastPosition().term();
    sincePeakReset = context.startStopwatch();
    loggedSize = state.getIndexWindowSize();
    minUncommittedSize = loggedSize;
    int maxSize = loggedSize;
    for (long index = state.getIndex(); index < log.getLastIndex(); ) {
      LogEntry entry = log.getEntry(index + 1);
      index = entry.getLastIndex();
      if (!entry.hasCommands() && entry.decodePayload() instanceof Payload.WindowSize(int size)) {
        loggedSize = size;
        loggedIndex = index;
        minUncommittedSize = Math.min(minUncommittedSize, size);
        maxSize = Math.max(maxSize, size);
      }
    }
    maxInheritedSize = maxSize;
  }

  /**
   * Fills the indexes that earlier leaders may have used, and returns the last one. Call it after
   * an elected leader's first entry, and commit nothing before that index.
   */
  long appendPadding() {
    long commitTerm = log.getTerm(log.getCommitIndex());
    long termDistance = term - commitTerm;
    if (termDistance <= MAX_EARLY_TERM_DISTANCE && commitTerm == precedingTerm) {
      earlyWindowCount = 2 * termDistance;
    }
    int windowCount = 1 + 2 * Math.clamp(termDistance - 1, 0, MAX_EARLY_TERM_DISTANCE);
    for (int remaining = windowCount * maxInheritedSize; remaining > 0; ) {
      int count = Math.min(remaining, Payload.Padding.MAX_INDEX_COUNT);
      lastPaddingIndex = replicator.appendEntry(new Payload.Padding(count));
      remaining -= count;
    }
    return lastPaddingIndex;
  }

  /** Returns whether {@code commandCount} commands may follow the last entry. */
  boolean admitsCommands(int commandCount) {
    long commitIndex = log.getCommitIndex();
    int size = commitIndex >= loggedIndex ? loggedSize : minUncommittedSize;
    long baseIndex =
        commitIndex < lastPaddingIndex
            ? Math.min(lastPaddingIndex, commitIndex + earlyWindowCount * size)
            : commitIndex;
    return log.getLastIndex() + commandCount <= baseIndex + size;
  }

  /**
   * Appends a new size if the uncommitted entries and {@code waitingCount} commands call for it.
   */
  void resizeForDemand(long waitingCount) {
    long commitIndex = log.getCommitIndex();
    long demand = log.getLastIndex() - Math.max(commitIndex, lastPaddingIndex) + waitingCount;
    peakDemand = Math.max(peakDemand, demand);
    if (commitIndex < loggedIndex) {
      return;
    }
    int size = computeSize(peakDemand);
    if (size > loggedSize || sincePeakReset.hasElapsed(SHRINK_INTERVAL_NANOS)) {
      sincePeakReset.restart();
      peakDemand = demand;
      if (size != loggedSize) {
        minUncommittedSize = Math.min(loggedSize, size);
        loggedSize = size;
        loggedIndex = replicator.appendEntry(new Payload.WindowSize(size));
      }
    }
  }

  /** Makes the next {@link #resizeForDemand} leave room for {@code commandCount} commands. */
  void expectDemand(int commandCount) {
    peakDemand = Math.max(peakDemand, commandCount);
  }

  private static int computeSize(long demand) {
    long size = DEMAND_MULTIPLE * demand;
    return size <= Payload.WindowSize.MIN_SIZE
        ? Payload.WindowSize.MIN_SIZE
        : Math.clamp(
            Long.highestOneBit(size - 1) << 1, MIN_GROWN_SIZE, Payload.WindowSize.MAX_SIZE);
  }
}
