package io.sunlog.simulator.scenario;

import static io.sunlog.core.context.ProtocolEvent.OTHER_FORMATION_DETECTED;
import static io.sunlog.simulator.scenario.Messages.hasType;
import static io.sunlog.simulator.scenario.Messages.isFrom;
import static io.sunlog.simulator.scenario.Messages.isTo;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.sunlog.core.message.Message;
import io.sunlog.core.request.Request.Recover;
import io.sunlog.core.support.Limits;
import io.sunlog.core.support.ReplicaSets;
import io.sunlog.simulator.cluster.Envelope;
import io.sunlog.simulator.cluster.SimulatedReplica;
import io.sunlog.simulator.disk.MemoryFileSystem;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * The rules for peers of another formation. The monitors follow one log, so heartbeats are
 * rewritten to claim it. {@code SecondFormationTest} uses the directories of two real logs.
 */
class OtherFormationTest extends Scenario {
  private static final long OTHER_FORMATION_ID = 55;
  private static final long UNKNOWN_FORMATION_ID = 2;

  @Test
  void replicaStopsAmongPeersOfAnotherFormation() {
    assertReplicaStopsAmongPeersOf(OTHER_FORMATION_ID);
  }

  @Test
  void replicaStopsAmongPeersThatAnEarlierReleaseFormed() {
    assertReplicaStopsAmongPeersOf(0);
  }

  @Test
  void recoveredDirectoryOfAnotherFormationDoesNotFenceTheCluster() {
    startCluster();
    network.dropMessages(isTo(LONDON_1));

    rewriteFormation(OTHER_FORMATION_ID, 60_000, LONDON_1);
    cluster.runFor(ofSeconds(3));
    getReplica(TOKYO_1).killProcess();

    assertWritesResume(getReplicasExcept(TOKYO_1, LONDON_1));
  }

  @Test
  void majorityOfAnotherFormationDoesNotStopReplicasThatHaveALeader() {
    startCluster();
    int[] majority = getReplicasExcept(TOKYO_1, TOKYO_2, SEOUL, FRANKFURT_1);
    network.dropMessages(isTo(majority));
    applyToReplicas(SimulatedReplica::expectFailure, getReplicasExcept(majority));

    rewriteFormation(OTHER_FORMATION_ID, 1, majority);
    cluster.runFor(ofSeconds(3));

    assertAllReplicasRun();
    assertThat(getReporters(OTHER_FORMATION_DETECTED)).filteredOn(id -> id == SEOUL).hasSize(5);
    assertWritesResume(getReplicasExcept(majority));
    assertAllReplicasRun();
  }

  @ParameterizedTest(name = "generation {0}")
  @ValueSource(longs = {1, 60_000})
  void emptyDiskDoesNotJoinTheFormationOfItsFirstHeartbeat(long generation) {
    startCluster();
    getReplica(LONDON_2).wipeDisk();
    network.dropMessages(isTo(LONDON_2).and(isFrom(getReplicasExcept(LONDON_1))));
    network.dropMessages(isTo(LONDON_1));
    rewriteFormation(OTHER_FORMATION_ID, generation, LONDON_1);
    cluster.runFor(ofSeconds(3));

    getReplica(LONDON_2).startProcess();
    getReplica(LONDON_2).expectFailure();
    List<Envelope> heartbeats =
        recordMessages(isFrom(LONDON_2).and(hasType(Message.Heartbeat.class)));
    cluster.runFor(ofMillis(500));
    assertThat(heartbeats)
        .map(envelope -> ((Message.Heartbeat) envelope.message()).formationId())
        .containsOnly(0L);
    network.releaseAllRules();
    rewriteFormation(OTHER_FORMATION_ID, generation, LONDON_1);
    cluster.runFor(ofSeconds(5));

    assertAllReplicasRun();
    assertThat(cluster.getStatus(LONDON_2).ready()).isTrue();
  }

  @Test
  void emptyDiskLeavesTheFormationOfAStaleDirectoryThatStartedFirst() {
    assertEmptyDiskLeavesStaleFormation(1);
  }

  @Test
  void emptyDiskLeavesAStaleFormationOfALaterGeneration() {
    assertEmptyDiskLeavesStaleFormation(60_000);
  }

  @Test
  void emptyDisksDoNotGiveAStaleDirectoryAMajority() {
    startCluster();
    int[] empty = {TOKYO_1, TOKYO_2, SEOUL, LONDON_2};
    applyToReplicas(SimulatedReplica::wipeDisk, empty);
    network.dropMessages(isTo(LONDON_1));
    cluster.runFor(ofSeconds(3));
    rewriteFormation(OTHER_FORMATION_ID, 1, TOKYO_1, TOKYO_2, SEOUL, LONDON_1, LONDON_2);

    applyToReplicas(SimulatedReplica::startProcess, empty);

    applyToReplicas(SimulatedReplica::expectFailure, getAllReplicas());
    cluster.runFor(ofSeconds(5));
    assertAllReplicasRun();
  }

