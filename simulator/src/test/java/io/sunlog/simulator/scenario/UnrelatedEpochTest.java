package io.sunlog.simulator.scenario;

import static io.sunlog.core.state.context.ProtocolEvent.UNRELATED_EPOCH_DETECTED;
import static io.sunlog.simulator.scenario.Messages.hasType;
import static io.sunlog.simulator.scenario.Messages.isFrom;
import static io.sunlog.simulator.scenario.Messages.isTo;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.sunlog.core.model.log.Epoch;
import io.sunlog.core.model.log.Payload.ClusterVersion;
import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.message.VersionReport;
import io.sunlog.core.model.request.Request.Recover;
import io.sunlog.core.model.support.Limits;
import io.sunlog.core.model.support.ReplicaSets;
import io.sunlog.core.state.ReplicaStatus;
import io.sunlog.simulator.cluster.Envelope;
import io.sunlog.simulator.cluster.SimulatedReplica;
import io.sunlog.simulator.disk.MemoryFileSystem;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The rules for peers of another epoch. The monitors follow one log, so heartbeats are rewritten to
 * claim it. {@code SecondBootstrapTest} uses the directories of two real logs.
 */
class UnrelatedEpochTest extends Scenario {
  private static final long OTHER_EPOCH_ID = 55;

  @Test
  void replicaStopsAmongPeersOfAnotherEpoch() {
    assertReplicaStopsAmongPeersOf(OTHER_EPOCH_ID, 1);
  }

  @Test
  void replicaStopsAmongPeersThatAnEarlierReleaseFormed() {
    assertReplicaStopsAmongPeersOf(Epoch.ANONYMOUS_ID, 2);
  }

  @Test
  void replicaStaysALearnerAmongAnonymousPeersOfItsEpochTerm() {
    startCluster();
    getReplica(LONDON_1).killProcess();
    cluster.runFor(ofSeconds(1));
    rewriteEpoch(Epoch.ANONYMOUS_ID, readEpochOf(SEOUL).term(), getReplicasExcept(LONDON_1));

    getReplica(LONDON_1).startProcess();
    cluster.runFor(ofSeconds(10));

    assertThat(cluster.getStatus(LONDON_1).role()).isEqualTo(ReplicaStatus.Role.LEARNER);
    assertThat(cluster.getStatus(LONDON_1).ready()).isFalse();
    assertThat(getReporters(UNRELATED_EPOCH_DETECTED)).contains(LONDON_1);
  }

  @Test
  void recoveredDirectoryOfAnotherEpochDoesNotFenceTheCluster() {
    startCluster();
    network.dropMessages(isTo(LONDON_1));

    rewriteEpoch(OTHER_EPOCH_ID, 60_000, LONDON_1);
    cluster.runFor(ofSeconds(3));
    getReplica(TOKYO_1).killProcess();

    assertWritesResume(getReplicasExcept(TOKYO_1, LONDON_1));
  }

  @Test
  void majorityOfAnotherEpochDoesNotStopReplicasThatHaveALeader() {
    startCluster();
    int[] majority = getReplicasExcept(TOKYO_1, TOKYO_2, SEOUL, FRANKFURT_1);
    network.dropMessages(isTo(majority));
    applyToReplicas(SimulatedReplica::expectFailure, getReplicasExcept(majority));

    rewriteEpoch(OTHER_EPOCH_ID, 1, majority);
    cluster.runFor(ofSeconds(3));

    assertAllReplicasRun();
    assertThat(getReporters(UNRELATED_EPOCH_DETECTED)).filteredOn(id -> id == SEOUL).hasSize(5);
    assertWritesResume(getReplicasExcept(majority));
    assertAllReplicasRun();
  }

