package io.sunlog.bench.report;

import io.sunlog.bench.fault.OutageCalculator;
import io.sunlog.bench.topology.Topology;

/**
 * The write latency that a topology's round trips alone impose: from the client's region to the
 * leader, plus from the leader to its w-th nearest replica, itself included.
 */
final class NetworkFloor {
  private NetworkFloor() {}

  /** Returns the floor with the best leader and the smallest permitted replication quorum. */
  static double getBestMillis(Topology topology, String clientRegion) {
    int quorum = OutageCalculator.getToleratedFailureCount(topology.replicas().size()) + 1;
    return topology.getReplicaIds().stream()
        .mapToDouble(leader -> getMillis(topology, clientRegion, leader, quorum))
        .min()
        .orElseThrow();
  }

  static double getMillis(
      Topology topology, String clientRegion, String leader, int replicationQuorum) {
    String leaderRegion = topology.getRegion(leader);
    double[] roundTrips =
        topology.replicas().stream()
            .mapToDouble(
                replica ->
                    replica.id().equals(leader)
                        ? 0
                        : topology.getRttMs(leaderRegion, replica.region()))
            .sorted()
            .toArray();
    return topology.getRttMs(clientRegion, leaderRegion) + roundTrips[replicationQuorum - 1];
  }
}
