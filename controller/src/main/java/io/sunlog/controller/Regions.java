package io.sunlog.controller;

import io.sunlog.core.quorum.Membership;
import java.util.List;

/** Numbers the regions of a membership in order of first appearance. */
final class Regions {
  private final List<String> names;
  private final int[] regionByReplica;

  Regions(Membership membership) {
    names = membership.members().stream().map(Membership.Member::region).distinct().toList();
    regionByReplica =
        membership.members().stream().mapToInt(member -> names.indexOf(member.region())).toArray();
  }

  int getCount() {
    return names.size();
  }

  String getName(int region) {
    return names.get(region);
  }

  int getRegionOf(int replica) {
    return regionByReplica[replica];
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
