package io.sunlog.simulator.scenario;

import static io.sunlog.api.v1.SeatState.SEAT_STATE_SOLD;
import static io.sunlog.core.state.context.ProtocolEvent.SNAPSHOT_INSTALLED;
import static io.sunlog.core.state.context.ProtocolEvent.UNRELATED_EPOCH_DETECTED;
import static io.sunlog.simulator.scenario.Messages.hasType;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.sunlog.core.model.message.Lane;
import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.support.Limits;
import io.sunlog.core.model.support.ReplicaSets;
import io.sunlog.core.state.ReplicaStatus;
import io.sunlog.server.monitoring.Diagnosis;
import io.sunlog.simulator.cluster.Call;
import io.sunlog.simulator.cluster.InventoryRequests;
import io.sunlog.simulator.cluster.SimulatedNetwork.Rule;
import io.sunlog.simulator.cluster.SimulatedReplica;
import io.sunlog.simulator.disk.MemoryFileSystem;
import java.io.IOException;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Logs of one anonymous epoch. {@link RevertedMachineTest} has the forks that end a log. */
class LogComparisonTest extends Scenario {
  /** These receive none of the earlier release's entries from the sale on. */
  private int[] laggingReplicas = {};

  /** These lack only the earlier release's last three commits. */
  private int[] laggingReplicasAtStop = {};

  /** If positive, only this many replicas receive an entry just before the stop. */
  private int uncommittedEntryHolderCount;

  @BeforeEach
  void useSmallLimits() {
    useShortLinks();
    builder.setLimits(SmallLimits.LIMITS);
  }

  /** The peers have the last shared position only in their feeds. */
  @Test
  void deposedLeaderIsOneOfSevenAfterItsPeersCompactedTheirLogs() throws IOException {
    builder.setFeedRetentionBytes(4 << 20);
    startCluster();
    sellSeat(TOKYO_1, SEAT);
    network.isolateReplicas(TOKYO_1);
    for (int number = 0; number < 10; number++) {
      submitWrite(TOKYO_1, InventoryRequests.appendRecord(16));
      cluster.runFor(ofMillis(10));
    }
    assertThat(cluster.getStatus(TOKYO_1).lastIndex())
        .isGreaterThan(cluster.getStatus(TOKYO_2).lastIndex() + 1);
    assertWritesResume(TOKYO_2);
    appendRecords(TOKYO_2);
    stopEarlierRelease();

    int[] running = getReplicasExcept(LONDON_1, LONDON_2);
    applyToReplicas(SimulatedReplica::startProcess, running);

    assertWritesResume(running);
    assertThat(getEvents(UNRELATED_EPOCH_DETECTED)).isEmpty();
    healAndCheckHistory();
  }

  /** A directory of another log could have the same files. */
  @Test
  void logThatEndsBeforeThePeersFeedsWaitsUntilItIsEmptied() throws IOException {
    builder.setFeedRetentionBytes(16 << 10);
    startCluster();
    sellSeat(TOKYO_1, SEAT);
    cluster.runFor(ofSeconds(2));
    long lastIndex = cluster.getStatus(LONDON_1).lastIndex();
    getReplica(LONDON_1).killProcess();
    appendRecords(TOKYO_1);
    stopEarlierRelease();

    applyToReplicas(SimulatedReplica::startProcess, getAllReplicas());
    assertWritesResume(getReplicasExcept(LONDON_1));
    cluster.runFor(ofSeconds(5));

    assertThat(getReporters(UNRELATED_EPOCH_DETECTED)).contains(LONDON_1);
    assertThat(cluster.getStatus(LONDON_1).lastIndex()).isEqualTo(lastIndex);
    getReplica(LONDON_1).wipeDisk();
    healCluster();
    assertThat(readSeat(LONDON_1, SEAT)).isEqualTo(SEAT_STATE_SOLD);
    healAndCheckHistory();
  }

