package io.sunlog.simulator.scenario;

import static io.sunlog.core.state.context.ProtocolEvent.COMMIT_UNREACHABLE;
import static io.sunlog.core.state.context.ProtocolEvent.DISK_FLAGGED;
import static io.sunlog.core.state.context.ProtocolEvent.DISK_VOUCHED_FOR;
import static io.sunlog.core.state.context.ProtocolEvent.ELECTION_WON;
import static io.sunlog.core.state.context.ProtocolEvent.HANDOFF_COMPLETED;
import static io.sunlog.core.state.context.ProtocolEvent.LEADER_STEPPED_DOWN;
import static io.sunlog.simulator.scenario.Messages.carriesEntry;
import static io.sunlog.simulator.scenario.Messages.hasType;
import static io.sunlog.simulator.scenario.Messages.isFrom;
import static io.sunlog.simulator.scenario.Messages.isTo;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.model.disk.DiskRequest;
import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.message.Message.Heartbeat;
import io.sunlog.core.model.message.Message.HeartbeatReply;
import io.sunlog.core.model.request.Outcome;
import io.sunlog.core.model.request.Request.MoveLeader;
import io.sunlog.core.model.request.Request.Recover;
import io.sunlog.core.state.ReplicaStatus;
import io.sunlog.server.monitoring.Diagnosis;
import io.sunlog.simulator.cluster.Call;
import io.sunlog.simulator.cluster.Envelope;
import io.sunlog.simulator.cluster.SimulatedNetwork.Rule;
import io.sunlog.simulator.cluster.SimulatedReplica;
import io.sunlog.simulator.disk.MemoryFileSystem;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Tokyo and seoul-1 commit, and the six other replicas can be witnesses of that. */
class CommitWitnessTest extends RollbackScenario {
  private static final int[] WITNESSES = getReplicasExcept(TOKYO_1, TOKYO_2, SEOUL);

  @ParameterizedTest(name = "the witnesses lose power too: {0}")
  @ValueSource(booleans = {false, true})
  void saleThatHeartbeatsReportedSurvivesARollback(boolean witnessesLosePower) {
    sellSeatAndRollBackSeoul();
    if (witnessesLosePower) {
      applyToReplicas(SimulatedReplica::losePower, WITNESSES);
      cluster.runFor(ofSeconds(1));
      applyToReplicas(SimulatedReplica::startProcess, WITNESSES);
    }

    getReplica(SEOUL).startProcess();
    cluster.runFor(ofSeconds(15));

    assertThat(getReporters(DISK_VOUCHED_FOR)).contains(SEOUL);
    assertThat(getEvents(DISK_FLAGGED)).isEmpty();
    assertThat(getEvents(ELECTION_WON)).isEmpty();
    assertThat(getReporters(COMMIT_UNREACHABLE)).contains(SEOUL, LONDON_1).doesNotHaveDuplicates();
    assertNoReadIsAnswered(SEOUL, LONDON_1);
    assertSaleSurvives();
  }

  /** HANG-377. The witnesses' logs and metadata have nothing of the sale. */
  @Test
  void saleThatWitnessesStoredBesideTheirLogsSurvivesARollbackAndTheirPowerLoss() {
    startCluster();
    applyToReplicas(replica -> replica.hangDiskQueue(DiskRequest.Queue.LOG), WITNESSES);
    Arrays.stream(WITNESSES).forEach(witness -> network.cutLink(SEOUL, witness));
    MemoryFileSystem backup = getReplica(SEOUL).copyDisk();
    sellSeat(TOKYO_1, SEAT);
    cluster.runFor(ofSeconds(3));
    assertThat(cluster.getStatus(TOKYO_1).leader()).isEqualTo(TOKYO_1);
    applyToReplicas(SimulatedReplica::losePower, getAllReplicas());
    getReplica(SEOUL).rollBackDisk(backup);
    applyToReplicas(SimulatedReplica::repairDiskSpeed, WITNESSES);
    cluster.runFor(ofSeconds(1));
    network.healAllLinks();

    applyToReplicas(SimulatedReplica::startProcess, getReplicasExcept(TOKYO_1, TOKYO_2));
    cluster.runFor(ofSeconds(10));

    assertThat(getEvents(DISK_FLAGGED)).isEmpty();
    assertThat(getEvents(ELECTION_WON)).isEmpty();
    assertSaleSurvives();
  }

