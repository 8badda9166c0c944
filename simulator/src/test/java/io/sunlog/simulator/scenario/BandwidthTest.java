package io.sunlog.simulator.scenario;

import static io.sunlog.core.state.context.ProtocolEvent.ELECTION_STARTED;
import static io.sunlog.core.state.context.ProtocolEvent.SNAPSHOT_INSTALLED;
import static io.sunlog.core.state.context.ProtocolEvent.SNAPSHOT_TRANSFER_STARTED;
import static io.sunlog.simulator.scenario.Messages.carriesEntry;
import static io.sunlog.simulator.scenario.Messages.hasType;
import static io.sunlog.simulator.scenario.Messages.isFrom;
import static io.sunlog.simulator.scenario.Messages.isTo;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.model.disk.DiskRequest;
import io.sunlog.core.model.message.Lane;
import io.sunlog.core.model.message.Message.Append;
import io.sunlog.core.model.message.Message.LogChunk;
import io.sunlog.core.model.support.Limits;
import io.sunlog.simulator.cluster.Call;
import io.sunlog.simulator.cluster.Envelope;
import io.sunlog.simulator.cluster.ObservedEvent;
import io.sunlog.simulator.cluster.SimulatedReplica;
import io.sunlog.simulator.invariant.RareState;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Catch-up while each replica is capped at 100 Mbit/s, of which the leader needs 68. */
class BandwidthTest extends Scenario {
  private static final long CAP_BYTES_PER_SECOND = 12_500_000;
  private static final Duration WRITE_INTERVAL = ofMillis(4);
  private static final int RECORD_BYTES = 4100;
  private static final Duration MAX_EXTRA_LATENCY = ofMillis(5);

  @BeforeEach
  void useLargeSegments() {
    builder.setSegmentBytes(1 << 20);
  }

  @Test
  void wipedDistantReplicaFetchesOneSnapshotFromItsNeighborAndDelaysNoCommit() {
    useSnapshotInterval(1 << 20);
    startCappedSale();
    Duration usualLatency = measureWorstLatency(() -> cluster.runFor(ofSeconds(4)));

    getReplica(VIRGINIA_2).wipeDisk();

    assertThat(measureWorstLatency(() -> restartAndCatchUp(VIRGINIA_2)))
        .isLessThan(usualLatency.plus(MAX_EXTRA_LATENCY));
    assertThat(getEvents(SNAPSHOT_TRANSFER_STARTED))
        .map(ObservedEvent::detail)
        .singleElement()
        .asString()
        .endsWith("from virginia-1");
    healAndCheckHistory();
  }

  @Test
  void wipedNeighborOfTheLeaderDelaysCommitsNoMoreThanItsAbsence() {
    startCappedSale();
    cluster.runFor(ofSeconds(4));
    getReplica(TOKYO_2).wipeDisk();
    List<Envelope> chunks = recordMessages(hasType(LogChunk.class));
    Duration latencyWithoutNeighbor = measureWorstLatency(() -> cluster.runFor(ofSeconds(1)));

    assertThat(measureWorstLatency(() -> restartAndCatchUp(TOKYO_2)))
        .isLessThan(latencyWithoutNeighbor.plus(MAX_EXTRA_LATENCY));
    assertThat(chunks).map(Envelope::sender).containsOnly(SEOUL);
    assertThat(getEvents(ELECTION_STARTED)).isEmpty();
    healAndCheckHistory();
  }

  @Test
  void transferFromTheLeaderTakesOnlyTheSpareBandwidth() {
    startCappedSale();
    getReplica(TOKYO_2).killProcess();
    cluster.runFor(ofSeconds(1));
    Duration latencyWithoutNeighbor = measureWorstLatency(() -> cluster.runFor(ofSeconds(4)));
    for (int peer : getReplicasExcept(TOKYO_1, TOKYO_2)) {
      network.cutLink(TOKYO_2, peer);
    }
    long startNanos = cluster.getNowNanos();

    // The transfer finds the spare bandwidth by causing a short queue, here on the commits' path.
    assertThat(measureWorstLatency(() -> restartAndCatchUp(TOKYO_2)))
        .isLessThan(latencyWithoutNeighbor.plus(MAX_EXTRA_LATENCY));
    assertThat(Duration.ofNanos(cluster.getNowNanos() - startNanos)).isLessThan(ofSeconds(5));
    healAndCheckHistory();
  }

