package io.sunlog.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.tuning.GatewayLoad;
import io.sunlog.core.tuning.Observation;
import io.sunlog.core.tuning.TuningPolicy;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class OverloadTest {
  private static final Membership MEMBERSHIP =
      new Membership(
          IntStream.range(0, 5)
              .mapToObj(index -> new Membership.Member("r-" + index, index < 2 ? "west" : "east"))
              .toList());

  private final AdaptiveController controller = new AdaptiveController(MEMBERSHIP);
  private long stepCount;
  private long refusedCount;

  /**
   * Runs with the leader in the west and all demand in the east; returns the last planned leader.
   */
  private int runSteps(int count, int refusalsPerStep) {
    int leader = 0;
    for (int step = 0; step < count && leader == 0; step++) {
      stepCount++;
      refusedCount += refusalsPerStep;
      List<Observation.ReplicaObservation> replicas =
          IntStream.range(0, 5).mapToObj(this::observeReplica).toList();
      leader =
          controller
              .choosePlan(
                  new Observation(
                      stepCount * 100_000_000,
                      0,
                      MEMBERSHIP.getInitialConfiguration(),
                      TuningPolicy.AUTOMATIC_WITH_LEASES,
                      replicas,
                      /* slowReplicas= */ 0,
                      List.of()))
              .leader();
    }
    return leader;
  }

  private Observation.ReplicaObservation observeReplica(int replica) {
    int[] roundTripMicros =
        IntStream.range(0, 5)
            .map(peer -> peer == replica ? 0 : (peer < 2) == (replica < 2) ? 1000 : 100_000)
            .toArray();
    long writeCount = replica == 4 ? stepCount * 1000 : 0;
    GatewayLoad load =
        new GatewayLoad(
            stepCount * 100_000_000,
            0,
            writeCount,
            0,
            0,
            0,
            0,
            0,
            0,
            0,
            replica == 4 ? refusedCount : 0,
            0,
            0,
            0);
    return new Observation.ReplicaObservation(1, true, true, roundTripMicros, 500, load);
  }

  @Test
  void saleThatOverloadsItsGatewayAttractsTheLeaderWithoutDelay() {
    controller.startLeadership(new byte[0], 0, false, 0);

    assertThat(MEMBERSHIP.getRegion(runSteps(16, 500))).isEqualTo("east");
  }

  @Test
  void aFewRefusalsDelayNothing() {
    controller.startLeadership(new byte[0], 0, false, 0);

    assertThat(MEMBERSHIP.getRegion(runSteps(30, 10))).isEqualTo("east");
  }
}
