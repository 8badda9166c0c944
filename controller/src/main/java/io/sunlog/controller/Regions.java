package io.sunlog.controller;

import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.model.support.ReplicaSets;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Numbers the regions of a membership in order of first appearance. */
final class Regions {
  static final int NO_REGION = -1;

  private final List<String> names;
  private final int[][] replicasByRegion;
  private final int[] regionByReplica;

  Regions(Membership membership) {
    names = membership.members().stream().map(Membership.Member::region).distinct().toList();
    regionByReplica =
        membership.members().stream().mapToInt(member -> names.indexOf(member.region())).toArray();
    replicasByRegion = new int[names.size()][];
    Arrays.setAll(
        replicasByRegion,
        region ->
            IntStream.range(0, regionByReplica.length)
                .filter(replica -> regionByReplica[replica] == region)
                .toArray());
  }

  int getCount() {
    return names.size();
  }

  String getName(int region) {
    return names.get(region);
  }

  int findRegion(String name) {
    return names.indexOf(name);
  }

  int getRegionOf(int replica) {
    return regionByReplica[replica];
  }

  /** Returns the set of replicas in {@code region}. */
  int getReplicas(int region) {
    return Arrays.stream(replicasByRegion[region]).map(ReplicaSets::of).sum();
  }

  double countReads(ScopeRecord scope, int region) {
    double count = 0;
    for (int replica : replicasByRegion[region]) {
      count += scope.getReadCount(replica);
    }
    return count;
  }

  /** Returns the region's weighted mean of the values, or their plain mean if it has no weight. */
  double computeMean(int region, double[] valueByReplica, double[] weightByReplica) {
    double sum = 0;
    double totalWeight = 0;
    for (int replica : replicasByRegion[region]) {
      double weight = Math.max(1e-9, weightByReplica[replica]);
      sum += weight * valueByReplica[replica];
      totalWeight += weight;
    }
    return sum / totalWeight;
  }

  /** Returns each region's sum of {@code valueByReplica}. */
  double[] sumByRegion(double[] valueByReplica) {
    double[] sums = new double[names.size()];
    for (int replica = 0; replica < valueByReplica.length; replica++) {
      sums[regionByReplica[replica]] += valueByReplica[replica];
    }
    return sums;
  }
}
