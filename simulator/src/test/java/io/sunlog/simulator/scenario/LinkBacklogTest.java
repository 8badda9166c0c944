package io.sunlog.simulator.scenario;

import static io.sunlog.core.state.context.ProtocolEvent.LEADER_STEPPED_DOWN;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.model.support.ReplicaSets;
import io.sunlog.core.tuning.TuningPolicy;
import io.sunlog.simulator.cluster.SimulatedReplica;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Entries queue behind a slow link, while heartbeats pass without a delay. */
class LinkBacklogTest extends LivenessScenario {
  @ParameterizedTest(name = "{0} Mbit/s, a follower is dead: {1}")
  @CsvSource({"10, false", "10, true", "2, false"})
  void leaderWithSlowUplinkIsReplaced(int megabits, boolean followerIsDead) {
    startSale();
    if (followerIsDead) {
      getReplica(LONDON_2).killProcess();
    }

    network.limitUplink(TOKYO_1, megabits * (long) MEGABIT);

    assertThat(measureLongestWriteGap(ofSeconds(20), getReplicasExcept(TOKYO_1, LONDON_2)))
        .isLessThan(MAX_WRITE_GAP);
    assertThat(countLeaderChanges()).isOne();
    healAndCheckHistory();
  }

  @Test
  void leaderWithSlowDownlinkIsReplaced() {
    startSale();

    network.limitDownlink(TOKYO_1, MEGABIT);

    assertThat(measureLongestWriteGap(ofSeconds(20), getReplicasExcept(TOKYO_1)))
        .isLessThan(MAX_WRITE_GAP);
    healAndCheckHistory();
  }

  @Test
  void onlyBusyGatewayOfALeaderWithSlowDownlinkKeepsWriting() {
    startCluster();
    startRecordLoad(TOKYO_2, ofMillis(20), 10_000);

    network.limitDownlink(TOKYO_1, 2 * MEGABIT);

    assertThat(measureLongestWriteGap(ofSeconds(25), TOKYO_2)).isLessThan(MAX_WRITE_GAP);
    assertThat(countLeaderChanges()).isOne();
  }

  @Test
  void pinDoesNotReturnLeadershipToSlowUplinkAtOnce() {
    startSale();
    changePolicy(TuningPolicy.Setting.PINNED_LEADERS, ReplicaSets.of(TOKYO_1));

    network.limitUplink(TOKYO_1, 10 * MEGABIT);
    cluster.runFor(ofSeconds(35));

    assertThat(countLeaderChanges()).isOne();
  }

  @Test
  void partlyConnectedLeaderWhoseCommitsNeedASlowFollowerIsReplaced() {
    startCluster();
    changeReplicationQuorum(7);
    cutLinks(TOKYO_1, LONDON_1, LONDON_2);
    network.limitDownlink(VIRGINIA_1, 2 * MEGABIT);
    startRecordLoad(SEOUL, ofMillis(20), 10_000);

    assertThat(measureLongestWriteGap(ofSeconds(22), getReplicasExcept(TOKYO_1, VIRGINIA_1)))
        .isLessThan(MAX_WRITE_GAP);
    assertThat(countLeaderChanges()).isOne();
    healAndCheckHistory();
  }

  @Test
  void gatewayWhoseEntriesQueueUsesAProxy() {
    startSale();

    network.limitDownlink(VIRGINIA_1, MEGABIT);

    assertThat(measureLongestWriteGap(ofSeconds(20), getAllReplicas())).isLessThan(MAX_WRITE_GAP);
    assertThat(cluster.getStatus(VIRGINIA_1).ready()).isFalse();
    assertThat(countLeaderChanges()).isZero();
    healAndCheckHistory();
  }

  @Test
  void leaderWithSlowUplinkStaysIfTheOthersCannotElectASuccessor() {
    startSale();
    applyToReplicas(SimulatedReplica::killProcess, LONDON_1, LONDON_2);

    network.limitUplink(TOKYO_1, 10 * MEGABIT);
    cluster.runFor(ofSeconds(12));

    assertThat(getEvents(LEADER_STEPPED_DOWN)).isEmpty();
    healAndCheckHistory();
  }

  @Test
  void loadAboveEveryUplinkReplacesAtMostTwoLeadersInFortySeconds() {
    startSale();

    Arrays.stream(getAllReplicas()).forEach(replica -> network.limitUplink(replica, 10 * MEGABIT));
    cluster.runFor(ofSeconds(40));

    assertThat(countLeaderChanges()).isLessThanOrEqualTo(2);
  }

  @Test
  void slowDisksAreNoLinkBacklog() {
    startSale();

    applyToReplicas(replica -> replica.slowDisk(ofMillis(1300), ofMillis(1400)), getAllReplicas());
    cluster.runFor(ofSeconds(12));

    assertThat(countLeaderChanges()).isZero();
    assertLoadSucceeded(ofSeconds(4));
  }

  /** Writes 4 Mbit/s, the log's rate at 8,000 writes a second. */
  private void startSale() {
    startCluster();
    for (int gateway : new int[] {TOKYO_1, TOKYO_2, SEOUL}) {
      startRecordLoad(gateway, ofMillis(60), 10_000);
    }
    cluster.runFor(ofSeconds(1));
  }
}