  @ParameterizedTest(name = "epoch term {0}")
  @ValueSource(longs = {1, 60_000})
  void emptyDiskDoesNotJoinTheEpochOfItsFirstHeartbeat(long epochTerm) {
    startCluster();
    getReplica(LONDON_2).wipeDisk();
    network.dropMessages(isTo(LONDON_2).and(isFrom(getReplicasExcept(LONDON_1))));
    network.dropMessages(isTo(LONDON_1));
    rewriteEpoch(OTHER_EPOCH_ID, epochTerm, LONDON_1);
    cluster.runFor(ofSeconds(3));

    getReplica(LONDON_2).startProcess();
    getReplica(LONDON_2).expectFailure();
    List<Envelope> heartbeats =
        recordMessages(isFrom(LONDON_2).and(hasType(Message.Heartbeat.class)));
    cluster.runFor(ofMillis(500));
    assertThat(heartbeats)
        .map(envelope -> ((Message.Heartbeat) envelope.message()).epoch())
        .containsOnly(Epoch.NONE);
    network.releaseAllRules();
    // A single directory of another epoch has no leader.
    network.dropMessages(isTo(LONDON_1));
    rewriteEpoch(OTHER_EPOCH_ID, epochTerm, LONDON_1);
    cluster.runFor(ofSeconds(5));

    assertAllReplicasRun();
    assertThat(cluster.getStatus(LONDON_2).ready()).isTrue();
  }

  @Test
  void emptyDiskLeavesTheEpochOfAStaleDirectoryThatStartedFirst() {
    assertEmptyDiskLeavesStaleEpoch(1);
  }

  @Test
  void emptyDiskLeavesAStaleEpochOfALaterTerm() {
    assertEmptyDiskLeavesStaleEpoch(60_000);
  }

  @Test
  void emptyDiskTakesNoClusterVersionOrTermFromAStaleDirectory() {
    startCluster();
    getReplica(LONDON_2).wipeDisk();
    network.isolateReplicas(LONDON_1, LONDON_2);
    cluster.runFor(ofSeconds(3));
    network.rewriteMessagesFrom(
        ReplicaSets.of(LONDON_1),
        message ->
            switch (message) {
              case Message.Heartbeat heartbeat ->
                  Messages.withEpoch(heartbeat, Epoch.createRoot(OTHER_EPOCH_ID, 1));
              case Message.HeartbeatReply reply -> enableUnsupportedVersion(reply);
              default -> message;
            });

    getReplica(LONDON_2).startProcess();
    getReplica(LONDON_2).expectFailure();
    cluster.runFor(ofSeconds(5));

    assertAllReplicasRun();
    assertThat(cluster.getStatus(LONDON_2).peers().get(LONDON_1).connected()).isTrue();
    assertThat(cluster.getStatus(LONDON_2).term()).isZero();
    getReplica(LONDON_1).killProcess();
    network.healAllLinks();
    cluster.runFor(ofSeconds(5));
    assertThat(cluster.getStatus(LONDON_2).ready()).isTrue();
  }

  private static Message enableUnsupportedVersion(Message.HeartbeatReply reply) {
    ClusterVersion version = new ClusterVersion(99, 99);
    return new Message.HeartbeatReply(
        reply.requesterBootId(),
        reply.sentNanos(),
        reply.replierNanos(),
        reply.logTimeMillis(),
        reply.heapBytes(),
        reply.volumeBytes(),
        new VersionReport("", 99, 99, 99, version, version),
        reply.disk(),
        reply.term(),
        reply.leaderSilenceNanos(),
        reply.voteLeaseNanos(),
        reply.leaseNanos(),
        reply.renewedGrants(),
        reply.unreachableLogTimeMillis(),
        reply.wallTimeMillis());
  }

  @Test
  void dataThatHasLostItsEpochIsFenced() throws IOException {
    startClusterWithSnapshots();
    SimulatedReplica replica = getReplica(LONDON_1);
    replica.killProcess();
    RestoredClusterTest.deleteLog(replica);
    replica.getFileSystem().deleteFile("epoch");
    cluster.runFor(ofSeconds(1));

    replica.expectFailure();
    replica.startProcess();
    cluster.runFor(ofSeconds(3));

    assertThat(replica.getStopReason()).contains("fenced", "has lost the record of its epoch");
  }

