package io.sunlog.simulator.scenario;

import static io.sunlog.core.context.ProtocolEvent.DISK_FLAGGED;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.sunlog.simulator.cluster.SimulatedReplica;
import io.sunlog.simulator.disk.MemoryFileSystem;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Two holders of a sale are dead, and the volume of the third is rolled back. */
class VolumeRollbackTest extends CrashedHoldersScenario {
  private static final int OTHER_SEAT = 1;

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

  /** The mark is from before the sale, as if the replica had since run without it. */
  @Test
  void replicaDoesNotVoteWithTheLogOfAnOutdatedMark() {
    startCluster();
    MemoryFileSystem olderBackup = getReplica(SEOUL).copyDisk();
    sellSeat(TOKYO_1, OTHER_SEAT);
    cluster.runFor(ofSeconds(1));
    MemoryFileSystem outdatedMarks = getReplica(SEOUL).getRuntimeDirectory().copy();
    sellSeatAndKillHolders();
    getReplica(SEOUL).rollBackVolume(olderBackup);
    getReplica(SEOUL).setRuntimeDirectory(outdatedMarks);

    getReplica(SEOUL).startProcess();
    cluster.runFor(ofSeconds(10));

    assertNoReadIsAnswered(SEOUL, LONDON_1);
    assertSaleSurvives();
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
}
