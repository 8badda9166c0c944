package io.sunlog.simulator.scenario;

import static io.sunlog.core.state.context.ProtocolEvent.ELECTION_WON;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.model.request.Request.Recover;
import io.sunlog.simulator.cluster.Call;
import io.sunlog.simulator.cluster.InventoryRequests;
import io.sunlog.simulator.cluster.SimulatedReplica;
import io.sunlog.simulator.disk.MemoryFileSystem;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.junit.jupiter.api.Test;

/** A cluster that may have acknowledged a write never bootstraps again without an operator. */
class ConsumedBootstrapTest extends Scenario {
  private static final int[] HOLDERS = {TOKYO_1, TOKYO_2, SEOUL};

  @Test
  void survivorsWithoutClientEntriesWaitForRecovery() {
    startProcesses();
    cluster.awaitReady();
    moveLeader(TOKYO_1);
    session = cluster.awaitSession(TOKYO_1);
    network.isolateReplicas(HOLDERS);
    Call lostWrite = awaitOk(submitWrite(TOKYO_1, InventoryRequests.appendRecord(1)));

    applyToReplicas(SimulatedReplica::wipeDisk, HOLDERS);
    cluster.runFor(ofSeconds(1));
    applyToReplicas(SimulatedReplica::losePower, getAllReplicas());
    network.healAllLinks();

    assertRecoveryIsRequired(lostWrite);
  }

  @Test
  void firstWriteWaitsUntilElectionQuorumHasConsumedThePermission() {
    startProcesses();
    network.holdMessages(
        envelope ->
            envelope.sender() >= LONDON_2
                && envelope.message() instanceof Message.Heartbeat heartbeat
                && !heartbeat.bootstrapPermitted());
    assertThat(cluster.awaitReady()).isEqualTo(TOKYO_1);
    session = cluster.awaitSession(TOKYO_1);

    Call write = submitWrite(TOKYO_1, InventoryRequests.appendRecord(1));
    cluster.runFor(ofSeconds(1));

    assertThat(write.isDone()).isFalse();
    network.releaseAllRules();
    awaitOk(write);
  }

  @Test
  void replicasThatAllLostTheirSnapshotsWaitForRecovery() {
    builder.setLimits(SmallLimits.LIMITS);
    startCluster();
    Call lastWrite;
    int writeCount = 0;
    do {
      lastWrite = awaitOk(submitWrite(TOKYO_1, InventoryRequests.appendRecord(8 << 10)));
    } while (++writeCount < 50);
    cluster.runFor(ofSeconds(2));

    for (SimulatedReplica replica : cluster.getReplicas()) {
      replica.killProcess();
      replica.corruptDisk(ConsumedBootstrapTest::deleteSnapshotData);
    }

    assertRecoveryIsRequired(lastWrite);
  }

  private void assertRecoveryIsRequired(Call lostWrite) {
    int electionCount = getEvents(ELECTION_WON).size();
    applyToReplicas(SimulatedReplica::startProcess, getAllReplicas());
    cluster.runFor(ofSeconds(10));

    assertThat(cluster.findLeader()).isEqualTo(Membership.NO_REPLICA);
    assertThat(getEvents(ELECTION_WON)).hasSize(electionCount);
    cluster.acceptRecoveryLoss();
    awaitOk(cluster.submitRequest(LONDON_1, new Recover(true)));
    Call write = awaitOk(submitWrite(LONDON_1, InventoryRequests.appendRecord(1)));
    assertThat(write.getResponse().getIndex()).isGreaterThan(lostWrite.getResponse().getIndex());
  }

  private static void deleteSnapshotData(MemoryFileSystem fileSystem) {
    try {
      for (String name : fileSystem.listFiles()) {
        if (name.startsWith("snapshot-data-")) {
          fileSystem.deleteFile(name);
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