  @Test
  void followerThatCommitsWaitForCatchesUpAtFullSpeed() {
    makeCommitsWaitForSnapshotOfSeoul();

    network.healAllLinks();
    network.delayOneWay(TOKYO_1, SEOUL, ofMillis(100));

    assertThat(sellSeat(TOKYO_1, SEAT).getLatency()).isLessThan(ofSeconds(2));
    assertThat(getReporters(SNAPSHOT_INSTALLED)).containsExactly(SEOUL);
    healAndCheckHistory();
  }

  /** If all paths seem congested, another source is no faster. */
  @ParameterizedTest(name = "all paths: {0}")
  @ValueSource(booleans = {false, true})
  void catchUpOutrunsTheLogAlthoughItsPathAlwaysSeemsCongested(boolean affectsAllPaths) {
    startCappedSale();
    getReplica(VIRGINIA_2).killProcess();
    cluster.runFor(ofSeconds(2));
    long startNanos = cluster.getNowNanos();
    repeatAction(
        ofMillis(10),
        () -> {
          Duration delay = Duration.ofNanos((cluster.getNowNanos() - startNanos) / 100);
          for (int source :
              affectsAllPaths ? getReplicasExcept(VIRGINIA_2) : new int[] {VIRGINIA_1}) {
            network.delayOneWay(source, VIRGINIA_2, delay);
          }
        });

    restartAndCatchUp(VIRGINIA_2);

    assertThat(Duration.ofNanos(cluster.getNowNanos() - startNanos)).isLessThan(ofSeconds(8));
    healAndCheckHistory();
  }

  /** On an idle log, the follower's lag does not grow. */
  @ParameterizedTest(name = "idle log: {0}")
  @ValueSource(booleans = {false, true})
  void sourceThatSendsNothingIsReplaced(boolean idle) {
    startCappedSale();
    getReplica(VIRGINIA_2).killProcess();
    cluster.runFor(ofSeconds(2));
    if (idle) {
      stopLoad();
    }
    var chunks =
        network.dropMessages(
            isFrom(VIRGINIA_1)
                .and(isTo(VIRGINIA_2))
                .and(envelope -> envelope.message().getLane() == Lane.BULK));

    restartAndCatchUp(VIRGINIA_2);

    assertThat(chunks.getMatchCount()).isPositive();
    healAndCheckHistory();
  }

  @Test
  void slowDisksOfLeaderAndNearestSourceDoNotHoldBackAnUrgentCatchUp() {
    makeCommitsWaitForSnapshotOfSeoul();
    getReplica(TOKYO_1).hangDiskQueue(DiskRequest.Queue.READ);
    getReplica(VIRGINIA_1).hangDiskQueue(DiskRequest.Queue.READ);

    network.healAllLinks();
    long healNanos = cluster.getNowNanos();

    long startNanos = cluster.awaitEvent(SNAPSHOT_TRANSFER_STARTED).timeNanos();
    ObservedEvent transfer = cluster.awaitEvent(SNAPSHOT_TRANSFER_STARTED);
    assertThat(Duration.ofNanos(transfer.timeNanos() - startNanos)).isLessThan(ofSeconds(2));
    assertThat(Duration.ofNanos(transfer.timeNanos() - healNanos)).isLessThan(ofMillis(2500));
    assertWritesResume(TOKYO_1);
    healAndCheckHistory();
  }