  /**
   * Two runs with equal seeds differ in one order. They give tokyo-1 the directory of a replica
   * that has applied a forked entry, and then the same entries as its peers.
   */
  @Test
  void replicaThatDivergedUnderAnEarlierReleaseSellsNoSeatTwice() throws IOException {
    stopWithDivergedReplicas(TOKYO_1);

    applyToReplicas(SimulatedReplica::startProcess, getAllReplicas());
    assertWritesResume(getReplicasExcept(TOKYO_1));
    cluster.runFor(ofSeconds(5));
    Call secondSale = submitOrder(TOKYO_1, SEAT);

    assertThatCode(() -> cluster.runFor(ofSeconds(5))).doesNotThrowAnyException();
    assertThat(secondSale.isOk()).isFalse();
    assertThat(getReplica(TOKYO_1).isRunning()).isFalse();
    getReplica(TOKYO_1).wipeDisk();
    healCluster();
    assertThat(readSeat(TOKYO_1, SEAT)).isEqualTo(SEAT_STATE_SOLD);
    healAndCheckHistory();
  }

  /** The requests arrive before the first election, which either replica can win. */
  @Test
  void twoDivergedReplicasAnswerNoRequestFromTheirState() throws IOException {
    stopWithDivergedReplicas(TOKYO_1, TOKYO_2);

    applyToReplicas(SimulatedReplica::startProcess, getAllReplicas());
    for (int attempt = 0; attempt < 200; attempt++) {
      submitOrder(TOKYO_1, SEAT);
      submitRead(TOKYO_2, SEAT);
      cluster.runFor(ofMillis(20));
    }

    assertWritesResume(getReplicasExcept(TOKYO_1, TOKYO_2));
    applyToReplicas(SimulatedReplica::wipeDisk, TOKYO_1, TOKYO_2);
    healAndCheckHistory();
  }

  @Test
  void divergedReplicaThatStartsLateIsFencedAfterItsPeersRestarted() throws IOException {
    stopWithDivergedReplicas(TOKYO_1);
    int[] peers = getReplicasExcept(TOKYO_1);
    applyToReplicas(SimulatedReplica::startProcess, peers);
    assertWritesResume(peers);
    applyToReplicas(SimulatedReplica::killProcess, peers);
    applyToReplicas(SimulatedReplica::startProcess, peers);
    assertWritesResume(peers);

    getReplica(TOKYO_1).startProcess();
    cluster.runFor(ofSeconds(10));

    assertThat(getReplica(TOKYO_1).isRunning()).isFalse();
  }

  /** LOSS-313. Four replicas have each state, so a copy of either must not decide. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void copyOfAnUnconfirmedSnapshotFencesNoReplica(boolean wiped) throws IOException {
    laggingReplicas = new int[] {8};
    stopWithDivergedReplicas(0, 1, 2, 3);
    applyToReplicas(SimulatedReplica::expectFailure, getAllReplicas());
    if (wiped) {
      getReplica(8).wipeDisk();
    }

    applyToReplicas(SimulatedReplica::startProcess, getAllReplicas());
    cluster.runFor(ofSeconds(30));
    assertThat(getReporters(SNAPSHOT_INSTALLED)).contains(8);
    assertAllReplicasRun();
    getReplica(8).losePower();
    getReplica(8).startProcess();
    cluster.runFor(ofSeconds(10));

    assertAllReplicasRun();
    assertThat(getReporters(UNRELATED_EPOCH_DETECTED)).contains(0, 4);
  }

  @ParameterizedTest(name = "{0} copies, {1} replicas down")
  @CsvSource({"4, 2", "5, 0"})
  void majorityOfTheOriginalStatesSuffices(int copyCount, int absentCount) throws IOException {
    laggingReplicas = IntStream.range(REPLICA_COUNT - copyCount, REPLICA_COUNT).toArray();
    runEarlierReleaseWithSale(SEAT);
    int[] running = IntStream.range(absentCount, REPLICA_COUNT).toArray();

    applyToReplicas(SimulatedReplica::startProcess, running);
    cluster.runFor(ofSeconds(10));

    assertThat(getReporters(SNAPSHOT_INSTALLED)).contains(laggingReplicas[0]);
    assertWritesResume(running);
    healAndCheckHistory();
  }

  /** The majority that confirmed a state can be gone when the diverged replica returns. */
  @Test
  void confirmedStateFencesADivergedReplicaWithoutAMajority() throws IOException {
    stopWithDivergedReplicas(TOKYO_1);
    int[] peers = getReplicasExcept(TOKYO_1);
    applyToReplicas(SimulatedReplica::startProcess, peers);
    assertWritesResume(peers);
    applyToReplicas(SimulatedReplica::killProcess, 3, 4, 5, 6, 7, 8);

    getReplica(TOKYO_1).startProcess();
    cluster.runFor(ofSeconds(10));

    assertThat(getReplica(TOKYO_1).isRunning()).isFalse();
  }

