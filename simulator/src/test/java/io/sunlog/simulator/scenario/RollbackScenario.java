package io.sunlog.simulator.scenario;

import static io.sunlog.api.v1.SeatState.SEAT_STATE_SOLD;
import static io.sunlog.simulator.scenario.Messages.hasType;
import static io.sunlog.simulator.scenario.Messages.isFrom;
import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.model.message.Message.Append;
import io.sunlog.core.model.message.Message.Heartbeat;
import io.sunlog.simulator.cluster.Call;
import io.sunlog.simulator.cluster.Envelope;
import io.sunlog.simulator.cluster.SimulatedReplica;
import io.sunlog.simulator.disk.MemoryFileSystem;
import java.util.List;
import java.util.function.BiConsumer;

/** Scripts in which only tokyo-1, tokyo-2 and seoul-1 hold a sale, and one of them loses it. */
abstract class RollbackScenario extends Scenario {
  /** Returns the sale's index. Afterwards seoul-1 runs, and only Tokyo is isolated. */
  long restartSeoulWithoutSale(BiConsumer<SimulatedReplica, MemoryFileSystem> rollback) {
    startCluster();
    network.isolateReplicas(TOKYO_1, TOKYO_2, SEOUL);
    MemoryFileSystem backup = getReplica(SEOUL).copyDisk();
    Call sale = sellSeat(TOKYO_1, SEAT);
    rollback.accept(getReplica(SEOUL), backup);
    cluster.runFor(ofMillis(500));
    network.healAllLinks();
    network.isolateReplicas(TOKYO_1, TOKYO_2);
    getReplica(SEOUL).startProcess();
    return sale.getResponse().getIndex();
  }

  /**
   * The sale and the rollback fall between two heartbeats of tokyo-1, so no peer knows a later
   * mark. The other two holders drain: they answer heartbeats and vote, but do not campaign.
   */
  void restartLeaderWithoutSale(BiConsumer<SimulatedReplica, MemoryFileSystem> rollback) {
    useShortLinks();
    startCluster();
    network.isolateReplicas(TOKYO_1, TOKYO_2, SEOUL);
    List<Envelope> heartbeats = recordMessages(isFrom(TOKYO_1).and(hasType(Heartbeat.class)));
    cluster.awaitCondition("a heartbeat of the leader", () -> !heartbeats.isEmpty());
    MemoryFileSystem backup = getReplica(TOKYO_1).copyDisk();
    sellSeatWithoutAnnouncingItsCommit();
    rollback.accept(getReplica(TOKYO_1), backup);
    applyToReplicas(SimulatedReplica::startDrain, TOKYO_2, SEOUL);
    cluster.runFor(ofMillis(100));
    network.healAllLinks();
    getReplica(TOKYO_1).startProcess();
  }

  /** No peer of tokyo-1 learns of the commit, so no heartbeat of theirs reports it. */
  void sellSeatWithoutAnnouncingItsCommit() {
    long earlierIndex = cluster.getStatus(TOKYO_1).lastIndex();
    long term = cluster.getStatus(TOKYO_1).term();
    network.dropMessages(
        envelope ->
            envelope.message() instanceof Append append
                && append.term() == term
                && append.commitIndex() > earlierIndex);
    sellSeat(TOKYO_1, SEAT);
  }

  void assertSaleSurvives() {
    healCluster();
    assertThat(readSeat(LONDON_1, SEAT)).isEqualTo(SEAT_STATE_SOLD);
    healAndCheckHistory();
  }
}
