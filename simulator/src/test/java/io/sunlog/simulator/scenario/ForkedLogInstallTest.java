package io.sunlog.simulator.scenario;

import static io.sunlog.api.v1.SeatState.SEAT_STATE_SOLD;
import static io.sunlog.core.state.context.ProtocolEvent.GRANT_APPENDED;
import static io.sunlog.core.state.context.ProtocolEvent.SNAPSHOT_INSTALLED;
import static io.sunlog.simulator.scenario.Messages.hasType;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.quorum.QuorumConfiguration;
import io.sunlog.core.model.support.Limits;
import io.sunlog.simulator.cluster.InventoryRequests;
import io.sunlog.simulator.cluster.SimulatedReplica;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A reverted leader has another entry at the position of a sale, and is offered a snapshot. */
class ForkedLogInstallTest extends LivenessScenario {
  @Test
  void endOfItsTermDoesNotCommitTheForkedEntry() {
    SimulatedReplica snapshot = sellSeatAfterMachineSnapshot();
    network.isolateReplicas(TOKYO_1);
    assertWritesResume(LONDON_1);
    writeUntilLogIsCompacted(LONDON_1);

    forkLogAndInstallSnapshot(snapshot);

    assertThat(readSeat(TOKYO_1, SEAT)).isEqualTo(SEAT_STATE_SOLD);
    healAndCheckHistory();
  }

  /** The forked log has the snapshot's position, so the install keeps it. */
  @ParameterizedTest(name = "restarts after the install: {0}")
  @ValueSource(booleans = {false, true})
  void forkedEntriesBeforeTheSnapshotAreNotServed(boolean restarts) {
    SimulatedReplica snapshot = sellSeatAfterMachineSnapshot();
    writeUntilLogIsCompacted(TOKYO_1);
    network.isolateReplicas(TOKYO_1);
    assertWritesResume(LONDON_1);
    forkLogAndInstallSnapshot(snapshot);
    if (restarts) {
      getReplica(TOKYO_1).restartProcess();
      cluster.runFor(ofSeconds(6));
    }

    getReplica(TOKYO_2).startProcess();

    assertThatCode(() -> cluster.runFor(ofSeconds(5))).doesNotThrowAnyException();
    assertThat(readSeat(TOKYO_2, SEAT)).isEqualTo(SEAT_STATE_SOLD);
    healAndCheckHistory();
  }

  @Test
  void snapshotReplacesTheQuorumsOfTheForkedLog() {
    SimulatedReplica snapshot = sellSeatAfterMachineSnapshot();
    changeReplicationQuorum(5);
    writeUntilLogIsCompacted(TOKYO_1);
    network.isolateReplicas(TOKYO_1);
    assertWritesResume(LONDON_1);

    forkLogAndInstallSnapshot(snapshot);

    assertThat(cluster.getStatus(TOKYO_1).quorums())
        .isEqualTo(cluster.getStatus(LONDON_1).quorums())
        .isEqualTo(new QuorumConfiguration(5, 5));
    moveLeader(TOKYO_1);
    healAndCheckHistory();
  }

  /** The forked log continues after the snapshot, with intents of a grant that was revoked. */
  @Test
  void forkedIntentAfterTheSnapshotDoesNotPreventAStart() {
    SimulatedReplica snapshot = sellSeatAfterMachineSnapshot(this::startClusterWithLeadersGrant);
    controller.revokeGrants();
    cluster.runFor(ofSeconds(1));
    assertThat(cluster.getStatus(TOKYO_1).grants()).isEmpty();
    writeUntilLogIsCompacted(TOKYO_1);
    sellSeat(TOKYO_1, SEAT + 2);
    network.isolateReplicas(TOKYO_1);
    long lastLostIndex = cluster.getStatus(TOKYO_1).lastIndex();
    assertWritesResume(LONDON_1);
    cluster.acceptForkAfterRevert();
    awaitIdleLeader().revertMachine(snapshot, true);
    while (cluster.getStatus(TOKYO_1).lastIndex() < lastLostIndex) {
      submitOrder(TOKYO_1, SEAT + 1);
      cluster.runFor(ofMillis(20));
    }
    assertThat(cluster.getStatus(TOKYO_1).grants()).hasSize(1);
    network.dropMessages(hasType(Message.ContinuityCheck.class));
    getReplica(TOKYO_1).restartProcess();
    cluster.runOnNextEvent(SNAPSHOT_INSTALLED, _ -> network.isolateReplicas(TOKYO_1));
    network.healAllLinks();
    cluster.runFor(ofSeconds(8));
    assertThat(getReporters(SNAPSHOT_INSTALLED)).containsExactly(TOKYO_1);

    assertThatCode(getReplica(TOKYO_1)::restartProcess).doesNotThrowAnyException();

    assertThat(cluster.getStatus(TOKYO_1).lastIndex()).isEqualTo(lastLostIndex);
    assertThat(cluster.getStatus(TOKYO_1).appliedIndex()).isLessThan(lastLostIndex);
  }

