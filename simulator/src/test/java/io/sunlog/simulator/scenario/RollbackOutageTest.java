package io.sunlog.simulator.scenario;

import static io.sunlog.api.v1.SeatState.SEAT_STATE_SOLD;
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
  private static final int[] THREE_REPLICAS = {SEOUL, TOKYO_2, VIRGINIA_2};

  @Test
  @ExpectedToFail(value = "HANG-55", withExceptions = AssertionError.class)
  void writesResumeAfterThreeRollbacks() {
    sellSeatAndRollBackVolumes(THREE_REPLICAS);

    applyToReplicas(SimulatedReplica::startProcess, getAllReplicas());

    assertWritesResume(getAllReplicas());
    assertSaleSurvives();
  }

  @Test
  @ExpectedToFail(value = "HANG-55", withExceptions = AssertionError.class)
  void writesResumeAfterThreeRollbacksAndAnotherRestart() {
    sellSeatAndRollBackVolumes(THREE_REPLICAS);
    applyToReplicas(SimulatedReplica::startProcess, THREE_REPLICAS);
    cluster.runFor(ofSeconds(2));
    applyToReplicas(SimulatedReplica::killProcess, THREE_REPLICAS);

    applyToReplicas(SimulatedReplica::startProcess, getAllReplicas());

    assertWritesResume(getAllReplicas());
    assertSaleSurvives();
  }

  @Test
  void recoveryAfterThreeRollbacksKeepsTheSale() {
    sellSeatAndRollBackVolumes(THREE_REPLICAS);
    applyToReplicas(SimulatedReplica::startProcess, getAllReplicas());
    cluster.runFor(ofSeconds(10));

    awaitOk(cluster.submitRequest(LONDON_1, new Recover(true)));

    assertThat(readSeat(LONDON_1, SEAT)).isEqualTo(SEAT_STATE_SOLD);
  }

  @Test
  @ExpectedToFail(value = "HANG-56", withExceptions = AssertionError.class)
  void rolledBackReplicaVotesAsOneOfSeven() {
    sellSeatAndRollBackVolumes(SEOUL);

    applyToReplicas(SimulatedReplica::startProcess, getReplicasExcept(TOKYO_1, TOKYO_2));

    assertWritesResume(getReplicasExcept(TOKYO_1, TOKYO_2));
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
