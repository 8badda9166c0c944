package io.sunlog.simulator.scenario;

import static io.sunlog.api.v1.SeatState.SEAT_STATE_SOLD;
import static io.sunlog.core.state.context.ProtocolEvent.DISK_FLAGGED;
import static io.sunlog.core.state.context.ProtocolEvent.DISK_VOUCHED_FOR;
import static io.sunlog.core.state.context.ProtocolEvent.ELECTION_STARTED;
import static io.sunlog.core.state.context.ProtocolEvent.SNAPSHOT_SAVED;
import static io.sunlog.simulator.scenario.Messages.carriesChunkOf;
import static io.sunlog.simulator.scenario.Messages.carriesLogTail;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.model.message.TransferObject.SnapshotFile;
import io.sunlog.core.model.support.Limits;
import io.sunlog.simulator.cluster.ProcessThrottle;
import io.sunlog.simulator.cluster.SimulatedNetwork.Rule;
import io.sunlog.simulator.cluster.SimulatedReplica;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A replica that answers heartbeats, but cannot be elected, has the most up-to-date log. */
class ConnectedHolderTest extends CrashedHoldersScenario {
  enum HolderFault {
    COPIED_DIRECTORY,
    MISSING_IDENTITY,
    SLOW_LINKS,
    HUNG_DISK,
    NO_ELECTION_QUORUM,
    ONLY_ONE_LINK
  }

  @ParameterizedTest
  @EnumSource
  void saleSurvivesDeadLeaderAndRollback(HolderFault fault) {
    startCluster();
    sellSeatAndKillHolders();
    startHolder(fault);

    getReplica(SEOUL).rollBackDisk(backup);
    getReplica(SEOUL).startProcess();

    assertWritesResume(getReplicasExcept(TOKYO_1, TOKYO_2));
    assertThat(readSeat(LONDON_1, SEAT)).isEqualTo(SEAT_STATE_SOLD);
    assertSaleSurvives();
  }

  /** The mark outside the volume flags seoul-1, whose vote the election needs. */
  @ParameterizedTest
  @EnumSource(
      mode = EnumSource.Mode.EXCLUDE,
      names = {"COPIED_DIRECTORY", "MISSING_IDENTITY"})
  void writesResumeAfterRollbackWithoutReboot(HolderFault fault) {
    rollBackSeoulWithoutReboot(fault);

    assertWritesResume(getReplicasExcept(TOKYO_1, TOKYO_2));
    assertThat(getReporters(DISK_FLAGGED)).contains(SEOUL);
    assertThat(readSeat(LONDON_1, SEAT)).isEqualTo(SEAT_STATE_SOLD);
    assertSaleSurvives();
  }

  /** The holder could as well be an old copy, and the mark of seoul-1 outdated. */
  @ParameterizedTest
  @EnumSource(names = {"COPIED_DIRECTORY", "MISSING_IDENTITY"})
  void writesResumeBesideAnUnreliableHolderOnceASeventhReliableReplicaReturns(HolderFault fault) {
    rollBackSeoulWithoutReboot(fault);
    cluster.runFor(ofSeconds(10));
    assertNoReadIsAnswered(SEOUL, LONDON_1);

    getReplica(TOKYO_1).startProcess();

    assertWritesResume(getReplicasExcept(TOKYO_2));
    assertSaleSurvives();
  }

  /** The copy has another mark, so the original's still describes what the rollback lost. */
  @Test
  void rollbackAfterARunOfACopyIsRepaired() {
    startCluster();
    sellSeatAndKillHolders();
    getReplica(SEOUL).restoreFiles(backup);
    getReplica(SEOUL).startProcess();
    cluster.runFor(ofSeconds(1));
    getReplica(SEOUL).rollBackVolume(backup);
    startHolder(HolderFault.HUNG_DISK);

    getReplica(SEOUL).startProcess();

    assertWritesResume(getReplicasExcept(TOKYO_1, TOKYO_2));
    assertSaleSurvives();
  }

  @Test
  void restartedVoterWaitsForAsLongAsTheHolderCannotSendItsEntries() {
    startCluster();
    sellSeatAndKillHolders();
    startHolder(HolderFault.HUNG_DISK);
    Rule chunks = network.dropMessages(carriesLogTail());
    getReplica(SEOUL).rollBackDisk(backup);
    getReplica(SEOUL).startProcess();

    cluster.runFor(ofSeconds(20));

    assertThat(getEvents(ELECTION_STARTED)).isEmpty();
    chunks.releaseMessages();
    assertWritesResume(getReplicasExcept(TOKYO_1, TOKYO_2));
    assertSaleSurvives();
  }

  /**
   * No disk is rolled back. With one link, seoul-1 needs a snapshot before the holder's entries.
   */
  @ParameterizedTest(name = "only seoul-1 reaches the holder: {0}")
  @ValueSource(booleans = {false, true})
  void hungHolderDoesNotBlockVoterThatIsFarBehind(boolean hasOnlyOneLink) {
    builder.setLimits(SmallLimits.LIMITS);
    startCluster();
    getReplica(SEOUL).killProcess();
    startRecordLoad(TOKYO_1, ofMillis(50), 2000);
    pollUntil("four snapshots each", () -> getEvents(SNAPSHOT_SAVED).size() > 4 * REPLICA_COUNT);
    stopLoad();
    cluster.runFor(ofSeconds(1));
    network.isolateReplicas(TOKYO_1, TOKYO_2);
    submitOrder(TOKYO_1, SEAT);
    cluster.runFor(ofMillis(50));
    getReplica(TOKYO_1).killProcess();
    getReplica(TOKYO_2).hangDisk();
    cluster.runFor(ofSeconds(3));
    if (hasOnlyOneLink) {
      network.healLink(TOKYO_2, SEOUL);
    } else {
      network.healAllLinks();
      network.dropMessages(carriesChunkOf(SnapshotFile.class));
    }

    getReplica(SEOUL).startProcess();

    assertWritesResume(getReplicasExcept(TOKYO_1, TOKYO_2));
    healAndCheckHistory();
  }

