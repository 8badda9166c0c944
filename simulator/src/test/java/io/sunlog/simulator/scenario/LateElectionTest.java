package io.sunlog.simulator.scenario;

import static io.sunlog.core.state.context.ProtocolEvent.ELECTION_WON;
import static io.sunlog.core.state.context.ProtocolEvent.LEADER_STEPPED_DOWN;
import static io.sunlog.simulator.scenario.Messages.hasType;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.model.message.Message;
import io.sunlog.core.tuning.TuningPolicy;
import io.sunlog.simulator.cluster.InventoryRequests;
import io.sunlog.simulator.cluster.SimulatedNetwork.Rule;
import io.sunlog.simulator.cluster.SimulatedReplica;
import java.time.Duration;
import java.util.function.IntConsumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An election ends late, and the work that follows it must fit in the rest of the 10 s. */
class LateElectionTest extends LivenessScenario {
  @BeforeEach
  void useDefaultSettings() {
    builder.setPolicy(TuningPolicy.AUTOMATIC);
  }

  @Test
  void writesResumeAlthoughASlowingReplicaWinsTheElection() {
    electWhileAFollowerLags(step -> delayLinks(200 * step, TOKYO_2, getReplicasExcept(TOKYO_2)));

    assertWritesResume(getReplicasExcept(TOKYO_1, TOKYO_2));
  }

  @Test
  void slowingWinnerStepsDownForAnother() {
    electWhileAFollowerLags(step -> delayLinks(200 * step, TOKYO_2, getReplicasExcept(TOKYO_2)));

    cluster.runFor(ofSeconds(10));

    assertThat(getReporters(ELECTION_WON)).hasSize(2).startsWith(TOKYO_2);
    assertThat(getReporters(LEADER_STEPPED_DOWN)).containsExactly(TOKYO_2);
    assertWritesResume(getReplicasExcept(TOKYO_1, TOKYO_2));
  }

  @Test
  void writesResumeIfThatReplicaFailsInstead() {
    electWhileAFollowerLags(_ -> getReplica(TOKYO_2).killProcess());

    assertWritesResume(getReplicasExcept(TOKYO_1, TOKYO_2));
  }

  @Test
  void restartedGatewayAnswersANewWriteSoonAfterALateElection() {
    assertThat(measureFirstWriteAfterElection(true)).isLessThan(MAX_WRITE_GAP);
  }

  @Test
  void runningGatewayAnswersANewWriteSoonAfterTheElection() {
    assertThat(measureFirstWriteAfterElection(false)).isLessThan(ofSeconds(2));
  }

  /**
   * Commits need virginia-2, which lacks 5 s of its downlink's bytes. {@code impairCandidate} gets
   * the steps 1 to 10 in the first second of the election.
   */
  private void electWhileAFollowerLags(IntConsumer impairCandidate) {
    startCluster();
    changeReplicationQuorum(7);
    getReplica(VIRGINIA_2).killProcess();
    for (int recordCount = 0; recordCount < 40; recordCount++) {
      awaitOk(submitWrite(TOKYO_1, InventoryRequests.appendRecord(60_000)));
    }
    getReplica(TOKYO_1).killProcess();
    Rule ballots =
        network.dropMessages(
            hasType(Message.VoteRequest.class).or(hasType(Message.FastVote.class)));
    network.limitDownlink(VIRGINIA_2, 4 * MEGABIT);
    getReplica(VIRGINIA_2).startProcess();
    cluster.runFor(ofSeconds(1));
    ballots.releaseMessages();
    for (int step = 1; step <= 10; step++) {
      impairCandidate.accept(step);
      cluster.runFor(ofMillis(100));
    }
  }

  /**
   * Returns the time from the loss of Tokyo to the answer of a write that follows the election. The
   * gateway's other writes take 80% of its uplink.
   */
  private Duration measureFirstWriteAfterElection(boolean restartsGateway) {
    startCluster();
    network.limitUplink(FRANKFURT_1, 4 * MEGABIT);
    applyToReplicas(SimulatedReplica::killProcess, TOKYO_1, TOKYO_2);
    long startNanos = cluster.getNowNanos();
    if (restartsGateway) {
      getReplica(FRANKFURT_1).restartProcess();
    }
    startRecordLoad(FRANKFURT_1, ofMillis(50), 20_000);
    awaitElection();
    while (!cluster.awaitCall(submitWrite(FRANKFURT_1, InventoryRequests.appendRecord(1))).isOk()
        && cluster.getNowNanos() - startNanos < MAX_WRITE_GAP.toNanos()) {
      cluster.runFor(ofMillis(50));
    }
    return Duration.ofNanos(cluster.getNowNanos() - startNanos);
  }
}
