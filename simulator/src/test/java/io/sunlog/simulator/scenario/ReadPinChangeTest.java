package io.sunlog.simulator.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;

import io.sunlog.core.model.request.Request.ChangePolicy;
import io.sunlog.core.tuning.ReadStrategy;
import io.sunlog.core.tuning.TuningPolicy;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ReadPinChangeTest extends Scenario {
  private static final ReadStrategy[] PINS = {
    null, ReadStrategy.LEADER, ReadStrategy.LEASE, ReadStrategy.QUORUM
  };

  /** With w = 7, Frankfurt's read quorum replies long before the leader does. */
  @Test
  void noChangeOfThePinFailsAReadInFlight() {
    startCluster();
    changeReplicationQuorum(7);
    repeatAction(
        ofMillis(20),
        () -> {
          loadCalls.add(submitRead(FRANKFURT_1, SEAT));
          loadCalls.add(submitReadWithoutToken(FRANKFURT_1));
        });

    for (ReadStrategy oldPin : PINS) {
      for (ReadStrategy newPin : PINS) {
        changePin(oldPin);
        changePin(newPin);
      }
    }

    assertLoadSucceeded(ofSeconds(1));
    healAndCheckHistory();
  }

  private void changePin(ReadStrategy strategy) {
    var values =
        Map.of(
            TuningPolicy.Setting.PINNED_READ_STRATEGY, TuningPolicy.encodeReadStrategy(strategy));
    awaitOk(cluster.submitRequest(TOKYO_1, new ChangePolicy(values)));
    cluster.runFor(ofMillis(500));
  }
}
