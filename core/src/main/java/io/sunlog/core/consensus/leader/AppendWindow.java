package io.sunlog.core.consensus.leader;

import io.sunlog.core.execution.Applier;
import io.sunlog.core.execution.CostEstimator;
import io.sunlog.core.model.log.CommandBatch;
import io.sunlog.core.model.log.CommandCursor;
import io.sunlog.core.model.support.Limits;
import io.sunlog.core.model.support.Timeouts;
import io.sunlog.core.state.LocalState;
import io.sunlog.core.state.context.ReplicaContext;
import io.sunlog.core.state.context.WorkLimit;
import io.sunlog.core.state.durable.LogView;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * Applies the {@link WorkLimit} to a leader's uncommitted bytes and unapplied commands, and bounds
 * their expected execution time. Excess writes wait as proposals, which can still be reordered and
 * dropped. Every replica measures its log, so that a new leader appends an election's backlog at
 * once, unless congestion has caused that election.
 */
final class AppendWindow {
  /** The time for which an entry may queue on the links. It covers the backlog of an election. */
  private static final long COMMIT_ALLOWANCE_NANOS = 1000 * Timeouts.MILLISECOND;

  /** The same during congestion. Heartbeats may share that queue, and commits need them. */
  private static final long CONGESTED_ALLOWANCE_NANOS = 400 * Timeouts.MILLISECOND;

  /** The time for which a committed entry may wait, well below that which counts as lag. */
  private static final long EXECUTION_ALLOWANCE_NANOS = Timeouts.CONTACT_TIMEOUT_NANOS / 3;

  /** Execution is congested once a committed entry has waited for this long. */
  private static final long LATE_EXECUTION_NANOS = 50 * Timeouts.MILLISECOND;

  private static final long SAMPLE_INTERVAL_NANOS = 20 * Timeouts.MILLISECOND;
  private static final long MIN_UNCOMMITTED_BYTES = 32 << 10;
  private static final long MIN_UNAPPLIED_COUNT = 4096;

  /** The commands of unknown cost. A longer one than 500 ms is a hang, so they take at most 8 s. */
  private static final int MAX_UNCOVERED_COUNT = 16;

  /** A batch is not divided into entries of less than this part of the limit. */
  private static final int MIN_PART_DIVISOR = 4;

  private record Charge(long lastIndex, long costNanos, int uncoveredCount) {}

  /** Times one index after another on its way through a stage of the log. */
  private static final class StageDelay {
    private final ReplicaContext.Stopwatch sinceEntry;
    private long sampledIndex;

    StageDelay(ReplicaContext context) {
      sinceEntry = context.startStopwatch();
    }

    long measureDelayNanos(long enteredIndex, long leftIndex) {
      if (leftIndex >= Math.min(sampledIndex, enteredIndex)) {
        sampledIndex = enteredIndex;
        sinceEntry.restart();
      }
      return sinceEntry.getElapsedNanos();
    }
  }

  private final ReplicaContext context;
  private final LocalState local;
  private final LogView log;
  private final Applier applier;
  private final WorkLimit commitLimit;
  private final WorkLimit executionLimit;
  private final ReplicaContext.Stopwatch sinceSample;
  private final StageDelay commitDelay;
  private final StageDelay executionDelay;
  private final ArrayDeque<Charge> charges = new ArrayDeque<>();
  private long roundTripNanos;
  private long commitNanos;
  private long commitDelayNanos;
  private long sampledAppliedBytes;
  private long timelyBytes;
  private long unappliedNanos;
  private int uncoveredCount;

  /** Whether late commits wait only for fsyncs, which take no longer for more bytes. */
  private boolean awaitingDisks;

  /** Whether a command waits for an entry's execution to cover it. */
  private boolean awaitingMeasurement;

  /** Whether the last proposal found no room. */
  private boolean full;

  AppendWindow(ReplicaContext context, LocalState local, Applier applier) {
    this.context = context;
    this.local = local;
    this.applier = applier;
    log = local.log();
    commitLimit = new WorkLimit(context, MIN_UNCOMMITTED_BYTES);
    executionLimit = new WorkLimit(context, MIN_UNAPPLIED_COUNT);
    sinceSample = context.createStopwatch();
    commitDelay = new StageDelay(context);
    executionDelay = new StageDelay(context);
  }

  /** Forgets the entries of an earlier leadership, which another leader may have replaced. */
  void startLeadership() {
    charges.clear();
    unappliedNanos = 0;
    uncoveredCount = 0;
    awaitingMeasurement = false;
    awaitingDisks = false;
    full = false;
    if (!commitLimit.isCongested()) {
      roundTripNanos =
          local
              .peers()
              .computeQuorumRoundTripNanos(context.getSelf(), log.getQuorums().replicationQuorum());
    }
    estimateCommitTime();
  }

  /** Returns whether the window has room. If not, it notes that a proposal waits for it. */
  boolean checkRoom() {
    releaseCharges();
    full = true;
    if (getUncommittedBytes() >= getMaxUncommittedBytes()) {
      commitLimit.recordExcessWork();
      return false;
    }
    if (countUnapplied() >= executionLimit.getLimit(Long.MAX_VALUE)) {
      executionLimit.recordExcessWork();
      return false;
    }
    full = unappliedNanos >= getMaxUnappliedNanos() || awaitingMeasurement;
    return !full;
  }

  boolean isFull() {
    return full;
  }

