package io.sunlog.simulator.scenario;

import static io.sunlog.core.state.context.ProtocolEvent.ELECTION_STARTED;
import static io.sunlog.core.state.context.ProtocolEvent.LEADER_STEPPED_DOWN;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.tuning.TuningPolicy;
import io.sunlog.simulator.cluster.SimulatedReplica;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A disk is slow or stalled, and no election is possible without it. */
class NeededDiskTest extends LivenessScenario {
  private static final int[] DISTANT_REPLICAS = getReplicasExcept(TOKYO_1, TOKYO_2, SEOUL);

  @BeforeEach
  void useDefaultSettings() {
    builder.setPolicy(TuningPolicy.AUTOMATIC);
  }

  /** seoul-1 has the best log, and virginia-2 only votes. */
  @ParameterizedTest(name = "replica {0} takes {1} ms for a write")
  @CsvSource({"8, 1500", "8, 3000", "8, 4000", "2, 3000"})
  void electionWaitsForTheVoteOfASlowDisk(int slowReplica, int writeMillis) {
    startCluster();
    setWriteTime(ofMillis(writeMillis), slowReplica);
    startLoad(FRANKFURT_1);
    cluster.runFor(ofSeconds(9));

    applyToReplicas(SimulatedReplica::killProcess, TOKYO_1, TOKYO_2);

    assertWritesResume(getReplicasExcept(TOKYO_1, TOKYO_2, slowReplica));
    assertThat(getEvents(ELECTION_STARTED)).hasSize(1);
    healAndCheckHistory();
  }

  @Test
  @ExpectedToFail(value = "HANG-377", withExceptions = AssertionError.class)
  void writesResumeAlthoughAWriteOfEveryDiskTakesFourSeconds() {
    startCluster();
    setWriteTime(ofSeconds(4), getAllReplicas());

    getReplica(TOKYO_1).killProcess();

    assertWritesResume(getReplicasExcept(TOKYO_1));
  }

  @Test
  void hungVoterCausesOneTermAndDelaysNoQuorumWithoutIt() {
    startCluster();
    getReplica(VIRGINIA_2).hangDisk();
    cluster.runFor(ofSeconds(3));
    getReplica(TOKYO_2).pauseProcess();
    getReplica(TOKYO_1).killProcess();
    cluster.runFor(ofSeconds(15));
    assertThat(getEvents(ELECTION_STARTED)).hasSizeLessThan(2);

    getReplica(TOKYO_2).resumeProcess();

    assertWritesResume(getReplicasExcept(TOKYO_1, VIRGINIA_2));
    healAndCheckHistory();
  }

  @ParameterizedTest(name = "the three followers run: {0}")
  @ValueSource(booleans = {false, true})
  void leaderWhoseDiskStallsStaysIfNoOtherCanBeElected(boolean followersRun) {
    startCluster();
    applyToReplicas(
        followersRun ? SimulatedReplica::hangDisk : SimulatedReplica::killProcess,
        LONDON_2,
        VIRGINIA_1,
        VIRGINIA_2);
    startLoad(SEOUL);
    cluster.runFor(ofSeconds(3));

    getReplica(TOKYO_1).hangDisk();
    cluster.runFor(ofSeconds(5));
    getReplica(TOKYO_1).repairDiskSpeed();

    assertWritesResume(getReplicasExcept(LONDON_2, VIRGINIA_1, VIRGINIA_2));
    assertThat(getEvents(LEADER_STEPPED_DOWN)).isEmpty();
    healAndCheckHistory();
  }

  @Test
  void leaderWhoseDiskStallsLeavesOnceAnotherCanBeElected() {
    startCluster();
    applyToReplicas(SimulatedReplica::pauseProcess, VIRGINIA_1, VIRGINIA_2);
    getReplica(TOKYO_1).hangDisk();
    startLoad(SEOUL);
    cluster.runFor(ofSeconds(5));

    getReplica(VIRGINIA_1).resumeProcess();
    cluster.runFor(ofSeconds(3));

    assertThat(cluster.findLeader()).isIn(TOKYO_2, SEOUL);
    healAndCheckHistory();
  }

  @Test
  void leaderStaysIfItsQuorumOfSevenNeedsASlowDisk() {
    startCluster();
    changeReplicationQuorum(7);
    applyToReplicas(SimulatedReplica::killProcess, LONDON_1, LONDON_2);

    setWriteTime(ofSeconds(4), VIRGINIA_1);

    assertThat(measureLongestWriteGap(ofSeconds(20), TOKYO_1)).isLessThan(MAX_WRITE_GAP);
    assertThat(getEvents(LEADER_STEPPED_DOWN)).isEmpty();
    healAndCheckHistory();
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 9})
  void leaderStaysWhileItsWitnessesDisksAreSlow(int writeSeconds) {
    startCluster();
    setWriteTime(ofSeconds(writeSeconds), DISTANT_REPLICAS);

    Duration gap = measureLongestWriteGap(ofSeconds(30), TOKYO_1);
    applyToReplicas(SimulatedReplica::repairDiskSpeed, DISTANT_REPLICAS);

    assertThat(gap).isLessThan(ofSeconds(2L * writeSeconds));
    assertWritesResume(getAllReplicas());
    assertThat(getEvents(LEADER_STEPPED_DOWN)).isEmpty();
    assertThat(countLeaderChanges()).isZero();
    healAndCheckHistory();
  }

  @Test
  void healthyQuorumCommitsAlthoughAllOtherDisksAreSlow() {
    startCluster();
    setWriteTime(ofSeconds(9), DISTANT_REPLICAS);

    assertThat(measureLongestWriteGap(ofSeconds(20), TOKYO_1)).isLessThan(MAX_WRITE_GAP);
  }

  /** No witness can store a position in less than one write. */
  @Test
  @ExpectedToFail(value = "HANG-377", withExceptions = AssertionError.class)
  void healthyQuorumCommitsAlthoughAWriteOfAllOtherDisksTakesTwelveSeconds() {
    startCluster();
    setWriteTime(ofSeconds(12), DISTANT_REPLICAS);

    assertThat(measureLongestWriteGap(ofSeconds(15), TOKYO_1)).isLessThan(MAX_WRITE_GAP);
  }

  private void setWriteTime(Duration writeTime, int... replicas) {
    applyToReplicas(replica -> replica.slowDisk(writeTime, writeTime), replicas);
  }
}
