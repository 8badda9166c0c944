package io.sunlog.simulator.scenario;

import static io.sunlog.core.state.context.ProtocolEvent.GRANT_APPENDED;
import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.model.log.IntentId;
import io.sunlog.core.model.request.Request.Read;
import io.sunlog.core.tuning.ReadStrategy;
import io.sunlog.inventory.InventoryFactory;
import io.sunlog.server.translation.RequestTranslator;
import io.sunlog.simulator.cluster.Call;
import io.sunlog.simulator.cluster.InventoryRequests;
import io.sunlog.simulator.cluster.SimulatedReplica;
import java.util.List;
import java.util.Objects;

/** A {@link Scenario} in which frankfurt-1 holds a grant of the event. */
abstract class GrantScenario extends Scenario {
  static final int HOLDER = FRANKFURT_1;
  static final int NEIGHBOR = FRANKFURT_2;
  static final int DISTANT_WITNESS = LONDON_1;
  static final int OTHER_SEAT = 1;
  static final long SCOPE = computeScope(EVENT_ID);

  void startClusterWithGrant() {
    startCluster();
    grantEvent(HOLDER);
    assertThat(findReadStrategy(HOLDER)).isEqualTo(ReadStrategy.REGIONAL);
  }

  /** Reads {@link #SEAT} at {@code gateway}, and returns the strategy that answered. */
  ReadStrategy findReadStrategy(int gateway) {
    return getStrategy(awaitOk(submitRead(gateway, SEAT)));
  }

  /** Runs until the grant is applied and renewed everywhere. */
  void grantEvent(int holder) {
    controller.requestGrant(holder, SCOPE);
    cluster.awaitEvent(GRANT_APPENDED);
    cluster.runFor(ofMillis(600));
  }

  SimulatedReplica awaitIdleDisk(int replica) {
    cluster.awaitCondition("an idle disk", getReplica(replica)::isDiskIdle);
    return getReplica(replica);
  }

  /** Returns the intent numbers of the applied entries, in log order. */
  List<Long> getAppliedIntentNumbers() {
    return cluster.getAppliedEntries().stream()
        .map(record -> record.entry().getIntent())
        .filter(Objects::nonNull)
        .map(IntentId::number)
        .toList();
  }

  /** Asserts that reads are answered in both Frankfurt replicas, but not under the grant. */
  void assertNoRegionalRead() {
    for (Call read : List.of(submitRead(HOLDER, SEAT), submitRead(NEIGHBOR, SEAT))) {
      assertThat(getStrategy(awaitOk(read))).isNotEqualTo(ReadStrategy.REGIONAL);
    }
  }

  static long computeScope(String eventId) {
    Read read =
        (Read)
            new RequestTranslator("scenario")
                .translateRequest(InventoryRequests.getSeat(eventId, SEAT));
    return new InventoryFactory().createEmpty().getQueryScope(read.query());
  }
}
