package io.sunlog.core.read;

import io.sunlog.core.execution.Applier;
import io.sunlog.core.execution.ConflictWaits;
import io.sunlog.core.execution.machine.SelectedQueries;
import io.sunlog.core.model.log.LogPosition;
import io.sunlog.core.state.context.LoadMeter;
import io.sunlog.core.state.durable.LogView;
import io.sunlog.core.tuning.ReadStrategy;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;

/** Holds the reads of completed rounds until the state is recent enough, and then queues them. */
final class ReadExecutor {
  /** Reads that wait for the log to contain a quorum's most up-to-date entry. */
  private record LogWait(List<SelectedQueries> reads, LogPosition position) {}

  /**
   * Reads that wait for {@code index} to be applied.
   *
   * @param lastTerm an applied entry of a later term ends the wait, as it shows that {@code index}
   *     may never be reached
   */
  private record ApplyWait(
      SelectedQueries reads, long index, long lastTerm, ReadStrategy strategy) {}

  private final LogView log;
  private final Applier applier;
  private final ConflictWaits.Meter meter;
  private final ConflictIndex conflicts;
  private final ArrayDeque<LogWait> logWaits = new ArrayDeque<>();
  private final PriorityQueue<ApplyWait> applyWaits =
      new PriorityQueue<>(Comparator.comparingLong(ApplyWait::index));

  /** The waits that have ended, and need only capacity in the applier's queue. */
  private final ArrayDeque<ApplyWait> endedWaits = new ArrayDeque<>();

  private long observedTerm;

  ReadExecutor(LogView log, Applier applier, LoadMeter loadMeter) {
    this.log = log;
    this.applier = applier;
    meter = loadMeter::recordConflictTests;
    conflicts = new ConflictIndex(log, applier, meter);
    log.addListener(conflicts);
  }

  /** Answers {@code reads} once the entry at {@code position}, or a later term's, is applied. */
  void executeAtPosition(List<SelectedQueries> reads, LogPosition position, ReadStrategy strategy) {
    for (SelectedQueries queries : reads) {
      addWait(new ApplyWait(queries, position.index(), position.term(), strategy));
    }
  }

  /**
   * Answers each read once the entries up to {@code position} are applied, or sooner if a test
   * shows that the rest of them do not conflict with it.
   */
  void executeAfterConflicts(List<SelectedQueries> reads, LogPosition position) {
    if (!reads.isEmpty()) {
      logWaits.addLast(new LogWait(reads, position));
    }
  }

  void answerReadyReads() {
    LogPosition queued = applier.getQueuedPosition();
    if (queued.term() != observedTerm) {
      observedTerm = queued.term();
      applyWaits.stream().filter(wait -> wait.lastTerm() < observedTerm).forEach(endedWaits::add);
      applyWaits.removeIf(wait -> wait.lastTerm() < observedTerm);
    }
    while (!applyWaits.isEmpty() && applyWaits.element().index() <= queued.index()) {
      endedWaits.addLast(applyWaits.remove());
    }
    // These reads get the queue's capacity before the optional tests do.
    queueEndedWaits();
    conflicts.removeQueuedEntries();
    while (!logWaits.isEmpty() && resolveLogWait(logWaits.getFirst(), queued)) {
      logWaits.removeFirst();
    }
    queueEndedWaits();
  }

  /** Frees the waits whose reads have timed out, which a cut-off replica would otherwise keep. */
  void dropCompletedReads() {
    while (!logWaits.isEmpty()
        && logWaits.getFirst().reads().stream().allMatch(SelectedQueries::isCompleted)) {
      logWaits.removeFirst();
    }
    while (!applyWaits.isEmpty() && applyWaits.element().reads().isCompleted()) {
      applyWaits.remove();
    }
    while (!endedWaits.isEmpty() && endedWaits.getFirst().reads().isCompleted()) {
      endedWaits.removeFirst();
    }
  }

  private void addWait(ApplyWait wait) {
    LogPosition queued = applier.getQueuedPosition();
    if (wait.index() <= queued.index() || wait.lastTerm() < queued.term()) {
      endedWaits.addLast(wait);
    } else if (!wait.reads().isCompleted()) {
      applyWaits.add(wait);
    }
  }

  private void queueEndedWaits() {
    while (!endedWaits.isEmpty() && applier.getQueries().hasCapacity()) {
      ApplyWait wait = endedWaits.removeFirst();
      if (!wait.reads().isCompleted()) {
        applier.getQueries().queueReads(wait.reads(), wait.strategy());
      }
    }
  }

  /** Returns false if the log does not yet contain the awaited entry. */
  private boolean resolveLogWait(LogWait wait, LogPosition queued) {
    LogPosition position = wait.position();
    boolean reached = queued.index() >= position.index() || queued.term() > position.term();
    if (!reached && !log.contains(position)) {
      return false;
    }
    for (SelectedQueries reads : wait.reads()) {
      if (reads.isCompleted()) {
        continue;
      }
      addWait(
          new ApplyWait(
              reads, reached ? 0 : position.index(), position.term(), ReadStrategy.QUORUM));
      if (reached) {
        meter.recordTests(reads.batch().getCount(), 0);
      } else {
        conflicts.offerReads(reads, position.index());
      }
    }
    return true;
  }
}