  @Test
  void recoveryEndsTheWaitForASaleThatEveryHolderHasLost() {
    sellSeatAndRollBackSeoul();
    long saleIndex = cluster.getAppliedEntries().getLast().entry().getIndex();
    cluster.acceptRecoveryLoss();
    applyToReplicas(SimulatedReplica::wipeDisk, TOKYO_1, TOKYO_2);
    applyToReplicas(SimulatedReplica::startProcess, TOKYO_1, TOKYO_2, SEOUL);
    cluster.runFor(ofSeconds(15));
    assertThat(getEvents(ELECTION_WON)).isEmpty();
    ReplicaStatus status = cluster.getStatus(LONDON_1);
    assertThat(
            Diagnosis.diagnoseCluster(cluster.getMembership(), status, status.createdNanos())
                .state())
        .isEqualTo(Diagnosis.State.NEEDS_RECOVERY);

    Outcome report = awaitOutcome(cluster.submitRequest(LONDON_1, new Recover(false)));
    awaitOk(cluster.submitRequest(LONDON_1, new Recover(true)));

    assertThat(new String(((Outcome.Completed) report).detail(), StandardCharsets.UTF_8))
        .contains("disks: tokyo-1, tokyo-2.", "through index " + saleIndex + " were committed");
    assertThat(sellSeat(LONDON_1, SEAT).getResponse().getIndex()).isGreaterThan(saleIndex + 1000);
  }

  @Test
  void witnessFetchesTheSaleFromAHolderThatCannotLead() {
    sellSeatAndRollBackSeoul();
    network.isolateReplicas(TOKYO_2);
    network.healLink(TOKYO_2, LONDON_1);
    getReplica(TOKYO_2).hangDisk();

    applyToReplicas(SimulatedReplica::startProcess, TOKYO_2, SEOUL);

    assertWritesResume(getReplicasExcept(TOKYO_1, TOKYO_2));
    assertSaleSurvives();
  }

  @Test
  void commitsEndOneSecondAfterTheLastWitnessedHeartbeat() {
    startCluster();
    network.isolateReplicas(TOKYO_1, TOKYO_2, SEOUL);

    assertThat(commitsAfter(ofMillis(500), SEAT)).isTrue();
    assertThat(commitsAfter(ofMillis(400), SEAT + 1)).isFalse();
    healAndCheckHistory();
  }

  @Test
  void idleLeaderWithoutWitnessesStepsDown() {
    startCluster();
    network.isolateReplicas(TOKYO_1, TOKYO_2, SEOUL);

    cluster.runFor(ofMillis(2300));

    assertThat(getReporters(LEADER_STEPPED_DOWN)).containsExactly(TOKYO_1);
    healAndCheckHistory();
  }

  @Test
  void delayedRepliesDoNotExtendTheWindow() {
    startCluster();
    Rule replies = network.holdMessages(isFrom(WITNESSES).and(hasType(HeartbeatReply.class)));
    network.dropMessages(isTo(WITNESSES).and(isFrom(TOKYO_1)).and(hasType(Heartbeat.class)));
    cluster.runFor(ofMillis(900));

    replies.releaseMessages();

    assertThat(commitsAfter(ofMillis(200), SEAT)).isFalse();
    healAndCheckHistory();
  }

  @Test
  void replicasWithHungDisksAreNoWitnesses() {
    startCluster();
    applyToReplicas(SimulatedReplica::hangDisk, WITNESSES);

    assertThat(commitsAfter(ofMillis(0), SEAT)).isTrue();
    assertThat(commitsAfter(ofMillis(1100), SEAT + 1)).isFalse();
    healAndCheckHistory();
  }

  @Test
  void witnessesWithoutEntriesDelayNoCommit() {
    startCluster();
    withholdEntriesFromWitnesses();

    assertSalesCommitAtOnce();
  }

  @Test
  void distantWitnessesDelayNoCommit() {
    startCluster();
    for (int delayMillis = 50; delayMillis <= 1400; delayMillis += 50) {
      for (int witness : WITNESSES) {
        for (int holder : new int[] {TOKYO_1, TOKYO_2, SEOUL}) {
          network.delayOneWay(witness, holder, ofMillis(delayMillis));
        }
      }
      cluster.runFor(ofMillis(400));
    }
    cluster.runFor(ofSeconds(3));

    assertSalesCommitAtOnce();
  }

  @ParameterizedTest(name = "after an election: {0}")
  @ValueSource(booleans = {false, true})
  void newLeaderCommitsWithoutAwaitingAWitness(boolean elected) {
    startCluster();
    if (elected) {
      getReplica(TOKYO_1).killProcess();
    } else {
      cluster.submitRequest(TOKYO_2, new MoveLeader(TOKYO_2));
    }
    int leader = cluster.awaitEvent(elected ? ELECTION_WON : HANDOFF_COMPLETED).replica();
    network.dropMessages(isTo(leader).and(hasType(HeartbeatReply.class)));

    Call order = submitOrder(leader, SEAT);
    cluster.runFor(ofMillis(300));

    assertThat(order.isOk()).isTrue();
    healAndCheckHistory();
  }

  @Test
  void leaderWithoutWitnessesHandsOffToAPeerThatHasThem() {
    startCluster();
    startRecordLoad(TOKYO_2, ofMillis(20), 100);

    for (int witness : WITNESSES) {
      network.cutLink(TOKYO_1, witness);
    }
    cluster.runFor(ofSeconds(4));

    assertThat(getReporters(HANDOFF_COMPLETED)).containsExactly(TOKYO_2);
    assertLoadSucceeded(ofMillis(150));
    healAndCheckHistory();
  }

