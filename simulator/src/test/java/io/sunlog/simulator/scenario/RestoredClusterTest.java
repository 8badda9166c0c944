package io.sunlog.simulator.scenario;

import static io.sunlog.core.state.context.ProtocolEvent.ELECTION_WON;
import static io.sunlog.core.state.context.ProtocolEvent.LEADER_STEPPED_DOWN;
import static io.sunlog.simulator.scenario.Messages.carriesChunkOf;
import static io.sunlog.simulator.scenario.Messages.isTo;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.api.v1.Request;
import io.sunlog.core.execution.machine.AppliedState;
import io.sunlog.core.execution.machine.StateImage;
import io.sunlog.core.model.disk.DiskRequest;
import io.sunlog.core.model.log.IndexRanges;
import io.sunlog.core.model.log.LogPosition;
import io.sunlog.core.model.message.LeaderLoss;
import io.sunlog.core.model.message.TransferObject.SnapshotFile;
import io.sunlog.core.state.ReplicaStatus;
import io.sunlog.inventory.InventoryFactory;
import io.sunlog.node.storage.Storage;
import io.sunlog.node.storage.StorageIdentity;
import io.sunlog.node.storage.StorageOptions;
import io.sunlog.server.monitoring.Diagnosis;
import io.sunlog.simulator.cluster.Call;
import io.sunlog.simulator.cluster.InventoryRequests;
import io.sunlog.simulator.cluster.SimulatedReplica;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The formation of a cluster in which tokyo-1 starts on a restored backup. */
class RestoredClusterTest extends Scenario {
  private static final LogPosition RESTORED_POSITION =
      new LogPosition(0, IndexRanges.MIN_START_INDEX + 1_000_000);

  @BeforeEach
  void restoreBackup() throws IOException {
    startProcesses();
    restoreBackup(TOKYO_1, RESTORED_POSITION);
  }

  private void restoreBackup(int replicaIndex, LogPosition position) throws IOException {
    SimulatedReplica replica = getReplica(replicaIndex);
    replica.wipeDisk();
    StateImage image =
        new StateImage(
            position.index(), 0, 1, new InventoryFactory().createEmpty().captureSnapshot());
    DiskRequest save =
        new DiskRequest.SaveSnapshot(
            position, AppliedState.createRestoredSnapshot(image, 100, cluster.getMembership()));
    try (Storage storage =
        Storage.open(
            replica.getFileSystem(),
            new StorageIdentity("simulation", cluster.getMembership().getId(replicaIndex)),
            new StorageOptions(
                4096, 4096, Long.MAX_VALUE, Duration.ofDays(1), InstantSource.fixed(Instant.EPOCH)),
            _ -> {})) {
      storage.execute(DiskRequest.Queue.SNAPSHOT, List.of(save), _ -> {});
    }
    cluster.observeRestore(position);
    replica.startProcess();
  }

  /** LOSS-311. */
  @ParameterizedTest
  @ValueSource(longs = {-1000, 1000})
  void secondRestoreStopsItsReplicasInsteadOfReplacingOne(long offset) throws IOException {
    restoreBackup(SEOUL, new LogPosition(0, RESTORED_POSITION.index() + offset));
    applyToReplicas(SimulatedReplica::expectFailure, TOKYO_1, SEOUL);

    cluster.runFor(ofSeconds(10));

    assertThat(getEvents(ELECTION_WON)).isEmpty();
    assertThat(Stream.of(TOKYO_1, SEOUL).map(replica -> getReplica(replica).getStopReason()))
        .anySatisfy(reason -> assertThat(reason).contains("restore a backup on one replica only"));
    getReplica(SEOUL).wipeDisk();
    getReplica(SEOUL).startProcess();
    restoreBackup(TOKYO_1, RESTORED_POSITION);
    cluster.awaitReady();
  }

  @Test
  void restoreIntoARestoredClusterStopsInsteadOfBeingReplaced() throws IOException {
    cluster.awaitReady();
    createEvent();

    restoreBackup(SEOUL, new LogPosition(0, RESTORED_POSITION.index() - 1000));
    getReplica(SEOUL).expectFailure();
    cluster.runFor(ofSeconds(5));

    assertThat(getReplica(SEOUL).getStopReason()).contains("restore a backup on one replica only");
  }

