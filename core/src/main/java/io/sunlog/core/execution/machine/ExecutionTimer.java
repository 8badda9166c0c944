package io.sunlog.core.execution.machine;

import io.sunlog.core.execution.session.SessionTable;
import io.sunlog.core.model.log.AppliedEntry;
import io.sunlog.core.model.log.CommandKinds;
import io.sunlog.core.model.support.Timeouts;
import java.lang.invoke.ConstantBootstraps;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Measures the time and the progress of execution. No result may depend on it. */
public final class ExecutionTimer {
  /** Well below the silence after which followers suspect their leader. */
  private static final long SLICE_NANOS = 20 * Timeouts.MILLISECOND;

  /** This many short commands share a reading of the clock, which takes 30 ns. */
  private static final int MAX_UNTIMED_COUNT = 16;

  /** A release store, unlike a volatile one, does not wait for the thread's earlier stores. */
  private static final VarHandle PUBLISHED_COMMAND_COUNT =
      ConstantBootstraps.fieldVarHandle(
          MethodHandles.lookup(),
          "publishedCommandCount",
          VarHandle.class,
          ExecutionTimer.class,
          long.class);

  private final @Nullable LongSupplier clock;
  private long commandCount;
  private volatile long publishedCommandCount;
  private volatile long queryNanos;
  private boolean sliced;
  private long startNanos;

  /** When the last timed command ended, or its group began. */
  private long commandStartNanos;

  /** The short commands since {@link #commandStartNanos}. */
  private int untimedCount;

  private final @Nullable KindCost[] costsByKind = new KindCost[CommandKinds.COUNT];
  private final List<KindCost> costs = new ArrayList<>();

  /** {@code clock} is that of {@link BatchExecutor#getClock}. */
  public ExecutionTimer(@Nullable LongSupplier clock) {
    this.clock = clock;
  }

  public boolean hasClock() {
    return clock != null;
  }

  /** Any thread may call it. */
  public long readNanos() {
    return clock == null ? 0 : clock.getAsLong();
  }

  /** Returns the number of executed commands and queries. Any thread may call it. */
  public long getCommandCount() {
    return publishedCommandCount;
  }

  /** Returns the time that the executing thread has spent on queries. Any thread may call it. */
  public long getQueryNanos() {
    return queryNanos;
  }

  /** Starts a run of the executing thread, which has a time limit only if it is {@code sliced}. */
  public void startRun(boolean sliced) {
    this.sliced = sliced;
    startNanos = readNanos();
  }

  /**
   * Returns the costs of the commands since the last call. Only the executing thread may call it.
   */
  public List<KindCost> takeCosts() {
    List<KindCost> taken = List.copyOf(costs);
    taken.forEach(cost -> costsByKind[cost.getKind()] = null);
    costs.clear();
    return taken;
  }

  void startCommands() {
    commandStartNanos = readNanos();
  }

  /** As {@link #isSliceOver}, at the time of the last reading for a command. */
  boolean hasCommandEndedSlice() {
    return sliced && commandStartNanos - startNanos >= SLICE_NANOS;
  }

  boolean isSliceOver() {
    return sliced && readNanos() - startNanos >= SLICE_NANOS;
  }

  @SuppressWarnings("NonAtomicVolatileUpdate") // Only the executing thread writes it.
  void recordQuery(long durationNanos) {
    queryNanos += durationNanos;
    PUBLISHED_COMMAND_COUNT.setRelease(this, ++commandCount);
  }

  /** Precedes a command for which the state machine estimates {@code estimateNanos}, or 0. */
  void startCommand(long estimateNanos) {
    if (!isShort(estimateNanos)) {
      finishCommands();
    }
  }

  void recordCommand(byte[] command, long estimateNanos, SessionTable.Execution execution) {
    PUBLISHED_COMMAND_COUNT.setRelease(this, ++commandCount);
    if (clock == null) {
      return;
    }
    KindCost cost =
        getCost(estimateNanos > 0 ? CommandKinds.ESTIMATED : CommandKinds.computeKind(command));
    boolean executed = execution.disposition() == AppliedEntry.Disposition.EXECUTED;
    if (executed) {
      cost.addCommand(execution.result().length);
    } else {
      cost.addSuppressedCommand();
    }
    if (!executed) {
      finishCommands();
      commandStartNanos = readNanos();
    } else if (!isShort(estimateNanos)) {
      addElapsedTime(cost);
    } else if (++untimedCount == MAX_UNTIMED_COUNT) {
      finishCommands();
    }
  }

  /** Measures the last short commands. */
  void finishCommands() {
    if (untimedCount > 0) {
      untimedCount = 0;
      addElapsedTime(getCost(CommandKinds.ESTIMATED));
    }
  }

  /** The untimed commands may extend a slice by 1%. */
  private static boolean isShort(long estimateNanos) {
    return estimateNanos > 0 && estimateNanos <= SLICE_NANOS / 100 / MAX_UNTIMED_COUNT;
  }

  private void addElapsedTime(KindCost cost) {
    long endNanos = readNanos();
    cost.addNanos(endNanos - commandStartNanos);
    commandStartNanos = endNanos;
  }

  private KindCost getCost(int kind) {
    KindCost cost = costsByKind[kind];
    if (cost == null) {
      cost = new KindCost(kind);
      costsByKind[kind] = cost;
      costs.add(cost);
    }
    return cost;
  }
}
