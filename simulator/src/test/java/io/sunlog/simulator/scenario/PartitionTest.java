package io.sunlog.simulator.scenario;

import static io.sunlog.core.state.context.ProtocolEvent.ELECTION_STARTED;
import static io.sunlog.core.state.context.ProtocolEvent.ELECTION_WON;
import static io.sunlog.core.state.context.ProtocolEvent.LEADER_STEPPED_DOWN;
import static io.sunlog.simulator.scenario.Messages.crossesBoundaryOf;
import static io.sunlog.simulator.scenario.Messages.isFrom;
import static io.sunlog.simulator.scenario.Messages.isTo;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.function.Predicate.not;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.model.request.Outcome;
import io.sunlog.simulator.cluster.Call;
import io.sunlog.simulator.cluster.SimulatedNetwork;
import io.sunlog.simulator.cluster.SimulatedNetwork.Rule;
import io.sunlog.simulator.cluster.SimulatedReplica;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PartitionTest extends Scenario {
  @Test
  void followerCutFromLeaderCausesNoElectionEvenOnHealing() {
    startCluster();
    startLoad(getAllReplicas());

    network.cutLink(TOKYO_1, VIRGINIA_1);
    cluster.runFor(ofSeconds(20));
    assertThat(cluster.getStatus(VIRGINIA_1).proxy()).isEqualTo(VIRGINIA_2);
    network.healAllLinks();
    cluster.runFor(ofSeconds(3));

    assertLoadSucceeded(ofSeconds(2));
    assertThat(getEvents(ELECTION_STARTED)).isEmpty();
    healAndCheckHistory();
  }

  @Test
  void leaderThatReachesOnlyTwoFollowersServesEveryRegionThroughThem() {
    startCluster();
    startLoad(getAllReplicas());

    for (int replica : getReplicasExcept(TOKYO_1, TOKYO_2, SEOUL)) {
      network.cutLink(TOKYO_1, replica);
    }

    // The leader hands off once its witnesses' window has ended.
    pollUntil("the proxy", () -> cluster.getStatus(FRANKFURT_1).proxy() == TOKYO_2);
    assertThat(cluster.findLeader()).isEqualTo(TOKYO_1);
    assertWritesResume(getAllReplicas());
    cluster.runFor(ofSeconds(5));
    assertLoadSucceeded(ofSeconds(2));
    healAndCheckHistory();
  }

  @Test
  void leaderThatReceivesNothingStepsDown() {
    startCluster();
    startLoad(getAllReplicas());

    network.dropMessages(isTo(TOKYO_1));
    Call read = submitRead(TOKYO_1, SEAT);

    assertWritesResume(getReplicasExcept(TOKYO_1));
    assertThat(getReporters(LEADER_STEPPED_DOWN)).containsExactly(TOKYO_1);
    assertThat(awaitOutcome(read)).isInstanceOf(Outcome.Unknown.class);
    healAndCheckHistory();
  }

  @Test
  void leaderThatReceivesFromOneFollowerStepsDownWhileAnotherIsDead() {
    startCluster();
    startLoad(getReplicasExcept(SEOUL));

    getReplica(SEOUL).killProcess();
    network.dropMessages(isTo(TOKYO_1).and(not(isFrom(TOKYO_2))));

    assertWritesResume(getReplicasExcept(TOKYO_1, SEOUL));
    assertThat(getReporters(LEADER_STEPPED_DOWN)).containsExactly(TOKYO_1);
    healAndCheckHistory();
  }

  @Test
  void writesResumeWhenThreeSilentConnectionsAreReplacedAfterLeaderDies() {
    startCluster();
    Rule halfOpen = network.dropMessages(crossesBoundaryOf(FRANKFURT_1, LONDON_1, VIRGINIA_1));
    // The transport's idle timeout, and a new handshake.
    cluster.scheduleAction(ofSeconds(4), halfOpen::releaseMessages);

    getReplica(TOKYO_1).killProcess();

    assertWritesResume(getReplicasExcept(TOKYO_1));
    assertThat(halfOpen.getMatchCount()).isPositive();
    assertThat(getEvents(ELECTION_WON)).hasSize(1);
    healAndCheckHistory();
  }

  @ParameterizedTest(name = "loss probability {0}")
  @ValueSource(doubles = {0, 0.001})
  void distantReplicasKeepUpAndReplaceTheLeadersRegion(double lossProbability) {
    startCluster();
    network.setNoise(new SimulatedNetwork.Noise(lossProbability, 0, 0, Duration.ZERO));
    startRecordLoad(SEOUL, ofMillis(5), 200);

    for (int second = 0; second < 10; second++) {
      cluster.runFor(ofSeconds(1));
      // At most one second of writes.
      assertThat(cluster.getStatus(TOKYO_1).peers()).allMatch(peer -> peer.lagEntries() < 200);
    }
    applyToReplicas(SimulatedReplica::killProcess, TOKYO_1, TOKYO_2);

    assertWritesResume(getReplicasExcept(TOKYO_1, TOKYO_2));
    assertThat(getEvents(ELECTION_WON)).hasSize(1);
    healAndCheckHistory();
  }
}
