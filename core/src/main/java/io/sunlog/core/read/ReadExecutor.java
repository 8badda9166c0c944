package io.sunlog.core.read;

import io.sunlog.core.apply.AppliedState;
import io.sunlog.core.apply.Applier;
import io.sunlog.core.log.LogPosition;
import io.sunlog.core.log.ReplicatedLog;
import io.sunlog.core.request.PendingRead;
import io.sunlog.core.tuning.LoadMeter;
import io.sunlog.core.tuning.ReadStrategy;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * Holds the reads of completed rounds until the applied state is recent enough, and answers them.
 */
final class ReadExecutor {

  /**
   * Reads that wait for the log to contain a quorum's most up-to-date entry.
   *
   * @param retest whether they have already waited for a conflicting entry
   */
  private record LogWait(List<PendingRead> reads, LogPosition position, boolean retest) {}

  /**
   * Reads that wait for {@code index} to be applied.
   *
   * @param quorumPosition the most up-to-date entry under the quorum rule, and otherwise null
   */
  private record ApplyWait(
      List<PendingRead> reads,
      long index,
      ReadStrategy strategy,
      @Nullable LogPosition quorumPosition) {
    /** An applied entry of a later term shows that {@code index} may never be reached. */
    boolean isSupersededBy(long appliedTerm) {
      return quorumPosition != null && quorumPosition.term() < appliedTerm;
    }
  }

  private final ReplicatedLog log;
  private final Applier applier;
  private final LoadMeter loadMeter;
  private final ConflictIndex conflicts;
  private final ArrayDeque<LogWait> logWaits = new ArrayDeque<>();
  private final PriorityQueue<ApplyWait> applyWaits =
      new PriorityQueue<>(Comparator.comparingLong(ApplyWait::index));
  private long observedTerm;

  ReadExecutor(ReplicatedLog log, Applier applier, LoadMeter loadMeter) {
    this.log = log;
    this.applier = applier;
    this.loadMeter = loadMeter;
    conflicts = new ConflictIndex(log, applier);
    log.addListener(conflicts);
  }

  /** Answers {@code reads} once the committed {@code index} is applied. */
  void executeAtIndex(List<PendingRead> reads, long index, ReadStrategy strategy) {
    if (!reads.isEmpty()) {
      applyWaits.add(new ApplyWait(reads, index, strategy, null));
    }
  }

  /**
   * Answers each read once the entries up to {@code position} that conflict with it are applied.
   */
  void executeAfterConflicts(List<PendingRead> reads, LogPosition position) {
    if (!reads.isEmpty()) {
      logWaits.addLast(new LogWait(reads, position, false));
    }
  }

  void answerReadyReads() {
    if (!applier.isIdle()) {
      return;
    }
    conflicts.renewBudget();
    AppliedState state = applier.getState();
    if (state.getTerm() != observedTerm) {
      observedTerm = state.getTerm();
      List<ApplyWait> superseded =
          applyWaits.stream().filter(wait -> wait.isSupersededBy(observedTerm)).toList();
      applyWaits.removeIf(wait -> wait.isSupersededBy(observedTerm));
      superseded.forEach(wait -> resolveApplyWait(wait, state));
    }
    while (!applyWaits.isEmpty() && applyWaits.element().index() <= state.getIndex()) {
      resolveApplyWait(applyWaits.remove(), state);
    }
    while (!logWaits.isEmpty() && resolveLogWait(logWaits.getFirst(), state)) {
      logWaits.removeFirst();
    }
  }

  /** Frees the waits whose reads have timed out, which a cut-off replica would otherwise keep. */
  void dropCompletedReads() {
    while (!logWaits.isEmpty() && areCompleted(logWaits.getFirst().reads())) {
      logWaits.removeFirst();
    }
    while (!applyWaits.isEmpty() && areCompleted(applyWaits.element().reads())) {
      applyWaits.remove();
    }
  }

  private static boolean areCompleted(List<PendingRead> reads) {
    return reads.stream().allMatch(PendingRead::isCompleted);
  }

  /** Returns false if the log does not yet contain the awaited entry. */
  private boolean resolveLogWait(LogWait wait, AppliedState state) {
    LogPosition position = wait.position();
    boolean applied = state.getIndex() >= position.index() || state.getTerm() > position.term();
    if (!applied && !log.contains(position)) {
      return false;
    }
    for (PendingRead read : wait.reads()) {
      if (read.isCompleted()) {
        continue;
      }
      long conflictIndex =
          applied
              ? ConflictIndex.NO_CONFLICT
              : conflicts.findLastConflict(read.getQuery(), position.index());
      if (!wait.retest()) {
        loadMeter.recordConflictTest(conflictIndex != ConflictIndex.NO_CONFLICT);
      }
      if (conflictIndex == ConflictIndex.NO_CONFLICT) {
        applier.queueRead(read, ReadStrategy.QUORUM);
      } else {
        applyWaits.add(new ApplyWait(List.of(read), conflictIndex, ReadStrategy.QUORUM, position));
      }
    }
    return true;
  }

  private void resolveApplyWait(ApplyWait wait, AppliedState state) {
    LogPosition position = wait.quorumPosition();
    if (position == null) {
      for (PendingRead read : wait.reads()) {
        if (!read.isCompleted()) {
          applier.queueRead(read, wait.strategy());
        }
      }
      return;
    }
    // A conflict test may rest on the applied state, which the conflicting entry has changed.
    LogWait retest = new LogWait(wait.reads(), position, true);
    if (!resolveLogWait(retest, state)) {
      logWaits.addLast(retest);
    }
  }
}
