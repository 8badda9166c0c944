package io.sunlog.simulator.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.controller.AdaptiveController;
import io.sunlog.core.model.support.ReplicaSets;
import io.sunlog.core.tuning.TuningPolicy;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A lone sale of 500 writes a second opens in Frankfurt, while tokyo-1 leads. */
class ProxiedDemandTest extends LivenessScenario {
  @BeforeEach
  void startWithLeaderInTokyo() {
    builder.setControllerFactory(AdaptiveController::new).setPolicy(TuningPolicy.AUTOMATIC);
    startProcesses();
    cluster.awaitReady();
    changePolicy(TuningPolicy.Setting.PINNED_LEADERS, ReplicaSets.of(TOKYO_1));
    pollUntil("tokyo-1 to lead", () -> cluster.findLeader() == TOKYO_1);
    createEvent();
    changePolicy(TuningPolicy.Setting.PINNED_LEADERS, TuningPolicy.UNPINNED);
  }

  @Test
  void leaderMovesToASaleWhoseReplicasReachIt() {
    assertLeaderMovesToSale();
  }

  @Test
  void leaderMovesToASaleWhoseReplicasProxy() {
    cutLinks(TOKYO_1, FRANKFURT_1, FRANKFURT_2);

    assertLeaderMovesToSale();
  }

  private void assertLeaderMovesToSale() {
    cluster.runFor(ofSeconds(3));
    repeatAction(ofMillis(2), () -> submitOrder(FRANKFURT_1, SEAT));
    cluster.runFor(ofSeconds(10));

    assertThat(cluster.findLeader())
        .as("the leader 10 s after the opening")
        .isIn(FRANKFURT_1, FRANKFURT_2, LONDON_1, LONDON_2);
  }
}