  /** The two absent replicas could have other entries than the two that run. */
  @Test
  void copyOfAnUnconfirmedLogConfirmsNoState() throws IOException {
    builder.setLimits(Limits.DEFAULT);
    laggingReplicas = new int[] {4, 5, 6, 7, 8};
    runEarlierReleaseWithSale(SEAT);

    applyToReplicas(SimulatedReplica::startProcess, getReplicasExcept(0, 1));
    cluster.runFor(ofSeconds(10));
    Call order = submitOrder(2, SEAT + 1);
    cluster.runFor(ofSeconds(3));

    assertThat(order.isOk()).isFalse();
    getReplica(0).startProcess();
    assertWritesResume(getReplicasExcept(1));
  }

  /** OTHER-891. */
  @Test
  void diagnosisNamesTheWaitForAbsentReplicas() throws IOException {
    builder.setLimits(Limits.DEFAULT);
    laggingReplicas = new int[] {4, 5, 6, 7, 8};
    runEarlierReleaseWithSale(SEAT);

    applyToReplicas(SimulatedReplica::startProcess, getReplicasExcept(0, 1));
    cluster.runFor(ofSeconds(10));
    for (int replica : getReplicasExcept(0, 1)) {
      Diagnosis diagnosis = diagnoseCluster(replica);
      assertThat(diagnosis.state()).isEqualTo(Diagnosis.State.STARTING);
      assertThat(diagnosis.summary()).contains("No write is served");
      assertThat(diagnosis.replicas()).containsExactly(0, 1);
    }

    getReplica(0).startProcess();
    assertWritesResume(getReplicasExcept(1));
    assertThat(diagnoseCluster(2).state()).isEqualTo(Diagnosis.State.DEGRADED);
  }

  private Diagnosis diagnoseCluster(int replica) {
    ReplicaStatus status = cluster.getStatus(replica);
    return Diagnosis.diagnoseCluster(cluster.getMembership(), status, status.createdNanos());
  }

  /** LOSS-313. Four replicas have each state, and the ninth fetches the entries of one. */
  @Test
  void copyOfAnUnconfirmedLogFencesNoReplica() throws IOException {
    laggingReplicas = new int[] {8};
    // The simulator accepts a forked entry only before a snapshot, and not from a leader.
    builder.setLimits(new Limits.Builder().setSnapshotIntervalBytes(72 << 10).build());
    stopWithDivergedReplicas(4, 5, 6, 7);
    applyToReplicas(SimulatedReplica::expectFailure, getAllReplicas());

    applyToReplicas(SimulatedReplica::startProcess, getAllReplicas());
    cluster.runFor(ofSeconds(10));
    assertAllReplicasRun();
    getReplica(8).losePower();
    getReplica(8).startProcess();
    cluster.runFor(ofSeconds(10));

    assertAllReplicasRun();
    assertThat(getReporters(SNAPSHOT_INSTALLED)).isEmpty();
    assertThat(getReporters(UNRELATED_EPOCH_DETECTED)).contains(0, 4);
  }