  @Test
  @ExpectedToFail(value = "WRONG-56", withExceptions = AssertionError.class)
  void directoryThatWasRecoveredWithoutItsIdDoesNotFenceAnotherFormation() {
    startCluster();
    network.dropMessages(isTo(LONDON_1));
    applyToReplicas(SimulatedReplica::expectFailure, getAllReplicas());

    rewriteFormation(UNKNOWN_FORMATION_ID, 60_000, LONDON_1);
    cluster.runFor(ofSeconds(3));

    assertAllReplicasRun();
  }

  @ParameterizedTest(name = "the survivor loses its log and {0}*")
  @ValueSource(strings = {"log-", "snapshot-"})
  void recoveryBySurvivorWithoutMetadataKeepsTheFormationId(String lostPrefix) throws IOException {
    startClusterWithSnapshots();
    long formationId = readFormationId();

    recoverWithoutLogSegments(lostPrefix);

    assertThat(readFormationId()).isEqualTo(formationId);
  }

  @Test
  void emptyDiskEntersTheTermOfARecoveryOnlyOnceItsFormationServes() throws IOException {
    startClusterWithSnapshots();
    recoverWithoutLogSegments("log-");
    getReplica(LONDON_2).wipeDisk();
    network.isolateReplicas(LONDON_1, LONDON_2);
    cluster.runFor(ofSeconds(5));

    getReplica(LONDON_2).startProcess();
    cluster.runFor(ofSeconds(5));
    assertThat(cluster.getStatus(LONDON_2).term()).isZero();

    network.healAllLinks();
    cluster.runFor(ofSeconds(10));
    assertThat(cluster.getStatus(LONDON_2).ready()).isTrue();
  }

  @ParameterizedTest(name = "the survivor loses its log and {0}*")
  @ValueSource(strings = {"log-", "formation-id"})
  void recoveryBySurvivorWithoutMetadataFencesEarlierDirectories(String lostPrefix)
      throws IOException {
    startClusterWithSnapshots();
    MemoryFileSystem earlierDirectory = getReplica(TOKYO_1).copyDisk();
    recoverWithoutLogSegments(lostPrefix);
    applyToReplicas(SimulatedReplica::killProcess, getReplicasExcept(LONDON_1));
    cluster.runFor(ofSeconds(4));

    getReplica(TOKYO_1).rollBackDisk(earlierDirectory);
    getReplica(TOKYO_1).expectFailure();
    getReplica(TOKYO_1).startProcess();
    cluster.runFor(ofSeconds(3));

    assertThat(getReplica(TOKYO_1).getStopReason()).contains("fenced");
  }

  @Test
  void emptyDisksLeaveARemovedFormationForARecoveredSurvivor() throws IOException {
    assertEmptyDisksJoinRecoveredSurvivor(true);
  }

  @Test
  void emptyDisksLeaveARemovedFormationThatStartedFirst() throws IOException {
    assertEmptyDisksJoinRecoveredSurvivor(false);
  }

  private void assertEmptyDisksJoinRecoveredSurvivor(boolean survivorStartsFirst)
      throws IOException {
    startClusterWithSnapshots();
    recoverWithoutLogSegments("log-");
    stopClusterAndWipeSevenDisks();
    if (survivorStartsFirst) {
      applyToReplicas(SimulatedReplica::startProcess, getReplicasExcept(TOKYO_1));
      cluster.runFor(ofSeconds(3));
      getReplica(LONDON_1).killProcess();
    }

    assertRecoverySucceedsAfterRemovalOfStaleDirectory();
  }

  @Test
  @ExpectedToFail(value = "HANG-101", withExceptions = AssertionError.class)
  void emptyDisksLeaveARemovedFormationForASurvivorWithoutLogSegments() throws IOException {
    startClusterWithSnapshots();
    stopClusterAndWipeSevenDisks();
    RestoredClusterTest.deleteLog(getReplica(LONDON_1));

    assertRecoverySucceedsAfterRemovalOfStaleDirectory();
  }

  @Test
  @ExpectedToFail(value = "HANG-104", withExceptions = AssertionError.class)
  void emptyDisksReturnToASurvivorThatStartedOnAnEmptyDirectory() {
    startClusterWithSnapshots();
    long formationId = readFormationId();
    stopClusterAndWipeSevenDisks();
    applyToReplicas(SimulatedReplica::startProcess, getReplicasExcept(TOKYO_1));
    cluster.runFor(ofSeconds(3));
    network.dropMessages(isTo(TOKYO_1));
    rewriteFormation(OTHER_FORMATION_ID, 60_000, TOKYO_1);
    getReplica(TOKYO_1).startProcess();
    cluster.runFor(ofSeconds(3));

    SimulatedReplica survivor = getReplica(LONDON_1);
    survivor.killProcess();
    MemoryFileSystem survivorDirectory = survivor.copyDisk();
    survivor.wipeDisk();
    cluster.runFor(ofSeconds(1));
    survivor.startProcess();
    cluster.runFor(ofSeconds(5));
    survivor.rollBackDisk(survivorDirectory);
    cluster.runFor(ofSeconds(1));
    survivor.startProcess();
    cluster.runFor(ofSeconds(3));
    wipeAndRestartStaleReplica();

    awaitOk(cluster.submitRequest(LONDON_1, new Recover(true)));
    cluster.awaitReady();
    assertThat(readFormationId()).isEqualTo(formationId);
  }

