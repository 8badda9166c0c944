package io.sunlog.simulator.scenario;

import static java.time.Duration.ofMillis;

import io.sunlog.core.model.request.Request.MoveLeader;
import org.junit.jupiter.api.Test;

class MoveDuringRevocationTest extends GrantScenario {
  @Test
  void repeatedMovesDoNotBlockWritesToDeadHoldersEvent() {
    startClusterWithGrant();
    getReplica(HOLDER).killProcess();

    repeatAction(
        ofMillis(700),
        () ->
            cluster.submitRequest(
                TOKYO_1, new MoveLeader(cluster.findLeader() == TOKYO_1 ? TOKYO_2 : TOKYO_1)));

    assertWritesResume(SEOUL);
    healAndCheckHistory();
  }
}
