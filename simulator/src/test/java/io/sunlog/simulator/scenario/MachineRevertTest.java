package io.sunlog.simulator.scenario;

import static io.sunlog.api.v1.SeatState.SEAT_STATE_SOLD;
import static io.sunlog.core.state.context.ProtocolEvent.REJOINED;
import static io.sunlog.simulator.scenario.Messages.hasType;
import static io.sunlog.simulator.scenario.Messages.isTo;
import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.model.message.Message.Heartbeat;
import io.sunlog.core.model.message.Message.HeartbeatReply;
import io.sunlog.core.tuning.ReadStrategy;
import io.sunlog.simulator.cluster.SimulatedNetwork.Rule;
import io.sunlog.simulator.cluster.SimulatedReplica;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A machine returns to a snapshot of its memory and its disk, and so keeps its boot id. */
class MachineRevertTest extends Scenario {
  @ParameterizedTest(name = "replica {0}, clocks reverted: {1}")
  @CsvSource({"0, false", "0, true", "2, false", "2, true"})
  void revertedReplicaStopsAndRejoinsAfterRestart(int target, boolean revertsClocks) {
    revertMachinePastSale(target, revertsClocks);
    getReplica(target).expectFailure();

    cluster.runFor(ofMillis(400));

    assertThat(getReplica(target).getStopReason()).contains("reverted with its memory");
    healCluster();
    assertThat(getReporters(REJOINED)).containsExactly(target);
    assertThat(readSeat(target, SEAT)).isEqualTo(SEAT_STATE_SOLD);
    healAndCheckHistory();
  }

  @ParameterizedTest(name = "clocks reverted: {0}")
  @ValueSource(booleans = {false, true})
  void peersRefuseRevertedLeaderThatHearsNoReply(boolean revertsClocks) {
    pinReadStrategy(ReadStrategy.LEADER);
    revertMachinePastSale(TOKYO_1, revertsClocks);
    Rule replies =
        network.dropMessages(
            isTo(TOKYO_1).and(hasType(HeartbeatReply.class).or(hasType(Heartbeat.class))));
    cluster.runFor(ofMillis(110));

    assertNoReadIsAnswered(TOKYO_1);

    getReplica(TOKYO_1).expectFailure();
    replies.releaseMessages();
    pollUntil("the stop", () -> !getReplica(TOKYO_1).isRunning());
    healAndCheckHistory();
  }

  private void revertMachinePastSale(int target, boolean revertsClocks) {
    // Equal seeds give equal runs, so a first cluster that stops early holds the snapshot.
    startCluster();
    SimulatedReplica snapshot = awaitIdleDisk(target);
    startCluster();
    awaitIdleDisk(target);
    sellSeat(TOKYO_1, SEAT);
    cluster.runFor(ofMillis(500));
    awaitIdleDisk(target).revertMachine(snapshot, revertsClocks);
  }

  private SimulatedReplica awaitIdleDisk(int replica) {
    cluster.awaitCondition("an idle disk", getReplica(replica)::isDiskIdle);
    return getReplica(replica);
  }
}
