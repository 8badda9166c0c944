package io.sunlog.simulator.scenario;

import static io.sunlog.core.state.context.ProtocolEvent.LEADER_STEPPED_DOWN;
import static io.sunlog.core.state.context.ProtocolEvent.SNAPSHOT_SAVED;
import static io.sunlog.simulator.scenario.Messages.isFrom;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.model.log.LogEntry;
import io.sunlog.node.storage.DiscardedEntries;
import io.sunlog.simulator.cluster.SimulatedNetwork.Rule;
import io.sunlog.simulator.cluster.SimulatedReplica;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The cluster has lost a sale to three failures and a reboot, and one of its holders returns. */
class ReturningHolderTest extends CrashedHoldersScenario {
  @ParameterizedTest(name = "the leader has compacted its log: {0}")
  @ValueSource(booleans = {false, true})
  void holderThatHadNotSavedTheCommitKeepsTheSaleOutsideItsLog(boolean compacted)
      throws IOException {
    builder.setLimits(SmallLimits.LIMITS);
    startCluster();
    sellSeatAndKillHolders();
    LogEntry sale = cluster.getAppliedEntries().getLast().entry();
    cluster.acceptLossAfter(saleIndex - 1);
    getReplica(SEOUL).rollBackDisk(backup);
    getReplica(SEOUL).startProcess();
    assertWritesResume(getReplicasExcept(TOKYO_1, TOKYO_2));
    if (compacted) {
      startRecordLoad(LONDON_1, ofMillis(50), 2000);
      pollUntil("four snapshots each", () -> getEvents(SNAPSHOT_SAVED).size() > 4 * REPLICA_COUNT);
      stopLoad();
    }

    getReplica(TOKYO_2).startProcess();
    awaitStatus("all to be ready", status -> status.ready());

    List<LogEntry> discarded = new ArrayList<>();
    assertThat(DiscardedEntries.readEntries(getReplica(TOKYO_2).getFileSystem(), discarded::add))
        .isEmpty();
    assertThat(discarded).extracting(LogEntry::getPosition).containsExactly(sale.getPosition());
    assertThat(sale.getIndex()).isEqualTo(saleIndex);
  }

  /** The peers have compacted their logs, and forgotten where the sale's term ended. */
  @Test
  void holderStopsAlsoAfterTwentyTerms() {
    builder.setLimits(SmallLimits.LIMITS);
    saleIndex = restartSeoulWithoutSale(SimulatedReplica::rollBackDisk);
    cluster.awaitEvent(LEADER_STEPPED_DOWN);
    cluster.acceptLossAfter(saleIndex - 1);
    int[] survivors = getReplicasExcept(TOKYO_1, TOKYO_2);
    assertWritesResume(survivors);
    for (int termCount = 0; termCount < 20; termCount++) {
      int leader = cluster.getStatus(LONDON_1).leader();
      Rule silence = network.dropMessages(isFrom(leader));
      cluster.runFor(ofSeconds(3));
      silence.releaseMessages();
      assertWritesResume(LONDON_1);
    }
    int snapshotCount = getEvents(SNAPSHOT_SAVED).size();
    startRecordLoad(LONDON_1, ofMillis(50), 2000);
    pollUntil(
        "four snapshots each",
        () -> getEvents(SNAPSHOT_SAVED).size() > snapshotCount + 4 * REPLICA_COUNT);
    stopLoad();
    applyToReplicas(SimulatedReplica::expectFailure, TOKYO_1, TOKYO_2);

    network.healAllLinks();
    cluster.runFor(ofSeconds(5));

    assertThat(getReplica(TOKYO_2).getStopReason())
        .contains("the indexes %d to %d".formatted(saleIndex, saleIndex));
  }

  @Test
  void damagedHolderStopsAndKeepsItsCommittedEntries() throws IOException {
    saleIndex = restartSeoulWithoutSale(SimulatedReplica::rollBackDisk);
    cluster.awaitEvent(LEADER_STEPPED_DOWN);
    cluster.acceptLossAfter(saleIndex - 1);
    assertWritesResume(getReplicasExcept(TOKYO_1, TOKYO_2));
    applyToReplicas(SimulatedReplica::killProcess, TOKYO_1, TOKYO_2);
    SimulatedReplica holder = getReplica(TOKYO_2);
    holder.corruptDisk(CrashedHoldersScenario::deleteIdentity);
    // The metadata's commit index must suffice.
    holder.getFileSystem().deleteFile("commit-position");
    network.healAllLinks();

    holder.expectFailure();
    holder.startProcess();
    cluster.runFor(ofSeconds(3));

    assertThat(holder.getStopReason())
        .contains("the indexes %d to %d".formatted(saleIndex, saleIndex));
  }
}
