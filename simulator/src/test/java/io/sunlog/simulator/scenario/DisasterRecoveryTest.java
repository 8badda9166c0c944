package io.sunlog.simulator.scenario;

import static io.sunlog.api.v1.SeatState.SEAT_STATE_SOLD;
import static io.sunlog.core.state.context.ProtocolEvent.ELECTION_STARTED;
import static io.sunlog.core.state.context.ProtocolEvent.ELECTION_WON;
import static io.sunlog.core.state.context.ProtocolEvent.REJOINED;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.model.request.Outcome;
import io.sunlog.core.model.request.Request.Recover;
import io.sunlog.simulator.cluster.SimulatedReplica;
import io.sunlog.simulator.disk.MemoryFileSystem;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class DisasterRecoveryTest extends Scenario {
  private static final int[] LOST_REPLICAS = {TOKYO_1, TOKYO_2, SEOUL};

  @BeforeEach
  void sellSeatOnAllReplicas() {
    startCluster();
    sellSeat(FRANKFURT_1, SEAT);
    cluster.runFor(ofMillis(500));
  }

  @Test
  void dryRunNamesTheLossAndChangesNothing() {
    long lastIndex = cluster.getStatus(LONDON_1).lastIndex();
    replaceLostDisks();
    String stateBefore = cluster.describeReplicas();

    Outcome outcome = awaitOutcome(cluster.submitRequest(LONDON_1, new Recover(false)));
    cluster.runFor(ofSeconds(10));

    assertThat(new String(((Outcome.Completed) outcome).detail(), StandardCharsets.UTF_8))
        .contains("tokyo-1, tokyo-2, seoul-1", "ends at index " + lastIndex);
    assertThat(cluster.describeReplicas()).isEqualTo(stateBefore);
    assertThat(getEvents(ELECTION_STARTED)).isEmpty();
    awaitOk(cluster.submitRequest(LONDON_1, new Recover(true)));
    healAndCheckHistory();
  }

  @Test
  void confirmedRecoveryKeepsTheSurvivingLog() {
    replaceLostDisks();

    awaitOk(cluster.submitRequest(TOKYO_1, new Recover(true)));

    assertWritesResume(getAllReplicas());
    assertThat(getReporters(ELECTION_WON)).singleElement().isIn(VIRGINIA_1, VIRGINIA_2);
    assertThat(readSeat(TOKYO_1, SEAT)).isEqualTo(SEAT_STATE_SOLD);
    healAndCheckHistory();
  }

  /** Each has last heard the other in the old epoch, and awaits a check before any heartbeat. */
  @Test
  void survivorsThatEnterTheNewEpochApartReconnect() {
    replaceLostDisks();
    network.runBeforeNextMessage(
        envelope -> envelope.message() instanceof Message.VoteRequest,
        () -> network.cutLink(FRANKFURT_1, LONDON_2));
    awaitOk(cluster.submitRequest(TOKYO_1, new Recover(true)));
    cluster.runFor(ofSeconds(3));

    network.healAllLinks();
    network.reopenStreams(FRANKFURT_1);
    cluster.runFor(ofSeconds(3));

    assertThat(cluster.getStatus(FRANKFURT_1).peers().get(LONDON_2).connected()).isTrue();
    assertThat(cluster.getStatus(LONDON_2).peers().get(FRANKFURT_1).connected()).isTrue();
    healAndCheckHistory();
  }

  @Test
  void recoveryIsRefusedWhileClusterHasLeader() {
    assertRefused(cluster.submitRequest(LONDON_1, new Recover(true)), "needs no recovery");

    cluster.runFor(ofSeconds(5));

    assertThat(getEvents(ELECTION_STARTED)).isEmpty();
    healAndCheckHistory();
  }

  @Test
  void recoveryIsRefusedWhileIntactReplicaIsDown() {
    getReplica(VIRGINIA_1).killProcess();
    replaceLostDisks();

    assertRefused(cluster.submitRequest(LONDON_1, new Recover(true)), "8 are running");

    getReplica(VIRGINIA_1).startProcess();
    cluster.runFor(ofSeconds(5));
    assertThat(getEvents(ELECTION_STARTED)).isEmpty();
    awaitOk(cluster.submitRequest(LONDON_1, new Recover(true)));
    healAndCheckHistory();
  }

  @Test
  void directoryFromBeforeRecoveryIsFenced() {
    MemoryFileSystem oldDirectory = getReplica(TOKYO_1).copyDisk();
    replaceLostDisks();
    awaitOk(cluster.submitRequest(LONDON_1, new Recover(true)));
    cluster.awaitReady();
    startLoad(getReplicasExcept(TOKYO_1));

    getReplica(TOKYO_1).rollBackDisk(oldDirectory);
    getReplica(TOKYO_1).expectFailure();
    getReplica(TOKYO_1).startProcess();
    cluster.runFor(ofSeconds(2));

    assertThat(getReplica(TOKYO_1).isRunning()).isFalse();
    assertThat(getReplica(TOKYO_1).getStopReason()).contains("fenced");
    assertLoadSucceeded(ofSeconds(2));
    getReplica(TOKYO_1).wipeDisk();
    healAndCheckHistory();
  }

  @Test
  void threeLostDisksRejoinWithoutOperatorWhileLeaderSurvives() {
    int[] followers = {FRANKFURT_1, LONDON_1, VIRGINIA_1};

    applyToReplicas(SimulatedReplica::wipeDisk, followers);
    healCluster();

    assertThat(getReporters(REJOINED)).containsExactlyInAnyOrder(FRANKFURT_1, LONDON_1, VIRGINIA_1);
    assertThat(getEvents(ELECTION_STARTED)).isEmpty();
    healAndCheckHistory();
  }

  private void replaceLostDisks() {
    applyToReplicas(SimulatedReplica::wipeDisk, LOST_REPLICAS);
    applyToReplicas(SimulatedReplica::startProcess, LOST_REPLICAS);
    cluster.runFor(ofSeconds(5));
    assertThat(cluster.findLeader()).isEqualTo(Membership.NO_REPLICA);
  }
}
