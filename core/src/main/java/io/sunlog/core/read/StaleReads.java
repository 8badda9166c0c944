package io.sunlog.core.read;

import io.sunlog.core.model.clock.ReplicaTime;
import io.sunlog.core.model.request.Outcome;
import io.sunlog.core.model.request.QueryBatch;
import io.sunlog.core.model.request.ResultBatch;
import io.sunlog.core.model.request.ResultSink;
import io.sunlog.core.model.support.Timeouts;
import io.sunlog.core.recovery.Recovery;
import io.sunlog.core.state.LocalState;
import io.sunlog.core.state.context.ReplicaContext;
import io.sunlog.core.tuning.ReadStrategy;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the age of this replica's state, for reads that accept an earlier one.
 *
 * <p>The evidence is a read barrier that this replica has executed itself: the state then has every
 * entry that was committed when the barrier started. A barrier has the global scope and no caller
 * time, so neither a regional read nor a lease can answer it. See journal/stale-reads.md.
 */
public final class StaleReads {
  /** The result of {@link #measureStalenessMillis} if the state may be older than the bound. */
  public static final int TOO_STALE = -1;

  /** An idle replica can thus answer when an outage begins. */
  private static final long IDLE_INTERVAL_NANOS = 1000 * Timeouts.MILLISECOND;

  private static final long MIN_INTERVAL_NANOS = 10 * Timeouts.MILLISECOND;

  /** A read asks for another barrier once the last one's start is this part of its bound ago. */
  private static final int REFRESH_DIVISOR = 4;

  private final ReplicaContext context;
  private final LocalState local;
  private final Recovery recovery;
  private final ArrayDeque<Barrier> barriers = new ArrayDeque<>();
  private boolean enabled;

  // These times are on the lease clock, which does not fall behind in a suspension.
  private volatile long lastStartNanos = -IDLE_INTERVAL_NANOS;
  private volatile @Nullable Barrier confirmation;
  private volatile boolean refreshRequested;

  /** Any thread may answer it. */
  private static final class Barrier {
    final long startNanos;
    final QueryBatch batch;
    volatile @Nullable ReadStrategy strategy;

    Barrier(long startNanos) {
      this.startNanos = startNanos;
      QueryBatch.Builder builder = new QueryBatch.Builder();
      builder.addBarrier();
      batch = builder.buildBatch(null, ResultSink.createUnboundedSink(this::acceptResults));
    }

    private void acceptResults(ResultBatch results) {
      if (results.getOutcome(0) instanceof Outcome.Answered answer) {
        strategy = answer.strategy();
      }
    }
  }

  StaleReads(ReplicaContext context, LocalState local, Recovery recovery) {
    this.context = context;
    this.local = local;
    this.recovery = recovery;
  }

  /** Starts the barriers. Without them, no read can be stale. */
  public void enableBarriers() {
    enabled = true;
  }

  /**
   * Returns an upper bound on the age of the state, or {@link #TOO_STALE} if that exceeds {@code
   * maxMillis}. Any thread may call it.
   *
   * @param now a time after the read has arrived
   */
  public int measureStalenessMillis(int maxMillis, ReplicaTime now) {
    Barrier latest = confirmation;
    if (now.leaseNanos() - lastStartNanos > maxMillis * Timeouts.MILLISECOND / REFRESH_DIVISOR) {
      refreshRequested = true;
    }
    if (latest == null) {
      return TOO_STALE;
    }
    long ageMillis =
        Math.ceilDiv(
            Math.max(0, now.leaseNanos() - latest.startNanos),
            Timeouts.MILLISECOND * ReplicaTime.MIN_RATE_PERCENT / 100);
    return ageMillis <= maxMillis ? (int) ageMillis : TOO_STALE;
  }

  /** Returns the rule that served the last barrier, or null if the replica must catch up. */
  @Nullable ReadStrategy findConfirmingStrategy() {
    Barrier latest = confirmation;
    return latest == null || !recovery.isVoter() ? null : latest.strategy;
  }

  /** Collects the answered barriers, and returns a new one if that is due. */
  @Nullable QueryBatch advanceBarriers() {
    long nowNanos = context.getTime().leaseNanos();
    if (!recovery.isVoter()) {
      confirmation = null;
      dropBarriers(Long.MAX_VALUE);
      return null;
    }
    long lastObsoleteNanos = nowNanos - Timeouts.REQUEST_TIMEOUT_NANOS;
    for (Barrier barrier : barriers) {
      if (barrier.strategy != null) {
        confirmation = barrier;
        lastObsoleteNanos = Math.max(lastObsoleteNanos, barrier.startNanos);
      }
    }
    dropBarriers(lastObsoleteNanos);
    if (!enabled
        || !local.terms().hasRecentLeaderMessage()
        || nowNanos - lastStartNanos
            < (refreshRequested ? MIN_INTERVAL_NANOS : IDLE_INTERVAL_NANOS)) {
      return null;
    }
    refreshRequested = false;
    lastStartNanos = nowNanos;
    barriers.addLast(new Barrier(nowNanos));
    return barriers.getLast().batch;
  }

  /** An outcome releases a barrier from the waits of the {@link ReadExecutor}. */
  private void dropBarriers(long lastStartedNanos) {
    while (!barriers.isEmpty() && barriers.getFirst().startNanos <= lastStartedNanos) {
      barriers
          .removeFirst()
          .batch
          .getResults()
          .completeRemaining(new Outcome.Unknown(Outcome.Reason.TIMEOUT));
    }
  }
}
