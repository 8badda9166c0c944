package io.sunlog.core.execution;

import io.sunlog.core.execution.machine.ConflictTest;
import io.sunlog.core.execution.machine.PendingSet;
import io.sunlog.core.execution.machine.SelectedQueries;
import io.sunlog.core.model.log.CommandBatch;
import io.sunlog.core.tuning.ReadStrategy;
import java.util.Comparator;
import java.util.PriorityQueue;

/**
 * Answers reads as soon as no pending command conflicts with them. The commands have ascending ids,
 * and are removed in that order.
 *
 * <p>This only saves time, as another rule also serves each of these reads. It therefore drops
 * reads whenever the replica is short of capacity.
 */
public final class ConflictWaits {
  private static final int MAX_WAITING_QUERY_COUNT = 1 << 17;

  /** Observes the first test of each query. */
  @FunctionalInterface
  public interface Meter {
    void recordTests(int testCount, int conflictCount);
  }

  private record Wait(SelectedQueries queries, ConflictTest test) {}

  private final Applier applier;
  private final ReadStrategy strategy;
  private final Meter meter;

  /** Only tasks of the applier's queue may use it. */
  private final PendingSet commands = new PendingSet();

  private final PriorityQueue<Wait> waits =
      new PriorityQueue<>(Comparator.comparingLong(wait -> wait.test().getFirstConflictId()));
  private long lastId;
  private long removedId;
  private int waitingQueryCount;

  public ConflictWaits(Applier applier, ReadStrategy strategy, Meter meter) {
    this.applier = applier;
    this.strategy = strategy;
    this.meter = meter;
  }

  /** Adds the commands of {@code batch} under consecutive ids from {@code firstId}. */
  public void addCommands(long firstId, CommandBatch batch) {
    lastId = firstId + batch.getCommandCount() - 1;
    applier.addTask(_ -> commands.addBatch(firstId, batch));
  }

  /**
   * Removes the commands up to {@code id}, each of which the applier has queued or never will. It
   * tests the reads that waited for them again, because a verdict may rest on the state that they
   * change.
   */
  public void removeThrough(long id) {
    if (removedId < Math.min(id, lastId)) {
      applier.addTask(state -> commands.removeThrough(id, state));
    }
    removedId = Math.max(removedId, id);
    retestReads();
  }

  /**
   * Answers each of {@code queries} once no command up to {@code throughId} can change its answer.
   * Returns false if it has dropped them instead.
   */
  public boolean offerReads(SelectedQueries queries, long throughId) {
    return startAttempt(
        new Wait(queries, new ConflictTest(commands, throughId, applier.getQueries().getTimer())),
        false);
  }

  private void retestReads() {
    while (!waits.isEmpty() && waits.element().test().getFirstConflictId() <= removedId) {
      Wait wait = waits.remove();
      waitingQueryCount -= wait.queries().batch().getCount();
      startAttempt(wait, true);
    }
  }

  private boolean startAttempt(Wait wait, boolean retest) {
    if (wait.queries().isCompleted()) {
      return true;
    }
    if (!applier.getQueries().acceptsOptionalWork()) {
      return false;
    }
    wait.test().prepareAttempt(removedId);
    applier
        .getQueries()
        .queueTest(wait.queries(), strategy, wait.test(), () -> finishAttempt(wait, retest));
    return true;
  }

  private void finishAttempt(Wait wait, boolean retest) {
    ConflictTest test = wait.test();
    if (!retest) {
      meter.recordTests(test.getTestCount(), test.getConflictCount());
    }
    if (test.getConflictCount() > 0 && waitingQueryCount < MAX_WAITING_QUERY_COUNT) {
      waitingQueryCount += wait.queries().batch().getCount();
      waits.add(wait);
    }
  }
}
