package io.sunlog.simulator.scenario;

import static io.sunlog.core.state.context.ProtocolEvent.DISK_FLAGGED;
import static io.sunlog.core.state.context.ProtocolEvent.DISK_VOUCHED_FOR;
import static io.sunlog.core.state.context.ProtocolEvent.ELECTION_WON;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.sunlog.simulator.cluster.Call;
import io.sunlog.simulator.cluster.SimulatedReplica;
import io.sunlog.simulator.disk.MemoryFileSystem;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Two holders of a sale are dead, and the volume of the third is rolled back. */
class VolumeRollbackTest extends CrashedHoldersScenario {
  private static final int OTHER_SEAT = 1;

  enum HolderLoss {
    WIPE,
    OLD_COPY,
    ROLLBACK,
    ROLLBACK_WITH_REBOOT
  }

  enum WatermarkFault {
    WRITES_FAIL,
    FSYNC_FAILS,
    ALL_OPERATIONS_FAIL,
    UNREADABLE_AT_START,
    EMPTY_AND_UNWRITABLE_AT_START
  }

  @Test
  void replicaDoesNotVoteIfItsMachineKeptRunning() {
    startCluster();
    sellSeatAndKillHolders();

    getReplica(SEOUL).rollBackVolume(backup);
    getReplica(SEOUL).startProcess();
    cluster.runFor(ofSeconds(10));
    getReplica(SEOUL).losePower();
    getReplica(SEOUL).startProcess();
    cluster.runFor(ofSeconds(10));

    assertThat(getReporters(DISK_FLAGGED)).containsExactly(SEOUL, SEOUL);
    assertNoReadIsAnswered(SEOUL, LONDON_1);
    assertSaleSurvives();
  }

  @Test
  void replicaDoesNotVoteIfTheReplyingHolderHasLostTheSaleToo() {
    startCluster();
    sellSeatAndKillHolders();
    getReplica(TOKYO_2).wipeDisk();
    getReplica(SEOUL).rollBackVolume(backup);

    applyToReplicas(SimulatedReplica::startProcess, TOKYO_2, SEOUL);
    cluster.runFor(ofSeconds(10));

    assertNoReadIsAnswered(SEOUL, LONDON_1);
    assertSaleSurvives();
  }

  /** Only the mark shows that tokyo-2, which no other peer reaches, lacks the sale. */
  @Test
  void replicaDoesNotVoteIfTheReplyingHolderIsRolledBackWithoutEvidence() {
    startCluster();
    MemoryFileSystem holderBackup = getReplica(TOKYO_2).copyDisk();
    sellSeatAndKillHolders();
    getReplica(TOKYO_2).rollBackDisk(holderBackup);
    getReplica(SEOUL).rollBackVolume(backup);
    network.isolateReplicas(TOKYO_2);
    network.healLink(TOKYO_2, SEOUL);

    applyToReplicas(SimulatedReplica::startProcess, TOKYO_2, SEOUL);

    assertClusterWaitsForHolder();
  }

  @Test
  void replicaDoesNotVoteWithTheLogOfAnOutdatedMark() {
    startCluster();
    sellSeatAndRollBackUnderOutdatedMark();

    getReplica(SEOUL).startProcess();

    assertClusterWaitsForHolder();
  }

  @ParameterizedTest
  @EnumSource
  void holderThatLostTheSaleDoesNotCompleteTheRepairUnderAnOutdatedMark(HolderLoss loss) {
    startCluster();
    SimulatedReplica holder = getReplica(TOKYO_2);
    MemoryFileSystem holderBackup = holder.copyDisk();
    sellSeatAndRollBackUnderOutdatedMark();
    switch (loss) {
      case WIPE -> holder.wipeDisk();
      case OLD_COPY -> holder.restoreFiles(holderBackup);
      case ROLLBACK -> holder.rollBackVolume(holderBackup);
      case ROLLBACK_WITH_REBOOT -> holder.rollBackDisk(holderBackup);
    }
    getReplica(SEOUL).startProcess();
    cluster.runFor(ofSeconds(5));
    // The holder answers seoul-1 before another peer's reply can flag it.
    for (int peer : getReplicasExcept(TOKYO_2, SEOUL)) {
      network.delayOneWay(peer, TOKYO_2, ofMillis(300));
    }

    holder.startProcess();

    assertClusterWaitsForHolder();
  }