  /**
   * The two absent replicas have sold another seat than the two that run, and no replica has stored
   * a commit of either sale. A confirmation would fence the absent ones. They never start here, as
   * the simulator accepts a forked entry only before a snapshot.
   */
  @Test
  @ExpectedToFail(value = "LOSS-313", withExceptions = AssertionError.class)
  void copyOfAForkAfterTheLastStoredCommitConfirmsNoState() throws IOException {
    builder.setLimits(Limits.DEFAULT);
    laggingReplicas = new int[] {4, 5, 6, 7, 8};
    stopEarlierReleaseBeforeItStoresTheCommit(SEAT + 1);
    Map<Integer, MemoryFileSystem> divergedDisks =
        Map.of(0, getReplica(0).copyDisk(), 1, getReplica(1).copyDisk());
    stopEarlierReleaseBeforeItStoresTheCommit(SEAT);
    applyToReplicas(replica -> replica.rollBackDisk(divergedDisks.get(replica.getIndex())), 0, 1);

    applyToReplicas(SimulatedReplica::startProcess, getReplicasExcept(0, 1));
    cluster.runFor(ofSeconds(10));
    Call secondSale = submitOrder(2, SEAT + 1);
    cluster.runFor(ofSeconds(3));

    assertThat(secondSale.isOk()).isFalse();
  }

  /** The seven running replicas have the same disks as in the previous test, and no fork exists. */
  @Test
  void sevenReplicasSufficeIfTwoHoldersOfAnUnstoredCommitAreAbsent() throws IOException {
    builder.setLimits(Limits.DEFAULT);
    laggingReplicas = new int[] {4, 5, 6, 7, 8};
    stopEarlierReleaseBeforeItStoresTheCommit(SEAT);

    applyToReplicas(SimulatedReplica::startProcess, getReplicasExcept(0, 1));

    assertWritesResume(getReplicasExcept(0, 1));
    assertThat(readSeat(2, SEAT)).isEqualTo(SEAT_STATE_SOLD);
    healAndCheckHistory();
  }

  /**
   * LOSS-313. Four replicas hold a sale whose commit none has stored, and two of them report
   * another digest. Five replicas fetch the sale, and must not decide.
   */
  @Test
  void copiesDoNotOutvoteRunningHoldersOfAnUnstoredCommit() throws IOException {
    builder.setLimits(Limits.DEFAULT);
    laggingReplicas = new int[] {4, 5, 6, 7, 8};
    stopEarlierReleaseBeforeItStoresTheCommit(SEAT);
    reportForkedTail(0, 1);

    applyToReplicas(SimulatedReplica::startProcess, getAllReplicas());
    cluster.runFor(ofSeconds(5));
    Call order = submitOrder(2, SEAT + 1);
    cluster.runFor(ofSeconds(3));

    assertThat(order.isOk()).isFalse();
  }

  /** Three replicas hold the committed entries, and only one the last entry. */
  @Test
  void sevenReplicasSufficeAfterAStopUnderLoad() throws IOException {
    builder.setLimits(Limits.DEFAULT);
    startCluster();
    applyToReplicas(SimulatedReplica::killProcess, LONDON_1, LONDON_2);
    Rule lag =
        network.dropMessages(
            envelope ->
                envelope.recipient() > SEOUL && envelope.message().getLane() != Lane.CONTROL);
    sellSeat(TOKYO_1, SEAT);
    network.isolateReplicas(TOKYO_1);
    submitOrder(TOKYO_1, SEAT + 1);
    cluster.runFor(ofMillis(50));
    stopEarlierRelease();
    lag.releaseMessages();

    int[] running = getReplicasExcept(LONDON_1, LONDON_2);
    applyToReplicas(SimulatedReplica::startProcess, running);

    assertWritesResume(running);
    healAndCheckHistory();
  }

