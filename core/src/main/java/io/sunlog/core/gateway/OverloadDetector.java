package io.sunlog.core.gateway;

import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.model.support.ReplicaSets;
import io.sunlog.core.model.support.Timeouts;
import io.sunlog.core.state.LocalState;
import io.sunlog.core.state.context.ReplicaContext;
import io.sunlog.core.state.context.WorkLimit;
import io.sunlog.core.state.peer.PeerView;
import org.jspecify.annotations.Nullable;

/**
 * Applies the {@link WorkLimit} to a gateway's pending requests, once their queue wastes work or
 * soon will: callers have left before their answers, writes time out, or answers are late while a
 * long queue does not shrink. An election or a pause gives no answers, and its backlog then
 * shrinks, so it sheds nothing.
 */
final class OverloadDetector {
  /** The queueing delay of an overloaded gateway, beyond two round trips to its farthest peer. */
  private static final long QUEUEING_ALLOWANCE_NANOS = 150 * Timeouts.MILLISECOND;

  /** The least queueing delay, beyond 1.5 times a write's latency, whatever callers' deadlines. */
  private static final long MIN_QUEUEING_ALLOWANCE_NANOS = 40 * Timeouts.MILLISECOND;

  /** The growth of a lowered target latency in each sample. */
  private static final long TARGET_INCREMENT_NANOS = 5 * Timeouts.MILLISECOND;

  /** Work counts as wasted if callers have left before over this part of the outcomes. */
  private static final int ABANDONED_DIVISOR = 16;

  /** The same in a stall, as a part of the pending requests that leaves in each sample. */
  private static final int STALL_ABANDONED_DIVISOR = 8;

  /** Fewer abandoned requests in a sample start no overload. */
  private static final int MIN_ABANDONED_COUNT = 16;

  /** The least time over which late answers show an overload. */
  private static final long MIN_LATE_NANOS = 300 * Timeouts.MILLISECOND;

  /** A growing queue is an overload once it would last this long. */
  private static final long MAX_QUEUE_NANOS = 2000 * Timeouts.MILLISECOND;

  /**
   * While the demand rises, the answers show an earlier and lower demand, not the capacity. A
   * request must therefore have waited for this long too.
   */
  private static final long MIN_OVERLOAD_AGE_NANOS = MAX_QUEUE_NANOS / 2;

  /** Fewer requests may be late because of one slow link or disk, which refusals would hide. */
  private static final int MIN_OVERLOAD_COUNT = 1024;

  /** On slow links, all gateways' minimums together must commit within the request timeout. */
  private static final long MIN_WORK = 32 << 10;

  private static final long OUTAGE_WORK = AdmissionGate.computeWork(MIN_OVERLOAD_COUNT, MIN_WORK);

  /** Keeps the target below the request timeout, as a queue at the disks raises their time. */
  private static final long MAX_SYNC_NANOS = Timeouts.DISK_STALL_TIMEOUT_NANOS;

  /** Until then a refusal says overloaded, as an overload may have caused the election. */
  private static final long MAX_FAILOVER_NANOS = 1000 * Timeouts.MILLISECOND;

  private record Sample(long nanos, long completedWork, long pendingWork) {}

  private final ReplicaContext context;
  private final LocalState local;
  private final GatewayIntake intake;
  private final AdmissionGate gate;
  private final WorkLimit limit;
  private final ReplicaContext.Stopwatch sinceLeaderReachable;
  private final ReplicaContext.Stopwatch sinceUsefulSample;
  private final ReplicaContext.Stopwatch sinceTermChange;
  private long observedTerm;
  private long targetLatencyNanos;

  /** By how much abandoned requests have lowered {@link #targetLatencyNanos}. */
  private long reductionNanos;

  private long completedWork;
  private long observedRefusedCount;

  // These describe the answers since the last sample.
  private long answeredReadWork;
  private long answeredWriteWork;
  private long maxLatencyNanos;

  /** The sample since which the oldest batch has been late, or null. */
  private @Nullable Sample firstLate;

  OverloadDetector(ReplicaContext context, LocalState local, GatewayIntake intake) {
    this.context = context;
    this.local = local;
    this.intake = intake;
    gate = intake.gate;
    limit = new WorkLimit(context, MIN_WORK);
    sinceLeaderReachable = context.startStopwatch();
    sinceUsefulSample = context.startStopwatch();
    sinceTermChange = context.createStopwatch();
    observedTerm = local.terms().getTerm();
  }

  boolean isOverloaded() {
    return limit.isCongested();
  }

  void recordAnswers(boolean writes, long work, long latencyNanos) {
    answeredWriteWork += writes ? work : 0;
    answeredReadWork += writes ? 0 : work;
    maxLatencyNanos = Math.max(maxLatencyNanos, Math.max(1, latencyNanos));
  }

  /**
   * The write's bytes may still be queued on a link, and its retries would keep that queue full.
   */
  void recordWriteTimeout() {
    limit.recordCongestion();
  }