  /** No disk has the sale. Only an operator may accept that loss. */
  @Test
  void repliesOfAllPeersDoNotCompleteTheRepairIfTwoAreWiped() {
    startCluster();
    sellSeatAndRollBackUnderOutdatedMark();
    applyToReplicas(SimulatedReplica::wipeDisk, TOKYO_1, TOKYO_2);

    applyToReplicas(SimulatedReplica::startProcess, TOKYO_1, TOKYO_2, SEOUL);
    cluster.runFor(ofSeconds(10));

    assertNoReadIsAnswered(SEOUL, LONDON_1);
  }

  /** Every disk and watermark is as if the sale had not happened, and no copy of it is left. */
  @Test
  void threeRolledBackHoldersWithOutdatedMarksDoNotSellTheSeatAgain() {
    startCluster();
    List<SimulatedReplica> holders = cluster.getReplicas().subList(TOKYO_1, SEOUL + 1);
    List<MemoryFileSystem> backups = holders.stream().map(SimulatedReplica::copyDisk).toList();
    sellSeat(TOKYO_1, OTHER_SEAT);
    cluster.runFor(ofSeconds(1));
    List<MemoryFileSystem> outdatedMarks =
        holders.stream().map(holder -> holder.getRuntimeDirectory().copy()).toList();
    sellSeatAndKillHolders();
    for (SimulatedReplica holder : holders) {
      holder.rollBackVolume(backups.get(holder.getIndex()));
      holder.setRuntimeDirectory(outdatedMarks.get(holder.getIndex()));
    }

    holders.forEach(SimulatedReplica::startProcess);
    cluster.runFor(ofSeconds(10));

    assertNoReadIsAnswered(SEOUL, LONDON_1);
    assertThat(getEvents(ELECTION_WON)).isEmpty();
  }

  @Test
  void secondRollbackDoesNotEraseTheEvidence() {
    startCluster();
    MemoryFileSystem olderBackup = getReplica(SEOUL).copyDisk();
    startRecordLoad(TOKYO_1, ofMillis(50), 2000);
    cluster.runFor(ofSeconds(1));
    stopLoad();
    cluster.runFor(ofSeconds(1));
    sellSeatAndKillHolders();
    getReplica(SEOUL).rollBackVolume(olderBackup);
    getReplica(SEOUL).startProcess();
    cluster.runFor(ofSeconds(1));

    getReplica(SEOUL).rollBackVolume(backup);
    getReplica(SEOUL).startProcess();
    cluster.runFor(ofSeconds(10));

    assertSaleSurvives();
  }

  /** Restarts write metadata, so the abandoned log has more bytes than the one with the sale. */
  @Test
  void longerSnapshotOfAnAbandonedHistoryIsFlagged() {
    startCluster();
    cluster.runFor(ofSeconds(2));
    MemoryFileSystem olderBackup = getReplica(SEOUL).copyDisk();
    // No peer learns the disk counter of the abandoned history.
    network.isolateReplicas(SEOUL);
    for (int restart = 0; restart < 15; restart++) {
      getReplica(SEOUL).restartProcess();
      cluster.runFor(ofSeconds(2));
    }
    MemoryFileSystem abandonedBackup = getReplica(SEOUL).copyDisk();
    getReplica(SEOUL).rollBackDisk(olderBackup);
    network.healAllLinks();
    getReplica(SEOUL).startProcess();
    cluster.runFor(ofSeconds(2));
    sellSeatAndKillHolders();

    getReplica(SEOUL).rollBackVolume(abandonedBackup);
    getReplica(SEOUL).startProcess();

    assertClusterWaitsForHolder();
    assertThat(getReporters(DISK_FLAGGED)).containsExactly(SEOUL);
  }