  @Test
  void distantHolderSendsManyBatchesInOneRoundTrip() {
    builder.setLimits(new Limits.Builder().setMaxBatchBytes(1000).build());
    startCluster();
    network.isolateReplicas(TOKYO_1, TOKYO_2);
    startRecordLoad(TOKYO_1, ofMillis(5), 2000);
    cluster.runFor(ofMillis(400));
    stopLoad();
    getReplica(TOKYO_1).killProcess();
    network.healAllLinks();
    for (int peer : getReplicasExcept(TOKYO_2)) {
      network.delayOneWay(TOKYO_2, peer, ofSeconds(3));
    }

    getReplica(SEOUL).restartProcess();

    assertWritesResume(getReplicasExcept(TOKYO_1, TOKYO_2));
    healAndCheckHistory();
  }

  @Test
  void copiedDirectoriesElectLeaderAlthoughFlaggedPeerHasLongestLog() {
    startCluster();
    applyToReplicas(SimulatedReplica::killProcess, getReplicasExcept(TOKYO_1));
    submitOrder(TOKYO_1, SEAT);
    cluster.runFor(ofMillis(200));
    applyToReplicas(replica -> replica.restoreFiles(replica.copyDisk()), getAllReplicas());
    getReplica(TOKYO_1).corruptDisk(CrashedHoldersScenario::deleteIdentity);

    applyToReplicas(SimulatedReplica::startProcess, getAllReplicas());

    assertWritesResume(getAllReplicas());
    healAndCheckHistory();
  }

  @Test
  void shortStallsDoNotProlongTheWaitForAbsentHolders() {
    startCluster();
    applyToReplicas(SimulatedReplica::killProcess, TOKYO_1, TOKYO_2);
    getReplica(VIRGINIA_2).restartProcess();

    new ProcessThrottle(cluster, VIRGINIA_2, ofMillis(150), ofMillis(50), () -> true).startStalls();

    assertWritesResume(getReplicasExcept(TOKYO_1, TOKYO_2));
  }

  @Test
  void clockStepsDoNotShortenTheWaitForAbsentHolders() {
    restartSeoulWithoutSale(SimulatedReplica::rollBackDisk);

    for (int step = 0; step < 15; step++) {
      cluster.runFor(ofMillis(200));
      getReplica(SEOUL).stepClocks(ofMillis(150), ofMillis(150));
    }

    assertThat(getEvents(DISK_VOUCHED_FOR)).isEmpty();
    assertSaleSurvives();
  }

  /** The stalls of an election quorum count whole, and look the same. */
  @Test
  void twoStepsOfAllClocksDoNotEndTheWaitForAbsentHolders() {
    restartSeoulWithoutSale(SimulatedReplica::rollBackDisk);

    for (int step = 0; step < 2; step++) {
      cluster.runFor(ofSeconds(1));
      applyToReplicas(
          replica -> replica.stepClocks(ofMillis(800), ofMillis(800)),
          getReplicasExcept(TOKYO_1, TOKYO_2));
    }
    cluster.runFor(ofMillis(1500));

    assertThat(getEvents(DISK_VOUCHED_FOR)).isEmpty();
    assertSaleSurvives();
  }

  @Test
  void threeStepsOfAllClocksDoNotEndTheWaitForAbsentHolders() {
    restartSeoulWithoutSale(SimulatedReplica::rollBackDisk);
    for (int step = 0; step < 3; step++) {
      cluster.runFor(ofMillis(700));
      applyToReplicas(
          replica -> replica.stepClocks(ofMillis(800), ofMillis(800)),
          getReplicasExcept(TOKYO_1, TOKYO_2));
    }
    cluster.runFor(ofMillis(1500));
    assertSaleSurvives();
  }

  private void rollBackSeoulWithoutReboot(HolderFault fault) {
    startCluster();
    sellSeatAndKillHolders();
    startHolder(fault);
    getReplica(SEOUL).rollBackVolume(backup);
    getReplica(SEOUL).startProcess();
  }

  private void startHolder(HolderFault fault) {
    SimulatedReplica holder = getReplica(TOKYO_2);
    switch (fault) {
      case COPIED_DIRECTORY -> holder.restoreFiles(holder.copyDisk());
      case MISSING_IDENTITY -> holder.corruptDisk(CrashedHoldersScenario::deleteIdentity);
      case SLOW_LINKS -> {
        for (int peer : getReplicasExcept(TOKYO_2)) {
          network.delayOneWay(TOKYO_2, peer, ofMillis(350));
          network.delayOneWay(peer, TOKYO_2, ofMillis(350));
        }
      }
      case HUNG_DISK -> holder.hangDisk();
      case NO_ELECTION_QUORUM -> {
        network.cutLink(TOKYO_2, VIRGINIA_1);
        network.cutLink(TOKYO_2, VIRGINIA_2);
      }
      case ONLY_ONE_LINK -> {
        network.isolateReplicas(TOKYO_2);
        network.healLink(TOKYO_2, SEOUL);
      }
    }
    holder.startProcess();
  }
}
