package io.sunlog.simulator.scenario;

import static io.sunlog.core.state.context.ProtocolEvent.ELECTION_STARTED;
import static io.sunlog.core.state.context.ProtocolEvent.ELECTION_WON;
import static io.sunlog.core.state.context.ProtocolEvent.HANDOFF_COMPLETED;
import static io.sunlog.simulator.scenario.Messages.hasType;
import static io.sunlog.simulator.scenario.Messages.isTo;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.request.Request;
import io.sunlog.core.model.support.Limits;
import io.sunlog.core.tuning.TuningPolicy;
import io.sunlog.simulator.cluster.Call;
import io.sunlog.simulator.cluster.ClientSession;
import io.sunlog.simulator.cluster.Envelope;
import io.sunlog.simulator.cluster.InventoryRequests;
import io.sunlog.simulator.cluster.SimulatedReplica;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The leader changes while the pending writes reach {@link Limits#maxBacklogBytes}. */
class FullBacklogTest extends LivenessScenario {
  @BeforeEach
  void limitBacklog() {
    builder.setLimits(
        new Limits.Builder().setMaxBatchBytes(8 << 10).setMaxBacklogBytes(128 << 10).build());
  }

  @Test
  void recentWriteIsNotDroppedForTheBacklogOfALateElection() {
    startCluster();
    applyToReplicas(SimulatedReplica::killProcess, TOKYO_1, TOKYO_2);
    getReplica(SEOUL).restartProcess();
    for (int gateway : getReplicasExcept(TOKYO_1, TOKYO_2)) {
      startRecordLoad(gateway, ofMillis(25), 1000);
    }
    cluster.awaitEvent(ELECTION_STARTED);
    stopLoad();

    Call write = submitWrite(VIRGINIA_1, InventoryRequests.appendRecord(1));

    assertThat(awaitOk(write).getLatency()).isLessThan(ofSeconds(1));
    healAndCheckHistory();
  }

  /** Commits need all running replicas, so none lags and uses the credits of a proxy. */
  @Test
  void singleWriteIsNotDroppedForTheBurstsOfAnotherClient() {
    builder.setLimits(new Limits.Builder().setMaxBatchBytes(256).setMaxBacklogBytes(4096).build());
    startCluster();
    changePolicy(TuningPolicy.Setting.MIN_REPLICATION_QUORUM, 7);
    applyToReplicas(SimulatedReplica::killProcess, FRANKFURT_1, FRANKFURT_2);
    ClientSession otherSession = cluster.awaitSession(LONDON_1);
    for (int gateway : getReplicasExcept(LONDON_1, FRANKFURT_1, FRANKFURT_2)) {
      startRecordLoad(gateway, ofMillis(5), 200);
    }
    cluster.runFor(ofSeconds(1));

    for (int writeCount = 0; writeCount < 20; writeCount++) {
      Call write =
          cluster.submitRequest(
              LONDON_1, otherSession.assignSequence(InventoryRequests.appendRecord(200)));
      assertThat(awaitOk(write).getLatency()).isLessThan(ofSeconds(1));
    }
    stopLoad();
    healAndCheckHistory();
  }

  /** As in the campaign's check, each gateway has one such write in flight. */
  @Test
  void singleWriteSucceedsWithinTenSecondsAlthoughTheLoadExceedsASmallBacklog() {
    builder.setLimits(new Limits.Builder().setMaxBatchBytes(256).setMaxBacklogBytes(4096).build());
    startCluster();
    applyToReplicas(SimulatedReplica::killProcess, TOKYO_1, TOKYO_2);
    getReplica(SEOUL).restartProcess();
    Set<Integer> waitingGateways = new TreeSet<>();
    for (int gateway : getReplicasExcept(TOKYO_1, TOKYO_2)) {
      startRecordLoad(gateway, ofMillis(5), 200);
      waitingGateways.add(gateway);
    }
    long deadlineNanos = cluster.getNowNanos() + MAX_WRITE_GAP.toNanos();
    cluster.awaitEvent(ELECTION_WON);

    for (int gateway : getReplicasExcept(TOKYO_1, TOKYO_2)) {
      writeUntilSuccess(gateway, () -> waitingGateways.remove(gateway));
    }
    cluster.runFor(Duration.ofNanos(deadlineNanos - cluster.getNowNanos()));

    assertThat(waitingGateways).isEmpty();
  }

  private void writeUntilSuccess(int gateway, Runnable callback) {
    Call write = submitWrite(gateway, InventoryRequests.appendRecord(1));
    write.setCallback(
        () -> {
          if (write.isOk()) {
            callback.run();
          } else {
            cluster.scheduleAction(ofMillis(100), () -> writeUntilSuccess(gateway, callback));
          }
        });
  }

  @Test
  void handoffTargetWithAFullWindowGetsTheRemainingEntriesFromTheLeader() {
    startCluster();
    startRecordLoad(TOKYO_1, ofMillis(20), 4000);
    cluster.runFor(ofSeconds(3));
    stopLoad();
    cluster.runFor(ofSeconds(1));
    Request.ExecuteChange move = prepareChange(TOKYO_1, new Request.MoveLeader(FRANKFURT_1));
    List<Envelope> catchUpRequests =
        recordMessages(isTo(FRANKFURT_1).and(hasType(Message.CatchUpRequest.class)));

    // The handoff follows these writes, when the move has committed.
    cluster.submitRequest(TOKYO_1, move);
    for (int recordIndex = 0; recordIndex < 28; recordIndex++) {
      submitWrite(TOKYO_1, InventoryRequests.appendRecord(4000));
      cluster.runFor(ofMillis(1));
    }
    cluster.runFor(ofSeconds(3));

    assertThat(catchUpRequests).isEmpty();
    assertThat(getReporters(HANDOFF_COMPLETED)).containsExactly(FRANKFURT_1);
    assertThat(getEvents(ELECTION_STARTED)).isEmpty();
    healAndCheckHistory();
  }
}
