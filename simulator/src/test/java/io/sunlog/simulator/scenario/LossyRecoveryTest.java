package io.sunlog.simulator.scenario;

import static io.sunlog.simulator.scenario.Messages.announcesCommitOf;
import static io.sunlog.simulator.scenario.Messages.carriesEntry;
import static io.sunlog.simulator.scenario.Messages.isTo;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.model.log.AppliedEntry;
import io.sunlog.core.model.request.Request.Recover;
import io.sunlog.core.state.ReplicaStatus;
import io.sunlog.simulator.cluster.Call;
import io.sunlog.simulator.cluster.ClientSession;
import io.sunlog.simulator.cluster.Envelope;
import io.sunlog.simulator.cluster.InventoryRequests;
import io.sunlog.simulator.cluster.SimulatedReplica;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A confirmed recovery whose surviving log ends before a commit index that the survivors heard. */
class LossyRecoveryTest extends Scenario {
  private static final int[] LOST_REPLICAS = {TOKYO_1, TOKYO_2, SEOUL};
  private static final int[] SURVIVORS = getReplicasExcept(LOST_REPLICAS);
  private static final int LOST_ENTRY_COUNT = 20;

  private ClientSession lostSession;
  private long lostCommitIndex;

  @BeforeEach
  void recoverWithoutCommittedEntries() {
    startCluster();
    long survivingIndex = cluster.getStatus(LONDON_1).lastIndex();
    lostCommitIndex = survivingIndex + LOST_ENTRY_COUNT;
    network.dropMessages(isTo(SURVIVORS).and(carriesEntry(_ -> true)));
    List<Envelope> announcements =
        recordMessages(isTo(SURVIVORS).and(announcesCommitOf(lostCommitIndex)));
    for (int count = 0; count < LOST_ENTRY_COUNT; count++) {
      awaitOk(submitWrite(TOKYO_1, InventoryRequests.appendRecord(1)));
    }
    lostSession = cluster.awaitSession(TOKYO_1);
    cluster.runFor(ofSeconds(2));
    assertThat(announcements.stream().map(Envelope::recipient).distinct()).hasSameSizeAs(SURVIVORS);

    applyToReplicas(SimulatedReplica::wipeDisk, LOST_REPLICAS);
    applyToReplicas(SimulatedReplica::startProcess, LOST_REPLICAS);
    cluster.runFor(ofSeconds(5));
    network.releaseAllRules();
    cluster.acceptLossAfter(survivingIndex);
    awaitOk(cluster.submitRequest(LONDON_1, new Recover(true)));
  }

  @Test
  void survivorsBecomeReadyOnIdleCluster() {
    awaitStatus("all to be ready", ReplicaStatus::ready);

    assertThat(cluster.getStatus(cluster.findLeader()).lastIndex()).isGreaterThan(lostCommitIndex);
    session = cluster.awaitSession(LONDON_1);
    assertWritesResume(getAllReplicas());
  }

  @ParameterizedTest
  @ValueSource(ints = {TOKYO_1, FRANKFURT_1, LONDON_1})
  void writeUnderClientIdFromLostEntriesIsExpired(int gateway) {
    cluster.runFor(ofSeconds(3));

    Call write =
        cluster.submitRequest(
            gateway, lostSession.assignSequence(InventoryRequests.appendRecord(1)));

    assertThat(cluster.awaitCall(write).getResponse().getReason()).isEqualTo("session_expired");
    assertThat(cluster.getAppliedEntries())
        .filteredOn(record -> record.entry().getIndex() > lostCommitIndex)
        .isNotEmpty()
        .noneMatch(record -> record.disposition() == AppliedEntry.Disposition.EXECUTED);
  }
}
