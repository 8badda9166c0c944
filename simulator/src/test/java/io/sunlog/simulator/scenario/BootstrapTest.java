package io.sunlog.simulator.scenario;

import static io.sunlog.core.state.context.ProtocolEvent.LEADER_STEPPED_DOWN;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.model.message.Message;
import io.sunlog.simulator.cluster.InventoryRequests;
import java.time.Duration;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

class BootstrapTest extends Scenario {
  @Test
  void firstLeaderThatOnlyReplicationQuorumAcknowledgesStepsDown() {
    assertFirstLeaderStepsDown(2);
  }

  @Test
  void firstLeaderWithoutAnElectionQuorumStepsDown() {
    assertFirstLeaderStepsDown(5);
  }

  private void assertFirstLeaderStepsDown(int heardFollowerCount) {
    startProcesses();
    int firstLeader = awaitElection();
    int[] followers = getReplicasExcept(firstLeader);

    // All followers receive the first entry, but the leader hears from only some of them.
    Arrays.stream(followers)
        .skip(heardFollowerCount)
        .forEach(follower -> network.cutOneWay(follower, firstLeader));
    cluster.runFor(ofSeconds(2));
    assertThat(cluster.getStatus(firstLeader).commitIndex()).isPositive();
    cluster.runFor(ofSeconds(2));

    assertThat(getReporters(LEADER_STEPPED_DOWN)).containsExactly(firstLeader);
    // Exactly N - f others remain, and the first leader keeps running.
    getReplica(followers[0]).killProcess();
    int successor = awaitElection();
    session = cluster.awaitSession(successor);
    awaitOk(submitWrite(successor, InventoryRequests.createEvent(EVENT_ID, 100)));
    assertWritesResume(getReplicasExcept(firstLeader, followers[0]));
    healAndCheckHistory();
  }

  @Test
  void noEntryPrecedesItsEpoch() {
    startProcesses();
    network.dropMessages(
        envelope ->
            envelope.message() instanceof Message.Heartbeat heartbeat
                && !heartbeat.epoch().isNone());
    int firstLeader = awaitElection();
    cluster.runFor(Duration.ofMillis(400));
    for (int follower : getReplicasExcept(firstLeader)) {
      assertThat(cluster.getStatus(follower).lastIndex()).isZero();
    }
    getReplica(firstLeader).killProcess();
    cluster.runFor(ofSeconds(3));

    network.releaseAllRules();
    getReplica(firstLeader).startProcess();
    cluster.awaitReady();
    cluster.runFor(ofSeconds(3));

    for (int replica : getAllReplicas()) {
      assertThat(cluster.getStatus(replica).ready()).isTrue();
    }
    cluster.checkHistory();
  }
}
