package io.sunlog.core.state.context;

import io.sunlog.core.model.support.Timeouts;
import java.util.ArrayDeque;

/**
 * The admission rule: a congested queue holds no more work than it has completed within its target
 * latency. By Little's law, admitted work then waits for about that time, whatever the bottleneck.
 * A gateway applies it to its pending requests, and a leader to its uncommitted bytes and to the
 * execution time of its unapplied commands. See journal/admission.md.
 *
 * <p>Without congestion, completions show the demand and not the capacity, so the queue also gets
 * an initial allowance.
 */
public final class WorkLimit {
  /** Congestion ends this long after it was last observed, or work was last held back. */
  private static final long CONGESTION_NANOS = 2000 * Timeouts.MILLISECOND;

  /** A measurement outlasts an election, or a pause of the clients. */
  private static final long RETENTION_NANOS = 10_000 * Timeouts.MILLISECOND;

  private record Sample(long nanos, long completedWork) {}

  private final ReplicaContext context;
  private final long minWork;
  private final ReplicaContext.Stopwatch sinceCongestion;
  private final ReplicaContext.Stopwatch sinceMeasurement;

  /** The samples after {@link #baseSample}, all within the target latency. */
  private final ArrayDeque<Sample> samples = new ArrayDeque<>();

  private Sample baseSample;
  private long measuredWork;

  /** The limit is never below {@code minWork}, from which it can grow again. */
  public WorkLimit(ReplicaContext context, long minWork) {
    this.context = context;
    this.minWork = minWork;
    sinceCongestion = context.createStopwatch();
    sinceMeasurement = context.createStopwatch();
    baseSample = new Sample(context.getNowNanos(), 0);
  }

  public boolean isCongested() {
    return !sinceCongestion.hasElapsed(CONGESTION_NANOS);
  }

  /** Returns the limit, which is at least {@code initialWork} unless the queue is congested. */
  public long getLimit(long initialWork) {
    return Math.max(measuredWork, isCongested() ? minWork : Math.max(minWork, initialWork));
  }

  public void recordCongestion() {
    sinceCongestion.restart();
  }

  /** Prolongs a congestion: the limit keeps admitted work on time, although the excess lasts. */
  public void recordExcessWork() {
    if (isCongested()) {
      sinceCongestion.restart();
    }
  }

  /**
   * Adds a sample. Few completions lower the limit only while half of it is in use.
   *
   * @param completedWork the total since the start
   */
  public void addSample(long completedWork, long pendingWork, long targetLatencyNanos) {
    long nowNanos = context.getNowNanos();
    while (!samples.isEmpty() && nowNanos - samples.getFirst().nanos() >= targetLatencyNanos) {
      baseSample = samples.removeFirst();
    }
    if (samples.isEmpty() || nowNanos - samples.getLast().nanos() > 0) {
      samples.addLast(new Sample(nowNanos, completedWork));
    }
    long recentWork =
        (long)
            ((double) (completedWork - baseSample.completedWork())
                * targetLatencyNanos
                / Math.max(targetLatencyNanos, nowNanos - baseSample.nanos()));
    if (recentWork >= measuredWork
        || (isCongested() && 2 * pendingWork >= measuredWork)
        || sinceMeasurement.hasElapsed(RETENTION_NANOS)) {
      measuredWork = recentWork;
      sinceMeasurement.restart();
    }
  }
}
