package io.sunlog.simulator.scenario;

import static io.sunlog.core.host.ProtocolEvent.SNAPSHOT_SAVED;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.host.Limits;
import io.sunlog.core.tuning.ReadStrategy;
import io.sunlog.simulator.cluster.SimulatedReplica;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The state machine runs in slow background batches. */
class BackgroundExecutionTest extends Scenario {
  private static final int FIRST_SEAT = 1000;

  @ParameterizedTest
  @EnumSource(names = {"LEASE", "QUORUM"})
  void readsMatchTheStateAtTheirIndex(ReadStrategy strategy) {
    pinReadStrategy(strategy);
    startSale();

    cluster.runFor(ofSeconds(2));

    assertLoadSucceeded(ofSeconds(1));
    healAndCheckHistory();
  }

  @Test
  void restartsFromSnapshotsTakenUnderLoad() {
    builder.setLimits(new Limits(1024, 64, 1 << 20, 4096, 4096, 1 << 20, 8192, 8192, 4096));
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
    AtomicInteger lastSeat = new AtomicInteger(FIRST_SEAT);
    repeatAction(
        ofMillis(5),
        () -> {
          loadCalls.add(submitOrder(TOKYO_1, lastSeat.incrementAndGet()));
          for (int age = 0; age < 4; age++) {
            loadCalls.add(submitRead(age % 2 == 0 ? TOKYO_1 : LONDON_1, lastSeat.get() - age));
          }
        });
  }
}
