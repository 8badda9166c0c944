package io.sunlog.simulator.scenario;

import static io.sunlog.simulator.scenario.Messages.fetches;
import static io.sunlog.simulator.scenario.Messages.hasType;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.message.TransferObject.CommittedLog;
import io.sunlog.simulator.cluster.Envelope;
import io.sunlog.simulator.cluster.SimulatedReplica;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class CatchUpProgressTest extends LivenessScenario {
  @ParameterizedTest(name = "60 kB after each {0} ms")
  @ValueSource(ints = {200, 500})
  void restartedRegionCatchesUpWithEntriesOfMixedSizes(int largeIntervalMillis) {
    startCluster();
    applyToReplicas(SimulatedReplica::killProcess, VIRGINIA_1, VIRGINIA_2);
    startRecordLoad(TOKYO_1, ofMillis(10), 20);
    startRecordLoad(TOKYO_2, ofMillis(largeIntervalMillis), 60_000);
    cluster.runFor(ofSeconds(12));
    List<Envelope> chunks = recordMessages(hasType(Message.LogChunk.class));

    applyToReplicas(SimulatedReplica::startProcess, VIRGINIA_1, VIRGINIA_2);
    cluster.runFor(ofSeconds(9));

    assertThat(chunks).isNotEmpty();
    assertThat(List.of(VIRGINIA_1, VIRGINIA_2))
        .as(cluster.describeReplicas())
        .allMatch(replica -> cluster.getStatus(replica).ready());
    healAndCheckHistory();
  }

  @Test
  void restartedReplicaLeavesASourceThatIsSlowerThanTheLog() {
    startCluster();
    getReplica(VIRGINIA_2).killProcess();
    network.limitUplink(VIRGINIA_1, 2 * MEGABIT);
    startRecordLoad(TOKYO_1, ofMillis(20), 10_000);
    cluster.runFor(ofSeconds(20));

    getReplica(VIRGINIA_2).startProcess();
    cluster.runFor(ofSeconds(15));

    assertThat(cluster.getStatus(VIRGINIA_2).ready()).as(cluster.describeReplicas()).isTrue();
  }

  @Test
  void replicaWithASlowDownlinkReplacesOnlyTwoSources() {
    startCluster();
    getReplica(VIRGINIA_2).killProcess();
    startRecordLoad(TOKYO_1, ofMillis(20), 10_000);
    cluster.runFor(ofSeconds(5));
    network.limitDownlink(VIRGINIA_2, 3 * MEGABIT);
    List<Envelope> requests = recordMessages(fetches(CommittedLog.class));

    getReplica(VIRGINIA_2).startProcess();
    cluster.runFor(ofSeconds(25));

    assertThat(requests.stream().map(Envelope::recipient).distinct()).hasSize(3);
  }

  @Test
  void replicaCutOnlyFromTheLeaderServesTheFeedEntriesOfItsWrites() {
    startCluster();
    network.cutLink(TOKYO_1, FRANKFURT_2);
    cluster.runFor(ofSeconds(2));

    for (int seat = 0; seat < 3; seat++) {
      long index = sellSeat(FRANKFURT_2, seat).getResponse().getIndex();
      cluster.runFor(ofSeconds(3));

      assertThat(getReplica(FRANKFURT_2).getFeedCoverage().stored().containsIndex(index))
          .as("the feed contains index %d", index)
          .isTrue();
    }
    assertThat(countLeaderChanges()).isZero();
    healAndCheckHistory();
  }

  @ParameterizedTest(name = "after {0} ms")
  @ValueSource(ints = {1000, 6000})
  void replicaIsNotReadyAfterAPartitionUntilItHasCaughtUp(int partitionMillis) {
    startCluster();
    network.isolateReplicas(SEOUL);
    startRecordLoad(TOKYO_1, ofMillis(50), 60_000);
    cluster.runFor(ofMillis(partitionMillis));
    stopLoad();
    long commitIndex = cluster.getStatus(TOKYO_1).commitIndex();

    network.healAllLinks();
    cluster.awaitCondition("seoul-1 to be ready", () -> cluster.getStatus(SEOUL).ready());

    assertThat(cluster.getStatus(SEOUL).lastIndex()).isGreaterThanOrEqualTo(commitIndex);
    healAndCheckHistory();
  }

  /**
   * The 8.4 MB take 6.7 s. Without the delay, London is unverified at first, which adds an
   * election.
   */
  @ParameterizedTest(name = "commits need them after {0} ms")
  @CsvSource({"0, 9000", "1500, 7000"})
  void writesWaitOnlyForTheBytesThatTheirQuorumLacks(int delayMillis, int maxGapMillis) {
    makeCommitsWaitForLondon(140, delayMillis);

    assertThat(measureLongestWriteGap(ofSeconds(12), TOKYO_1, SEOUL))
        .isLessThan(ofMillis(maxGapMillis));
    healAndCheckHistory();
  }

  /** The 14.4 MB take 11.5 s. */
  @Test
  @ExpectedToFail(value = "HANG-21", withExceptions = AssertionError.class)
  void writesResumeWithinTenSecondsAlthoughTheirQuorumIsFarBehind() {
    makeCommitsWaitForLondon(240, 0);

    assertThat(measureLongestWriteGap(ofSeconds(15), TOKYO_1, SEOUL)).isLessThan(MAX_WRITE_GAP);
  }

  private void makeCommitsWaitForLondon(int recordCount, int delayMillis) {
    startCluster();
    changeReplicationQuorum(7);
    applyToReplicas(SimulatedReplica::killProcess, LONDON_1, LONDON_2);
    startRecordLoad(TOKYO_1, ofMillis(20), 60_000);
    cluster.runFor(ofMillis(20L * recordCount));
    stopLoad();
    cluster.runFor(ofSeconds(1));
    network.limitDownlink(LONDON_1, 10 * MEGABIT);
    network.limitDownlink(LONDON_2, 10 * MEGABIT);
    applyToReplicas(SimulatedReplica::startProcess, LONDON_1, LONDON_2);
    cluster.runFor(ofMillis(delayMillis));
    applyToReplicas(SimulatedReplica::killProcess, VIRGINIA_1, VIRGINIA_2);
  }
}
