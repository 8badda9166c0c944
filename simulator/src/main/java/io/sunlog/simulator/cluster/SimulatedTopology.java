package io.sunlog.simulator.cluster;

import io.sunlog.core.model.quorum.Membership;
import java.util.ArrayList;
import java.util.List;

/** The replicas, and the round trip between each two of them. */
public record SimulatedTopology(Membership membership, int[][] roundTripMicros) {
  /**
   * Nine replicas in five regions, by index: tokyo-1, tokyo-2, seoul-1, frankfurt-1, frankfurt-2,
   * london-1, london-2, virginia-1, virginia-2.
   */
  public static SimulatedTopology createPaired() {
    return fromRegions(
        List.of("tokyo", "seoul", "frankfurt", "london", "virginia"),
        new int[] {2, 1, 2, 2, 2},
        new int[][] {
          {1, 32, 225, 210, 148},
          {32, 1, 240, 235, 176},
          {225, 240, 1, 20, 92},
          {210, 235, 20, 1, 76},
          {148, 176, 92, 76, 1}
        });
  }

  /** One region, with the replicas local-1, local-2 and so on. */
  public static SimulatedTopology createUniform(int replicaCount, int roundTripMillis) {
    return fromRegions(List.of("local"), new int[] {replicaCount}, new int[][] {{roundTripMillis}});
  }

  /**
   * Names replicas REGION-1, REGION-2 and so on. The diagonal is the round trip within a region.
   */
  public static SimulatedTopology fromRegions(
      List<String> regions, int[] replicaCounts, int[][] roundTripMillis) {
    List<Membership.Member> members = new ArrayList<>();
    List<Integer> regionIndexes = new ArrayList<>();
    for (int region = 0; region < regions.size(); region++) {
      for (int number = 1; number <= replicaCounts[region]; number++) {
        members.add(new Membership.Member(regions.get(region) + "-" + number, regions.get(region)));
        regionIndexes.add(region);
      }
    }
    int[][] micros =
        regionIndexes.stream()
            .map(
                from ->
                    regionIndexes.stream()
                        .mapToInt(to -> 1000 * roundTripMillis[from][to])
                        .toArray())
            .toArray(int[][]::new);
    return new SimulatedTopology(new Membership(members), micros);
  }
}