  @ParameterizedTest
  @ValueSource(ints = {550, 750, 950})
  void leadershipDoesNotAlternateBetweenReplicasWithoutWitnesses(int delayMillis) {
    startCluster();
    startRecordLoad(TOKYO_2, ofMillis(50), 100);

    for (int witness : WITNESSES) {
      for (int holder : new int[] {TOKYO_1, TOKYO_2, SEOUL}) {
        network.delayOneWay(witness, holder, ofMillis(delayMillis));
        network.delayOneWay(holder, witness, ofMillis(delayMillis));
      }
    }
    cluster.runFor(ofSeconds(10));

    assertThat(getEvents(HANDOFF_COMPLETED)).hasSizeLessThanOrEqualTo(1);
    assertLoadSucceeded(ofMillis(3L * delayMillis));
    healAndCheckHistory();
  }

  @Test
  void leaderWhoseThirdPeerHasAHungDiskIsReplaced() {
    startCluster();
    getReplica(LONDON_1).hangDisk();
    for (int peer : getReplicasExcept(TOKYO_1, TOKYO_2, SEOUL, LONDON_1)) {
      network.cutLink(TOKYO_1, peer);
    }
    startRecordLoad(TOKYO_2, ofMillis(20), 100);
    cluster.runFor(ofSeconds(2));

    assertWritesResume(getReplicasExcept(TOKYO_1, LONDON_1));
    healAndCheckHistory();
  }

  /** Entries and acknowledgements stay fast, so a replication quorum keeps advancing. */
  @ParameterizedTest
  @ValueSource(ints = {1500, 3000, 8000})
  void writesResumeIfOnlyTheLeadersHeartbeatsAreDelayed(int delayMillis) {
    startCluster();
    startRecordLoad(TOKYO_2, ofMillis(20), 100);
    Predicate<Envelope> isLeadersHeartbeat = isFrom(TOKYO_1).and(hasType(Heartbeat.class));
    int[] batchNumber = {0};
    repeatAction(
        ofMillis(100),
        () -> {
          int number = ++batchNumber[0];
          Rule batch = network.holdMessages(isLeadersHeartbeat.and(_ -> batchNumber[0] == number));
          cluster.scheduleAction(ofMillis(delayMillis), batch::releaseMessages);
        });
    cluster.runFor(ofSeconds(2));

    for (int round = 0; round < 3; round++) {
      assertWritesResume(getReplicasExcept(TOKYO_1));
      cluster.runFor(ofSeconds(5));
    }
    healAndCheckHistory();
  }

  @Test
  void followersThatKeepUpWriteTheirMetadataOnceASecond() {
    startCluster();
    startRecordLoad(TOKYO_1, ofMillis(5), 100);
    List<Envelope> heartbeats =
        recordMessages(isFrom(LONDON_1).and(isTo(TOKYO_1)).and(hasType(Heartbeat.class)));

    cluster.runFor(ofSeconds(5));

    assertThat(getDiskCounter(heartbeats.getLast()) - getDiskCounter(heartbeats.getFirst()))
        .isBetween(4L, 5L);
  }

  private static long getDiskCounter(Envelope heartbeat) {
    return ((Heartbeat) heartbeat.message()).mark().counter();
  }

  /** Returns whether an order that follows {@code delay} succeeds within 100 ms. */
  private boolean commitsAfter(Duration delay, int seat) {
    cluster.runFor(delay);
    Call order = submitOrder(TOKYO_1, seat);
    cluster.runFor(ofMillis(100));
    return order.isOk();
  }

  /** The round trip between Tokyo and Seoul is 32 ms. */
  private void assertSalesCommitAtOnce() {
    startRecordLoad(TOKYO_1, ofMillis(20), 100);
    cluster.runFor(ofSeconds(5));
    assertLoadSucceeded(ofMillis(50));
    healAndCheckHistory();
  }

  /** The sale is 30 s old, and no witness knows a later mark of seoul-1. Tokyo is dead. */
  private void sellSeatAndRollBackSeoul() {
    startCluster();
    withholdEntriesFromWitnesses();
    for (int witness : WITNESSES) {
      network.cutLink(SEOUL, witness);
    }
    MemoryFileSystem backup = getReplica(SEOUL).copyDisk();
    sellSeat(TOKYO_1, SEAT);
    cluster.runFor(ofSeconds(30));
    applyToReplicas(SimulatedReplica::killProcess, TOKYO_1, TOKYO_2);
    getReplica(SEOUL).rollBackDisk(backup);
    cluster.runFor(ofSeconds(1));
    network.releaseAllRules();
    network.healAllLinks();
  }

  private void withholdEntriesFromWitnesses() {
    network.dropMessages(
        isTo(WITNESSES).and(carriesEntry(_ -> true).or(hasType(Message.LogChunk.class))));
  }
}