  /** LOSS-311: releases before 0.1.0 started a restored log at the microseconds since 1970. */
  @Test
  void twoRestoresOfAnEarlierReleaseFormNoCluster() throws IOException {
    long startIndex = Instant.parse("2027-01-01T00:00:00Z").toEpochMilli() * 1000;
    restoreBackup(TOKYO_1, new LogPosition(0, startIndex));
    restoreBackup(SEOUL, new LogPosition(0, startIndex + 1000));
    applyToReplicas(SimulatedReplica::expectFailure, TOKYO_1, SEOUL);

    cluster.runFor(ofSeconds(10));

    assertThat(getEvents(ELECTION_WON)).isEmpty();
    assertThat(Stream.of(TOKYO_1, SEOUL).map(replica -> getReplica(replica).getStopReason()))
        .anySatisfy(reason -> assertThat(reason).contains("restore a backup on one replica only"));
  }

  @Test
  void formsAfterSlowTransferDuringWhichClientWrites() {
    network.dropMessages(isTo(getReplicasExcept(TOKYO_2)).and(carriesChunkOf(SnapshotFile.class)));
    awaitElection();
    session = cluster.awaitSession(TOKYO_2);

    awaitOutcome(submitWrite(TOKYO_2, InventoryRequests.appendRecord(1)));
    cluster.runFor(ofSeconds(5));
    assertThat(getState(SEOUL)).isEqualTo(Diagnosis.State.STARTING);
    network.releaseAllRules();

    cluster.awaitReady();
    assertThat(getEvents(LEADER_STEPPED_DOWN)).isEmpty();
    createEvent();
  }

  @ParameterizedTest
  @MethodSource("io.sunlog.simulator.scenario.Interruptions#listSeeds")
  void interruptedBootstrapKeepsTheRestoredState(int seed) {
    Interruptions.interruptElections(cluster, seed);

    cluster.awaitReady();
    createEvent();
    assertThat(sellSeat(LONDON_1, SEAT).getResponse().getIndex())
        .isGreaterThan(RESTORED_POSITION.index());
    healAndCheckHistory();
  }

  @Test
  void noReplicaIsReadyWhileWritesWaitForAnElectionQuorum() {
    network.dropMessages(
        isTo(LONDON_2, VIRGINIA_1, VIRGINIA_2).and(carriesChunkOf(SnapshotFile.class)));
    awaitElection();
    cluster.runFor(ofSeconds(10));

    for (int replica : getAllReplicas()) {
      assertThat(cluster.getStatus(replica).ready()).as("replica %d", replica).isFalse();
    }
    network.releaseAllRules();
    cluster.awaitReady();
    createEvent();
  }

  @Test
  void largerRetentionDoesNotMakeTheLostIndexesAGap() {
    cluster.awaitReady();
    createEvent();
    builder.setLimits(SmallLimits.LIMITS).setFeedRetentionBytes(16 << 10);
    getReplica(SEOUL).restartProcess();
    startRecordLoad(TOKYO_1, Duration.ofMillis(20), 1024);
    cluster.runFor(ofSeconds(4));
    stopLoad();
    cluster.runFor(ofSeconds(2));
    long firstIndex = RESTORED_POSITION.index() + 1;
    assertThat(getReplica(SEOUL).getFeedCoverage().expiryIndex()).isGreaterThan(firstIndex);

    builder.setFeedRetentionBytes(1 << 20);
    getReplica(SEOUL).restartProcess();
    for (int step = 0; step < 10_000; step++) {
      cluster.runFor(Duration.ofMillis(1));
      assertThat(getReplica(SEOUL).getFeedCoverage().getMissing().containsIndex(firstIndex - 1))
          .isFalse();
    }

    assertThat(getReplica(SEOUL).getFeedCoverage().stored().containsIndex(firstIndex)).isTrue();
  }

  @Test
  void logTimeOmitsTheWaitForPeersAndTheirTransfers() {
    assertLogTimeOmitsTransfersTo(getReplicasExcept(TOKYO_2));
  }

  @Test
  void logTimeOmitsTheWaitBetweenTheFirstCommitAndTheFirstWrite() {
    assertLogTimeOmitsTransfersTo(LONDON_2, VIRGINIA_1, VIRGINIA_2);
  }

