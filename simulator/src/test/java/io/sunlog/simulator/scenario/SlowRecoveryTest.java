package io.sunlog.simulator.scenario;

import static io.sunlog.api.v1.SeatState.SEAT_STATE_SOLD;
import static io.sunlog.core.state.context.ProtocolEvent.INDEX_RANGE_STARTED;
import static io.sunlog.core.state.context.ProtocolEvent.LEADER_STEPPED_DOWN;
import static io.sunlog.simulator.scenario.Messages.carriesChunkOf;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.model.message.TransferObject.SnapshotFile;
import io.sunlog.core.model.request.Request.Recover;
import io.sunlog.simulator.cluster.SimulatedReplica;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Recoveries whose snapshot transfers outlast every timeout of a leader. */
class SlowRecoveryTest extends Scenario {
  @ParameterizedTest
  @ValueSource(ints = {3, 8})
  void oneConfirmationSufficesHoweverLongTheTransfersTake(int lostCount) {
    startRecoveryWithoutTransfers(lostCount);

    cluster.runFor(ofSeconds(20));

    assertThat(getEvents(LEADER_STEPPED_DOWN)).isEmpty();
    network.releaseAllRules();
    cluster.awaitReady();
    assertThat(readSeat(TOKYO_1, SEAT)).isEqualTo(SEAT_STATE_SOLD);
    healAndCheckHistory();
  }

  @Test
  void winnerStepsDownIfRestartsLeaveItNoReplicationQuorum() {
    int winner = startRecoveryWithoutTransfers(8);

    applyToReplicas(SimulatedReplica::restartProcess, getReplicasExcept(winner, TOKYO_1));
    cluster.runFor(ofSeconds(5));

    assertThat(getReporters(LEADER_STEPPED_DOWN)).containsExactly(winner);
    network.releaseAllRules();
    cluster.runFor(ofSeconds(5));
    awaitOk(cluster.submitRequest(LONDON_1, new Recover(true)));
    healAndCheckHistory();
  }

  private int startRecoveryWithoutTransfers(int lostCount) {
    startCluster();
    sellSeat(TOKYO_1, SEAT);
    cluster.runFor(ofSeconds(1));
    int[] lostReplicas = IntStream.range(0, lostCount).toArray();
    applyToReplicas(SimulatedReplica::wipeDisk, lostReplicas);
    applyToReplicas(SimulatedReplica::startProcess, lostReplicas);
    cluster.runFor(ofSeconds(5));
    network.dropMessages(carriesChunkOf(SnapshotFile.class));
    cluster.submitRequest(LONDON_1, new Recover(true));
    return cluster.awaitEvent(INDEX_RANGE_STARTED).replica();
  }
}
