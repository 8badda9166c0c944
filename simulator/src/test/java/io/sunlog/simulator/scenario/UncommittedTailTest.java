package io.sunlog.simulator.scenario;

import static io.sunlog.api.v1.SeatState.SEAT_STATE_SOLD;
import static io.sunlog.simulator.scenario.Messages.carriesLogTail;
import static io.sunlog.simulator.scenario.Messages.hasType;
import static io.sunlog.simulator.scenario.Messages.isTo;
import static io.sunlog.simulator.scenario.Messages.revealsCommitOf;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.api.v1.Request;
import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.request.Outcome;
import io.sunlog.core.model.request.Request.Recover;
import io.sunlog.core.state.context.ProtocolEvent;
import io.sunlog.simulator.cluster.Call;
import io.sunlog.simulator.cluster.InventoryRequests;
import io.sunlog.simulator.cluster.SimulatedReplica;
import io.sunlog.simulator.disk.MemoryFileSystem;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/**
 * The evidence on which a recovery leaves entries that only one survivor holds at their indexes.
 */
class UncommittedTailTest extends Scenario {
  private record PendingSale(
      Request order, Call call, long index, Map<String, ByteBuffer> survivorFiles) {}

  @Test
  void saleThatOneOfSixSurvivorsHoldsIsKeptAfterAFailedFastElection() {
    loseDisksDuringFastElection(SEOUL, VIRGINIA_1);

    assertRecoveryKeepsTheSale(TOKYO_2);
  }

  @Test
  void saleIsKeptAfterTheFailedFastElectionOfAnotherSurvivor() {
    loseDisksDuringFastElection(VIRGINIA_1, VIRGINIA_2);
    // Of equal logs, that of a replica which has just stalled ranks last.
    getReplica(TOKYO_2).pauseProcess();
    cluster.runFor(ofSeconds(1));
    getReplica(TOKYO_2).resumeProcess();
    cluster.runFor(ofSeconds(1));

    assertRecoveryKeepsTheSale(SEOUL);
  }

  @Test
  void saleIsKeptAfterAFailedOrdinaryElection() {
    startCluster();
    replicateOnlyTo(TOKYO_2, SEOUL);
    sellSeatWithoutAnnouncingTheCommit();
    applyToReplicas(SimulatedReplica::killProcess, getAllReplicas());
    network.dropMessages(carriesLogTail());
    applyToReplicas(SimulatedReplica::startProcess, getReplicasExcept(TOKYO_1));
    assertThat(cluster.awaitEvent(ProtocolEvent.ELECTION_STARTED).replica()).isEqualTo(TOKYO_2);
    applyToReplicas(SimulatedReplica::wipeDisk, TOKYO_1, SEOUL, VIRGINIA_1);
    applyToReplicas(SimulatedReplica::startProcess, TOKYO_1, SEOUL, VIRGINIA_1);
    cluster.runFor(ofSeconds(5));
    network.releaseAllRules();
    network.dropMessages(carriesLogTail());

    assertRecoveryKeepsTheSale(TOKYO_2);
  }

  @Test
  void saleIsKeptAfterARestartOfTheFailedCandidate() {
    loseDisksDuringFastElection(SEOUL, VIRGINIA_1);
    getReplica(TOKYO_2).restartProcess();
    cluster.runFor(ofSeconds(5));
    cluster.acceptRecoveryLoss();

    assertThat(requestRecovery(false)).contains("A recovery keeps that log");
    requestRecovery(true);

    assertThat(getReporters(ProtocolEvent.RECOVERY_STARTED)).containsExactly(TOKYO_2);
    assertThat(readSeat(TOKYO_1, SEAT)).isEqualTo(SEAT_STATE_SOLD);
  }

  private void loseDisksDuringFastElection(int firstVoter, int secondVoter) {
    startCluster();
    replicateOnlyTo(TOKYO_2, SEOUL);
    sellSeatWithoutAnnouncingTheCommit();
    network.dropMessages(
        hasType(Message.FastVote.class).and(Messages.isFrom(firstVoter, secondVoter)));
    getReplica(TOKYO_1).killProcess();
    cluster.awaitCondition(
        "a vote of tokyo-2", () -> getReporters(ProtocolEvent.FAST_VOTE_CAST).contains(TOKYO_2));
    replaceDisks(TOKYO_1, firstVoter, secondVoter);
    assertThat(cluster.getStatus(TOKYO_2).term()).isEqualTo(2);
  }

