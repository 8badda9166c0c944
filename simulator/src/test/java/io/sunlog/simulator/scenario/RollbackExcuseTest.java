package io.sunlog.simulator.scenario;

import static io.sunlog.core.state.context.ProtocolEvent.DISK_VOUCHED_FOR;
import static io.sunlog.simulator.scenario.Messages.hasType;
import static io.sunlog.simulator.scenario.Messages.isFrom;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.sunlog.core.model.message.Message.Heartbeat;
import io.sunlog.core.tuning.LeaseMode;
import io.sunlog.core.tuning.TuningPolicy;
import io.sunlog.simulator.cluster.SimulatedNetwork.Rule;
import io.sunlog.simulator.cluster.SimulatedReplica;
import io.sunlog.simulator.disk.MemoryFileSystem;
import io.sunlog.simulator.invariant.InvariantViolation;
import org.junit.jupiter.api.Test;

class RollbackExcuseTest extends GrantScenario {
  /** Two frozen clocks stand in for any bug in regional reads. */
  @Test
  void harmlessRollbackDoesNotExcuseUnrelatedStaleRead() {
    builder.setPolicy(
        TuningPolicy.AUTOMATIC_WITH_LEASES.withValue(
            TuningPolicy.Setting.LEASES_ENABLED, LeaseMode.ALWAYS.getCode()));
    startClusterWithGrant();
    applyToReplicas(SimulatedReplica::freezeMachine, HOLDER, NEIGHBOR);
    network.isolateReplicas(HOLDER, NEIGHBOR);
    sellSeat(TOKYO_1, SEAT);
    cluster.runFor(ofSeconds(2));

    // The copy contains the sale of SEAT. The rollback loses only a later, replicated entry.
    MemoryFileSystem backup = getReplica(TOKYO_1).copyDisk();
    Rule heartbeats = network.dropMessages(isFrom(TOKYO_1).and(hasType(Heartbeat.class)));
    sellSeat(TOKYO_1, OTHER_SEAT);
    getReplica(TOKYO_1).rollBackDisk(backup);
    cluster.runFor(ofMillis(300));
    heartbeats.releaseMessages();
    getReplica(TOKYO_1).startProcess();
    cluster.awaitEvent(DISK_VOUCHED_FOR);
    assertWritesResume(getReplicasExcept(HOLDER, NEIGHBOR));
    cluster.runFor(ofSeconds(20));
    assertThat(getReplica(TOKYO_1).isDiskIntact()).isTrue();

    applyToReplicas(SimulatedReplica::resumeProcess, HOLDER, NEIGHBOR);
    InvariantViolation violation =
        catchThrowableOfType(InvariantViolation.class, () -> readSeat(HOLDER, SEAT));

    assertThat(violation).hasMessageContaining("OUTDATED_READ: a REGIONAL read");
    assertThat(cluster.isExplainedByUndetectedRollback(violation))
        .as("the rollback excuses: %s", violation.getMessage())
        .isFalse();
  }
}