  private void assertLogTimeOmitsTransfersTo(int... slowReplicas) {
    applyToReplicas(SimulatedReplica::killProcess, getReplicasExcept(TOKYO_1));
    cluster.runFor(ofSeconds(30));
    network.dropMessages(isTo(slowReplicas).and(carriesChunkOf(SnapshotFile.class)));
    applyToReplicas(SimulatedReplica::startProcess, getReplicasExcept(TOKYO_1));
    awaitElection();
    cluster.runFor(ofSeconds(30));
    long releaseNanos = cluster.getNowNanos();
    network.releaseAllRules();
    cluster.awaitReady();
    createEvent();
    long readyNanos = cluster.getNowNanos();
    cluster.runFor(ofSeconds(5));

    Call hold =
        awaitOk(submitWrite(TOKYO_1, InventoryRequests.createHold(EVENT_ID, "ann", SEAT, 1)));

    Request.Builder read = Request.newBuilder();
    read.getGetHoldBuilder()
        .setEventId(EVENT_ID)
        .setHoldId(hold.getResponse().getHoldResult().getHoldId());
    long logTimeMillis =
        awaitOk(cluster.submitRequest(TOKYO_1, read.build()))
                .getResponse()
                .getHold()
                .getDeadlineLogTimeMs()
            - 1000;
    assertThat(logTimeMillis).isBetween(4900L, 6000 + (readyNanos - releaseNanos) / 1_000_000);
  }

  @Test
  void formsAgainIfLeaderCrashesBeforeElectionQuorumHasJoined() {
    network.dropMessages(
        isTo(LONDON_2, VIRGINIA_1, VIRGINIA_2).and(carriesChunkOf(SnapshotFile.class)));
    awaitElection();
    cluster.runFor(ofSeconds(3));
    session = cluster.awaitSession(TOKYO_2);

    Call write = cluster.awaitCall(submitWrite(TOKYO_2, InventoryRequests.appendRecord(1)));
    getReplica(TOKYO_1).restartProcess();
    network.releaseAllRules();

    assertThat(write.isOk()).isFalse();
    cluster.awaitReady();
    createEvent();
  }

  @Test
  void clientIdFromBeforeTheFirstCommitIsValid() {
    network.dropMessages(isTo(getReplicasExcept(TOKYO_2)).and(carriesChunkOf(SnapshotFile.class)));
    awaitElection();
    session = cluster.awaitSession(TOKYO_2);
    network.releaseAllRules();
    cluster.awaitReady();

    awaitOk(submitWrite(LONDON_1, InventoryRequests.appendRecord(1)));
  }

  @Test
  void reportsStartupAndNoRecovery() {
    getReplica(VIRGINIA_2).killProcess();
    cluster.runFor(ofSeconds(3));
    assertThat(getState(SEOUL)).isEqualTo(Diagnosis.State.STARTING);

    getReplica(VIRGINIA_2).startProcess();

    assertThat(cluster.getStatus(cluster.awaitReady()).elections())
        .extracting(election -> election.loss().cause())
        .containsExactly(LeaderLoss.Cause.STARTUP);
  }

  @Test
  void replicaThatLostItsLogRejoins() throws IOException {
    cluster.awaitReady();
    createEvent();
    sellSeat(TOKYO_1, SEAT);

    deleteLog(getReplica(LONDON_1));
    getReplica(LONDON_1).startProcess();
    cluster.runFor(ofSeconds(5));

    assertThat(cluster.getStatus(LONDON_1).ready()).isTrue();
  }

  @Test
  void replicasThatAllLostTheirLogsDoNotStartFromTheBackupAgain() throws IOException {
    cluster.awaitReady();
    createEvent();

    for (SimulatedReplica replica : cluster.getReplicas()) {
      deleteLog(replica);
    }
    applyToReplicas(SimulatedReplica::startProcess, getAllReplicas());
    cluster.runFor(ofSeconds(10));

    assertThat(cluster.findLeader()).isNegative();
  }

  private Diagnosis.State getState(int viewer) {
    ReplicaStatus status = cluster.getStatus(viewer);
    return Diagnosis.diagnoseCluster(cluster.getMembership(), status, status.createdNanos())
        .state();
  }

  static void deleteLog(SimulatedReplica replica) throws IOException {
    replica.killProcess();
    // This only tells the monitors that the files change.
    replica.corruptDisk(_ -> {});
    for (String name : replica.getFileSystem().listFiles()) {
      if (name.startsWith("log-")) {
        replica.getFileSystem().deleteFile(name);
      }
    }
  }
}
