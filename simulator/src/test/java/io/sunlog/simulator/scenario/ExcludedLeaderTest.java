package io.sunlog.simulator.scenario;

import static io.sunlog.core.state.context.ProtocolEvent.ELECTION_STARTED;
import static io.sunlog.core.state.context.ProtocolEvent.HANDOFF_COMPLETED;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.controller.AdaptiveController;
import io.sunlog.core.model.request.Request.AnnounceSale;
import io.sunlog.core.model.request.Request.ChangePolicy;
import io.sunlog.core.model.request.Request.MoveLeader;
import io.sunlog.core.model.support.ReplicaSets;
import io.sunlog.core.tuning.TuningPolicy.Setting;
import io.sunlog.simulator.cluster.Call;
import java.util.Arrays;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ExcludedLeaderTest extends Scenario {
  @BeforeEach
  void startAdaptiveCluster() {
    builder.setControllerFactory(AdaptiveController::new).synchronizeWallClocks();
    startCluster();
  }

  @Test
  void saleInAnExcludedRegionGetsTheNearestPermittedLeader() {
    awaitOk(excludeLeaders(FRANKFURT_1, FRANKFURT_2));
    assertRefused(cluster.submitRequest(SEOUL, new MoveLeader(FRANKFURT_1)), "is excluded");

    awaitOk(cluster.submitRequest(SEOUL, new AnnounceSale(FRANKFURT_1, 0)));
    startLoad(FRANKFURT_1, FRANKFURT_2);
    cluster.runFor(ofSeconds(75));

    assertThat(getReporters(HANDOFF_COMPLETED)).singleElement().isIn(LONDON_1, LONDON_2);
    assertLoadSucceeded(ofSeconds(2));
    healAndCheckHistory();
  }

  @ParameterizedTest(name = "controller {0}")
  @ValueSource(ints = {0, 1})
  void excludedWinnerOfAnElectionHandsOff(int controllerEnabled) {
    awaitOk(changePolicy(Setting.CONTROLLER_ENABLED, controllerEnabled));
    awaitOk(excludeLeaders(getReplicasExcept(TOKYO_1, VIRGINIA_2)));

    getReplica(TOKYO_1).killProcess();
    assertThat(awaitElection()).isNotEqualTo(VIRGINIA_2);
    cluster.runFor(ofSeconds(3));

    assertThat(cluster.findLeader()).isEqualTo(VIRGINIA_2);
    healAndCheckHistory();
  }

  @Test
  void excludedReplicaLeadsUntilAPermittedOneReturns() {
    awaitOk(excludeLeaders(getReplicasExcept(TOKYO_1)));

    getReplica(TOKYO_1).startDrain();
    assertThat(cluster.awaitEvent(HANDOFF_COMPLETED).replica()).isEqualTo(TOKYO_2);
    cluster.runFor(ofSeconds(1));
    getReplica(TOKYO_1).killProcess();
    assertWritesResume(getReplicasExcept(TOKYO_1));

    getReplica(TOKYO_1).startProcess();
    assertThat(cluster.awaitEvent(HANDOFF_COMPLETED).replica()).isEqualTo(TOKYO_1);
    assertThat(getEvents(ELECTION_STARTED)).isEmpty();
    healAndCheckHistory();
  }

  @ParameterizedTest
  @ValueSource(strings = {"drain", "disk", "delay"})
  void impairedLeaderSkipsItsExcludedNeighbor(String fault) {
    awaitOk(excludeLeaders(TOKYO_2));
    startLoad(SEOUL);

    switch (fault) {
      case "drain" -> getReplica(TOKYO_1).startDrain();
      case "disk" -> getReplica(TOKYO_1).hangDisk();
      default ->
          Arrays.stream(getReplicasExcept(TOKYO_1))
              .forEach(peer -> network.delayOneWay(TOKYO_1, peer, ofMillis(60)));
    }

    assertThat(cluster.awaitEvent(HANDOFF_COMPLETED).replica()).isEqualTo(SEOUL);
    getReplica(TOKYO_1).killProcess();
    healAndCheckHistory();
  }

  @Test
  void exclusionMustLeaveAPermittedLeader() {
    assertRefused(excludeLeaders(getAllReplicas()), "cannot include all replicas");
    awaitOk(changePolicy(Setting.PINNED_LEADERS, cluster.getMembership().findReplicas("tokyo")));
    assertRefused(excludeLeaders(TOKYO_1, TOKYO_2), "leader is pinned");

    awaitOk(excludeLeaders(TOKYO_1));

    pollUntil("the other pinned replica to lead", () -> cluster.findLeader() == TOKYO_2);
    assertRefused(
        changePolicy(Setting.PINNED_LEADERS, ReplicaSets.of(TOKYO_1)), "leader is pinned");
    healAndCheckHistory();
  }

  private Call excludeLeaders(int... replicas) {
    return changePolicy(
        Setting.EXCLUDED_LEADERS, Arrays.stream(replicas).map(ReplicaSets::of).sum());
  }

  private Call changePolicy(Setting setting, int value) {
    return cluster.submitRequest(SEOUL, new ChangePolicy(setting, value));
  }
}