  private void stopClusterAndWipeSevenDisks() {
    applyToReplicas(SimulatedReplica::killProcess, getAllReplicas());
    cluster.acceptRecoveryLoss();
    applyToReplicas(SimulatedReplica::wipeDisk, getReplicasExcept(LONDON_1, TOKYO_1));
    cluster.runFor(ofSeconds(1));
  }

  /** The empty disks copy another formation id from tokyo-1 before the survivor london-1 starts. */
  private void assertRecoverySucceedsAfterRemovalOfStaleDirectory() {
    network.dropMessages(isTo(TOKYO_1));
    rewriteFormation(OTHER_FORMATION_ID, 1, TOKYO_1);
    applyToReplicas(SimulatedReplica::startProcess, getReplicasExcept(LONDON_1));
    cluster.runFor(ofSeconds(3));
    getReplica(LONDON_1).startProcess();
    cluster.runFor(ofSeconds(3));
    wipeAndRestartStaleReplica();

    awaitOk(cluster.submitRequest(LONDON_1, new Recover(true)));
    cluster.awaitReady();
    assertThat(readFormationId()).isNotIn(OTHER_FORMATION_ID, UNKNOWN_FORMATION_ID);
  }

  private void wipeAndRestartStaleReplica() {
    getReplica(TOKYO_1).wipeDisk();
    cluster.runFor(ofSeconds(1));
    network.releaseAllRules();
    getReplica(TOKYO_1).startProcess();
    cluster.runFor(ofSeconds(5));
  }

  private void startClusterWithSnapshots() {
    builder.setLimits(new Limits.Builder().setSnapshotIntervalBytes(1).build());
    startCluster();
    sellSeat(TOKYO_1, SEAT);
    cluster.runFor(ofSeconds(2));
  }

  /** Only london-1 survives, without its log and the files that start with {@code lostPrefix}. */
  private void recoverWithoutLogSegments(String lostPrefix) throws IOException {
    applyToReplicas(SimulatedReplica::killProcess, getAllReplicas());
    cluster.acceptRecoveryLoss();
    applyToReplicas(SimulatedReplica::wipeDisk, getReplicasExcept(LONDON_1));
    RestoredClusterTest.deleteLog(getReplica(LONDON_1));
    MemoryFileSystem directory = getReplica(LONDON_1).getFileSystem();
    for (String name : directory.listFiles()) {
      if (name.startsWith(lostPrefix)) {
        directory.deleteFile(name);
      }
    }
    cluster.runFor(ofSeconds(1));
    applyToReplicas(SimulatedReplica::startProcess, getAllReplicas());
    cluster.runFor(ofSeconds(5));
    awaitOk(cluster.submitRequest(LONDON_1, new Recover(true)));
    cluster.awaitReady();
  }

  private long readFormationId() {
    List<Envelope> heartbeats =
        recordMessages(isFrom(LONDON_1).and(hasType(Message.Heartbeat.class)));
    pollUntil("a heartbeat", () -> !heartbeats.isEmpty());
    return ((Message.Heartbeat) heartbeats.getLast().message()).formationId();
  }

  private void assertEmptyDiskLeavesStaleFormation(long generation) {
    startCluster();
    getReplica(LONDON_2).wipeDisk();
    network.isolateReplicas(LONDON_1, LONDON_2);
    network.dropMessages(isTo(LONDON_1));
    rewriteFormation(OTHER_FORMATION_ID, generation, LONDON_1);
    cluster.runFor(ofSeconds(3));
    getReplica(LONDON_2).startProcess();
    cluster.runFor(ofSeconds(3));

    network.healAllLinks();

    assertThatCode(() -> cluster.runFor(ofSeconds(5))).doesNotThrowAnyException();
    assertThat(cluster.getStatus(LONDON_2).ready()).isTrue();
  }

  private void assertAllReplicasRun() {
    assertThat(cluster.getReplicas()).allMatch(SimulatedReplica::isRunning);
  }

  private void assertReplicaStopsAmongPeersOf(long formationId) {
    startCluster();
    getReplica(LONDON_1).killProcess();
    cluster.runFor(ofSeconds(1));
    rewriteFormation(formationId, 1, getReplicasExcept(LONDON_1));

    getReplica(LONDON_1).expectFailure();
    getReplica(LONDON_1).startProcess();
    cluster.runFor(ofMillis(300));

    assertThat(getReplica(LONDON_1).getStopReason()).contains("another formation");
  }

  private void rewriteFormation(long formationId, long generation, int... senders) {
    network.rewriteMessagesFrom(
        Arrays.stream(senders).map(ReplicaSets::of).sum(),
        message ->
            message instanceof Message.Heartbeat heartbeat
                ? heartbeat.withFormation(formationId, generation)
                : message);
  }
}
