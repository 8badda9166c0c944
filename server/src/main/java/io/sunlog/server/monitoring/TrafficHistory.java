package io.sunlog.server.monitoring;

import io.sunlog.core.host.ReplicaStatus;
import io.sunlog.core.message.Message;
import io.sunlog.core.quorum.Membership;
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
 * uses it.
 */
public final class TrafficHistory {
  public static final Duration SAMPLE_INTERVAL = Duration.ofMillis(500);
  private static final int MAX_SAMPLE_COUNT = 600;

  /** A latency is a mean, and null if no such operation was answered. */
  public record RegionTraffic(
      String region,
      double readsPerSecond,
      double writesPerSecond,
      @Nullable Double readMs,
      @Nullable Double writeMs,
      Map<String, Long> readsByStrategy) {}

  /** One interval. {@code regions} omits the regions from which no heartbeat arrived. */
  public record Sample(
      long timeMs, @Nullable String leader, int replicationQuorum, List<RegionTraffic> regions) {}

  private record Interval(Sample sample, Map<String, TrafficTotals> totals) {}

  private final Membership membership;
  private final Message.@Nullable Heartbeat[] previousHeartbeats;
  private final ArrayDeque<Interval> intervals = new ArrayDeque<>();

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
    String leader =
        status.leader() == Membership.NO_REPLICA ? null : membership.getId(status.leader());
    Sample sample =
        new Sample(
            timeMs, leader, status.quorums().replicationQuorum(), describeRegions(totals, 1));
    intervals.addLast(new Interval(sample, totals));
    if (intervals.size() > MAX_SAMPLE_COUNT) {
      intervals.removeFirst();
    }
  }

  /** Returns the samples later than {@code timeMs}, oldest first. */
  public List<Sample> getSamplesAfter(long timeMs) {
    return intervals.stream()
        .map(Interval::sample)
        .filter(sample -> sample.timeMs() > timeMs)
        .toList();
  }

  /** Returns each region's means over the latest {@code window}. */
  public List<RegionTraffic> summarizeTraffic(Duration window) {
    List<Interval> recent =
        intervals.reversed().stream().limit(window.dividedBy(SAMPLE_INTERVAL)).toList();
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