  @Test
  void emptyDisksDoNotGiveAStaleDirectoryAMajority() {
    startCluster();
    int[] empty = {TOKYO_1, TOKYO_2, SEOUL, LONDON_2};
    applyToReplicas(SimulatedReplica::wipeDisk, empty);
    network.dropMessages(isTo(LONDON_1));
    cluster.runFor(ofSeconds(3));
    rewriteEpoch(OTHER_EPOCH_ID, 1, TOKYO_1, TOKYO_2, SEOUL, LONDON_1, LONDON_2);

    applyToReplicas(SimulatedReplica::startProcess, empty);

    applyToReplicas(SimulatedReplica::expectFailure, getAllReplicas());
    cluster.runFor(ofSeconds(5));
    assertAllReplicasRun();
  }

  @Test
  void directoryThatWasRecoveredWithoutItsIdDoesNotFenceAnotherEpoch() {
    startCluster();
    network.dropMessages(isTo(LONDON_1));
    applyToReplicas(SimulatedReplica::expectFailure, getAllReplicas());

    rewriteEpoch(Epoch.ANONYMOUS_ID, 60_000, LONDON_1);
    cluster.runFor(ofSeconds(3));

    assertAllReplicasRun();
  }

  @ParameterizedTest(name = "the survivor loses its log and {0}*")
  @ValueSource(strings = {"log-", "snapshot-"})
  void recoveryBySurvivorWithoutMetadataContinuesItsEpoch(String lostPrefix) throws IOException {
    startClusterWithSnapshots();
    Epoch epoch = readEpochOf(LONDON_1);

    recoverWithoutLogSegments(lostPrefix);

    assertThat(readEpochOf(LONDON_1).getRelationTo(epoch)).isEqualTo(Epoch.Relation.DESCENDANT);
  }

