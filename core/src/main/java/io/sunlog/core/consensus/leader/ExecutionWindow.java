package io.sunlog.core.consensus.leader;

import io.sunlog.core.execution.Applier;
import io.sunlog.core.model.support.Timeouts;
import io.sunlog.core.state.LocalState;
import io.sunlog.core.state.context.ReplicaContext;
import io.sunlog.core.state.peer.PeerTable;

/**
 * Limits a leader's unapplied entries to what it executes in a short time, while execution is the
 * bottleneck. Excess writes then wait as proposals. In the log they would delay every read, and
 * make the replicas lag, so that clients and gateways would move their load from one to another.
 * See journal/overload-goodput.md.
 */
final class ExecutionWindow {
  private static final long SAMPLE_INTERVAL_NANOS = 50 * Timeouts.MILLISECOND;

  /** The time for which a committed entry may wait, well below that which counts as lag. */
  private static final long BACKLOG_DURATION_NANOS = Timeouts.CONTACT_TIMEOUT_NANOS / 3;

  /** The limit ends after this time without a backlog. */
  private static final long RETENTION_NANOS = 1000 * Timeouts.MILLISECOND;

  private static final int MIN_INDEX_COUNT = 4096;

  /** A batch is not split into entries of less than this part of the limit. */
  private static final int MIN_PART_DIVISOR = 4;

  /** From this mean cost, a full queue of proposals outlasts the requests' timeout. */
  private static final long SLOW_COMMAND_NANOS = 20_000;

  /** The weight of the latest sample in {@link #indexesPerNano}. */
  private static final double RATE_SMOOTHING = 0.25;

  private final LocalState local;
  private final Applier applier;
  private final ReplicaContext.Stopwatch sinceSample;
  private final ReplicaContext.Stopwatch sinceBacklog;
  private long sampledAppliedIndex;
  private long sampledCommitIndex;
  private double indexesPerNano;
  private long maxIndexCount = Long.MAX_VALUE;
  private long windowNanos;

  ExecutionWindow(ReplicaContext context, LocalState local, Applier applier) {
    this.local = local;
    this.applier = applier;
    sinceSample = context.startStopwatch();
    sinceBacklog = context.createStopwatch();
    sampledAppliedIndex = applier.getAppliedIndex();
    windowNanos = getCommitNanos() + BACKLOG_DURATION_NANOS;
  }

  boolean isFull() {
    return countUnappliedIndexes()
        >= Math.min(maxIndexCount, applier.getCosts().estimateCommandCount(windowNanos));
  }

  /** Returns the number of commands that the next entry may have, which is at least 1. */
  long countAdmittedCommands() {
    long limit = applier.getCosts().estimateCommandCount(windowNanos);
    return Math.max(limit - countUnappliedIndexes(), Math.ceilDiv(limit, MIN_PART_DIVISOR));
  }

  boolean hasSlowCommands() {
    return applier.getCosts().getMeanNanos() >= SLOW_COMMAND_NANOS;
  }

  void advanceTime() {
    long elapsedNanos = sinceSample.getElapsedNanos();
    if (!sinceSample.restartIfElapsed(SAMPLE_INTERVAL_NANOS)) {
      return;
    }
    long appliedIndex = applier.getAppliedIndex();
    double sampledRate = (double) (appliedIndex - sampledAppliedIndex) / elapsedNanos;
    indexesPerNano += RATE_SMOOTHING * (sampledRate - indexesPerNano);
    if (appliedIndex < sampledCommitIndex) {
      sinceBacklog.restart();
    }
    sampledAppliedIndex = appliedIndex;
    sampledCommitIndex = local.log().getCommitIndex();
    windowNanos = getCommitNanos() + BACKLOG_DURATION_NANOS;
    maxIndexCount =
        sinceBacklog.hasElapsed(RETENTION_NANOS)
            ? Long.MAX_VALUE
            : Math.max(MIN_INDEX_COUNT, (long) (indexesPerNano * windowNanos));
  }

  private long countUnappliedIndexes() {
    return local.log().getLastIndex() - applier.getAppliedIndex();
  }

  private long getCommitNanos() {
    PeerTable peers = local.peers();
    return peers.getLongestRoundTripNanos(
        peers.findNearestPeers(local.log().getQuorums().replicationQuorum() - 1, peers::isHealthy));
  }
}
