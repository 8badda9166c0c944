package io.sunlog.simulator.scenario;

import static io.sunlog.core.state.context.ProtocolEvent.HANDOFF_COMPLETED;
import static io.sunlog.core.state.context.ProtocolEvent.QUORUM_CHANGE_APPENDED;
import static io.sunlog.simulator.scenario.Messages.carriesEntry;
import static io.sunlog.simulator.scenario.Messages.hasType;
import static io.sunlog.simulator.scenario.Messages.isTo;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.model.message.Message.AppendAccepted;
import io.sunlog.core.model.request.Request.ChangePolicy;
import io.sunlog.core.tuning.TuningPolicy.Setting;
import io.sunlog.simulator.cluster.Call;
import io.sunlog.simulator.cluster.SimulatedNetwork.Rule;
import io.sunlog.simulator.cluster.SimulatedReplica;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

/** {@code min_replication_quorum: 4} takes effect in a cluster whose {@code w} is still 3. */
class NewMinimumQuorumTest extends Scenario {
  private static final Map<Setting, Integer> MINIMUM_OF_FOUR =
      Map.of(Setting.MIN_REPLICATION_QUORUM, 4);

  @Test
  void threeReplicasAcknowledgeNoSaleWhileTheOthersLag() {
    restartWithPolicy(MINIMUM_OF_FOUR, getReplicasExcept(TOKYO_1, TOKYO_2, SEOUL));

    startRecordLoad(TOKYO_2, ofMillis(20), 10);
    cluster.runFor(ofSeconds(8));

    assertThat(loadCalls).noneMatch(Call::isOk);
    healAndCheckHistory();
  }

  @Test
  void minimumAppliesWhileHigherPinCannot() {
    restartWithPolicy(
        Map.of(Setting.MIN_REPLICATION_QUORUM, 4, Setting.PINNED_REPLICATION_QUORUM, 7),
        FRANKFURT_1,
        FRANKFURT_2,
        LONDON_1);

    assertWritesResume(TOKYO_2);

    assertThat(cluster.getStatus(TOKYO_2).quorums().replicationQuorum()).isEqualTo(4);
    healAndCheckHistory();
  }

  /** Such a command would commit with the change, on three replicas. */
  @Test
  void leaderAppendsNoCommandBeforeItHasRaisedTheQuorum() {
    startCluster();
    network.isolateReplicas(TOKYO_1, TOKYO_2, SEOUL);
    Rule acknowledgements = network.dropMessages(hasType(AppendAccepted.class));
    cluster.submitRequest(TOKYO_1, new ChangePolicy(MINIMUM_OF_FOUR));
    cluster.runFor(ofMillis(10));

    Call order = submitOrder(TOKYO_1, SEAT);
    cluster.runFor(ofMillis(200));
    acknowledgements.releaseMessages();

    assertThat(cluster.awaitCall(order).isOk()).isFalse();
    healAndCheckHistory();
  }

  /** Such a command would commit with the successor's first entry, on three replicas. */
  @Test
  void successorAppendsNoCommandBeforeItHasAppliedTheChange() {
    startCluster();
    Rule acknowledgements = network.dropMessages(hasType(AppendAccepted.class));
    cluster.submitRequest(TOKYO_1, new ChangePolicy(MINIMUM_OF_FOUR));
    controller.setLeader(TOKYO_2);
    cluster.awaitEvent(HANDOFF_COMPLETED);
    network.isolateReplicas(TOKYO_1, TOKYO_2, SEOUL);

    Call order = submitOrder(TOKYO_2, SEAT);
    cluster.runFor(ofMillis(200));
    acknowledgements.releaseMessages();

    assertThat(cluster.awaitCall(order).isOk()).isFalse();
    healAndCheckHistory();
  }

  /**
   * The change is appended at {@code w} = 4, between the two steps with which the controller lowers
   * that. A follower acknowledges it while the leader still executes an earlier command.
   */
  @Test
  void leaderThatHasLoweredTheQuorumAppendsNoCommandBeforeItHasAppliedTheChange() {
    AtomicLong nextCommandNanos = new AtomicLong();
    builder.setCommandNanos(_ -> nextCommandNanos.getAndSet(0));
    startCluster();
    changeReplicationQuorum(4);
    // After only a slow command, the execution window would keep the order out of the log.
    startRecordLoad(TOKYO_1, ofMillis(5), 10);
    cluster.runFor(ofMillis(500));
    stopLoad();
    cluster.runFor(ofMillis(400));
    nextCommandNanos.set(ofMillis(400).toNanos());
    submitOrder(TOKYO_1, SEAT + 1);
    cluster.runFor(ofMillis(20));
    controller.setReplicationQuorum(3);
    cluster.awaitEvent(QUORUM_CHANGE_APPENDED);
    awaitOk(cluster.submitRequest(TOKYO_2, new ChangePolicy(MINIMUM_OF_FOUR)));
    assertThat(cluster.getStatus(TOKYO_1).quorums().replicationQuorum()).isEqualTo(3);
    network.isolateReplicas(TOKYO_1, TOKYO_2, SEOUL);

    Call order = submitOrder(TOKYO_2, SEAT);

    assertThat(cluster.awaitCall(order).isOk()).isFalse();
    healAndCheckHistory();
  }

  private void restartWithPolicy(Map<Setting, Integer> values, int... laggingReplicas) {
    startCluster();
    network.dropMessages(isTo(laggingReplicas).and(carriesEntry(_ -> true)));
    sellSeat(TOKYO_1, SEAT);
    awaitOk(cluster.submitRequest(TOKYO_1, new ChangePolicy(values)));
    applyToReplicas(SimulatedReplica::restartProcess, getAllReplicas());
    awaitElection();
  }
}
