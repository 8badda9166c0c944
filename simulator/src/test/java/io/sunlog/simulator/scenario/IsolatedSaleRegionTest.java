package io.sunlog.simulator.scenario;

import static io.sunlog.core.state.context.ProtocolEvent.HANDOFF_COMPLETED;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.controller.AdaptiveController;
import org.junit.jupiter.api.Test;

class IsolatedSaleRegionTest extends Scenario {
  @Test
  void shortIsolationOfTheSalesRegionMovesNoLeaderAcrossAnOcean() {
    builder.setControllerFactory(AdaptiveController::new);
    startCluster();
    startLoad(TOKYO_1, TOKYO_1, TOKYO_2, TOKYO_2, FRANKFURT_1);
    cluster.runFor(ofSeconds(10));

    network.isolateReplicas(TOKYO_1, TOKYO_2);
    cluster.scheduleAction(ofSeconds(4), network::healAllLinks);
    assertThat(awaitElection()).isEqualTo(SEOUL);
    cluster.runFor(ofSeconds(20));

    assertThat(getReporters(HANDOFF_COMPLETED)).isNotEmpty().isSubsetOf(TOKYO_1, TOKYO_2);
    healAndCheckHistory();
  }
}
