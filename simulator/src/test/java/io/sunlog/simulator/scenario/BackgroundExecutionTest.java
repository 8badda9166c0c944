package io.sunlog.simulator.scenario;

import static io.sunlog.api.v1.SeatState.SEAT_STATE_FREE;
import static io.sunlog.api.v1.SeatState.SEAT_STATE_SOLD;
import static io.sunlog.core.context.ProtocolEvent.SNAPSHOT_SAVED;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.support.Limits;
import io.sunlog.core.tuning.ReadStrategy;
import io.sunlog.simulator.cluster.Call;
import io.sunlog.simulator.cluster.SimulatedReplica;
import java.util.ArrayList;
import java.util.List;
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
    builder.setLimits(new Limits(1024, 64, 1 << 20, 4096, 4096, 1 << 20, 8192, 1024, 4096));
    builder.setDiskLatency(ofMillis(80));
    startSale();
    cluster.runFor(ofSeconds(3));
    assertLoadSucceeded(ofSeconds(1));
    assertThat(getReporters(SNAPSHOT_SAVED)).contains(TOKYO_1, LONDON_1);

    applyToReplicas(SimulatedReplica::restartProcess, getAllReplicas());

    healAndCheckHistory();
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