  /** Ends a scan interval. */
  void sampleLoad(long oldestAgeNanos, boolean leaderReachable) {
    completedWork += computeTurnover();
    Sample sample = new Sample(context.getNowNanos(), completedWork, gate.getPendingWork());
    updateTargetLatency(oldestAgeNanos);
    if (isFailingOver()
        || !leaderReachable
        || isOverloaded()
        || oldestAgeNanos <= targetLatencyNanos) {
      firstLate = null;
    } else if (maxLatencyNanos > targetLatencyNanos) {
      detectGrowingQueue(sample, oldestAgeNanos);
    }
    long refusedCount = intake.loadMeter.getRefusedCount();
    if (!isOutage() && refusedCount != observedRefusedCount) {
      limit.recordExcessWork();
    }
    // A stall shows no capacity, so it keeps the earlier limit.
    limit.addSample(
        completedWork,
        leaderReachable && maxLatencyNanos > 0 ? sample.pendingWork() : 0,
        targetLatencyNanos);
    gate.renewReserve(leaderReachable);
    observedRefusedCount = refusedCount;
    answeredReadWork = 0;
    answeredWriteWork = 0;
    maxLatencyNanos = 0;
  }

  /** Sets the limit. Once requests time out for lack of a leader, clients should go elsewhere. */
  void publishLimit(boolean leaderReachable) {
    if (leaderReachable) {
      sinceLeaderReachable.restart();
    }
    gate.setMaxWork(
        isOutage() ? OUTAGE_WORK : limit.getLimit(Long.MAX_VALUE),
        sinceLeaderReachable.hasElapsed(MAX_FAILOVER_NANOS));
  }

  /**
   * A new leader's first answers are those to the previous term's entries, and the next follow up
   * to two round trips later. Their rate is not the capacity.
   */
  private boolean isFailingOver() {
    if (observedTerm != local.terms().getTerm()) {
      observedTerm = local.terms().getTerm();
      sinceTermChange.restart();
    }
    return !sinceTermChange.hasElapsed(MAX_FAILOVER_NANOS);
  }

  private boolean isOutage() {
    return sinceLeaderReachable.hasElapsed(Timeouts.REQUEST_TIMEOUT_NANOS);
  }

  /**
   * Returns the work by which the queue has turned over. Only the kind that holds most of it shows
   * that: answers to timely reads do not shorten a queue of writes.
   */
  private long computeTurnover() {
    if (gate.getPendingCount() == 0) {
      return answeredReadWork + answeredWriteWork;
    }
    double writeShare = gate.getWriteShare();
    return (long)
        (writeShare > 0.5 ? answeredWriteWork / writeShare : answeredReadWork / (1 - writeShare));
  }

  /**
   * Keeps the target below the callers' deadlines, by additive increase and multiplicative
   * decrease. A target below the latency of an empty queue would lower the limit to its minimum.
   */
  private void updateTargetLatency(long oldestAgeNanos) {
    PeerView peers = local.peers();
    int quorum = local.log().getQuorums().replicationQuorum();
    int syncMicros = local.disk().getSyncMicros();
    long syncNanos =
        Math.min(1000L * peers.computeQuorumSyncMicros(quorum, syncMicros), MAX_SYNC_NANOS);
    long maxTargetNanos =
        2 * peers.getLongestRoundTripNanos(context.getPeerSet())
            + 2 * syncNanos
            + QUEUEING_ALLOWANCE_NANOS;
    int leader = local.terms().getLeader();
    long minTargetNanos = maxTargetNanos;
    if (leader != Membership.NO_REPLICA) {
      long writeNanos =
          peers.getLongestRoundTripNanos(ReplicaSets.of(leader))
              + peers.computeQuorumRoundTripNanos(leader, quorum)
              + 2 * syncNanos;
      minTargetNanos = Math.min(maxTargetNanos, writeNanos * 3 / 2 + MIN_QUEUEING_ALLOWANCE_NANOS);
    }
    GatewayIntake.Deliveries deliveries = intake.takeDeliveries();
    long abandonedCount = deliveries.abandonedCount();
    if (maxLatencyNanos == 0) {
      // The retries of these callers would flood the end of the stall.
      if (oldestAgeNanos > minTargetNanos / 2
          && abandonedCount
              > Math.max(MIN_ABANDONED_COUNT, gate.getPendingCount() / STALL_ABANDONED_DIVISOR)) {
        limit.recordCongestion();
      }
    } else if (abandonedCount * ABANDONED_DIVISOR > deliveries.count()
        // Without a queue, the callers have a deadline that no limit could meet.
        && maxLatencyNanos > minTargetNanos) {
      reductionNanos +=
          Math.max(0, targetLatencyNanos - maxLatencyNanos)
              + Math.min(targetLatencyNanos, maxLatencyNanos) / 4;
      if (abandonedCount > MIN_ABANDONED_COUNT
          && (2 * abandonedCount > deliveries.count()
              || sinceUsefulSample.hasElapsed(MIN_LATE_NANOS))) {
        limit.recordCongestion();
      }
    } else {
      reductionNanos -= TARGET_INCREMENT_NANOS;
      sinceUsefulSample.restart();
    }
    reductionNanos = Math.clamp(reductionNanos, 0, maxTargetNanos - minTargetNanos);
    targetLatencyNanos = maxTargetNanos - reductionNanos;
  }

  private void detectGrowingQueue(Sample sample, long oldestAgeNanos) {
    Sample start = firstLate;
    if (start != null && sample.nanos() - start.nanos() < MIN_LATE_NANOS) {
      return;
    }
    firstLate = sample;
    if (start != null && sample.pendingWork() >= start.pendingWork()) {
      double workPerNano =
          (double) (sample.completedWork() - start.completedWork())
              / (sample.nanos() - start.nanos());
      if (sample.pendingWork() > workPerNano * MAX_QUEUE_NANOS) {
        firstLate = start;
        if (oldestAgeNanos > MIN_OVERLOAD_AGE_NANOS
            && gate.getPendingCount() >= MIN_OVERLOAD_COUNT) {
          limit.recordCongestion();
        }
      }
    }
  }
}