  /**
   * Charges the commands of {@code batch} from {@code fromOrdinal} that fit, and returns their
   * number. The caller must append them next. Unless {@code divisible}, they are all or none.
   */
  int admitCommands(CommandBatch batch, int fromOrdinal, boolean divisible) {
    CostEstimator costs = applier.getCosts();
    long maxNanos = getMaxUnappliedNanos();
    long roomNanos = Math.max(maxNanos - unappliedNanos, maxNanos / MIN_PART_DIVISOR);
    long maxBytes = getMaxUncommittedBytes();
    long roomBytes = Math.max(maxBytes - getUncommittedBytes(), maxBytes / MIN_PART_DIVISOR);
    long maxCount =
        Math.ceilDiv(roomBytes, Math.ceilDiv(batch.getSizeBytes(), batch.getCommandCount()));
    int count = 0;
    long costNanos = 0;
    int addedUncoveredCount = 0;
    for (CommandCursor cursor = batch.openCursor();
        (!divisible || (costNanos < roomNanos && count < maxCount)) && cursor.moveToNext(); ) {
      if (cursor.getOrdinal() < fromOrdinal) {
        continue;
      }
      byte[] command = cursor.copyCommand();
      // The state machine bounds its own commands, and schedules no more until they are applied.
      if (!batch.isScheduled() && !costs.tryCoverCommand(command)) {
        if (uncoveredCount + addedUncoveredCount >= MAX_UNCOVERED_COUNT
            && (divisible || count == 0)) {
          awaitingMeasurement = true;
          break;
        }
        addedUncoveredCount++;
      }
      costNanos += costs.estimateNanos(command);
      count++;
    }
    if (count > 0) {
      charges.addLast(new Charge(log.getLastIndex() + count, costNanos, addedUncoveredCount));
      unappliedNanos += costNanos;
      uncoveredCount += addedUncoveredCount;
    }
    return count;
  }

  boolean isLimitedByLinks() {
    return commitLimit.isCongested();
  }

  /** Returns the work of {@code batch} in nanoseconds, as if all commands were like its first. */
  long estimateWork(CommandBatch batch) {
    CommandCursor cursor = batch.openCursor();
    cursor.moveToNext();
    return batch.getCommandCount() * applier.getCosts().estimateNanos(cursor.copyCommand())
        + batch.getSizeBytes() * (1000 * Timeouts.MILLISECOND / Limits.DESIGN_LOG_BYTES_PER_SECOND);
  }

  /** {@code links} is null unless this replica leads. */
  void advanceTime(@Nullable LinkHealth links) {
    if (!sinceSample.restartIfElapsed(SAMPLE_INTERVAL_NANOS)) {
      return;
    }
    if (links != null) {
      estimateCommitTime();
    }
    long targetNanos =
        commitNanos
            + (commitLimit.isCongested() ? CONGESTED_ALLOWANCE_NANOS : COMMIT_ALLOWANCE_NANOS);
    // The entries that commit together after a stall took longer than this sample's interval.
    timelyBytes +=
        (long)
            ((double) (applier.getAppliedBytes() - sampledAppliedBytes)
                * targetNanos
                / Math.max(targetNanos, commitDelayNanos));
    sampledAppliedBytes = applier.getAppliedBytes();
    commitDelayNanos = commitDelay.measureDelayNanos(log.getLastIndex(), applier.getAppliedIndex());
    boolean late =
        commitDelayNanos >= commitNanos + COMMIT_ALLOWANCE_NANOS
            && getUncommittedBytes() >= MIN_UNCOMMITTED_BYTES;
    awaitingDisks =
        late
            && links != null
            && links.hasTimelyQuorum()
            && (local.disk().getDurableIndex() < commitDelay.sampledIndex
                || 1000L * local.disk().getSyncMicros() >= CONGESTED_ALLOWANCE_NANOS / 2);
    if (late && !awaitingDisks) {
      commitLimit.recordCongestion();
    } else if (commitDelayNanos >= CONGESTED_ALLOWANCE_NANOS / 2 && links == null) {
      commitLimit.recordExcessWork();
    }
    if (executionDelay.measureDelayNanos(log.getCommitIndex(), applier.getAppliedIndex())
        >= LATE_EXECUTION_NANOS) {
      executionLimit.recordCongestion();
    }
    commitLimit.addSample(timelyBytes, links == null ? 0 : getUncommittedBytes(), targetNanos);
    executionLimit.addSample(
        applier.getAppliedIndex(), links == null ? 0 : countUnapplied(), getMaxUnappliedNanos());
  }

  private void estimateCommitTime() {
    int quorum = log.getQuorums().replicationQuorum();
    // A queue on the links may delay the heartbeats that measure the round trip.
    if (!commitLimit.isCongested() && getUncommittedBytes() < MIN_UNCOMMITTED_BYTES) {
      roundTripNanos = local.peers().computeQuorumRoundTripNanos(context.getSelf(), quorum);
    }
    commitNanos =
        roundTripNanos
            + 2000L * local.peers().computeQuorumSyncMicros(quorum, local.disk().getSyncMicros());
  }

  private void releaseCharges() {
    while (!charges.isEmpty() && charges.getFirst().lastIndex() <= applier.getAppliedIndex()) {
      Charge charge = charges.removeFirst();
      unappliedNanos -= charge.costNanos();
      uncoveredCount -= charge.uncoveredCount();
      awaitingMeasurement = false;
    }
  }

  /** Without evidence of congestion, the window carries the design rate. */
  private long getMaxUncommittedBytes() {
    return awaitingDisks
        ? context.getLimits().maxBacklogBytes()
        : commitLimit.getLimit((long) (Limits.DESIGN_LOG_BYTES_PER_SECOND * 1e-9 * commitNanos));
  }

  private long getMaxUnappliedNanos() {
    return commitNanos + EXECUTION_ALLOWANCE_NANOS;
  }

  private long countUnapplied() {
    return log.getLastIndex() - applier.getAppliedIndex();
  }

  private long getUncommittedBytes() {
    return log.getBytesAfter(log.getCommitIndex());
  }
}