  @Test
  @ExpectedToFail(value = "LOSS-12", withExceptions = AssertionError.class)
  void saleSurvivesIfTheMachineRebootsToo() {
    startCluster();
    sellSeatAndKillHolders();

    getReplica(SEOUL).rollBackDisk(backup);
    getReplica(SEOUL).startProcess();

    assertThatCode(() -> cluster.runFor(ofSeconds(10))).doesNotThrowAnyException();
    assertSaleSurvives();
  }

  @Test
  void saleSurvivesASnapshotFromBeforeAWipe() {
    assertSaleSurvivesEarlierDirectory(false, false);
  }

  @Test
  void saleSurvivesASnapshotFromBeforeARebootAndAWipe() {
    assertSaleSurvivesEarlierDirectory(true, false);
  }

  /** seoul-1 would be the third holder, and nothing could expose the rollback that follows. */
  @ParameterizedTest
  @EnumSource
  void replicaThatCannotKeepItsWatermarkAcknowledgesNoSale(WatermarkFault fault) {
    startCluster();
    SimulatedReplica seoul = getReplica(SEOUL);
    backup = seoul.copyDisk();
    MemoryFileSystem unchangedWatermarks = seoul.getRuntimeDirectory().copy();
    injectFault(seoul, fault);
    network.isolateReplicas(TOKYO_1, TOKYO_2, SEOUL);

    Call sale = submitOrder(TOKYO_1, SEAT);
    cluster.runFor(ofSeconds(3));

    assertThat(sale.isOk()).isFalse();
    assertThat(seoul.isRunning()).isFalse();
    assertThat(seoul.getStopReason()).startsWith("cannot keep the rollback watermark");
    applyToReplicas(SimulatedReplica::killProcess, TOKYO_1, TOKYO_2);
    network.healAllLinks();
    seoul.setRuntimeDirectory(unchangedWatermarks);
    seoul.rollBackVolume(backup);
    seoul.startProcess();
    assertWritesResume(getReplicasExcept(TOKYO_1, TOKYO_2));
    healAndCheckHistory();
  }

  @ParameterizedTest
  @EnumSource
  void sevenReplicasResumeWritesAfterAFailedRuntimeDirectoryIsReplaced(WatermarkFault fault) {
    replaceFailedRuntimeDirectory(fault);
    applyToReplicas(SimulatedReplica::killProcess, TOKYO_1, TOKYO_2);

    getReplica(SEOUL).restartProcess();

    assertWritesResume(getReplicasExcept(TOKYO_1, TOKYO_2));
  }

  @ParameterizedTest
  @EnumSource
  void saleSurvivesARollbackAfterAFailedRuntimeDirectoryIsReplaced(WatermarkFault fault) {
    replaceFailedRuntimeDirectory(fault);
    sellSeatAndKillHolders();

    getReplica(SEOUL).rollBackVolume(backup);
    getReplica(SEOUL).startProcess();

    assertClusterWaitsForHolder();
  }

  @Test
  void writesResumeAfterTheRuntimeDirectoriesOfAllReplicasAreRepaired() {
    startCluster();
    sellSeat(TOKYO_1, SEAT);
    applyToReplicas(replica -> injectFault(replica, WatermarkFault.WRITES_FAIL), getAllReplicas());
    Call refusedSale = submitOrder(TOKYO_1, OTHER_SEAT);
    cluster.runFor(ofSeconds(10));
    assertThat(refusedSale.isOk()).isFalse();

    applyToReplicas(
        replica -> replica.getRuntimeDirectory().setWritesFailing(false), getAllReplicas());
    applyToReplicas(SimulatedReplica::restartProcess, getAllReplicas());

    assertWritesResume(getAllReplicas());
    assertThat(getReporters(DISK_FLAGGED)).isEmpty();
    assertSaleSurvives();
  }

  private void replaceFailedRuntimeDirectory(WatermarkFault fault) {
    startCluster();
    SimulatedReplica seoul = getReplica(SEOUL);
    injectFault(seoul, fault);
    sellSeat(TOKYO_1, OTHER_SEAT);
    cluster.runFor(ofSeconds(3));
    assertThat(seoul.isRunning()).isFalse();
    seoul.setRuntimeDirectory(new MemoryFileSystem(0));
    seoul.startProcess();
    assertWritesResume(SEOUL);
    cluster.runFor(ofSeconds(10));
  }

