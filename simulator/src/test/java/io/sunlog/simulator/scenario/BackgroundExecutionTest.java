package io.sunlog.simulator.scenario;

import static io.sunlog.api.v1.SeatState.SEAT_STATE_FREE;
import static io.sunlog.api.v1.SeatState.SEAT_STATE_SOLD;
import static io.sunlog.core.state.context.ProtocolEvent.SNAPSHOT_SAVED;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.model.support.Limits;
import io.sunlog.core.state.ReplicaStatus;
import io.sunlog.core.tuning.ReadStrategy;
import io.sunlog.simulator.cluster.Call;
import io.sunlog.simulator.cluster.InventoryRequests;
import io.sunlog.simulator.cluster.SimulatedReplica;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The state machine runs in slow background batches. */
class BackgroundExecutionTest extends Scenario {
  private static final int FIRST_SEAT = 1000;

  private record SeatRead(Call sale, Call read) {}

  private final List<SeatRead> seatReads = new ArrayList<>();

  @ParameterizedTest
  @EnumSource(names = {"LEASE", "QUORUM"})
  void readsMatchTheStateAtTheirIndex(ReadStrategy strategy) {
    pinReadStrategy(strategy);
    startSale();

    cluster.runFor(ofSeconds(2));

    assertLoadSucceeded(ofSeconds(1));
    for (SeatRead pair : seatReads) {
      boolean sold = pair.sale().getResponse().getIndex() <= pair.read().getResponse().getIndex();
      assertThat(awaitSeatState(pair.read())).isEqualTo(sold ? SEAT_STATE_SOLD : SEAT_STATE_FREE);
    }
    healAndCheckHistory();
  }

  @Test
  void restartsFromSnapshotsTakenUnderLoad() {
    builder.setLimits(
        new Limits.Builder()
            .setMaxSessionCount(64)
            .setMaxSessionBytes(1 << 20)
            .setMaxPendingRequests(4096)
            .setMaxBatchBytes(4096)
            .setMaxBacklogBytes(1 << 20)
            .setLogCacheBytes(8192)
            .setSnapshotIntervalBytes(1024)
            .setSnapshotChunkBytes(4096)
            .build());
    builder.setDiskLatency(ofMillis(80));
    startSale();
    cluster.runFor(ofSeconds(3));
    assertLoadSucceeded(ofSeconds(1));
    assertThat(getReporters(SNAPSHOT_SAVED)).contains(TOKYO_1, LONDON_1);

    applyToReplicas(SimulatedReplica::restartProcess, getAllReplicas());

    healAndCheckHistory();
  }

  @Test
  void replicasStayInServiceWhileTheyApplyABurst() {
    useShortLinks();
    builder.setSegmentBytes(1 << 22);
    builder.setMaxBatchDuration(ofMillis(300));
    startCluster();
    cluster.runFor(ofSeconds(1));
    for (int count = 0; count < 32_000; count++) {
      submitWrite(TOKYO_1, InventoryRequests.appendRecord(8));
    }
    pollUntil("the burst's commit", () -> cluster.getStatus(TOKYO_1).commitIndex() >= 32_000);
    cluster.runFor(ofMillis(800));

    List<ReplicaStatus> statuses =
        IntStream.of(getAllReplicas()).mapToObj(cluster::getStatus).toList();
    assertThat(statuses).map(ReplicaStatus::appliedIndex).anyMatch(index -> index < 32_000);
    assertThat(statuses).map(ReplicaStatus::ready).containsOnly(true);
  }

  /** WRONG-64: further results are delivered while checkHistory waits for the feed. */
  @Test
  void historyCheckWaitsForEntriesAnsweredDuringItsWait() {
    useShortLinks();
    builder.setDiskLatency(ofMillis(1));
    builder.setMaxBatchDuration(ofMillis(2));
    startCluster();
    for (int round = 0; round < 100; round++) {
      List<Call> writes = new ArrayList<>();
      do {
        writes.add(submitWrite(TOKYO_1, InventoryRequests.appendRecord(8)));
      } while (!cluster.runUntil(writes.getFirst()::isDone, ofMillis(1).dividedBy(2)));

      assertThat(cluster.checkHistory().isLinearizable()).isTrue();
      writes.forEach(write -> assertThat(cluster.awaitCall(write).isOk()).isTrue());
    }
  }

  /** Sells a seat every 5 ms, and reads the seats whose sales are in flight. */
  private void startSale() {
    useShortLinks();
    builder.setMaxBatchDuration(ofMillis(20));
    startCluster();
    List<Call> sales = new ArrayList<>();
    repeatAction(
        ofMillis(5),
        () -> {
          sales.add(submitOrder(TOKYO_1, FIRST_SEAT + sales.size()));
          loadCalls.add(sales.getLast());
          for (int index = Math.max(0, sales.size() - 4); index < sales.size(); index++) {
            Call read = submitRead(index % 2 == 0 ? TOKYO_1 : LONDON_1, FIRST_SEAT + index);
            seatReads.add(new SeatRead(sales.get(index), read));
            loadCalls.add(read);
          }
        });
  }
}
