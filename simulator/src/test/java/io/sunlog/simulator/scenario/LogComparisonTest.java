package io.sunlog.simulator.scenario;

import static io.sunlog.api.v1.SeatState.SEAT_STATE_SOLD;
import static io.sunlog.core.state.context.ProtocolEvent.UNRELATED_EPOCH_DETECTED;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.sunlog.simulator.cluster.Call;
import io.sunlog.simulator.cluster.InventoryRequests;
import io.sunlog.simulator.cluster.SimulatedReplica;
import io.sunlog.simulator.disk.MemoryFileSystem;
import java.io.IOException;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Logs of one anonymous epoch. {@link RevertedMachineTest} has the forks that end a log. */
class LogComparisonTest extends Scenario {
  @BeforeEach
  void useSmallLimits() {
    useShortLinks();
    builder.setLimits(SmallLimits.LIMITS);
  }

  /** The peers have the last shared position only in their feeds. */
  @Test
  void deposedLeaderIsOneOfSevenAfterItsPeersCompactedTheirLogs() throws IOException {
    builder.setFeedRetentionBytes(4 << 20);
    startCluster();
    sellSeat(TOKYO_1, SEAT);
    network.isolateReplicas(TOKYO_1);
    for (int number = 0; number < 10; number++) {
      submitWrite(TOKYO_1, InventoryRequests.appendRecord(16));
      cluster.runFor(ofMillis(10));
    }
    assertThat(cluster.getStatus(TOKYO_1).lastIndex())
        .isGreaterThan(cluster.getStatus(TOKYO_2).lastIndex() + 1);
    assertWritesResume(TOKYO_2);
    appendRecords(TOKYO_2);
    stopEarlierRelease();

    int[] running = getReplicasExcept(LONDON_1, LONDON_2);
    applyToReplicas(SimulatedReplica::startProcess, running);

    assertWritesResume(running);
    assertThat(getEvents(UNRELATED_EPOCH_DETECTED)).isEmpty();
    healAndCheckHistory();
  }

  /** A directory of another log could have the same files. */
  @Test
  void logThatEndsBeforeThePeersFeedsWaitsUntilItIsEmptied() throws IOException {
    builder.setFeedRetentionBytes(16 << 10);
    startCluster();
    sellSeat(TOKYO_1, SEAT);
    cluster.runFor(ofSeconds(2));
    long lastIndex = cluster.getStatus(LONDON_1).lastIndex();
    getReplica(LONDON_1).killProcess();
    appendRecords(TOKYO_1);
    stopEarlierRelease();

    applyToReplicas(SimulatedReplica::startProcess, getAllReplicas());
    assertWritesResume(getReplicasExcept(LONDON_1));
    cluster.runFor(ofSeconds(5));

    assertThat(getReporters(UNRELATED_EPOCH_DETECTED)).contains(LONDON_1);
    assertThat(cluster.getStatus(LONDON_1).lastIndex()).isEqualTo(lastIndex);
    getReplica(LONDON_1).wipeDisk();
    healCluster();
    assertThat(readSeat(LONDON_1, SEAT)).isEqualTo(SEAT_STATE_SOLD);
    healAndCheckHistory();
  }

  /**
   * Two runs with equal seeds differ in one order. They give tokyo-1 the directory of a replica
   * that has applied a forked entry, and then the same entries as its peers.
   */
  @Test
  void replicaThatDivergedUnderAnEarlierReleaseSellsNoSeatTwice() throws IOException {
    stopWithDivergedReplicas(TOKYO_1);

    applyToReplicas(SimulatedReplica::startProcess, getAllReplicas());
    assertWritesResume(getReplicasExcept(TOKYO_1));
    cluster.runFor(ofSeconds(5));
    Call secondSale = submitOrder(TOKYO_1, SEAT);

    assertThatCode(() -> cluster.runFor(ofSeconds(5))).doesNotThrowAnyException();
    assertThat(secondSale.isOk()).isFalse();
    assertThat(getReplica(TOKYO_1).isRunning()).isFalse();
    getReplica(TOKYO_1).wipeDisk();
    healCluster();
    assertThat(readSeat(TOKYO_1, SEAT)).isEqualTo(SEAT_STATE_SOLD);
    healAndCheckHistory();
  }

  /** The requests arrive before the first election, which either replica can win. */
  @Test
  void twoDivergedReplicasAnswerNoRequestFromTheirState() throws IOException {
    stopWithDivergedReplicas(TOKYO_1, TOKYO_2);

    applyToReplicas(SimulatedReplica::startProcess, getAllReplicas());
    for (int attempt = 0; attempt < 200; attempt++) {
      submitOrder(TOKYO_1, SEAT);
      submitRead(TOKYO_2, SEAT);
      cluster.runFor(ofMillis(20));
    }

    assertWritesResume(getReplicasExcept(TOKYO_1, TOKYO_2));
    applyToReplicas(SimulatedReplica::wipeDisk, TOKYO_1, TOKYO_2);
    healAndCheckHistory();
  }

  @Test
  void divergedReplicaThatStartsLateIsFencedAfterItsPeersRestarted() throws IOException {
    stopWithDivergedReplicas(TOKYO_1);
    int[] peers = getReplicasExcept(TOKYO_1);
    applyToReplicas(SimulatedReplica::startProcess, peers);
    assertWritesResume(peers);
    applyToReplicas(SimulatedReplica::killProcess, peers);
    applyToReplicas(SimulatedReplica::startProcess, peers);
    assertWritesResume(peers);

    getReplica(TOKYO_1).startProcess();
    cluster.runFor(ofSeconds(10));

    assertThat(getReplica(TOKYO_1).isRunning()).isFalse();
  }

  private void stopWithDivergedReplicas(int... replicas) throws IOException {
    runEarlierReleaseWithSale(SEAT + 1);
    Map<Integer, MemoryFileSystem> divergedDisks = new TreeMap<>();
    for (int replica : replicas) {
      divergedDisks.put(replica, getReplica(replica).copyDisk());
    }
    runEarlierReleaseWithSale(SEAT);
    divergedDisks.forEach(
        (replica, disk) -> {
          getReplica(replica).rollBackDisk(disk);
          getReplica(replica).expectFailure();
        });
  }

  private void runEarlierReleaseWithSale(int seat) throws IOException {
    builder.setFeedRetentionBytes(4 << 20);
    startCluster();
    sellSeat(TOKYO_1, seat);
    appendRecords(TOKYO_1);
    stopEarlierRelease();
  }

  private void appendRecords(int gateway) {
    for (int number = 0; number < 128; number++) {
      awaitOk(submitWrite(gateway, InventoryRequests.appendRecord(1024)));
      cluster.runFor(ofMillis(20));
    }
    cluster.runFor(ofSeconds(1));
  }

  private void stopEarlierRelease() throws IOException {
    applyToReplicas(SimulatedReplica::killProcess, getAllReplicas());
    cluster.runFor(ofSeconds(1));
    network.healAllLinks();
    for (int replica : getAllReplicas()) {
      LegacyEpochs.eraseEpochId(cluster, replica);
    }
  }
}
