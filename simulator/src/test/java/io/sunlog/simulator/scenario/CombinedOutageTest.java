package io.sunlog.simulator.scenario;

import static io.sunlog.simulator.scenario.Messages.isFrom;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;

import io.sunlog.core.model.message.Lane;
import io.sunlog.core.tuning.TuningPolicy;
import io.sunlog.simulator.cluster.InventoryRequests;
import io.sunlog.simulator.cluster.SimulatedReplica;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Combinations of faults from the campaign's profile {@code outages}. */
class CombinedOutageTest extends LivenessScenario {
  private static final int EVENT_COUNT = 20;

  @BeforeEach
  void useDefaultSettings() {
    builder.setPolicy(TuningPolicy.AUTOMATIC);
  }

  /** Each write needs another event, and only the leader's loads are slow. */
  @Test
  void leaderWhoseLoadsAreSlowAnswersItsOwnClients() {
    builder.setVolumeSizes(_ -> 1L << 40);
    startCluster();
    for (int number = 0; number < EVENT_COUNT; number++) {
      awaitOk(submitWrite(TOKYO_1, InventoryRequests.createEvent("event-" + number, 10)));
    }

    getReplica(TOKYO_1).slowDisk(ofMillis(200));
    repeatAction(ofMillis(30), getReplica(TOKYO_1)::evictState);
    repeatAction(
        ofMillis(50),
        () -> {
          String eventId = "event-" + loadCalls.size() % EVENT_COUNT;
          loadCalls.add(submitWrite(SEOUL, InventoryRequests.createOrder(eventId, "ann", SEAT)));
        });
    cluster.runFor(ofSeconds(10));

    assertWritesResume(TOKYO_1);
  }

  /** Both have the longest log, so each leads once, and the seven then fetch their entries. */
  @Test
  @ExpectedToFail(value = "HANG-603", withExceptions = AssertionError.class)
  void writesResumeAfterARestartOfAllBesideTwoReplicasThatCannotReplicate() {
    startCluster();
    changeReplicationQuorum(7);
    network.isolateReplicas(TOKYO_1, TOKYO_2);
    submitWrite(TOKYO_1, InventoryRequests.appendRecord(8192));
    cluster.runFor(ofMillis(200));
    applyToReplicas(SimulatedReplica::killProcess, getAllReplicas());
    network.healAllLinks();
    network.dropMessages(
        isFrom(TOKYO_1, TOKYO_2)
            .and(Messages.isTo(TOKYO_1, TOKYO_2).negate())
            .and(envelope -> envelope.message().getLane() != Lane.CONTROL));

    applyToReplicas(SimulatedReplica::startProcess, getAllReplicas());
    getReplica(SEOUL).slowDisk(ofMillis(450), ofMillis(450));

    assertWritesResume(getReplicasExcept(TOKYO_1, TOKYO_2));
  }
}