  @Test
  void snapshotThatEndsInsideAForkedEntryStopsTheReplica() {
    SimulatedReplica snapshot = sellSeatAfterMachineSnapshot();
    writeUntilLogIsCompacted(TOKYO_1);
    network.isolateReplicas(TOKYO_1);
    assertWritesResume(LONDON_1);
    cluster.acceptForkAfterRevert();
    long lastLostIndex = cluster.getStatus(TOKYO_1).lastIndex();
    awaitIdleLeader().revertMachine(snapshot, true);
    // Simultaneous orders form one entry, which ends after lastLostIndex.
    for (long index = cluster.getStatus(TOKYO_1).lastIndex(); index <= lastLostIndex; index++) {
      submitOrder(TOKYO_1, SEAT + 1);
    }
    cluster.runFor(ofMillis(20));
    network.dropMessages(hasType(Message.ContinuityCheck.class));
    getReplica(TOKYO_1).restartProcess();
    getReplica(TOKYO_1).expectFailure();
    network.healAllLinks();

    assertThatCode(() -> cluster.runFor(ofSeconds(8))).doesNotThrowAnyException();

    assertThat(getReplica(TOKYO_1).getStopReason()).contains("snapshot ends inside");
    assertThat(getReporters(SNAPSHOT_INSTALLED)).doesNotContain(TOKYO_1);
    healAndCheckHistory();
  }

  private void startClusterWithLeadersGrant() {
    controller.revokeGrants();
    startCluster();
    controller.requestGrant(TOKYO_1, GrantScenario.SCOPE);
    cluster.awaitEvent(GRANT_APPENDED);
    cluster.runFor(ofSeconds(1));
  }

  private SimulatedReplica sellSeatAfterMachineSnapshot() {
    return sellSeatAfterMachineSnapshot(this::startCluster);
  }

  /** Returns the snapshot of the leader's machine. Its neighbor misses the sale. */
  private SimulatedReplica sellSeatAfterMachineSnapshot(Runnable startCluster) {
    builder.setLimits(new Limits.Builder().setSnapshotIntervalBytes(16 << 10).build());
    // Equal seeds give equal runs, so a first cluster that stops early holds the snapshot.
    startCluster.run();
    SimulatedReplica snapshot = awaitIdleLeader();
    startCluster.run();
    awaitIdleLeader();
    getReplica(TOKYO_2).killProcess();
    sellSeat(TOKYO_1, SEAT);
    return snapshot;
  }

  private void writeUntilLogIsCompacted(int gateway) {
    for (int snapshotCount = 0; snapshotCount < 4; snapshotCount++) {
      awaitOk(submitWrite(gateway, InventoryRequests.appendRecord(60_000)));
      cluster.runFor(ofSeconds(1));
    }
  }

  private void forkLogAndInstallSnapshot(SimulatedReplica snapshot) {
    cluster.acceptForkAfterRevert();
    long lastLostIndex = cluster.getStatus(TOKYO_1).lastIndex();
    awaitIdleLeader().revertMachine(snapshot, true);
    for (long index = cluster.getStatus(TOKYO_1).lastIndex();
        index < lastLostIndex;
        index = Math.max(index + 1, cluster.getStatus(TOKYO_1).lastIndex())) {
      submitOrder(TOKYO_1, SEAT + 1);
      cluster.runFor(ofMillis(20));
    }
    // No check arrives, as if each peer had evicted the sale's entry.
    network.dropMessages(hasType(Message.ContinuityCheck.class));
    getReplica(TOKYO_1).restartProcess();
    assertThat(cluster.getStatus(TOKYO_1).lastIndex()).isEqualTo(lastLostIndex);
    network.healAllLinks();

    assertThatCode(() -> cluster.runFor(ofSeconds(8))).doesNotThrowAnyException();
    assertThat(getReporters(SNAPSHOT_INSTALLED)).contains(TOKYO_1);
  }

  private SimulatedReplica awaitIdleLeader() {
    cluster.awaitCondition("an idle disk", getReplica(TOKYO_1)::isDiskIdle);
    return getReplica(TOKYO_1);
  }
}
