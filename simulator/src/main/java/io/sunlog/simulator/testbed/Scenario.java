package io.sunlog.simulator.testbed;

import io.sunlog.core.model.quorum.Membership;
import java.util.List;

/**
 * A topology, and the demand and faults that it meets. Times are in steps of {@link #STEP_SECONDS}.
 *
 * @param closedLoop whether each client waits for its answer; a phase's rate then counts clients
 */
record Scenario(
    Kind kind,
    Membership membership,
    int[] regionByReplica,
    double[][] roundTripMs,
    Conflicts conflicts,
    boolean closedLoop,
    int firstLeader,
    List<Phase> phases,
    List<Fault> faults) {
  static final double STEP_SECONDS = 0.1;

  /** The time that the controller has to leave its arbitrary first leader, which is not scored. */
  static final int WARM_UP_STEPS = 100;

  /** Each region has a catalog and a sale: two groups of this many equally busy scopes. */
  static final int SCOPES_PER_GROUP = 4;

  enum Kind {
    SALES,
    OVERLAPPING_SALES,
    FALSE_SPIKES,
    NEAR_TIE,
    IDLE_PERIODS,
    OSCILLATION,
    LOW_RATE
  }

  /** {@code saleRegions} is the set of regions whose sale is open. */
  record Phase(
      int stepCount,
      int rampStepCount,
      double rate,
      double readShare,
      double[] regionShares,
      int saleRegions) {}

  /** A replica that is down, or else slow, from {@code startStep} until before {@code endStep}. */
  record Fault(
      int replica, int startStep, int endStep, boolean down, double linkMs, double syncMs) {}

  /**
   * How often reads wait for writes. The controller is not told, and assumes other formulas.
   *
   * @param tenPercentWriteRate the write rate at which 10% of quorum reads conflict
   * @param perIntent the conflicts between a regional read and one pending write to its scope
   * @param maxRegionalShare the highest share of a scope's regional reads that conflict
   */
  record Conflicts(double tenPercentWriteRate, double perIntent, double maxRegionalShare) {}

  int getReplicaCount() {
    return regionByReplica.length;
  }

  int getRegionCount() {
    return phases.getFirst().regionShares().length;
  }

  int getGroupCount() {
    return 2 * getRegionCount();
  }

  static int getGroup(int region, boolean sale) {
    return 2 * region + (sale ? 1 : 0);
  }
}
