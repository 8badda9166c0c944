package io.sunlog.simulator.scenario;

import static io.sunlog.core.state.context.ProtocolEvent.DISK_FLAGGED;
import static io.sunlog.core.state.context.ProtocolEvent.DISK_VOUCHED_FOR;
import static io.sunlog.core.state.context.ProtocolEvent.ELECTION_STARTED;
import static io.sunlog.core.state.context.ProtocolEvent.LEADER_STEPPED_DOWN;
import static io.sunlog.core.state.context.ProtocolEvent.REJOINED;
import static io.sunlog.core.state.context.ProtocolEvent.SNAPSHOT_SAVED;
import static io.sunlog.simulator.scenario.Messages.hasType;
import static io.sunlog.simulator.scenario.Messages.isFrom;
import static io.sunlog.simulator.scenario.Messages.isTo;
import static io.sunlog.simulator.scenario.Suspicions.hideSuspicions;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.sunlog.core.model.disk.RecoveredState;
import io.sunlog.core.model.log.LogEntry;
import io.sunlog.core.model.message.Message.Heartbeat;
import io.sunlog.core.model.message.Message.HeartbeatReply;
import io.sunlog.core.model.message.Message.VoteReply;
import io.sunlog.core.model.message.Message.VoteRequest;
import io.sunlog.core.state.durable.Metadata;
import io.sunlog.node.storage.Storage;
import io.sunlog.node.storage.StorageIdentity;
import io.sunlog.node.storage.StorageOptions;
import io.sunlog.simulator.cluster.Envelope;
import io.sunlog.simulator.cluster.SimulatedNetwork.Rule;
import io.sunlog.simulator.cluster.SimulatedReplica;
import io.sunlog.simulator.disk.MemoryFileSystem;
import io.sunlog.simulator.invariant.InvariantViolation;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Rollbacks that leave no evidence on the disk. */
class BlockLevelRollbackTest extends RollbackScenario {
  @Test
  void holderThatRepliesAfterThePromotionPreventsStaleReadsAlsoAfterRestart() {
    restartLeaderWithoutSale(SimulatedReplica::rollBackDisk);
    network.dropMessages(hasType(VoteRequest.class));
    network.isolateReplicas(TOKYO_2, SEOUL);
    cluster.awaitEvent(DISK_VOUCHED_FOR);

    network.healLink(TOKYO_1, TOKYO_2);
    cluster.runFor(ofMillis(300));
    network.isolateReplicas(TOKYO_2, SEOUL);
    assertNoReadIsAnswered(TOKYO_1, LONDON_1);
    getReplica(TOKYO_1).restartProcess();
    cluster.awaitEvent(DISK_VOUCHED_FOR);

    assertNoReadIsAnswered(TOKYO_1, LONDON_1);
    assertThat(getEvents(DISK_FLAGGED)).isEmpty();
    network.healAllLinks();
    applyToReplicas(SimulatedReplica::restartProcess, TOKYO_2, SEOUL);
    cluster.runFor(ofMillis(200));
    assertSaleSurvives();
  }

  @Test
  void voteThatNoPeerRemembersIsNotCastAgain() {
    useShortLinks();
    startCluster();
    hideSuspicions(network);
    MemoryFileSystem backup = getReplica(SEOUL).copyDisk();
    List<Envelope> votes =
        recordMessages(isFrom(SEOUL).and(hasType(VoteReply.class, reply -> !reply.preVote())));
    getReplica(TOKYO_1).killProcess();
    cluster.awaitEvent(ELECTION_STARTED);
    network.dropMessages(hasType(VoteReply.class));
    Rule heartbeats = network.dropMessages(isFrom(SEOUL).and(hasType(Heartbeat.class)));
    cluster.awaitCondition("the vote of seoul-1", () -> !votes.isEmpty());
    getReplica(SEOUL).rollBackDisk(backup);
    cluster.runFor(ofMillis(100));
    heartbeats.releaseMessages();
    votes.clear();

    getReplica(SEOUL).startProcess();
    cluster.awaitEvent(DISK_VOUCHED_FOR);
    cluster.runFor(ofSeconds(1));

    assertThat(votes).isEmpty();
    healAndCheckHistory();
  }

