package io.sunlog.simulator.scenario;

import static io.sunlog.core.state.context.ProtocolEvent.ELECTION_STARTED;
import static io.sunlog.core.state.context.ProtocolEvent.ELECTION_WON;
import static io.sunlog.core.state.context.ProtocolEvent.LEADER_STEPPED_DOWN;
import static io.sunlog.simulator.scenario.Messages.hasType;
import static io.sunlog.simulator.scenario.Messages.isFrom;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.model.message.Message.HeartbeatReply;
import io.sunlog.core.tuning.TuningPolicy;
import io.sunlog.simulator.cluster.Envelope;
import io.sunlog.simulator.cluster.ProcessThrottle;
import io.sunlog.simulator.cluster.SimulatedReplica;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Replicas lack CPU time, for which stalls of their processes stand. */
class CpuStarvationTest extends LivenessScenario {
  /** The capped clock omits the stalls, and needs 20 s for the withholding after a start. */
  @Test
  void starvedRestartedVoterDoesNotDelayTheElection() {
    startCluster();
    applyToReplicas(SimulatedReplica::killProcess, TOKYO_1, TOKYO_2);

    getReplica(SEOUL).restartProcess();
    startStalls(SEOUL, 150, 8);

    assertWritesResume(getReplicasExcept(TOKYO_1, TOKYO_2));
  }

  @Test
  void starvedVoterDoesNotDelayTheElection() {
    startCluster();
    applyToReplicas(SimulatedReplica::killProcess, TOKYO_1, TOKYO_2);

    startStalls(SEOUL, 200, 8);

    assertWritesResume(getReplicasExcept(TOKYO_1, TOKYO_2));
  }

  /** At some phases the voter makes a promise to the winner before the write is answered. */
  @ParameterizedTest(name = "{0} ms into the heartbeat interval")
  @ValueSource(ints = {0, 10, 20, 30, 40, 50, 60, 70, 80, 90})
  void starvedVoterMakesNoPromiseInTheSecondsBeforeItsVote(int phaseMillis) {
    startCluster();
    cluster.runFor(ofMillis(phaseMillis));
    applyToReplicas(SimulatedReplica::killProcess, TOKYO_1, TOKYO_2);
    startStalls(SEOUL, 200, 8);
    cluster.runFor(ofMillis(1700));

    AtomicBoolean elected = new AtomicBoolean();
    cluster.addEventListener(event -> elected.compareAndSet(false, event.kind() == ELECTION_WON));
    List<Envelope> promises =
        recordMessages(
            isFrom(SEOUL)
                .and(_ -> !elected.get())
                .and(hasType(HeartbeatReply.class, reply -> reply.voteLeaseNanos() > 0)));
    cluster.runFor(ofSeconds(2));
    assertThat(getEvents(ELECTION_WON)).isEmpty();
    assertWritesResume(LONDON_1);

    assertThat(promises).isEmpty();
  }

  /** Each stall exceeds the contact timeout, and so makes all replicas unelectable. */
  @ParameterizedTest(name = "for {0} ms after each {1} ms")
  @CsvSource({"550, 400", "700, 8", "900, 100", "1500, 400"})
  void voterThatStallsBeyondTheContactTimeoutDoesNotPreventTheElection(
      int stallMillis, int runMillis) {
    startCluster();
    applyToReplicas(SimulatedReplica::killProcess, TOKYO_1, TOKYO_2);

    startStalls(SEOUL, stallMillis, runMillis);

    assertWritesResume(getReplicasExcept(TOKYO_1, TOKYO_2, SEOUL));
  }

  @Test
  void voterThatStallsForUnderASecondDoesNotDelayTheElection() {
    startCluster();
    applyToReplicas(SimulatedReplica::killProcess, TOKYO_1, TOKYO_2);

    startStalls(SEOUL, 950, 100);

    assertWritesResume(getReplicasExcept(TOKYO_1, TOKYO_2, SEOUL));
  }

  @Test
  void voterThatStallsForSecondsDoesNotDelayTheElection() {
    startCluster();
    applyToReplicas(SimulatedReplica::killProcess, TOKYO_1, TOKYO_2);

    startStalls(SEOUL, 2200, 8);

    assertWritesResume(getReplicasExcept(TOKYO_1, TOKYO_2, SEOUL));
  }

  /** It shows its stall, grants the pre-vote and votes in three successive running periods. */
  @Test
  void voterThatStallsForNearlyThreeSecondsDoesNotDelayTheElection() {
    startCluster();
    applyToReplicas(SimulatedReplica::killProcess, TOKYO_1, TOKYO_2);

    startStalls(LONDON_1, 2800, 8);

    assertWritesResume(getReplicasExcept(TOKYO_1, TOKYO_2, LONDON_1));
  }