  @Test
  void leaderReadsAWholeWindowForAFollowerThatCommitsWaitFor() {
    builder.setLimits(
        new Limits.Builder()
            .setSessionWindow(256)
            .setMaxSessionCount(4)
            .setMaxSessionBytes(1 << 20)
            .setMaxPendingRequests(64)
            .setMaxBatchBytes(1024)
            .setMaxBacklogBytes(128 << 10)
            .setLogCacheBytes(1024)
            .setSnapshotIntervalBytes(1L << 30)
            .setSnapshotChunkBytes(128)
            .build());
    startCluster();
    changeReplicationQuorum(7);
    network.isolateReplicas(SEOUL);
    network.dropMessages(envelope -> envelope.message().getLane() == Lane.BULK);
    startRecordLoad(TOKYO_1, ofMillis(20), 2000);
    cluster.runFor(ofSeconds(2));
    stopLoad();
    applyToReplicas(SimulatedReplica::killProcess, TOKYO_2, VIRGINIA_2);
    getReplica(TOKYO_1).slowDisk(ofMillis(50));
    cluster.runFor(ofMillis(600));

    network.healAllLinks();

    assertThat(sellSeat(TOKYO_1, SEAT).getLatency()).isLessThan(ofSeconds(1));
    assertThat(getCount(RareState.ENTRIES_READ_FROM_DISK)).isPositive();
    healAndCheckHistory();
  }

  @Test
  void leaderRepeatsRejectedEntriesOnceInEachHeartbeatInterval() {
    builder.setLimits(SmallLimits.LIMITS);
    startCluster();
    long lostIndex = cluster.getStatus(TOKYO_1).lastIndex() + 1;
    var attempts =
        network.dropMessages(
            isTo(TOKYO_2)
                .and(hasType(Append.class))
                .and(carriesEntry(entry -> entry.getFirstIndex() == lostIndex)));
    startRecordLoad(TOKYO_1, ofMillis(50), 10);

    cluster.runFor(ofSeconds(1));

    assertThat(attempts.getMatchCount()).isBetween(2, 12);
    healAndCheckHistory();
  }

  /** Leaves seoul-1 isolated, and the seventh replica of a quorum of 7. */
  private void makeCommitsWaitForSnapshotOfSeoul() {
    useSnapshotInterval(3 << 20);
    startCluster();
    changeReplicationQuorum(7);
    network.isolateReplicas(SEOUL);
    startRecordLoad(TOKYO_1, ofMillis(40), 60_000);
    cluster.runFor(ofSeconds(7));
    long snapshotIndex = cluster.getStatus(TOKYO_1).snapshotIndex();
    pollUntil("a snapshot", () -> cluster.getStatus(TOKYO_1).snapshotIndex() > snapshotIndex);
    cluster.runFor(ofMillis(1800));
    stopLoad();
    applyToReplicas(SimulatedReplica::killProcess, TOKYO_2, VIRGINIA_2);
    cluster.runFor(ofMillis(600));
  }

  private void useSnapshotInterval(long intervalBytes) {
    builder.setLimits(new Limits.Builder().setSnapshotIntervalBytes(intervalBytes).build());
  }

  private void startCappedSale() {
    startCluster();
    for (int replica : getAllReplicas()) {
      network.capBandwidth(replica, CAP_BYTES_PER_SECOND, ofSeconds(1));
    }
    startRecordLoad(TOKYO_1, WRITE_INTERVAL, RECORD_BYTES);
  }

  /** Runs until the replica lacks only entries of the last 200 ms, and for one more second. */
  private void restartAndCatchUp(int replica) {
    getReplica(replica).startProcess();
    pollUntil(
        "the catch-up",
        () ->
            cluster.getStatus(TOKYO_1).lastIndex() - cluster.getStatus(replica).lastIndex()
                < ofMillis(200).dividedBy(WRITE_INTERVAL));
    cluster.runFor(ofSeconds(1));
  }

  /** Returns the worst latency of the writes that start during {@code script}. All must succeed. */
  private Duration measureWorstLatency(Runnable script) {
    int firstCall = loadCalls.size();
    script.run();
    List<Call> calls = List.copyOf(loadCalls.subList(firstCall, loadCalls.size()));
    return calls.stream()
        .map(call -> awaitOk(call).getLatency())
        .max(Duration::compareTo)
        .orElseThrow();
  }
}
