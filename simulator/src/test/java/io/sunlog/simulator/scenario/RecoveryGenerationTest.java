package io.sunlog.simulator.scenario;

import static io.sunlog.api.v1.SeatState.SEAT_STATE_FREE;
import static io.sunlog.core.state.context.ProtocolEvent.ELECTION_STARTED;
import static io.sunlog.simulator.scenario.Messages.carriesChunkOf;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.model.log.Payload;
import io.sunlog.core.model.message.TransferObject.FeedPart;
import io.sunlog.core.model.request.Outcome;
import io.sunlog.core.model.request.Request.Recover;
import io.sunlog.simulator.cluster.Call;
import io.sunlog.simulator.cluster.ClientSession;
import io.sunlog.simulator.cluster.InventoryRequests;
import io.sunlog.simulator.cluster.SimulatedReplica;
import io.sunlog.simulator.disk.MemoryFileSystem;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each recovery has its own epoch and index range, whatever the surviving disks remember. */
class RecoveryGenerationTest extends Scenario {
  @Test
  void directoryOfRecoveryThatNoSurvivorRemembersIsFenced() {
    assertSecondRecoveryFromOneCopyFencesTheFirst(() -> getReplica(LONDON_1).losePower());
  }

  @Test
  void directoryOfRecoveryThatNoMachineRemembersIsFenced() {
    assertSecondRecoveryFromOneCopyFencesTheFirst(
        () -> applyToReplicas(SimulatedReplica::losePower, getAllReplicas()));
  }

  private void assertSecondRecoveryFromOneCopyFencesTheFirst(Runnable faultBetweenRecoveries) {
    startCluster();
    cluster.runFor(ofSeconds(1));
    MemoryFileSystem survivor = getReplica(LONDON_1).copyDisk();
    replaceDisks(getReplicasExcept(LONDON_1));
    awaitOk(confirmRecovery());
    long lostIndex = sellSeat(LONDON_1, SEAT).getResponse().getIndex();
    cluster.runFor(ofSeconds(1));
    MemoryFileSystem oldDirectory = getReplica(SEOUL).copyDisk();

    faultBetweenRecoveries.run();
    getReplica(LONDON_1).restoreFiles(survivor);
    replaceDisks(getReplicasExcept(LONDON_1));
    awaitOk(confirmRecovery());

    assertThat(Math.abs(sellSeat(LONDON_1, SEAT).getResponse().getIndex() - lostIndex))
        .isGreaterThan(1_000_000);
    assertFenced(SEOUL, oldDirectory);
  }

  /** The directory has a higher term and epoch term than the cluster, and a sale of its own. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void directoryOfAnEarlierReleasesRecoveryIsFenced(boolean anonymous) throws IOException {
    startCluster();
    cluster.runFor(ofSeconds(1));
    MemoryFileSystem survivor = getReplica(LONDON_1).copyDisk();
    sellSeat(LONDON_1, SEAT);
    cluster.runFor(ofSeconds(1));
    applyToReplicas(SimulatedReplica::losePower, getAllReplicas());
    getReplica(LONDON_1).restoreFiles(survivor);
    if (anonymous) {
      LegacyEpochs.eraseEpochId(cluster, LONDON_1);
      LegacyEpochs.eraseEpochId(cluster, SEOUL);
    }
    LegacyEpochs.recordRecovery(cluster, SEOUL);
    MemoryFileSystem oldDirectory = getReplica(SEOUL).copyDisk();
    replaceDisks(getReplicasExcept(LONDON_1));
    awaitOk(confirmRecovery());
    long term = cluster.getStatus(cluster.awaitReady()).term();

    assertFenced(SEOUL, oldDirectory);

    assertThat(cluster.getStatus(LONDON_1).term()).isEqualTo(term);
    assertThat(readSeat(SEOUL, SEAT)).isEqualTo(SEAT_STATE_FREE);
  }

  @Test
  void clientIdOfRecoveryThatNoSurvivorRemembersIsExpired() {
    startCluster();
    cluster.runFor(ofSeconds(1));
    MemoryFileSystem survivor = getReplica(LONDON_1).copyDisk();
    replaceDisks(getReplicasExcept(LONDON_1));
    awaitOk(confirmRecovery());
    ClientSession lostSession = cluster.awaitSession(LONDON_1);
    getReplica(LONDON_1).restoreFiles(survivor);
    replaceDisks(getReplicasExcept(LONDON_1));
    awaitOk(confirmRecovery());

    Call write =
        cluster.submitRequest(
            LONDON_1, lostSession.assignSequence(InventoryRequests.appendRecord(1)));

    assertThat(awaitOutcome(write)).isInstanceOf(Outcome.SessionExpired.class);
  }

  @Test
  void directoryThatVotedInFailedRecoveryIsFenced() {
    startCluster();
    replaceDisks(TOKYO_1, TOKYO_2, SEOUL);
    confirmRecovery();
    int candidate = cluster.awaitEvent(ELECTION_STARTED).replica();
    network.isolateReplicas(candidate);
    cluster.runFor(ofSeconds(1));
    MemoryFileSystem oldDirectory = getReplica(candidate).copyDisk();

    replaceDisks(candidate);
    awaitOk(confirmRecovery());

    assertFenced(candidate, oldDirectory);
  }

  @Test
  void recoveryIsAcknowledgedOnlyOnceThreeFeedsHaveItsEntry() {
    startCluster();
    replaceDisks(TOKYO_1, TOKYO_2, SEOUL);
    var recovery = prepareRecovery(LONDON_1, new Recover(true));
    network.dropMessages(carriesChunkOf(FeedPart.class));

    assertThat(cluster.awaitCall(cluster.submitRequest(LONDON_1, recovery)).isOk()).isFalse();

    assertThat(cluster.getAppliedEntries())
        .anyMatch(record -> record.entry().decodePayload() instanceof Payload.Recovery);
    network.releaseAllRules();
    cluster.runFor(ofSeconds(5));
    awaitOk(cluster.submitRequest(LONDON_1, recovery));
  }

  private void assertFenced(int replica, MemoryFileSystem directory) {
    cluster.awaitReady();
    getReplica(replica).rollBackDisk(directory);
    getReplica(replica).expectFailure();
    getReplica(replica).startProcess();
    cluster.runFor(ofSeconds(2));

    assertThat(getReplica(replica).getStopReason()).contains("fenced");
    getReplica(replica).wipeDisk();
    healAndCheckHistory();
  }

  private Call confirmRecovery() {
    return cluster.submitRequest(LONDON_1, new Recover(true));
  }

  private void replaceDisks(int... replicas) {
    cluster.acceptRecoveryLoss();
    applyToReplicas(SimulatedReplica::wipeDisk, replicas);
    cluster.runFor(ofSeconds(1));
    network.healAllLinks();
    applyToReplicas(SimulatedReplica::startProcess, getAllReplicas());
    cluster.runFor(ofSeconds(5));
  }
}
