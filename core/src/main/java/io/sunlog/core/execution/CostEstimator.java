package io.sunlog.core.execution;

import io.sunlog.core.execution.machine.KindCost;
import io.sunlog.core.model.log.CommandKinds;
import io.sunlog.core.model.support.Timeouts;
import io.sunlog.core.state.context.ReplicaContext;
import io.sunlog.statemachine.StateMachine;
import java.util.List;

/**
 * Predicts the execution time of a command from the recent ones of its kind. That time is unknown
 * until a command has committed, so a measurement is trusted for only a few further commands, as in
 * TCP's slow start. Every replica keeps it, so that a new leader starts with it.
 */
public final class CostEstimator {
  /** The cost of a command on a host that measures none. */
  private static final long MIN_COMMAND_NANOS = 1000;

  /**
   * Once the covered commands are used up, each executed one covers this many further ones, up to
   * {@link #FAST_GROWTH_LIMIT}.
   */
  private static final int FAST_GROWTH_FACTOR = 12;

  private static final int FAST_GROWTH_LIMIT = 3072;
  private static final int SLOW_GROWTH_FACTOR = 2;
  private static final double DECAY_NANOS = 500.0 * Timeouts.MILLISECOND;

  /** This much of a kind's recent execution time is attributed to pauses and to loading code. */
  private static final long PAUSE_ALLOWANCE_NANOS = 50 * Timeouts.MILLISECOND;

  /** The sums decay exponentially. */
  private static final class Measurement {
    long updateNanos;
    double nanos;
    double commandCount;
    double coveredCount;
    long meanNanos;
  }

  private final ReplicaContext context;
  private final StateMachine emptyMachine;
  private final boolean measured;
  private final Measurement[] measurements = new Measurement[CommandKinds.COUNT];

  /** {@code measured} is false on a host on which commands take no time. */
  public CostEstimator(ReplicaContext context, StateMachine emptyMachine, boolean measured) {
    this.context = context;
    this.emptyMachine = emptyMachine;
    this.measured = measured;
    for (int kind = 0; kind < measurements.length; kind++) {
      measurements[kind] = new Measurement();
      measurements[kind].updateNanos = context.getNowNanos();
    }
  }

  /** Returns the expected execution time of {@code command}. */
  public long estimateNanos(byte[] command) {
    long declaredNanos = emptyMachine.estimateCommandNanos(command);
    int kind = declaredNanos > 0 ? CommandKinds.ESTIMATED : CommandKinds.computeKind(command);
    // The upper bound keeps a sum of the state machine's estimates from overflowing.
    return Math.clamp(
        Math.max(declaredNanos, measurements[kind].meanNanos),
        MIN_COMMAND_NANOS,
        Timeouts.REQUEST_TIMEOUT_NANOS);
  }

  /**
   * Returns whether the state machine's estimate or a measurement covers {@code command}, and uses
   * up that part of the measurement.
   */
  public boolean tryCoverCommand(byte[] command) {
    if (!measured || emptyMachine.estimateCommandNanos(command) > 0) {
      return true;
    }
    Measurement measurement = getCurrentMeasurement(CommandKinds.computeKind(command));
    if (measurement.coveredCount < 1) {
      return false;
    }
    measurement.coveredCount--;
    return true;
  }

  void recordCosts(List<KindCost> costs) {
    for (KindCost cost : costs) {
      Measurement measurement = getCurrentMeasurement(cost.getKind());
      measurement.coveredCount += cost.getSuppressedCount();
      long count = cost.getCommandCount();
      if (count == 0) {
        continue;
      }
      measurement.nanos += cost.getNanos();
      measurement.commandCount += count;
      measurement.meanNanos =
          (long)
              (Math.max(0, measurement.nanos - PAUSE_ALLOWANCE_NANOS) / measurement.commandCount);
      long fastCount =
          measurement.coveredCount < 1
              ? Math.min(count, FAST_GROWTH_LIMIT / FAST_GROWTH_FACTOR)
              : 0;
      measurement.coveredCount +=
          FAST_GROWTH_FACTOR * fastCount + SLOW_GROWTH_FACTOR * (count - fastCount);
    }
  }

  private Measurement getCurrentMeasurement(int kind) {
    Measurement measurement = measurements[kind];
    long elapsedNanos = context.getNowNanos() - measurement.updateNanos;
    if (elapsedNanos > 0) {
      double weight = StrictMath.exp(-elapsedNanos / DECAY_NANOS);
      measurement.updateNanos = context.getNowNanos();
      measurement.nanos *= weight;
      measurement.commandCount *= weight;
      measurement.coveredCount *= weight;
    }
    return measurement;
  }
}
