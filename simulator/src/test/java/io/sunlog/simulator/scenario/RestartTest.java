package io.sunlog.simulator.scenario;

import static io.sunlog.api.v1.SeatState.SEAT_STATE_SOLD;
import static io.sunlog.core.state.context.ProtocolEvent.DISK_FLAGGED;
import static io.sunlog.core.state.context.ProtocolEvent.DISK_VOUCHED_FOR;
import static io.sunlog.core.state.context.ProtocolEvent.ELECTION_STARTED;
import static io.sunlog.core.state.context.ProtocolEvent.ELECTION_WON;
import static io.sunlog.core.state.context.ProtocolEvent.REJOINED;
import static io.sunlog.simulator.scenario.Messages.hasType;
import static io.sunlog.simulator.scenario.Messages.isFrom;
import static io.sunlog.simulator.scenario.Messages.isTo;
import static io.sunlog.simulator.scenario.Suspicions.hideSuspicions;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.model.message.Message.Append;
import io.sunlog.core.model.message.Message.HeartbeatReply;
import io.sunlog.core.model.message.Message.VoteRequest;
import io.sunlog.core.model.message.VoterState;
import io.sunlog.core.state.context.ProtocolEvent;
import io.sunlog.simulator.cluster.Call;
import io.sunlog.simulator.cluster.Envelope;
import io.sunlog.simulator.cluster.SimulatedNetwork.Rule;
import io.sunlog.simulator.cluster.SimulatedReplica;
import io.sunlog.simulator.disk.MemoryFileSystem;
import io.sunlog.simulator.invariant.RareState;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class RestartTest extends Scenario {
  @Test
  void allReplicasRestartAfterPowerLossUnderLoad() {
    startCluster();
    startLoad(getAllReplicas());
    sellSeat(LONDON_1, SEAT);

    applyToReplicas(SimulatedReplica::losePower, getAllReplicas());
    applyToReplicas(SimulatedReplica::startProcess, getAllReplicas());

    assertWritesResume(getAllReplicas());
    assertThat(getEvents(DISK_VOUCHED_FOR)).hasSize(REPLICA_COUNT);
    assertThat(readSeat(VIRGINIA_1, SEAT)).isEqualTo(SEAT_STATE_SOLD);
    healAndCheckHistory();
  }

  static Stream<Arguments> listFirstStartCrashes() {
    return Stream.of(ELECTION_STARTED, ELECTION_WON, REJOINED)
        .flatMap(
            event ->
                Stream.of(0, 80, 120, 250)
                    .flatMap(
                        delayMillis ->
                            Stream.of(1, 3, 9)
                                .map(count -> Arguments.of(count, delayMillis, event))));
  }

  @ParameterizedTest(name = "{0} replicas lose power {1} ms after {2}")
  @MethodSource("listFirstStartCrashes")
  void firstStartInterruptedByCrashesNeedsNoOperator(
      int faultTargetCount, int delayMillis, ProtocolEvent event) {
    startProcesses();
    cluster.awaitEvent(event);
    cluster.runFor(ofMillis(delayMillis));
    int[] faultTargets = Arrays.copyOf(getAllReplicas(), faultTargetCount);

    applyToReplicas(SimulatedReplica::losePower, faultTargets);
    applyToReplicas(SimulatedReplica::startProcess, faultTargets);

    cluster.awaitReady();
    createEvent();
    healAndCheckHistory();
  }

  @Test
  void wipedHolderOfSaleDoesNotVoteUntilItIsRebuilt() {
    startCluster();
    network.isolateReplicas(TOKYO_1, TOKYO_2, SEOUL);
    sellSeat(TOKYO_1, SEAT);
    applyToReplicas(SimulatedReplica::killProcess, TOKYO_1, SEOUL);
    getReplica(TOKYO_2).wipeDisk();
    cluster.runFor(ofMillis(500));
    network.healAllLinks();

    getReplica(TOKYO_2).startProcess();
    cluster.runFor(ofSeconds(15));

    assertThat(getEvents(ELECTION_STARTED)).isEmpty();
    assertThat(cluster.getStatus(TOKYO_2).voterState()).isEqualTo(VoterState.REJOIN_REQUIRED);
    getReplica(SEOUL).startProcess();
    assertWritesResume(getReplicasExcept(TOKYO_1));
    assertThat(readSeat(TOKYO_2, SEAT)).isEqualTo(SEAT_STATE_SOLD);
    cluster.awaitReady();
    assertThat(getReporters(REJOINED)).containsExactly(TOKYO_2);
    healAndCheckHistory();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 500})
  void peersRememberMarksAcrossTheirOwnRestart(int downtimeMillis) {
    startCluster();
    MemoryFileSystem backup = getReplica(SEOUL).copyDisk();
    sellSeat(TOKYO_1, SEAT);
    cluster.runFor(ofSeconds(2));

    getReplica(SEOUL).rollBackDisk(backup);
    applyToReplicas(SimulatedReplica::losePower, getAllReplicas());
    // Without downtime, a heartbeat in flight tells the new starts the mark.
    cluster.runFor(ofMillis(downtimeMillis));
    applyToReplicas(SimulatedReplica::startProcess, getAllReplicas());
    cluster.runFor(ofSeconds(1));

    assertThat(getReporters(DISK_FLAGGED)).containsExactly(SEOUL);
    healAndCheckHistory();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void wipedReplicaGivesNoVoteToCandidateThatStillCountsIt(boolean hidesSuspicions) {
    useShortLinks();
    startCluster();
    if (hidesSuspicions) {
      hideSuspicions(network);
    }
    network.isolateReplicas(TOKYO_1, TOKYO_2, SEOUL);
    sellSeat(TOKYO_1, SEAT);
    getReplica(TOKYO_1).killProcess();
    network.healAllLinks();
    // Seoul's heartbeats keep the others electable, but it takes no part in an election.
    network.dropMessages(isFrom(SEOUL).and(hasType(VoteRequest.class)));
    getReplica(TOKYO_2).wipeDisk();

    getReplica(TOKYO_2).startProcess();
    List<Envelope> requests = recordMessages(isTo(TOKYO_2).and(hasType(VoteRequest.class)));
    cluster.runFor(ofSeconds(6));

    assertThat(requests).isNotEmpty();
    // Suspicions replace the pre-vote, so the holder then starts an election.
    assertThat(getEvents(hidesSuspicions ? ELECTION_STARTED : ELECTION_WON)).isEmpty();
    healAndCheckHistory();
  }

  @Test
  void acknowledgementsOfLearnersCommitNothing() {
    startCluster();
    network.isolateReplicas(TOKYO_1, TOKYO_2, SEOUL);
    getReplica(SEOUL).wipeDisk();
    getReplica(SEOUL).startProcess();
    long saleIndex = cluster.getStatus(TOKYO_1).lastIndex() + 1;

    Call order = submitOrder(TOKYO_1, SEAT);
    cluster.runFor(ofMillis(1500));

    assertThat(cluster.getStatus(SEOUL).lastIndex()).isGreaterThanOrEqualTo(saleIndex);
    assertThat(order.isDone()).isFalse();
    healAndCheckHistory();
  }

  @Test
  void rolledBackDiskIsRefusedAlsoAfterSecondRestart() {
    rollBackSeoulPastSale();
    Rule replication = network.dropMessages(isTo(SEOUL).and(hasType(Append.class)));

    getReplica(SEOUL).startProcess();
    cluster.runFor(ofSeconds(2));
    getReplica(SEOUL).restartProcess();
    cluster.runFor(ofSeconds(2));

    assertThat(getCount(RareState.OLD_DISK_REFUSED)).isPositive();
    assertThat(cluster.getStatus(SEOUL).voterState()).isEqualTo(VoterState.REJOIN_REQUIRED);
    assertThat(readSeat(SEOUL, SEAT)).isEqualTo(SEAT_STATE_SOLD);
    replication.releaseMessages();
    assertThat(cluster.awaitEvent(REJOINED).replica()).isEqualTo(SEOUL);
    healAndCheckHistory();
  }

  /** LOSS-930: the delayed heartbeats span more time than has passed since the start. */
  @Test
  void heartbeatsFromBeforeTheStartDoNotShortenTheWaitForHolders() {
    startCluster();
    network.delayOneWay(LONDON_1, SEOUL, ofMillis(900));
    cluster.runFor(ofSeconds(2));
    applyToReplicas(SimulatedReplica::killProcess, TOKYO_1, TOKYO_2);

    getReplica(SEOUL).restartProcess();
    cluster.runFor(ofMillis(100));
    getReplica(SEOUL).stepClocks(ofSeconds(60), ofSeconds(60));
    cluster.runFor(ofMillis(200));
    network.healAllLinks();

    cluster.runFor(ofMillis(3500));
    assertThat(getReporters(DISK_VOUCHED_FOR)).isEmpty();
    cluster.runFor(ofSeconds(1));
    assertThat(getReporters(DISK_VOUCHED_FOR)).containsExactly(SEOUL);
    healAndCheckHistory();
  }

  @Test
  void rolledBackDiskThatReplicatesBeforeItIsValidatedIsStillRefused() {
    rollBackSeoulPastSale();
    Rule verdicts = network.dropMessages(isTo(SEOUL).and(hasType(HeartbeatReply.class)));
    getReplica(SEOUL).startProcess();
    cluster.runFor(ofMillis(600));
    assertThat(cluster.getStatus(SEOUL).lastIndex())
        .isEqualTo(cluster.getStatus(TOKYO_1).lastIndex());

    getReplica(SEOUL).restartProcess();
    verdicts.releaseMessages();
    healCluster();

    assertThat(getReporters(DISK_FLAGGED)).containsExactly(SEOUL);
    assertThat(getReporters(REJOINED)).containsExactly(SEOUL);
    healAndCheckHistory();
  }

  private void rollBackSeoulPastSale() {
    startCluster();
    MemoryFileSystem backup = getReplica(SEOUL).copyDisk();
    sellSeat(TOKYO_1, SEAT);
    getReplica(SEOUL).rollBackDisk(backup);
  }
}
