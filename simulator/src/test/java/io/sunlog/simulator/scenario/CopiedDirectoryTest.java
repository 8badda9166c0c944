package io.sunlog.simulator.scenario;

import static io.sunlog.core.state.context.ProtocolEvent.DISK_COPY_DETECTED;
import static io.sunlog.core.state.context.ProtocolEvent.DISK_VOUCHED_FOR;
import static io.sunlog.core.state.context.ProtocolEvent.ELECTION_STARTED;
import static io.sunlog.core.state.context.ProtocolEvent.REJOINED;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.simulator.cluster.SimulatedReplica;
import io.sunlog.simulator.disk.MemoryFileSystem;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CopiedDirectoryTest extends RollbackScenario {
  @Test
  void copyDoesNotVoteHoweverLongTheHoldersAreDown() {
    restartSeoulWithoutSale(CopiedDirectoryTest::restoreOnNewMachine);
    applyToReplicas(SimulatedReplica::killProcess, TOKYO_1, TOKYO_2);
    cluster.runFor(ofSeconds(8));
    getReplica(SEOUL).restartProcess();
    cluster.runFor(ofSeconds(8));

    assertThat(getReporters(DISK_COPY_DETECTED)).containsExactly(SEOUL, SEOUL);
    assertThat(getEvents(ELECTION_STARTED)).isEmpty();
    assertNoReadIsAnswered(SEOUL, LONDON_1);
    getReplica(TOKYO_2).startProcess();
    network.healAllLinks();
    assertWritesResume(getReplicasExcept(TOKYO_1));
    assertSaleSurvives();
  }

  @Test
  void copyVotesForNoShorterLogAfterTheVerifyingHoldersFail() {
    restartLeaderWithoutSale(CopiedDirectoryTest::restoreOnNewMachine);
    cluster.awaitEvent(DISK_VOUCHED_FOR);

    applyToReplicas(SimulatedReplica::killProcess, TOKYO_2, SEOUL);
    cluster.runFor(ofSeconds(10));

    assertThat(getEvents(ELECTION_STARTED)).isEmpty();
    assertSaleSurvives();
  }

  @Test
  void copyIsNotTheSeventhPeerThatVerifiesAnotherRollback() {
    startCluster();
    network.isolateReplicas(TOKYO_1, TOKYO_2, SEOUL);
    MemoryFileSystem tokyoBackup = getReplica(TOKYO_2).copyDisk();
    MemoryFileSystem seoulBackup = getReplica(SEOUL).copyDisk();
    sellSeat(TOKYO_1, SEAT);
    restoreOnNewMachine(getReplica(TOKYO_2), tokyoBackup);
    getReplica(SEOUL).rollBackDisk(seoulBackup);
    getReplica(TOKYO_1).killProcess();
    cluster.runFor(ofMillis(500));
    network.healAllLinks();

    applyToReplicas(SimulatedReplica::startProcess, TOKYO_2, SEOUL);
    cluster.runFor(ofSeconds(3));

    assertThat(getEvents(DISK_VOUCHED_FOR)).isEmpty();
    assertSaleSurvives();
  }

  @Test
  void movedDirectoryRejoinsWhileOnePeerIsDown() {
    startCluster();
    getReplica(LONDON_1).killProcess();

    moveToNewVolume(getReplica(SEOUL));

    assertThat(cluster.awaitEvent(REJOINED).replica()).isEqualTo(SEOUL);
    healAndCheckHistory();
  }

  @ParameterizedTest(name = "{0} directories are lost")
  @ValueSource(ints = {0, 2})
  void clusterResumesAfterAllDirectoriesMove(int lostCount) {
    startCluster();
    sellSeat(TOKYO_1, SEAT);
    applyToReplicas(SimulatedReplica::killProcess, getAllReplicas());
    cluster.getReplicas().subList(0, lostCount).forEach(SimulatedReplica::wipeDisk);

    applyToReplicas(CopiedDirectoryTest::moveToNewVolume, getAllReplicas());
    healCluster();

    // The directories no longer count as copies, so any seven suffice again.
    applyToReplicas(SimulatedReplica::losePower, getAllReplicas());
    applyToReplicas(SimulatedReplica::startProcess, getReplicasExcept(TOKYO_1, TOKYO_2));
    assertWritesResume(getReplicasExcept(TOKYO_1, TOKYO_2));
    assertThat(getEvents(DISK_COPY_DETECTED)).hasSize(REPLICA_COUNT - lostCount);
    assertSaleSurvives();
  }

  /** No watermark shows that {@code backup} is old. */
  private static void restoreOnNewMachine(SimulatedReplica replica, MemoryFileSystem backup) {
    replica.losePower();
    replica.restoreFiles(backup);
  }

  private static void moveToNewVolume(SimulatedReplica replica) {
    replica.restoreFiles(replica.copyDisk());
    replica.startProcess();
  }
}
