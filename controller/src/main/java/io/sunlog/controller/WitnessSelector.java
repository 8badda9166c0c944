package io.sunlog.controller;

import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.model.support.ReplicaSets;
import java.util.Arrays;

/** Chooses the replicas that confirm a holder's grants. */
public final class WitnessSelector {
  private final Membership membership;
  private final Regions regions;

  public WitnessSelector(Membership membership) {
    this(membership, new Regions(membership));
  }

  WitnessSelector(Membership membership, Regions regions) {
    this.membership = membership;
    this.regions = regions;
  }

  /**
   * Returns the set of {@code holder} and its {@code f} nearest members of the set {@code
   * candidates}, or the empty set if too few are reachable.
   *
   * <p>One of them is in another region, because writes to a grant's scopes stop while all its
   * witnesses are down. Within a region the lowest index wins, so that jitter does not spread a
   * holder's grants, and with them its probes, over more peers.
   *
   * @param roundTripMicros the holder's round trip to each replica, negative if it is unreachable
   */
  public int chooseWitnesses(int holder, int[] roundTripMicros, int candidates) {
    int remaining =
        ReplicaSets.filterMembers(
            candidates & ~ReplicaSets.of(holder),
            peer -> peer < roundTripMicros.length && roundTripMicros[peer] >= 0);
    int[] regionMicros = new int[regions.getCount()];
    Arrays.fill(regionMicros, Integer.MAX_VALUE);
    for (int peer = 0; peer < membership.getReplicaCount(); peer++) {
      if (ReplicaSets.contains(remaining, peer)) {
        int region = regions.getRegionOf(peer);
        regionMicros[region] = Math.min(regionMicros[region], roundTripMicros[peer]);
      }
    }
    int ownRegion = regions.getReplicas(regions.getRegionOf(holder));
    int witnesses = ReplicaSets.of(holder);
    for (int missing = membership.getToleratedFailures(); missing > 0; missing--) {
      if (missing == 1 && (witnesses & ~ownRegion) == 0 && regions.getCount() > 1) {
        remaining &= ~ownRegion;
      }
      if (remaining == ReplicaSets.EMPTY) {
        return ReplicaSets.EMPTY;
      }
      int nearest = ReplicaSets.of(findNearest(remaining, regionMicros));
      witnesses |= nearest;
      remaining &= ~nearest;
    }
    return witnesses;
  }

  private int findNearest(int replicas, int[] regionMicros) {
    int nearest = Integer.numberOfTrailingZeros(replicas);
    for (int peer = nearest + 1; peer < membership.getReplicaCount(); peer++) {
      if (ReplicaSets.contains(replicas, peer)
          && regionMicros[regions.getRegionOf(peer)] < regionMicros[regions.getRegionOf(nearest)]) {
        nearest = peer;
      }
    }
    return nearest;
  }
}
