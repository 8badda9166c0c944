package io.sunlog.simulator.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sunlog.simulator.invariant.InvariantViolation;
import org.junit.jupiter.api.Test;

class FailureExcuseTest extends Scenario {
  @Test
  void corruptionExcusesNoFailureOfAnIntactFile() {
    startCluster();
    getReplica(SEOUL).corruptDisk(_ -> {});

    getReplica(SEOUL).getFileSystem().setCapacity(0);
    startRecordLoad(TOKYO_1, ofMillis(10), 2000);

    assertThatThrownBy(() -> cluster.runFor(ofSeconds(5)))
        .isInstanceOf(InvariantViolation.class)
        .hasMessageContaining("seoul-1 threw java.io.IOException");
  }
}