  @ParameterizedTest(name = "{0} voters, for {1} ms after each {2} ms, with leases: {3}")
  @CsvSource({
    "1, 1500, 8, false",
    "1, 3000, 8, false",
    "2, 2200, 50, false",
    "2, 3000, 50, true",
    "4, 2200, 150, true",
    "5, 2000, 200, false"
  })
  void votersThatStallForSecondsElectALeaderWithinTenSeconds(
      int voterCount, int stallMillis, int runMillis, boolean leases) {
    builder.setPolicy(leases ? TuningPolicy.AUTOMATIC_WITH_LEASES : TuningPolicy.AUTOMATIC);
    startCluster();
    applyToReplicas(SimulatedReplica::killProcess, TOKYO_1, TOKYO_2);

    for (int voter = SEOUL; voter < SEOUL + voterCount; voter++) {
      startStalls(voter, stallMillis - 20 * (voter - SEOUL), runMillis);
    }
    cluster.runFor(MAX_WRITE_GAP);

    assertThat(getEvents(ELECTION_WON)).isNotEmpty();
  }

  @Test
  void returnOfAStalledVoterStartsOneElectionWhichAnotherReplicaWins() {
    startCluster();
    applyToReplicas(SimulatedReplica::killProcess, TOKYO_1, TOKYO_2);

    startStalls(SEOUL, 550, 400);

    assertThat(awaitElection()).isNotEqualTo(SEOUL);
    assertThat(getEvents(ELECTION_STARTED)).hasSize(1);
  }

  @Test
  void replicasThatAllStallBeyondTheContactTimeoutElectALeader() {
    startCluster();
    getReplica(TOKYO_1).killProcess();

    for (int replica : getReplicasExcept(TOKYO_1)) {
      startStalls(replica, 800 - 20 * replica, 250 + replica);
    }

    assertWritesResume(getReplicasExcept(TOKYO_1));
  }

  @Test
  void sevenStarvedReplicasResumeWritesWithinTenSecondsOfARestartOfAll() {
    assertSevenReplicasResumeWrites(300);
  }

  /** A heartbeat shows at most 200 ms of the 4 s for which a start waits for absent holders. */
  @Test
  @ExpectedToFail(value = "HANG-25", withExceptions = AssertionError.class)
  void longerStallsOfSevenRestartedReplicasDoNotProlongTheWaitForAbsentHolders() {
    assertSevenReplicasResumeWrites(450);
  }

  @Test
  void longStallsOfAllReplicasDoNotStopWrites() {
    startCluster();

    for (int replica : getAllReplicas()) {
      startStalls(replica, 2200 - 30 * replica, 500 + replica);
    }

    assertThat(measureLongestWriteGap(ofSeconds(20), getAllReplicas())).isLessThan(MAX_WRITE_GAP);
  }

  /** The silence is 0.5 s before the stall, and must reach 2 s without it. */
  @Test
  void isolatedLeaderOmitsOnlyItsOwnStallFromTheSilence() {
    startCluster();
    network.isolateReplicas(TOKYO_1);
    cluster.runFor(ofMillis(500));

    getReplica(TOKYO_1).pauseProcess();
    cluster.runFor(ofSeconds(3));
    getReplica(TOKYO_1).resumeProcess();

    cluster.runFor(ofMillis(1200));
    assertThat(getEvents(LEADER_STEPPED_DOWN)).isEmpty();
    cluster.runFor(ofMillis(500));
    assertThat(getReporters(LEADER_STEPPED_DOWN)).containsExactly(TOKYO_1);
  }

  /** Each replica runs three times in 10 s, and the pre-vote, vote and commit need more. */
  @Test
  @ExpectedToFail(value = "HANG-26", withExceptions = AssertionError.class)
  void longStallsOfAllReplicasDoNotPreventAnElection() {
    startCluster();
    getReplica(TOKYO_1).killProcess();

    for (int replica : getReplicasExcept(TOKYO_1)) {
      startStalls(replica, 2800 - 70 * replica, 250 + replica);
    }

    assertWritesResume(getReplicasExcept(TOKYO_1));
  }

  private void assertSevenReplicasResumeWrites(int stallMillis) {
    startCluster();
    int[] survivors = getReplicasExcept(TOKYO_1, TOKYO_2);
    applyToReplicas(SimulatedReplica::killProcess, getAllReplicas());

    applyToReplicas(SimulatedReplica::startProcess, survivors);
    for (int replica : survivors) {
      startStalls(replica, stallMillis - 7 * replica, 30 + replica);
    }

    assertWritesResume(survivors);
  }

  private void startStalls(int replica, int stallMillis, int runMillis) {
    new ProcessThrottle(cluster, replica, ofMillis(stallMillis), ofMillis(runMillis), () -> true)
        .startStalls();
  }
}
