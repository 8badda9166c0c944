package io.sunlog.simulator.scenario;

import static io.sunlog.core.tuning.TuningPolicy.Setting.CONTROLLER_ENABLED;
import static io.sunlog.core.tuning.TuningPolicy.Setting.MIN_REPLICATION_QUORUM;
import static io.sunlog.core.tuning.TuningPolicy.Setting.PINNED_REPLICATION_QUORUM;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.controller.AdaptiveController;
import io.sunlog.core.model.request.Request.ChangePolicy;
import io.sunlog.core.tuning.TuningPolicy;
import io.sunlog.simulator.cluster.Call;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MinimumQuorumTest extends Scenario {
  @ParameterizedTest(name = "controller enabled: {0}")
  @ValueSource(ints = {0, 1})
  void threeReplicasCommitNothingUnderMinimumOfFour(int controllerEnabled) {
    builder
        .setControllerFactory(AdaptiveController::new)
        .setPolicy(
            TuningPolicy.AUTOMATIC_WITH_LEASES
                .withValue(MIN_REPLICATION_QUORUM, 4)
                .withValue(CONTROLLER_ENABLED, controllerEnabled));
    startCluster();
    assertRefused(
        cluster.submitRequest(SEOUL, new ChangePolicy(PINNED_REPLICATION_QUORUM, 3)),
        "replication_quorum cannot be 3 while min_replication_quorum is 4");

    network.isolateReplicas(TOKYO_1, TOKYO_2, SEOUL);
    Call order = submitOrder(TOKYO_1, SEAT);
    cluster.runFor(ofSeconds(6));

    assertThat(order.isOk()).isFalse();
    healAndCheckHistory();
  }
}