  @Test
  void oneDivergedReplicaWithTheLongestLogStopsNoOther() throws IOException {
    builder.setLimits(Limits.DEFAULT);
    startCluster();
    sellSeat(TOKYO_1, SEAT);
    cluster.runFor(ofSeconds(2));
    network.isolateReplicas(TOKYO_1);
    submitOrder(TOKYO_1, SEAT + 1);
    cluster.runFor(ofMillis(50));
    stopEarlierRelease();
    reportForkedTail(0);
    applyToReplicas(SimulatedReplica::startProcess, getAllReplicas());
    assertWritesResume(getReplicasExcept(TOKYO_1));
  }

  /**
   * Of a sale's three holders, replica 2 has lost its disk, and replica 0 stands for the reverted
   * leader. So replica 1 is the only holder of its side.
   */
  @Test
  void copiesDoNotOutvoteTheLastHolderOfAnUnstoredCommit() throws IOException {
    builder.setLimits(Limits.DEFAULT);
    laggingReplicas = new int[] {3, 4, 5, 6, 7, 8};
    stopEarlierReleaseBeforeItStoresTheCommit(SEAT);
    getReplica(2).wipeDisk();
    reportForkedTail(1);

    applyToReplicas(SimulatedReplica::startProcess, getAllReplicas());
    cluster.runFor(ofSeconds(5));
    Call order = submitOrder(0, SEAT + 1);
    cluster.runFor(ofSeconds(3));

    assertThat(order.isOk()).isFalse();
  }

  /** The replicas diverged long before the stop, and only the first ones have the last entry. */
  @ParameterizedTest(name = "{0} diverged of {1} holders, {2} replicas down")
  @CsvSource({"2, 2, 0", "1, 2, 0", "1, 1, 1"})
  void divergedReplicasWithTheLongestLogsStopNoOther(
      int divergedCount, int holderCount, int absentCount) throws IOException {
    uncommittedEntryHolderCount = holderCount;
    stopWithDivergedReplicas(IntStream.range(0, divergedCount).toArray());
    int runningCount = REPLICA_COUNT - absentCount;

    applyToReplicas(SimulatedReplica::startProcess, IntStream.range(0, runningCount).toArray());

    assertWritesResume(IntStream.range(divergedCount, runningCount).toArray());
    assertThat(readSeat(2, SEAT)).isEqualTo(SEAT_STATE_SOLD);
  }

  /** Of the three replicas that have stored the last commits, two diverged long before. */
  @Test
  void divergedMajorityOfTheLastQuorumStopsNoOther() throws IOException {
    laggingReplicasAtStop = new int[] {3, 4, 5, 6, 7, 8};
    stopWithDivergedReplicas(0, 1);

    applyToReplicas(SimulatedReplica::startProcess, getAllReplicas());

    assertWritesResume(getReplicasExcept(0, 1));
  }

  /** Either side of the fork can have an acknowledged sale. */
  @Test
  @ExpectedToFail(value = "LOSS-313", withExceptions = AssertionError.class)
  void writesResumeBesideTwoHoldersOfAForkInTheLastEntries() throws IOException {
    builder.setLimits(Limits.DEFAULT);
    laggingReplicas = new int[] {4, 5, 6, 7, 8};
    stopEarlierReleaseBeforeItStoresTheCommit(SEAT);
    reportForkedTail(0, 1);

    applyToReplicas(SimulatedReplica::startProcess, getAllReplicas());

    assertWritesResume(getReplicasExcept(0, 1));
  }