  @Test
  void emptyDiskEntersTheTermOfARecoveryOnlyOnceItsEpochServes() throws IOException {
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

  @Test
  void recoveryBySurvivorWithoutMetadataFencesEarlierDirectories() throws IOException {
    startClusterWithSnapshots();
    MemoryFileSystem earlierDirectory = getReplica(TOKYO_1).copyDisk();
    recoverWithoutLogSegments("log-");
    applyToReplicas(SimulatedReplica::killProcess, getReplicasExcept(LONDON_1));
    cluster.runFor(ofSeconds(4));

    getReplica(TOKYO_1).rollBackDisk(earlierDirectory);
    getReplica(TOKYO_1).expectFailure();
    getReplica(TOKYO_1).startProcess();
    cluster.runFor(ofSeconds(3));

    assertThat(getReplica(TOKYO_1).getStopReason()).contains("fenced");
  }

  @Test
  void recoveryBySurvivorWithoutAnEpochSharesNothingWithEarlierDirectories() throws IOException {
    startClusterWithSnapshots();
    MemoryFileSystem earlierDirectory = getReplica(TOKYO_1).copyDisk();
    recoverWithoutLogSegments("epoch");
    applyToReplicas(SimulatedReplica::killProcess, getReplicasExcept(LONDON_1));
    cluster.runFor(ofSeconds(4));

    getReplica(TOKYO_1).rollBackDisk(earlierDirectory);
    getReplica(TOKYO_1).expectFailure();
    getReplica(TOKYO_1).startProcess();
    cluster.runFor(ofSeconds(3));
    assertThat(getReporters(UNRELATED_EPOCH_DETECTED)).containsOnly(TOKYO_1, LONDON_1);
    applyToReplicas(SimulatedReplica::startProcess, getReplicasExcept(TOKYO_1, LONDON_1));
    cluster.runFor(ofSeconds(10));

    assertThat(getReplica(TOKYO_1).getStopReason()).contains("fenced");
  }

  @Test
  void emptyDisksLeaveARemovedEpochForARecoveredSurvivor() throws IOException {
    assertEmptyDisksJoinRecoveredSurvivor(true);
  }

  @Test
  void emptyDisksLeaveARemovedEpochThatStartedFirst() throws IOException {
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
  void emptyDisksLeaveARemovedEpochForASurvivorWithoutLogSegments() throws IOException {
    startClusterWithSnapshots();
    stopClusterAndWipeSevenDisks();
    RestoredClusterTest.deleteLog(getReplica(LONDON_1));

    assertRecoverySucceedsAfterRemovalOfStaleDirectory();
  }

  @Test
  void emptyDisksReturnToASurvivorThatStartedOnAnEmptyDirectory() {
    startClusterWithSnapshots();
    Epoch epoch = readEpochOf(LONDON_1);
    stopClusterAndWipeSevenDisks();
    applyToReplicas(SimulatedReplica::startProcess, getReplicasExcept(TOKYO_1));
    cluster.runFor(ofSeconds(3));
    network.dropMessages(isTo(TOKYO_1));
    rewriteEpoch(OTHER_EPOCH_ID, 60_000, TOKYO_1);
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
    assertThat(readEpochOf(LONDON_1).getRelationTo(epoch)).isEqualTo(Epoch.Relation.DESCENDANT);
  }

  private void stopClusterAndWipeSevenDisks() {
    applyToReplicas(SimulatedReplica::killProcess, getAllReplicas());
    cluster.acceptRecoveryLoss();
    applyToReplicas(SimulatedReplica::wipeDisk, getReplicasExcept(LONDON_1, TOKYO_1));
    cluster.runFor(ofSeconds(1));
  }

  /** The empty disks meet another epoch in tokyo-1 before the survivor london-1 starts. */
  private void assertRecoverySucceedsAfterRemovalOfStaleDirectory() {
    network.dropMessages(isTo(TOKYO_1));
    rewriteEpoch(OTHER_EPOCH_ID, 1, TOKYO_1);
    applyToReplicas(SimulatedReplica::startProcess, getReplicasExcept(LONDON_1));
    cluster.runFor(ofSeconds(3));
    getReplica(LONDON_1).startProcess();
    cluster.runFor(ofSeconds(3));
    wipeAndRestartStaleReplica();

    awaitOk(cluster.submitRequest(LONDON_1, new Recover(true)));
    cluster.awaitReady();
    assertThat(readEpochOf(LONDON_1).ancestorIds()).isNotEmpty().doesNotContain(OTHER_EPOCH_ID);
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

  private Epoch readEpochOf(int replica) {
    List<Envelope> heartbeats =
        recordMessages(isFrom(replica).and(hasType(Message.Heartbeat.class)));
    pollUntil("a heartbeat", () -> !heartbeats.isEmpty());
    return ((Message.Heartbeat) heartbeats.getLast().message()).epoch();
  }

  private void assertEmptyDiskLeavesStaleEpoch(long epochTerm) {
    startCluster();
    getReplica(LONDON_2).wipeDisk();
    network.isolateReplicas(LONDON_1, LONDON_2);
    network.dropMessages(isTo(LONDON_1));
    rewriteEpoch(OTHER_EPOCH_ID, epochTerm, LONDON_1);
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

  private void assertReplicaStopsAmongPeersOf(long epochId, long epochTerm) {
    startCluster();
    getReplica(LONDON_1).killProcess();
    cluster.runFor(ofSeconds(1));
    rewriteEpoch(epochId, epochTerm, getReplicasExcept(LONDON_1));

    getReplica(LONDON_1).expectFailure();
    getReplica(LONDON_1).startProcess();
    cluster.runFor(ofMillis(300));

    assertThat(getReplica(LONDON_1).getStopReason()).contains("is unrelated to epoch");
  }

  private void rewriteEpoch(long epochId, long epochTerm, int... senders) {
    network.rewriteMessagesFrom(
        Arrays.stream(senders).map(ReplicaSets::of).sum(),
        message ->
            message instanceof Message.Heartbeat heartbeat
                ? Messages.withEpoch(heartbeat, Epoch.createRoot(epochId, epochTerm))
                : message);
  }
}