  private void injectFault(SimulatedReplica replica, WatermarkFault fault) {
    replica.expectFailure();
    switch (fault) {
      case WRITES_FAIL -> replica.getRuntimeDirectory().setWritesFailing(true);
      case FSYNC_FAILS -> replica.getRuntimeDirectory().scheduleSyncFailure(0);
      case ALL_OPERATIONS_FAIL -> replica.getRuntimeDirectory().scheduleCrash(0);
      case UNREADABLE_AT_START -> {
        replica.getRuntimeDirectory().setUnreadableFiles(_ -> true);
        replica.restartProcess();
      }
      case EMPTY_AND_UNWRITABLE_AT_START -> {
        replica.losePower();
        replica.getRuntimeDirectory().setWritesFailing(true);
        replica.startProcess();
        cluster.runFor(ofSeconds(2));
      }
    }
  }

  @Test
  void saleSurvivesASnapshotFromBeforeAWipeUnderAnotherPath() {
    assertSaleSurvivesEarlierDirectory(false, true);
  }

  @Test
  void saleSurvivesASnapshotFromBeforeARebootAndAWipeUnderAnotherPath() {
    assertSaleSurvivesEarlierDirectory(true, true);
  }

  @Test
  void saleSurvivesAReturnFromACopyUnderAnotherPath() {
    startCluster();
    SimulatedReplica seoul = getReplica(SEOUL);
    seoul.killProcess();
    MemoryFileSystem original = seoul.copyDisk();
    seoul.restoreFiles(original);
    seoul.getFileSystem().setDirectoryPath("memory:/copy/");
    seoul.startProcess();
    cluster.awaitEvent(DISK_VOUCHED_FOR);
    // Only the other two holders learn the next mark of the copy.
    for (int peer : getReplicasExcept(TOKYO_1, TOKYO_2, SEOUL)) {
      network.cutLink(SEOUL, peer);
    }
    cluster.runFor(ofSeconds(3));
    sellSeatAndKillHolders();

    seoul.rollBackVolume(original);
    seoul.startProcess();

    assertClusterWaitsForHolder();
  }

  private void assertSaleSurvivesEarlierDirectory(boolean reboots, boolean changesPath) {
    sellSeatAndRestoreEarlierDirectory(reboots, changesPath);
    getReplica(SEOUL).startProcess();

    assertThatCode(this::assertClusterWaitsForHolder).doesNotThrowAnyException();
  }

  private void sellSeatAndRestoreEarlierDirectory(boolean reboots, boolean changesPath) {
    startCluster();
    SimulatedReplica seoul = getReplica(SEOUL);
    seoul.killProcess();
    MemoryFileSystem earlierDirectory = seoul.copyDisk();
    if (reboots) {
      seoul.losePower();
    }
    seoul.wipeDisk();
    // Only the other two holders learn the mark of the rejoin.
    for (int peer : getReplicasExcept(TOKYO_1, TOKYO_2, SEOUL)) {
      network.cutLink(SEOUL, peer);
    }
    seoul.startProcess();
    cluster.runFor(ofSeconds(8));
    sellSeatAndKillHolders();

    seoul.rollBackVolume(earlierDirectory);
    if (changesPath) {
      seoul.getFileSystem().setDirectoryPath("memory:/snapshot/");
    }
  }

  /** The mark is from before the sale, as if the replica had since run without it. */
  private void sellSeatAndRollBackUnderOutdatedMark() {
    MemoryFileSystem olderBackup = getReplica(SEOUL).copyDisk();
    sellSeat(TOKYO_1, OTHER_SEAT);
    cluster.runFor(ofSeconds(1));
    MemoryFileSystem outdatedMarks = getReplica(SEOUL).getRuntimeDirectory().copy();
    sellSeatAndKillHolders();
    getReplica(SEOUL).rollBackVolume(olderBackup);
    getReplica(SEOUL).setRuntimeDirectory(outdatedMarks);
  }

  private void assertClusterWaitsForHolder() {
    cluster.runFor(ofSeconds(10));
    assertNoReadIsAnswered(SEOUL, LONDON_1);
    assertSaleSurvives();
  }
}