  /** The simulator accepts a forked entry only before a snapshot, so only the reports differ. */
  private void reportForkedTail(int... replicas) {
    network.rewriteMessagesFrom(
        IntStream.of(replicas).map(ReplicaSets::of).sum(),
        message ->
            message instanceof Message.StateOrigin origin
                ? new Message.StateOrigin(
                    ~origin.stateDigest(),
                    origin.log(),
                    origin.tailStartIndex(),
                    ~origin.tailDigest())
                : message);
    network.dropMessages(Messages.isTo(replicas).and(hasType(Message.StateOrigin.class)));
  }

  private void assertAllReplicasRun() {
    assertThat(IntStream.of(getAllReplicas())).allMatch(replica -> getReplica(replica).isRunning());
  }

  private void stopWithDivergedReplicas(int... replicas) throws IOException {
    runEarlierReleaseWithSale(SEAT + 1);
    Map<Integer, MemoryFileSystem> divergedDisks = new TreeMap<>();
    for (int replica : replicas) {
      divergedDisks.put(replica, getReplica(replica).copyDisk());
    }
    runEarlierReleaseWithSale(SEAT);
    divergedDisks.forEach(
        (replica, disk) -> {
          getReplica(replica).rollBackDisk(disk);
          getReplica(replica).expectFailure();
        });
  }

  private void runEarlierReleaseWithSale(int seat) throws IOException {
    builder.setFeedRetentionBytes(4 << 20);
    startCluster();
    Rule lag = dropEntriesToLaggingReplicas();
    sellSeat(TOKYO_1, seat);
    appendRecords(TOKYO_1);
    if (uncommittedEntryHolderCount > 0) {
      network.isolateReplicas(
          IntStream.range(uncommittedEntryHolderCount, REPLICA_COUNT).toArray());
      submitWrite(TOKYO_1, InventoryRequests.appendRecord(16));
      cluster.runFor(ofMillis(50));
    } else if (laggingReplicasAtStop.length > 0) {
      network.isolateReplicas(laggingReplicasAtStop);
      for (int number = 0; number < 3; number++) {
        awaitOk(submitWrite(TOKYO_1, InventoryRequests.appendRecord(16)));
      }
    }
    stopEarlierRelease();
    lag.releaseMessages();
  }

  /** The sale is acknowledged, and a later entry hides it from the comparison of the logs' ends. */
  private void stopEarlierReleaseBeforeItStoresTheCommit(int seat) throws IOException {
    startCluster();
    dropEntriesToLaggingReplicas();
    Rule acknowledgements = network.holdMessages(hasType(Message.AppendAccepted.class));
    Call order = submitOrder(TOKYO_1, seat);
    cluster.runFor(ofMillis(20));
    submitWrite(TOKYO_1, InventoryRequests.appendRecord(16));
    cluster.runFor(ofMillis(130));
    applyToReplicas(SimulatedReplica::hangDisk, getAllReplicas());
    acknowledgements.releaseMessages();
    awaitOk(order);
    applyToReplicas(SimulatedReplica::losePower, getAllReplicas());
    applyToReplicas(SimulatedReplica::repairDiskSpeed, getAllReplicas());
    stopEarlierRelease();
    network.releaseAllRules();
  }

  private Rule dropEntriesToLaggingReplicas() {
    return network.dropMessages(
        envelope ->
            IntStream.of(laggingReplicas).anyMatch(replica -> replica == envelope.recipient())
                && envelope.message().getLane() != Lane.CONTROL);
  }

  private void appendRecords(int gateway) {
    for (int number = 0; number < 128; number++) {
      awaitOk(submitWrite(gateway, InventoryRequests.appendRecord(1024)));
      cluster.runFor(ofMillis(20));
    }
    cluster.runFor(ofSeconds(1));
  }

  private void stopEarlierRelease() throws IOException {
    applyToReplicas(SimulatedReplica::killProcess, getAllReplicas());
    cluster.runFor(ofSeconds(1));
    network.healAllLinks();
    for (int replica : getAllReplicas()) {
      LegacyEpochs.eraseEpochId(cluster, replica);
    }
  }
}
