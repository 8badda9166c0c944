package io.sunlog.simulator.scenario;

import static io.sunlog.core.state.context.ProtocolEvent.ELECTION_STARTED;
import static io.sunlog.core.state.context.ProtocolEvent.GRANT_APPENDED;
import static io.sunlog.core.state.context.ProtocolEvent.GRANT_EXPIRED;
import static io.sunlog.core.state.context.ProtocolEvent.GRANT_RELEASED;
import static io.sunlog.core.state.context.ProtocolEvent.HANDOFF_COMPLETED;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.model.request.Request.ChangePolicy;
import io.sunlog.core.model.request.Request.MoveLeader;
import io.sunlog.core.state.Drain;
import io.sunlog.core.tuning.TuningPolicy;
import io.sunlog.core.tuning.TuningPolicy.Setting;
import io.sunlog.simulator.cluster.SimulatedReplica;
import org.junit.jupiter.api.Test;

class DrainTest extends GrantScenario {
  @Test
  void leaderHandsOffToItsNearestPeerAndNoRequestIsResent() {
    startCluster();
    startLoad(getReplicasExcept(TOKYO_1));
    drainAndStop(TOKYO_1);
    cluster.runFor(ofSeconds(3));

    assertLoadSucceeded(ofMillis(600));
    assertThat(getReporters(HANDOFF_COMPLETED)).containsExactly(TOKYO_2);
    assertThat(getEvents(ELECTION_STARTED)).isEmpty();
    healAndCheckHistory();
  }

  @Test
  void holderReleasesItsGrantAndGetsNoOther() {
    startClusterWithGrant();
    startLoad(NEIGHBOR, TOKYO_1);
    getReplica(HOLDER).startDrain();
    cluster.awaitEvent(GRANT_RELEASED);
    controller.requestGrant(HOLDER, SCOPE);
    drainAndStop(HOLDER);
    cluster.runFor(ofSeconds(3));

    assertLoadSucceeded(ofMillis(600));
    assertThat(getEvents(GRANT_APPENDED)).hasSize(1);
    assertThat(getEvents(GRANT_EXPIRED)).isEmpty();
    healAndCheckHistory();
  }

  @Test
  void drainingReplicaAnswersRequestsButIsNeitherReadyNorEligible() {
    startCluster();
    getReplica(SEOUL).startDrain();
    cluster.runFor(ofSeconds(1));

    assertThat(cluster.getStatus(SEOUL).ready()).isFalse();
    sellSeat(SEOUL, SEAT);
    assertRefused(cluster.submitRequest(TOKYO_1, new MoveLeader(SEOUL)), "seoul-1");
    assertThat(cluster.findLeader()).isEqualTo(TOKYO_1);
  }

  @Test
  void drainsCompleteWhenAllReplicasStopTogether() {
    startClusterWithGrant();
    applyToReplicas(SimulatedReplica::startDrain, getAllReplicas());
    awaitStatus("all to drain", status -> status.drainPhase() == Drain.Phase.DRAINED);
  }

  @Test
  void pinsAndPauseSurviveRollingRestartAndPowerLoss() {
    builder.setLimits(SmallLimits.LIMITS);
    startCluster();
    awaitOk(cluster.submitRequest(SEOUL, new ChangePolicy(Setting.PINNED_REPLICATION_QUORUM, 5)));
    awaitOk(cluster.submitRequest(SEOUL, new ChangePolicy(Setting.PINNED_LEADERS, 1 << SEOUL)));
    awaitOk(cluster.submitRequest(SEOUL, new ChangePolicy(Setting.CONTROLLER_ENABLED, 0)));
    TuningPolicy expected = cluster.getStatus(SEOUL).policy();
    long policyIndex = cluster.getStatus(SEOUL).appliedIndex();
    assertThat(expected).isNotEqualTo(TuningPolicy.AUTOMATIC_WITH_LEASES);

    for (int replica : getAllReplicas()) {
      drainAndStop(replica);
      getReplica(replica).startProcess();
      awaitStatus("all to be ready", status -> status.ready());
      assertThat(cluster.getStatus(replica).policy()).isEqualTo(expected);
    }
    assertThat(getEvents(ELECTION_STARTED)).isEmpty();

    startRecordLoad(SEOUL, ofMillis(20), 1000);
    awaitStatus("snapshots of the policy", status -> status.snapshotIndex() > policyIndex);
    stopLoad();
    applyToReplicas(SimulatedReplica::losePower, getAllReplicas());
    healCluster();
    for (int replica : getAllReplicas()) {
      assertThat(cluster.getStatus(replica).policy()).isEqualTo(expected);
    }
  }

  private void drainAndStop(int replica) {
    getReplica(replica).startDrain();
    pollUntil("the drain", () -> cluster.getStatus(replica).drainPhase() == Drain.Phase.DRAINED);
    getReplica(replica).killProcess();
  }
}
