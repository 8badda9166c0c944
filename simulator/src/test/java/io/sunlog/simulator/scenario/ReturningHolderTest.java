package io.sunlog.simulator.scenario;

import static io.sunlog.core.context.ProtocolEvent.LEADER_STEPPED_DOWN;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.simulator.cluster.SimulatedReplica;
import org.junit.jupiter.api.Test;

/** The cluster has lost a sale to three failures and a reboot, and one of its holders returns. */
class ReturningHolderTest extends CrashedHoldersScenario {
  @Test
  void damagedHolderStopsAndKeepsItsCommittedEntries() {
    saleIndex = restartSeoulWithoutSale(SimulatedReplica::rollBackDisk);
    cluster.awaitEvent(LEADER_STEPPED_DOWN);
    cluster.acceptLossAfter(saleIndex - 1);
    assertWritesResume(getReplicasExcept(TOKYO_1, TOKYO_2));
    applyToReplicas(SimulatedReplica::killProcess, TOKYO_1, TOKYO_2);
    SimulatedReplica holder = getReplica(TOKYO_2);
    holder.corruptDisk(CrashedHoldersScenario::deleteIdentity);
    network.healAllLinks();

    holder.expectFailure();
    holder.startProcess();
    cluster.runFor(ofSeconds(3));

    assertThat(holder.getStopReason())
        .contains("the indexes %d to %d".formatted(saleIndex, saleIndex));
  }
}
