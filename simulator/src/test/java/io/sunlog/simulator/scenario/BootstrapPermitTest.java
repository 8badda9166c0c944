package io.sunlog.simulator.scenario;

import static io.sunlog.core.state.context.ProtocolEvent.ELECTION_STARTED;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.model.log.LogId;
import io.sunlog.core.state.ReplicaStatus;
import io.sunlog.node.storage.BootstrapPermit;
import io.sunlog.server.monitoring.Diagnosis;
import io.sunlog.simulator.cluster.SimulatedReplica;
import java.io.IOException;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** With a configured log id, a cluster forms once, and only if every disk has the permission. */
class BootstrapPermitTest extends Scenario {
  @BeforeEach
  void configureLogId() {
    builder.setLogId(new LogId(new UUID(1, 2)));
  }

  @Test
  void emptyDisksWithoutThePermissionNeverFormACluster() {
    startProcesses();

    assertNoElectionStarts();
  }

  @Test
  void everyReplicaNeedsThePermission() throws IOException {
    startProcesses();
    restartWithPermits(getReplicasExcept(LONDON_2));
    assertNoElectionStarts();
    ReplicaStatus status = cluster.getStatus(TOKYO_1);
    assertThat(Diagnosis.diagnoseCluster(cluster.getMembership(), status, status.createdNanos()))
        .asString()
        .contains("may not form one: london-2.");

    restartWithPermits(LONDON_2);

    cluster.awaitReady();
  }

  @Test
  void permissionIsConsumed() throws IOException {
    formCluster();
    for (SimulatedReplica replica : cluster.getReplicas()) {
      replica.losePower();
      assertThat(replica.getFileSystem().listFiles()).doesNotContain(BootstrapPermit.FILE_NAME);
    }

    cluster.acceptRecoveryLoss();
    applyToReplicas(SimulatedReplica::wipeDisk, getAllReplicas());
    applyToReplicas(SimulatedReplica::startProcess, getAllReplicas());

    assertNoElectionStarts();
  }

  /** No log has a client's entry, so only the survivor's metadata shows the bootstrap. */
  @Test
  void secondPermissionHasNoEffectOnASurvivor() throws IOException {
    formCluster();
    applyToReplicas(SimulatedReplica::killProcess, getAllReplicas());
    cluster.acceptRecoveryLoss();
    applyToReplicas(SimulatedReplica::wipeDisk, getReplicasExcept(LONDON_1));

    restartWithPermits(getAllReplicas());

    assertNoElectionStarts();
  }

  @Test
  void interruptedBootstrapIsRepeated() throws IOException {
    startProcesses();
    restartWithPermits(getAllReplicas());
    int winner = awaitElection();
    pollUntil(
        "a first entry",
        () -> cluster.getStatus(winner == SEOUL ? TOKYO_1 : SEOUL).lastIndex() > 0);

    applyToReplicas(SimulatedReplica::losePower, getAllReplicas());
    cluster.runFor(ofSeconds(1));
    applyToReplicas(SimulatedReplica::startProcess, getAllReplicas());

    cluster.awaitReady();
  }

  @Test
  void replacedDiskJoinsWithoutThePermission() throws IOException {
    formCluster();

    getReplica(LONDON_1).wipeDisk();
    cluster.runFor(ofSeconds(1));
    getReplica(LONDON_1).startProcess();
    cluster.runFor(ofSeconds(5));

    assertThat(cluster.getStatus(LONDON_1).ready()).isTrue();
  }

  private void formCluster() throws IOException {
    startProcesses();
    restartWithPermits(getAllReplicas());
    cluster.awaitReady();
    cluster.runFor(ofSeconds(1));
  }

  @ParameterizedTest
  @MethodSource("io.sunlog.simulator.scenario.Interruptions#listSeeds")
  void interruptedBootstrapCompletes(int seed) throws IOException {
    builder.setSeed(seed);
    startProcesses();
    restartWithPermits(getAllReplicas());

    Interruptions.interruptElections(cluster, seed);

    cluster.awaitReady();
    createEvent();
    healAndCheckHistory();
  }

  private void restartWithPermits(int... replicas) throws IOException {
    applyToReplicas(SimulatedReplica::killProcess, replicas);
    cluster.runFor(ofSeconds(1));
    for (int replica : replicas) {
      BootstrapPermit.grantPermit(getReplica(replica).getFileSystem());
    }
    applyToReplicas(SimulatedReplica::startProcess, replicas);
  }

  private void assertNoElectionStarts() {
    int electionCount = getEvents(ELECTION_STARTED).size();
    cluster.runFor(ofSeconds(20));
    assertThat(getEvents(ELECTION_STARTED)).hasSize(electionCount);
  }
}
