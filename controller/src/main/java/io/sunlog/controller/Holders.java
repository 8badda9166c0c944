package io.sunlog.controller;

import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.model.support.ReplicaSets;
import io.sunlog.core.tuning.GrantRequest;
import io.sunlog.core.tuning.Observation;
import java.util.Arrays;

/** The holder of each region's new grants, and each holder's witnesses, for one observation. */
final class Holders {
  /** A grant is replaced if its confirmations take this much longer than the best witnesses'. */
  private static final double MAX_CONFIRMATION_RATIO = 1.25;

  private static final double CONFIRMATION_SLACK_MS = 2;
  private static final double NEARER_HOLDER_RATIO = 0.9;

  private final LatencyModel latencies;
  private final int[] holderByRegion;
  private final int[] witnessesByHolder;

  /** By holder and gateway, the latency of a read that the witnesses confirm. */
  private final double[][] witnessedReadMs;

  /** {@code candidates} is the set of replicas that may hold or confirm a grant. */
  Holders(
      Membership membership,
      Regions regions,
      Observation observation,
      LatencyModel latencies,
      DemandWeights weights,
      int candidates) {
    this.latencies = latencies;
    int count = membership.getReplicaCount();
    var selector = new WitnessSelector(membership, regions);
    witnessesByHolder = new int[count];
    witnessedReadMs = new double[count][count];
    for (int replica = 0; replica < count; replica++) {
      int holder = replica;
      int witnesses =
          selector.chooseWitnesses(
              holder, observation.replicas().get(holder).roundTripMicros(), candidates);
      witnessesByHolder[holder] = witnesses;
      Arrays.setAll(
          witnessedReadMs[holder],
          gateway -> latencies.predictWitnessedRead(gateway, holder, witnesses));
    }
    int holders =
        ReplicaSets.filterMembers(
            candidates, holder -> witnessesByHolder[holder] != ReplicaSets.EMPTY);
    holderByRegion = new int[regions.getCount()];
    int allReplicas = ReplicaSets.ofAll(count);
    Arrays.setAll(
        holderByRegion,
        region ->
            (holders & regions.getReplicas(region)) != ReplicaSets.EMPTY
                ? weights.findFirstBusyGateway(region, holders)
                : findNearestHolder(weights.findBusiestGateway(region, allReplicas), holders));
  }

  /** Returns the member of the set {@code holders} nearest to {@code gateway}, or no replica. */
  private int findNearestHolder(int gateway, int holders) {
    int nearest = Membership.NO_REPLICA;
    double nearestMs = LatencyModel.UNREACHABLE_MS;
    for (int holder = 0; holder < witnessesByHolder.length; holder++) {
      double roundTripMs = latencies.getRoundTrip(gateway, holder);
      // Of similar replicas the lowest index wins, so that jitter does not change the holder.
      if (ReplicaSets.contains(holders, holder) && roundTripMs < NEARER_HOLDER_RATIO * nearestMs) {
        nearest = holder;
        nearestMs = roundTripMs;
      }
    }
    return nearest;
  }

  /**
   * Returns the replica that gets the new grants of {@code region}, or no replica. It is in another
   * region only if none in {@code region} may hold a grant.
   */
  int getHolder(int region) {
    return holderByRegion[region];
  }

  GrantRequest createRequest(int region, long[] scopes) {
    int holder = holderByRegion[region];
    return new GrantRequest(holder, witnessesByHolder[holder], scopes);
  }

  double getWitnessedRead(int gateway, int holder) {
    return witnessedReadMs[holder][gateway];
  }

  /** Returns whether {@code holder} has much nearer witnesses than the set {@code witnesses}. */
  boolean hasNearerWitnesses(int holder, int witnesses) {
    return latencies.predictWitnessedRead(holder, holder, witnesses)
        > MAX_CONFIRMATION_RATIO * witnessedReadMs[holder][holder] + CONFIRMATION_SLACK_MS;
  }
}
