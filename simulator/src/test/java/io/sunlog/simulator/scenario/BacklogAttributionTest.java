package io.sunlog.simulator.scenario;

import static io.sunlog.core.context.ProtocolEvent.ELECTION_WON;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.support.ReplicaSets;
import io.sunlog.core.tuning.TuningPolicy;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A link has a backlog whose cause is a follower or the load, and not the leader. */
class BacklogAttributionTest extends LivenessScenario {
  @Test
  @ExpectedToFail(value = "HANG-37", withExceptions = AssertionError.class)
  void successorWithSlowUplinkIsReplacedAfterHandoffsForAFollowersBacklog() {
    startCluster();
    startRecordLoad(TOKYO_1, ofMillis(20), 10_000);
    startRecordLoad(VIRGINIA_1, ofMillis(20), 10_000);

    for (int period = 0; period < 2; period++) {
      network.limitUplink(VIRGINIA_1, 2 * MEGABIT);
      for (int step = 0; step < 150 && countLeaderChanges() <= period; step++) {
        cluster.runFor(ofMillis(100));
      }
      network.removeCap(VIRGINIA_1);
      cluster.runFor(ofSeconds(4));
    }
    changePolicy(TuningPolicy.Setting.PINNED_LEADERS, ReplicaSets.of(SEOUL));
    network.limitUplink(SEOUL, 8 * MEGABIT);

    assertThat(measureLongestWriteGap(ofSeconds(20), getReplicasExcept(SEOUL, VIRGINIA_1)))
        .isLessThan(MAX_WRITE_GAP);
  }

  @Test
  @ExpectedToFail(value = "HANG-41", withExceptions = AssertionError.class)
  void followerWithIntermittentSlowUplinkDoesNotRotateLeaders() {
    startCluster();
    changePolicy(TuningPolicy.Setting.PINNED_LEADERS, ReplicaSets.of(TOKYO_1));
    startRecordLoad(VIRGINIA_1, ofMillis(20), 10_000);

    for (int period = 0; period < 3; period++) {
      network.limitUplink(VIRGINIA_1, 2 * MEGABIT);
      cluster.runFor(ofSeconds(12));
      network.removeCap(VIRGINIA_1);
      cluster.runFor(ofSeconds(8));
    }

    assertThat(countLeaderChanges()).isLessThanOrEqualTo(2);
  }

  @Test
  @ExpectedToFail(value = "HANG-38", withExceptions = AssertionError.class)
  void loadAboveEveryUplinkCausesNoElection() {
    startCluster();
    Arrays.stream(getAllReplicas()).forEach(replica -> network.limitUplink(replica, 10 * MEGABIT));

    for (int gateway : new int[] {TOKYO_1, TOKYO_2, SEOUL}) {
      startRecordLoad(gateway, ofMillis(60), 10_000);
    }
    cluster.runFor(ofSeconds(25));

    assertThat(getEvents(ELECTION_WON)).isEmpty();
  }
}
