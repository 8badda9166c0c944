package io.sunlog.simulator.testbed;

import io.sunlog.core.model.quorum.Membership;
import java.util.Arrays;

/**
 * The summed weighted latency of every leader, replication quorum and holder of each group, found
 * by exhaustive search. Each gateway always has its best read strategy.
 */
final class PlanCosts {
  private final Membership membership;

  /** By leader, quorum, group and holder. The last holder stands for no grant. */
  private final double[][][][] costs;

  PlanCosts(Scenario scenario) {
    membership = scenario.membership();
    int count = scenario.getReplicaCount();
    costs = new double[count][count + 1][scenario.getGroupCount()][count + 1];
  }

  /**
   * Unless the set {@code overlappingSales} is empty, every operation is charged the write latency
   * of the slowest of them.
   */
  PlanCosts addStep(Conditions conditions, int overlappingSales) {
    for (int leader = 0; leader < costs.length; leader++) {
      for (int quorum = membership.getMinReplicationQuorum();
          quorum <= membership.getMaxReplicationQuorum();
          quorum++) {
        if (overlappingSales == 0) {
          addPlan(conditions, leader, quorum);
        } else {
          double cost =
              conditions.getTotalWeight()
                  * conditions.getSlowestSaleMs(overlappingSales, leader, quorum);
          double[] byHolder = costs[leader][quorum][0];
          Arrays.setAll(byHolder, holder -> byHolder[holder] + cost);
        }
      }
    }
    return this;
  }

  void addCosts(PlanCosts other, int factor) {
    for (int leader = 0; leader < costs.length; leader++) {
      for (int quorum = 0; quorum < costs[leader].length; quorum++) {
        for (int group = 0; group < costs[leader][quorum].length; group++) {
          double[] sums = costs[leader][quorum][group];
          double[] added = other.costs[leader][quorum][group];
          Arrays.setAll(sums, holder -> sums[holder] + factor * added[holder]);
        }
      }
    }
  }

  /** Returns the cost of this leader and quorum with their best grants. */
  double getCost(int leader, int quorum) {
    double sum = 0;
    for (double[] byHolder : costs[leader][quorum]) {
      sum += Arrays.stream(byHolder).min().orElseThrow();
    }
    return sum;
  }

  double findLowestCost() {
    double lowest = Double.MAX_VALUE;
    for (int leader = 0; leader < costs.length; leader++) {
      for (int quorum = membership.getMinReplicationQuorum();
          quorum <= membership.getMaxReplicationQuorum();
          quorum++) {
        lowest = Math.min(lowest, getCost(leader, quorum));
      }
    }
    return lowest;
  }

  private void addPlan(Conditions conditions, int leader, int quorum) {
    int count = costs.length;
    for (int group = 0; group < costs[leader][quorum].length; group++) {
      for (int slot = 0; slot <= count; slot++) {
        int holder = slot == count ? Membership.NO_REPLICA : slot;
        double regionalShare = conditions.getRegionalShare(group, holder, leader, quorum);
        for (int gateway = 0; gateway < count; gateway++) {
          double ungrantedMs =
              Math.min(
                  conditions.getLeaseReadMs(gateway, leader),
                  conditions.getQuorumReadMs(gateway, leader, quorum));
          costs[leader][quorum][group][slot] +=
              conditions.demand[gateway]
                  * conditions.groupShares[gateway][group]
                  * conditions.weighLatencies(
                      conditions.getReadMs(gateway, holder, regionalShare, ungrantedMs),
                      conditions.getWriteMs(gateway, holder, leader, quorum));
        }
      }
    }
  }
}
