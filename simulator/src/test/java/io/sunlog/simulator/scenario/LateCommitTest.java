package io.sunlog.simulator.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.state.context.ProtocolEvent;
import io.sunlog.core.tuning.TuningPolicy;
import io.sunlog.simulator.cluster.SimulatedReplica;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A leader whose commit index advances steadily, but seconds after each append. */
class LateCommitTest extends LivenessScenario {
  @BeforeEach
  void requireFourHolders() {
    builder.setPolicy(
        TuningPolicy.AUTOMATIC.withValue(TuningPolicy.Setting.MIN_REPLICATION_QUORUM, 4));
  }

  @Test
  void leaderWithoutAnElectionQuorumIsReplaced() {
    startCluster();

    delayCommits();

    assertThat(measureLongestWriteGap(ofSeconds(30), getReplicasExcept(TOKYO_1, TOKYO_2)))
        .isLessThan(MAX_WRITE_GAP);
    assertThat(countLeaderChanges()).isEqualTo(1);
    healAndCheckHistory();
  }

  /** No follower's suspicion starts a ballot first. */
  @Test
  void leaderWithoutAnElectionQuorumStepsDown() {
    startCluster();
    Suspicions.hideSuspicions(network);

    delayCommits();

    assertThat(measureLongestWriteGap(ofSeconds(20), getReplicasExcept(TOKYO_1, TOKYO_2)))
        .isLessThan(MAX_WRITE_GAP);
    assertThat(getEvents(ProtocolEvent.LEADER_STEPPED_DOWN).getFirst().detail())
        .contains("is late");
  }

  @Test
  void leaderStaysIfThePeersCannotElectAnother() {
    startCluster();
    applyToReplicas(SimulatedReplica::killProcess, LONDON_1);

    delayCommits();
    cluster.runFor(ofSeconds(20));

    assertThat(getEvents(ProtocolEvent.LEADER_STEPPED_DOWN)).isEmpty();
  }

  @Test
  void connectedLeaderStaysIfAllDisksAreSlow() {
    startCluster();
    startRecordLoad(TOKYO_1, ofMillis(50), 30);

    applyToReplicas(replica -> replica.slowDisk(ofMillis(1400)), getAllReplicas());
    cluster.runFor(ofSeconds(20));

    assertThat(getEvents(ProtocolEvent.LEADER_STEPPED_DOWN)).isEmpty();
    assertThat(countLeaderChanges()).isZero();
  }

  private void delayCommits() {
    startRecordLoad(TOKYO_1, ofMillis(50), 30);
    cutLinks(TOKYO_2, getReplicasExcept(TOKYO_1, TOKYO_2));
    cutLinks(TOKYO_1, getReplicasExcept(TOKYO_1, TOKYO_2, VIRGINIA_1, VIRGINIA_2));
    for (int extraMillis = 500; extraMillis <= 1700; extraMillis += 400) {
      delayLinks(extraMillis, TOKYO_1, TOKYO_2, VIRGINIA_1, VIRGINIA_2);
      cluster.runFor(ofSeconds(1));
    }
    getReplica(TOKYO_2).slowDisk(ofMillis(1450));
  }
}
