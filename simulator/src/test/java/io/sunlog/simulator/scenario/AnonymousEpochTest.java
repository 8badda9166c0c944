package io.sunlog.simulator.scenario;

import static io.sunlog.api.v1.SeatState.SEAT_STATE_SOLD;
import static io.sunlog.core.state.context.ProtocolEvent.ELECTION_WON;
import static io.sunlog.simulator.scenario.Messages.hasType;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.model.log.Epoch;
import io.sunlog.core.model.message.Message;
import io.sunlog.simulator.cluster.SimulatedReplica;
import io.sunlog.simulator.disk.MemoryFileSystem;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A log to which an earlier release gave no id gets one, once all its replicas are voters. */
class AnonymousEpochTest extends Scenario {
  @BeforeEach
  void stopAnonymousCluster() throws IOException {
    startCluster();
    sellSeat(TOKYO_1, SEAT);
    cluster.runFor(ofSeconds(2));
    applyToReplicas(SimulatedReplica::killProcess, getAllReplicas());
    cluster.runFor(ofSeconds(1));
    for (int replica : getAllReplicas()) {
      LegacyEpochs.eraseEpochId(cluster, replica);
    }
  }

  @Test
  void firstElectionDrawsTheIdAndFencesEarlierCopies() {
    MemoryFileSystem earlierCopy = getReplica(LONDON_1).copyDisk();
    int electionCount = getEvents(ELECTION_WON).size();

    applyToReplicas(SimulatedReplica::startProcess, getAllReplicas());
    assertWritesResume(getAllReplicas());

    assertEpochIsIdentified();
    assertThat(getEvents(ELECTION_WON)).hasSize(electionCount + 1);
    getReplica(LONDON_1).rollBackDisk(earlierCopy);
    getReplica(LONDON_1).expectFailure();
    getReplica(LONDON_1).startProcess();
    cluster.runFor(ofSeconds(5));
    assertThat(getReplica(LONDON_1).getStopReason()).contains("fenced");
  }

  @Test
  void lateReplicasKeepTheirDataAndNoRequestFails() {
    int[] early = getReplicasExcept(LONDON_1, LONDON_2);
    applyToReplicas(SimulatedReplica::startProcess, early);
    assertWritesResume(early);
    assertThat(listEpochs(early)).allMatch(Epoch::isAnonymous);
    startLoad(early);
    cluster.runFor(ofSeconds(5));

    applyToReplicas(SimulatedReplica::startProcess, LONDON_1, LONDON_2);
    cluster.runFor(ofSeconds(10));

    assertEpochIsIdentified();
    assertLoadSucceeded(ofSeconds(4));
    healAndCheckHistory();
  }

  @Test
  void replicasThatDoNotVoteBlockNoElection() {
    network.dropMessages(hasType(Message.VoteReply.class).and(Messages.isFrom(LONDON_1, LONDON_2)));

    applyToReplicas(SimulatedReplica::startProcess, getAllReplicas());

    assertWritesResume(getAllReplicas());
    assertThat(listEpochs(getAllReplicas())).allMatch(Epoch::isAnonymous);
  }

  @Test
  void votersEnterTheEpochOfAWinnerThatReturnsLater() {
    network.dropMessages(
        envelope ->
            envelope.message() instanceof Message.Heartbeat heartbeat
                && !heartbeat.epoch().isAnonymous());
    applyToReplicas(SimulatedReplica::startProcess, getAllReplicas());
    int winner = awaitElection();
    cluster.runFor(Duration.ofMillis(200));
    getReplica(winner).killProcess();
    assertWritesResume(getReplicasExcept(winner));

    network.releaseAllRules();
    getReplica(winner).startProcess();
    cluster.runFor(ofSeconds(5));

    assertEpochIsIdentified();
    healAndCheckHistory();
  }

  @ParameterizedTest
  @MethodSource("io.sunlog.simulator.scenario.Interruptions#listSeeds")
  void interruptedElectionEndsInOneEpoch(int seed) {
    applyToReplicas(SimulatedReplica::startProcess, getAllReplicas());

    Interruptions.interruptElections(cluster, seed);

    healAndCheckHistory();
    cluster.runFor(ofSeconds(5));
    assertThat(listEpochs(getAllReplicas())).hasSize(1);
    assertThat(readSeat(LONDON_1, SEAT)).isEqualTo(SEAT_STATE_SOLD);
  }

  private void assertEpochIsIdentified() {
    assertThat(listEpochs(getAllReplicas())).hasSize(1).noneMatch(Epoch::isAnonymous);
  }

  private List<Epoch> listEpochs(int... replicas) {
    return Arrays.stream(replicas)
        .mapToObj(replica -> cluster.getStatus(replica).peers().get(replica).heartbeat().epoch())
        .distinct()
        .toList();
  }
}