  private void assertRecoveryKeepsTheSale(int expectedWinner) {
    assertThat(requestRecovery(false))
        .contains("A recovery keeps that log")
        .doesNotContain("uncertain");
    awaitOk(cluster.submitRequest(LONDON_1, new Recover(true)));

    assertThat(getReporters(ProtocolEvent.RECOVERY_STARTED)).containsExactly(expectedWinner);
    assertThat(readSeat(TOKYO_1, SEAT)).isEqualTo(SEAT_STATE_SOLD);
  }

  @Test
  void uncertainSaleIsReportedAndKept() {
    startCluster();
    long saleIndex = sellSeatWithoutAnnouncingTheCommit();
    cluster.acceptRecoveryLoss();
    replaceDisks(getReplicasExcept(TOKYO_2));

    assertThat(requestRecovery(false))
        .contains("entries %d to %d are uncertain".formatted(saleIndex, saleIndex), "tokyo-2");
    assertThat(requestRecovery(true))
        .contains("has recovered", "through index %d keep".formatted(saleIndex - 1));

    assertThat(readSeat(TOKYO_1, SEAT)).isEqualTo(SEAT_STATE_SOLD);
  }

  /** The two runs of journal/loss-26-stop-does-not-save-commit-index.md. */
  @Test
  void survivorsDiskIsTheSameWhetherItsLastSaleIsAcknowledgedOrRejected() throws IOException {
    PendingSale acknowledged = killSurvivorDuringSale();
    network.releaseAllRules();
    assertThat(awaitOk(acknowledged.call()).getResponse().getIndex())
        .isEqualTo(acknowledged.index());

    PendingSale rejected = killSurvivorDuringSale();
    getReplica(TOKYO_1).killProcess();
    cluster.runFor(ofMillis(500));
    network.releaseAllRules();
    cluster.runFor(ofSeconds(6));
    assertThat(sellSeat(LONDON_1, SEAT).getResponse().getIndex()).isGreaterThan(rejected.index());
    assertThat(
            cluster
                .awaitCall(cluster.submitRequest(LONDON_1, rejected.order()))
                .getResponse()
                .getOutcome())
        .isEqualTo(io.sunlog.api.v1.Outcome.OUTCOME_REJECTED);

    assertThat(rejected.survivorFiles()).isEqualTo(acknowledged.survivorFiles());
  }

  private PendingSale killSurvivorDuringSale() throws IOException {
    startCluster();
    replicateOnlyTo(TOKYO_2);
    // A later leader's first entry takes the index of this record, and padding that of the order.
    submitWrite(TOKYO_1, InventoryRequests.appendRecord(1));
    Request order = session.assignSequence(InventoryRequests.createOrder(EVENT_ID, "ada", SEAT));
    Call call = cluster.submitRequest(TOKYO_1, order);
    cluster.runFor(ofMillis(50));
    long index = cluster.getStatus(TOKYO_2).lastIndex();
    getReplica(TOKYO_2).killProcess();
    MemoryFileSystem disk = getReplica(TOKYO_2).copyDisk();
    Map<String, ByteBuffer> files = new TreeMap<>();
    for (String name : disk.listFiles()) {
      ByteBuffer content = ByteBuffer.allocate(disk.getFileSize(name));
      disk.openFile(name).read(content, 0);
      files.put(name, content.flip());
    }
    return new PendingSale(order, call, index, files);
  }

  private String requestRecovery(boolean confirmed) {
    Outcome report = awaitOutcome(cluster.submitRequest(LONDON_1, new Recover(confirmed)));
    return new String(((Outcome.Completed) report).detail(), UTF_8);
  }

  private void replicateOnlyTo(int... followers) {
    network.dropMessages(hasType(Message.Append.class).and(isTo(getReplicasExcept(followers))));
    network.dropMessages(hasType(Message.RelayedAppend.class).or(hasType(Message.LogChunk.class)));
  }

  private long sellSeatWithoutAnnouncingTheCommit() {
    network.dropMessages(revealsCommitOf(cluster.getStatus(TOKYO_1).lastIndex() + 1));
    return sellSeat(TOKYO_1, SEAT).getResponse().getIndex();
  }

  private void replaceDisks(int... replicas) {
    applyToReplicas(SimulatedReplica::wipeDisk, replicas);
    cluster.runFor(ofSeconds(1));
    network.releaseAllRules();
    applyToReplicas(SimulatedReplica::startProcess, replicas);
    cluster.runFor(ofSeconds(5));
  }
}
