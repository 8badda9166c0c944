package io.sunlog.simulator.scenario;

import static io.sunlog.api.v1.SeatState.SEAT_STATE_SOLD;
import static io.sunlog.core.state.context.ProtocolEvent.ELECTION_WON;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.model.request.Request.Recover;
import io.sunlog.simulator.cluster.SimulatedReplica;
import io.sunlog.simulator.disk.MemoryFileSystem;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Rolled-back replicas have only six reliable peers, which hold every entry. */
class RollbackOutageTest extends RollbackScenario {
  private static final int[] THREE_FOLLOWERS = {SEOUL, TOKYO_2, VIRGINIA_2};

  @Test
  @ExpectedToFail(value = "HANG-55", withExceptions = AssertionError.class)
  void writesResumeAfterThreeRollbacks() {
    sellSeatAndRollBackVolumes(THREE_FOLLOWERS);

    applyToReplicas(SimulatedReplica::startProcess, getAllReplicas());

    assertWritesResume(getAllReplicas());
    assertSaleSurvives();
  }

  @Test
  @ExpectedToFail(value = "HANG-55", withExceptions = AssertionError.class)
  void writesResumeAfterThreeRollbacksAndAnotherRestart() {
    sellSeatAndRollBackVolumes(THREE_FOLLOWERS);
    applyToReplicas(SimulatedReplica::startProcess, THREE_FOLLOWERS);
    cluster.runFor(ofSeconds(2));
    applyToReplicas(SimulatedReplica::killProcess, THREE_FOLLOWERS);

    applyToReplicas(SimulatedReplica::startProcess, getAllReplicas());

    assertWritesResume(getAllReplicas());
    assertSaleSurvives();
  }

  @Test
  void recoveryAfterThreeRollbacksKeepsTheSale() {
    sellSeatAndRollBackVolumes(THREE_FOLLOWERS);
    applyToReplicas(SimulatedReplica::startProcess, getAllReplicas());
    cluster.runFor(ofSeconds(10));

    awaitOk(cluster.submitRequest(LONDON_1, new Recover(true)));

    assertThat(readSeat(LONDON_1, SEAT)).isEqualTo(SEAT_STATE_SOLD);
  }

  /** The three could have committed a later sale alone, under marks that are outdated now. */
  @Test
  void rollbacksOfTheLeaderAndTwoFollowersWaitForARecovery() {
    sellSeatAndRollBackVolumes(TOKYO_1, TOKYO_2, SEOUL);
    int electionCount = getEvents(ELECTION_WON).size();
    applyToReplicas(SimulatedReplica::startProcess, getAllReplicas());
    cluster.runFor(ofSeconds(10));
    assertThat(getEvents(ELECTION_WON)).hasSize(electionCount);

    awaitOk(cluster.submitRequest(LONDON_1, new Recover(true)));

    assertWritesResume(getAllReplicas());
    assertThat(readSeat(LONDON_1, SEAT)).isEqualTo(SEAT_STATE_SOLD);
  }

  /**
   * The three followers commit a sale before the leader's fsync, and return with outdated marks.
   * The six intact replicas, the last leader among them, equal those of the expected failures.
   */
  @Test
  void threeFollowersThatCommittedWithoutTheirLeaderWaitForARecovery() {
    startCluster();
    List<SimulatedReplica> holders =
        Arrays.stream(THREE_FOLLOWERS).mapToObj(this::getReplica).toList();
    List<MemoryFileSystem> backups = holders.stream().map(SimulatedReplica::copyDisk).toList();
    sellSeat(TOKYO_1, SEAT + 1);
    cluster.runFor(ofSeconds(2));
    List<MemoryFileSystem> outdatedMarks =
        holders.stream().map(holder -> holder.getRuntimeDirectory().copy()).toList();
    network.isolateReplicas(TOKYO_1, SEOUL, TOKYO_2, VIRGINIA_2);
    getReplica(TOKYO_1).hangDisk();
    sellSeat(TOKYO_1, SEAT);
    applyToReplicas(SimulatedReplica::killProcess, getAllReplicas());
    getReplica(TOKYO_1).repairDiskSpeed();
    for (int index = 0; index < holders.size(); index++) {
      holders.get(index).rollBackVolume(backups.get(index));
      holders.get(index).setRuntimeDirectory(outdatedMarks.get(index));
    }
    cluster.runFor(ofSeconds(1));
    network.healAllLinks();

    applyToReplicas(SimulatedReplica::startProcess, getAllReplicas());
    cluster.runFor(ofSeconds(10));

    assertThat(getEvents(ELECTION_WON)).isEmpty();
    assertNoReadIsAnswered(SEOUL, LONDON_1);
  }

  /** seoul-1 could have committed a later sale with the two absent replicas. */
  @Test
  void writesResumeOnceARolledBackReplicaHasSevenReliablePeers() {
    sellSeatAndRollBackVolumes(SEOUL);
    applyToReplicas(SimulatedReplica::startProcess, getReplicasExcept(TOKYO_1, TOKYO_2));
    cluster.runFor(ofSeconds(10));
    assertNoReadIsAnswered(SEOUL, LONDON_1);

    getReplica(TOKYO_2).startProcess();

    assertWritesResume(getReplicasExcept(TOKYO_1));
    assertSaleSurvives();
  }

  /** The sale reaches all replicas. Afterwards none runs. */
  private void sellSeatAndRollBackVolumes(int... replicas) {
    startCluster();
    List<MemoryFileSystem> backups =
        Arrays.stream(replicas).mapToObj(replica -> getReplica(replica).copyDisk()).toList();
    sellSeat(TOKYO_1, SEAT);
    cluster.runFor(ofSeconds(2));
    applyToReplicas(SimulatedReplica::killProcess, getAllReplicas());
    for (int index = 0; index < replicas.length; index++) {
      getReplica(replicas[index]).rollBackVolume(backups.get(index));
    }
  }
}