  @Test
  void leaderStepsDownWhenPeerKnowsLaterMark() {
    startCluster();
    MemoryFileSystem backup = getReplica(SEOUL).copyDisk();
    // Only Tokyo learns of the rejoin, which orders marks before their terms do.
    Rule marks = network.dropMessages(isFrom(SEOUL).and(isTo(TOKYO_1, TOKYO_2).negate()));
    getReplica(SEOUL).wipeDisk();
    getReplica(SEOUL).startProcess();
    cluster.awaitEvent(REJOINED);
    cluster.runFor(ofMillis(300));
    getReplica(SEOUL).rollBackDisk(backup);
    cluster.runFor(ofMillis(300));
    marks.releaseMessages();
    network.isolateReplicas(TOKYO_1, TOKYO_2);
    getReplica(SEOUL).startProcess();
    assertWritesResume(SEOUL);
    cluster.runFor(ofSeconds(1));
    awaitMove(SEOUL, SEOUL);

    network.healAllLinks();

    assertThat(cluster.awaitEvent(DISK_FLAGGED).replica()).isEqualTo(SEOUL);
    assertThat(getReporters(LEADER_STEPPED_DOWN)).contains(SEOUL);
    healAndCheckHistory();
  }

  @Test
  void lossWhileAllOtherHoldersAreUnreachableIsTracedToThem() {
    long saleIndex = restartSeoulWithoutSale(SimulatedReplica::rollBackDisk);

    InvariantViolation violation =
        catchThrowableOfType(InvariantViolation.class, () -> cluster.runFor(ofSeconds(10)));

    assertThat(violation).hasMessageContaining("LOST_COMMITTED_ENTRY");
    assertThat(cluster.findRollbackEvidence(violation))
        .contains(
            "seoul-1 voted in term",
            "without entry " + saleIndex,
            "tokyo-1 was unreachable",
            "tokyo-2 was unreachable",
            "BLOCK_LEVEL_ROLLBACK");
  }

  @ParameterizedTest(name = "the leader has compacted its log: {0}")
  @ValueSource(booleans = {false, true})
  void lastHoldersOfLostSaleStopAndKeepIt(boolean compacted) throws IOException {
    builder.setLimits(SmallLimits.LIMITS);
    long saleIndex = restartSeoulWithoutSale(SimulatedReplica::rollBackDisk);
    cluster.awaitEvent(LEADER_STEPPED_DOWN);
    cluster.acceptLossAfter(saleIndex - 1);
    assertWritesResume(getReplicasExcept(TOKYO_1, TOKYO_2));
    if (compacted) {
      startRecordLoad(LONDON_1, ofMillis(50), 2000);
      pollUntil("four snapshots each", () -> getEvents(SNAPSHOT_SAVED).size() > 4 * REPLICA_COUNT);
      stopLoad();
      // The appends of a successor name no index at which the logs differ.
      awaitMove(LONDON_1, LONDON_1);
    }
    applyToReplicas(SimulatedReplica::expectFailure, TOKYO_1, TOKYO_2);
    long saleTerm = cluster.getStatus(TOKYO_1).term();

    // The leader's appends and snapshot offers arrive first.
    Rule replies = network.dropMessages(isTo(TOKYO_1, TOKYO_2).and(hasType(HeartbeatReply.class)));
    network.healAllLinks();
    cluster.runFor(ofSeconds(5));
    replies.releaseMessages();
    cluster.runFor(ofSeconds(1));

    assertTokyoStopsAndKeepsEntry(saleTerm, saleIndex);
  }

  private void assertTokyoStopsAndKeepsEntry(long term, long index) throws IOException {
    for (SimulatedReplica holder : List.of(getReplica(TOKYO_1), getReplica(TOKYO_2))) {
      assertThat(holder.getStopReason()).contains("the indexes %d to %d".formatted(index, index));
      StorageIdentity identity =
          new StorageIdentity("simulation", cluster.getMembership().getId(holder.getIndex()));
      try (Storage storage =
          Storage.open(holder.getFileSystem(), identity, StorageOptions.DEFAULT, _ -> {})) {
        RecoveredState state = storage.getRecoveredState();
        assertThat(state.entries().getLast())
            .returns(index, LogEntry::getIndex)
            .returns(term, LogEntry::getTerm);
        assertThat(Metadata.decodeMetadata(state.metadata()).getCommitIndex()).isEqualTo(index);
      }
    }
  }
}
