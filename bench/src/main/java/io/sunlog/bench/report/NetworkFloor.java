package io.sunlog.bench.report;

import io.sunlog.bench.fault.OutageCalculator;
import io.sunlog.bench.topology.Topology;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalDouble;

/**
 * The write latency that a topology's round trips alone impose: from the client's region to the
 * leader, plus from the leader to its w-th nearest replica, itself included.
 */
public final class NetworkFloor {
  private NetworkFloor() {}

  /** Returns the floor with the best leader and the smallest permitted replication quorum. */
  static double getBestMillis(Topology topology, String clientRegion) {
    return findBestMillis(topology, clientRegion, List.of()).orElseThrow();
  }

  /** As {@link #getBestMillis} without {@code failedIds}; empty if no quorum remains. */
  static OptionalDouble findBestMillis(
      Topology topology, String clientRegion, List<String> failedIds) {
    int quorum = OutageCalculator.getToleratedFailureCount(topology.replicas().size()) + 1;
    List<String> voters =
        topology.getReplicaIds().stream().filter(id -> !failedIds.contains(id)).toList();
    return voters.size() < quorum
        ? OptionalDouble.empty()
        : voters.stream()
            .mapToDouble(leader -> getMillis(topology, clientRegion, leader, quorum, voters))
            .min();
  }

  /** Returns the lowest floor that any one leader gives the slowest of {@code clientRegions}. */
  static double getSharedMillis(Topology topology, List<String> clientRegions) {
    int quorum = OutageCalculator.getToleratedFailureCount(topology.replicas().size()) + 1;
    return topology.getReplicaIds().stream()
        .mapToDouble(
            leader ->
                clientRegions.stream()
                    .mapToDouble(region -> getConditionalMillis(topology, region, leader, quorum))
                    .max()
                    .orElseThrow())
        .min()
        .orElseThrow();
  }

  /** With {@code w = 3}, a gateway beyond the leader's nearest follower makes the third copy. */
  private static double getConditionalMillis(
      Topology topology, String clientRegion, String leader, int replicationQuorum) {
    double roundTripMs = topology.getRttMs(clientRegion, topology.getRegion(leader));
    double twoCopiesMs = getMillis(topology, clientRegion, leader, Math.min(2, replicationQuorum));
    return replicationQuorum == 3 && roundTripMs > twoCopiesMs - roundTripMs
        ? twoCopiesMs
        : getMillis(topology, clientRegion, leader, replicationQuorum);
  }

  /** Returns the leader that gives the slowest of {@code clientRegions} the lowest floor. */
  public static String findBestLeader(
      Topology topology, List<String> clientRegions, int replicationQuorum) {
    return topology.getReplicaIds().stream()
        .min(
            Comparator.comparingDouble(
                leader -> getSlowestMillis(topology, clientRegions, leader, replicationQuorum)))
        .orElseThrow();
  }

  private static double getSlowestMillis(
      Topology topology, List<String> clientRegions, String leader, int replicationQuorum) {
    return clientRegions.stream()
        .mapToDouble(region -> getMillis(topology, region, leader, replicationQuorum))
        .max()
        .orElseThrow();
  }

  static double getMillis(
      Topology topology, String clientRegion, String leader, int replicationQuorum) {
    return getMillis(topology, clientRegion, leader, replicationQuorum, topology.getReplicaIds());
  }

  private static double getMillis(
      Topology topology,
      String clientRegion,
      String leader,
      int replicationQuorum,
      List<String> voters) {
    String leaderRegion = topology.getRegion(leader);
    double[] roundTrips =
        voters.stream()
            .mapToDouble(
                id ->
                    id.equals(leader) ? 0 : topology.getRttMs(leaderRegion, topology.getRegion(id)))
            .sorted()
            .toArray();
    return topology.getRttMs(clientRegion, leaderRegion) + roundTrips[replicationQuorum - 1];
  }
}
