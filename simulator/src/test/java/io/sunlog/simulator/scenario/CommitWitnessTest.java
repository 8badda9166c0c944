package io.sunlog.simulator.scenario;

import static io.sunlog.core.context.ProtocolEvent.DISK_FLAGGED;
import static io.sunlog.core.context.ProtocolEvent.DISK_VOUCHED_FOR;
import static io.sunlog.core.context.ProtocolEvent.ELECTION_WON;
import static io.sunlog.simulator.scenario.Messages.carriesEntry;
import static io.sunlog.simulator.scenario.Messages.hasType;
import static io.sunlog.simulator.scenario.Messages.isTo;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.message.Message;
import io.sunlog.simulator.cluster.SimulatedReplica;
import io.sunlog.simulator.disk.MemoryFileSystem;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Only Tokyo and seoul-1 hold a sale. The six other replicas get heartbeats, but no entries. */
class CommitWitnessTest extends RollbackScenario {
  private static final int[] WITNESSES = getReplicasExcept(TOKYO_1, TOKYO_2, SEOUL);

  @ParameterizedTest(name = "the witnesses lose power too: {0}")
  @ValueSource(booleans = {false, true})
  void saleThatHeartbeatsReportedSurvivesARollback(boolean witnessesLosePower) {
    sellSeatAndRollBackSeoul();
    if (witnessesLosePower) {
      applyToReplicas(SimulatedReplica::losePower, WITNESSES);
      applyToReplicas(SimulatedReplica::startProcess, WITNESSES);
    }

    getReplica(SEOUL).startProcess();
    cluster.runFor(ofSeconds(15));

    assertThat(getReporters(DISK_VOUCHED_FOR)).contains(SEOUL);
    assertThat(getEvents(DISK_FLAGGED)).isEmpty();
    assertThat(getEvents(ELECTION_WON)).isEmpty();
    assertNoReadIsAnswered(SEOUL, LONDON_1);
    assertSaleSurvives();
  }

  /** The sale is 30 s old, and no witness knows a later mark of seoul-1. Tokyo is dead. */
  private void sellSeatAndRollBackSeoul() {
    startCluster();
    withholdEntriesFromWitnesses();
    for (int witness : WITNESSES) {
      network.cutLink(SEOUL, witness);
    }
    MemoryFileSystem backup = getReplica(SEOUL).copyDisk();
    sellSeat(TOKYO_1, SEAT);
    cluster.runFor(ofSeconds(30));
    applyToReplicas(SimulatedReplica::killProcess, TOKYO_1, TOKYO_2);
    getReplica(SEOUL).rollBackDisk(backup);
    cluster.runFor(ofSeconds(1));
    network.releaseAllRules();
    network.healAllLinks();
  }

  private void withholdEntriesFromWitnesses() {
    network.dropMessages(
        isTo(WITNESSES).and(carriesEntry(_ -> true).or(hasType(Message.LogChunk.class))));
  }
}
