package io.sunlog.simulator.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.model.log.IndexSet;
import io.sunlog.simulator.cluster.Call;
import io.sunlog.simulator.cluster.InventoryRequests;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** LOSS-262. The sales of a damaged event share their entries with those of an intact one. */
class DamagedEventReplayTest extends FormerLeaderScenario {
  /** It precedes the damaged event in a snapshot. */
  private static final String INTACT_EVENT_ID = "a";

  @Test
  void onlyTheDamagedEventsRecordsAreLost() {
    assertOnlyTheDamagedEventsRecordsAreLost(/* roundCount= */ 4);
  }

  @Test
  @ExpectedToFail(value = "LOSS-262", withExceptions = AssertionError.class)
  void intactEventsRecordsSurviveAfterFortyGaps() {
    assertOnlyTheDamagedEventsRecordsAreLost(/* roundCount= */ 40);
  }

  private void assertOnlyTheDamagedEventsRecordsAreLost(int roundCount) {
    List<Call> damagedSales = new ArrayList<>();
    commitWritesAndCrashLeader(
        startClusterWithThreeHolders(),
        () -> {
          submitWrite(TOKYO_1, InventoryRequests.createEvent(INTACT_EVENT_ID, 100));
          cluster.runFor(ofMillis(5));
          for (int seat = 0; seat < roundCount; seat++) {
            damagedSales.add(submitOrder(TOKYO_1, seat));
            submitWrite(TOKYO_1, InventoryRequests.createOrder(INTACT_EVENT_ID, "ana", seat));
          }
          submitRecords(TOKYO_1, 30);
          return damagedSales.getFirst();
        });
    installSnapshotWithDamagedEvictedEvent();

    replaceOtherHolders();
    network.releaseAllRules();
    cluster.runFor(ofSeconds(20));

    IndexSet expected =
        damagedSales.stream()
            .map(sale -> awaitOk(sale).getResponse().getIndex())
            .map(index -> IndexSet.ofRange(index, index))
            .reduce(IndexSet.EMPTY, IndexSet::withIndexes);
    assertThat(expected.ranges()).hasSize(roundCount);
    for (int replica : getAllReplicas()) {
      assertThat(getReplica(replica).getFeedCoverage().absent()).isEqualTo(expected);
      assertThat(getReplica(replica).getFeedCoverage().isComplete()).isTrue();
    }
  }
}
