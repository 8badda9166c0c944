package io.sunlog.server.monitoring;

import io.sunlog.api.v1.RequestRates;
import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.state.ReplicaStatus;
import io.sunlog.node.loop.ProtocolClock;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The last five minutes of every region's demand and latency. It reads the counters that all
 * replicas' heartbeats carry, so it sends nothing and needs no leader. Only the monitoring thread
 * uses it, except for {@link #getRequestRates}.
 */
public final class TrafficHistory {
  public static final Duration SAMPLE_INTERVAL = Duration.ofMillis(500);
  private static final int MAX_SAMPLE_COUNT = 600;
  private static final Duration CURRENT_WINDOW = Duration.ofMillis(1500);

  /**
   * {@code readsPerSecond} and {@code writesPerSecond} count arrivals. A latency is a mean, and
   * null if no such operation was answered.
   */
  public record RegionTraffic(
      String region,
      double readsPerSecond,
      double writesPerSecond,
      double completedReadsPerSecond,
      double completedWritesPerSecond,
      double failedPerSecond,
      @Nullable Double readMs,
      @Nullable Double writeMs,
      Map<String, Long> readsByStrategy) {}

  /**
   * One interval. {@code regions} omits the regions from which no heartbeat arrived. It is {@code
   * stale} if this replica was cut off or stalled.
   */
  public record Sample(
      long timeMs,
      boolean stale,
      @Nullable String leader,
      int replicationQuorum,
      List<RegionTraffic> regions) {}

  private record Interval(Sample sample, Map<String, TrafficTotals> totals) {}

  private final Membership membership;
  private final Message.@Nullable Heartbeat[] previousHeartbeats;
  private final ArrayDeque<Interval> intervals = new ArrayDeque<>();
  private volatile RequestRates requestRates = RequestRates.getDefaultInstance();

  public TrafficHistory(Membership membership) {
    this.membership = membership;
    previousHeartbeats = new Message.Heartbeat[membership.getReplicaCount()];
  }

  /** Adds the interval that ends at {@code timeMs}, which must not decrease between calls. */
  public void recordStatus(ReplicaStatus status, long timeMs) {
    Map<String, TrafficTotals> totals = new LinkedHashMap<>();
    for (int replica = 0; replica < previousHeartbeats.length; replica++) {
      Message.Heartbeat heartbeat = status.peers().get(replica).getRecentHeartbeat();
      Message.Heartbeat previous = previousHeartbeats[replica];
      previousHeartbeats[replica] = heartbeat;
      TrafficTotals change =
          heartbeat == null || previous == null
              ? null
              : TrafficTotals.subtractHeartbeats(heartbeat, previous);
      if (change != null) {
        totals.merge(membership.getRegion(replica), change, TrafficTotals::addTotals);
      }
    }
    Diagnosis diagnosis = Diagnosis.diagnoseCluster(membership, status, ProtocolClock.readNanos());
    String leader =
        diagnosis.leader() == Membership.NO_REPLICA ? null : membership.getId(diagnosis.leader());
    Sample sample =
        new Sample(
            timeMs,
            !diagnosis.state().hasCurrentView(),
            leader,
            status.quorums().replicationQuorum(),
            describeRegions(totals, 1));
    intervals.addLast(new Interval(sample, totals));
    if (intervals.size() > MAX_SAMPLE_COUNT) {
      intervals.removeFirst();
    }
    List<RegionTraffic> regions = summarizeTraffic();
    requestRates =
        RequestRates.newBuilder()
            .setCompletedPerSecond(
                regions.stream()
                    .mapToDouble(
                        region ->
                            region.completedReadsPerSecond() + region.completedWritesPerSecond())
                    .sum())
            .setFailedPerSecond(regions.stream().mapToDouble(RegionTraffic::failedPerSecond).sum())
            .build();
  }

  /** Returns the sums of {@link #summarizeTraffic}. Any thread may call it. */
  RequestRates getRequestRates() {
    return requestRates;
  }

  /** Returns the samples later than {@code timeMs}, oldest first. */
  public List<Sample> getSamplesAfter(long timeMs) {
    return intervals.stream()
        .map(Interval::sample)
        .filter(sample -> sample.timeMs() > timeMs)
        .toList();
  }

  /** Returns each region's means over the last 1.5 s. */
  public List<RegionTraffic> summarizeTraffic() {
    List<Interval> recent =
        intervals.reversed().stream().limit(CURRENT_WINDOW.dividedBy(SAMPLE_INTERVAL)).toList();
    Map<String, TrafficTotals> totals = new LinkedHashMap<>();
    for (Interval interval : recent) {
      interval
          .totals()
          .forEach((region, change) -> totals.merge(region, change, TrafficTotals::addTotals));
    }
    return describeRegions(totals, recent.size());
  }

  private static List<RegionTraffic> describeRegions(
      Map<String, TrafficTotals> totals, int intervalCount) {
    List<RegionTraffic> regions = new ArrayList<>();
    totals.forEach((region, total) -> regions.add(total.describeRegion(region, intervalCount)));
    return regions;
  }
}
