package io.sunlog.simulator.scenario;

import static io.sunlog.api.v1.SeatState.SEAT_STATE_SOLD;
import static io.sunlog.core.state.context.ProtocolEvent.ELECTION_WON;
import static io.sunlog.core.state.context.ProtocolEvent.LEADER_STEPPED_DOWN;
import static io.sunlog.core.state.context.ProtocolEvent.SNAPSHOT_SAVED;
import static io.sunlog.simulator.scenario.Messages.carriesEntry;
import static io.sunlog.simulator.scenario.Messages.hasType;
import static io.sunlog.simulator.scenario.Messages.isFrom;
import static io.sunlog.simulator.scenario.Messages.isTo;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.model.log.Payload.ClusterVersion;
import io.sunlog.core.model.message.Lane;
import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.message.VersionReport;
import io.sunlog.core.model.support.Limits;
import io.sunlog.core.model.support.ReplicaSets;
import io.sunlog.core.tuning.TuningPolicy;
import io.sunlog.simulator.cluster.Call;
import io.sunlog.simulator.cluster.Envelope;
import io.sunlog.simulator.cluster.InventoryRequests;
import io.sunlog.simulator.cluster.SimulatedNetwork;
import io.sunlog.simulator.cluster.SimulatedReplica;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A needed voter restarts, and the links of the only longer log carry only small messages. */
class BlackHoleTest extends CrashedHoldersScenario {
  enum Loss {
    DATA_AND_BULK_LANES,
    LARGE_MESSAGES
  }

  private static final int MAX_MESSAGE_BYTES = 1000;

  @BeforeEach
  void useDefaultSettings() {
    builder.setPolicy(TuningPolicy.AUTOMATIC);
  }

  @ParameterizedTest(name = "{0} of replica {1}")
  @CsvSource({
    "DATA_AND_BULK_LANES, 1",
    "DATA_AND_BULK_LANES, 7",
    "LARGE_MESSAGES, 1",
    "LARGE_MESSAGES, 7"
  })
  void restartedVoterFetchesAnUncommittedEntryInFragments(Loss loss, int holder) {
    startCluster();
    killLeaderAfterAppendTo(holder, 8192);
    dropMessages(loss, holder);

    getReplica(SEOUL).startProcess();

    assertWritesResume(getReplicasExcept(TOKYO_1, holder));
    assertThat(getReporters(ELECTION_WON)).containsExactly(holder, SEOUL);
    healAndCheckHistory();
  }

  /** Each receives the other's entries, and so has the best log after that one's leadership. */
  @Test
  void twoReplicasThatCannotReplicateDoNotTakeTurnsAsLeader() {
    startCluster();
    network.dropMessages(
        isFrom(TOKYO_1, TOKYO_2)
            .and(isTo(TOKYO_1, TOKYO_2).negate())
            .and(envelope -> envelope.message().getLane() != Lane.CONTROL));
    network.isolateReplicas(TOKYO_1, TOKYO_2);
    submitOrder(TOKYO_1, SEAT);
    getReplica(SEOUL).pauseProcess();
    cluster.runFor(ofSeconds(4));
    network.healAllLinks();
    cluster.runFor(ofMillis(600));

    getReplica(SEOUL).resumeProcess();

    assertWritesResume(getReplicasExcept(TOKYO_1, TOKYO_2));
    assertThat(getReporters(ELECTION_WON).getFirst()).isIn(TOKYO_1, TOKYO_2);
    healAndCheckHistory();
  }

  /** Their empty appends arrive, so a fast ballot follows each leadership. */
  @Test
  void leaderThatHasResignedDoesNotFollowItsFailedSuccessor() {
    confineEntriesToTokyo();

    assertWritesResume(getReplicasExcept(TOKYO_1, TOKYO_2));
    assertThat(getReporters(LEADER_STEPPED_DOWN)).containsExactly(TOKYO_1, TOKYO_2);
    healAndCheckHistory();
  }

  /** Its first entry is on no other disk, so it has the best log at each start. */
  @Test
  void leaderThatCrashesBeforeItsFirstCommitDoesNotWinAfterEachRestart() {
    startCluster();
    dropMessages(Loss.DATA_AND_BULK_LANES, TOKYO_2);
    cluster.addEventListener(
        event -> {
          if (event.kind() == ELECTION_WON && event.replica() == TOKYO_2) {
            cluster.scheduleAction(ofMillis(200), getReplica(TOKYO_2)::restartProcess);
          }
        });

    getReplica(TOKYO_1).killProcess();
    awaitElection();
    getReplica(SEOUL).restartProcess();

    assertWritesResume(getReplicasExcept(TOKYO_1, TOKYO_2));
    assertThat(getReporters(ELECTION_WON)).hasSize(2).startsWith(TOKYO_2);
  }

  /** The holder excludes london-1 as too distant, but the other six reach it at once. */
  @Test
  void holderThatIsFarFromOneOfTheSevenLetsTheOthersCampaign() {
    startCluster();
    killLeaderAfterAppendTo(TOKYO_2, 100);
    dropMessages(Loss.DATA_AND_BULK_LANES, TOKYO_2);
    for (int step = 1; step <= 25; step++) {
      network.delayOneWay(TOKYO_2, LONDON_1, ofMillis(100L * step));
      cluster.runFor(ofMillis(100));
    }
    cluster.runFor(ofSeconds(4));

    getReplica(SEOUL).startProcess();

    assertWritesResume(getReplicasExcept(TOKYO_1, TOKYO_2));
    // One win precedes the voter's start, and one ends a backoff that no election has used.
    assertThat(getReporters(ELECTION_WON)).filteredOn(winner -> winner == TOKYO_2).hasSize(2);
  }

  /** seoul-1 fetches the successor's entries, so that one commits before it fails too. */
  @Test
  void writesResumeBesideTwoLeadersThatCannotReplicateAndARestartedVoter() {
    confineEntriesToTokyo();

    getReplica(SEOUL).restartProcess();
    startRecordLoad(LONDON_1, ofMillis(500), 1);
    cluster.runFor(ofSeconds(10));

    assertThat(loadCalls).anyMatch(Call::isOk);
  }

  /** To the running replicas, this equals the first test. */
  @ParameterizedTest
  @EnumSource
  void saleSurvivesIfOnlyFragmentsLeaveItsHolder(Loss loss) {
    startCluster();
    sellSeatAndKillHolders();
    dropMessages(loss, TOKYO_2);
    getReplica(SEOUL).rollBackDisk(backup);

    applyToReplicas(SimulatedReplica::startProcess, TOKYO_2, SEOUL);

    assertWritesResume(getReplicasExcept(TOKYO_1, TOKYO_2));
    assertThat(readSeat(LONDON_1, SEAT)).isEqualTo(SEAT_STATE_SOLD);
    assertSaleSurvives();
  }

  @Test
  void lostDuplicatedAndReorderedFragmentsGiveTheSameEntry() {
    startCluster();
    killLeaderAfterAppendTo(TOKYO_2, 30_000);
    dropMessages(Loss.DATA_AND_BULK_LANES, TOKYO_2);
    network.setNoise(new SimulatedNetwork.Noise(0.05, 0.2, 0.2, ofMillis(50)));

    getReplica(SEOUL).startProcess();
    pollUntil("the voter's election", () -> getReporters(ELECTION_WON).contains(SEOUL));

    healAndCheckHistory();
    assertThat(cluster.getAppliedEntries())
        .anyMatch(record -> record.entry().getEncoded().length > 30_000);
  }

  /** The voter led an earlier term, and has an entry that the holder's log replaces. */
  @Test
  void fragmentsReplaceAConflictingEntry() {
    startCluster();
    network.isolateReplicas(TOKYO_1);
    submitOrder(TOKYO_1, SEAT);
    cluster.runFor(ofMillis(50));
    getReplica(TOKYO_1).killProcess();
    SimulatedNetwork.Rule appends =
        network.dropMessages(hasType(Message.Append.class).and(isTo(SEOUL).negate()));
    assertThat(awaitElection()).isEqualTo(TOKYO_2);
    cluster.runFor(ofMillis(100));
    getReplica(TOKYO_2).killProcess();
    appends.releaseMessages();
    network.healAllLinks();
    dropMessages(Loss.DATA_AND_BULK_LANES, SEOUL);

    getReplica(TOKYO_1).startProcess();

    assertWritesResume(getReplicasExcept(TOKYO_2, SEOUL));
    healAndCheckHistory();
  }

  /** The holder's memory lacks the first entries that the voter needs. */
  @Test
  void voterThatIsFarBehindFetchesTheCommittedEntriesFromOtherPeers() {
    builder.setLimits(SmallLimits.LIMITS);
    startCluster();
    getReplica(SEOUL).killProcess();
    startRecordLoad(TOKYO_1, ofMillis(50), 2000);
    pollUntil("two snapshots each", () -> getEvents(SNAPSHOT_SAVED).size() > 2 * REPLICA_COUNT);
    stopLoad();
    cluster.runFor(ofSeconds(1));
    killLeaderAfterAppendTo(TOKYO_2, 2000);
    dropMessages(Loss.DATA_AND_BULK_LANES, TOKYO_2);

    getReplica(SEOUL).startProcess();

    assertWritesResume(getReplicasExcept(TOKYO_1, TOKYO_2));
    healAndCheckHistory();
  }

  /** The catch-up lasts until the holder can win again, so the other voters fetch its entry. */
  @Test
  void writesResumeAlthoughTheVoterNeedsAShortCatchUpBeforeTheFragments() {
    builder.setLimits(
        new Limits.Builder()
            .setLogCacheBytes(8 << 10)
            .setSnapshotIntervalBytes(96 << 10)
            .setSnapshotChunkBytes(128)
            .build());
    startCluster();
    getReplica(SEOUL).killProcess();
    for (int number = 0; number < 3; number++) {
      submitWrite(TOKYO_1, InventoryRequests.appendRecord(60_000));
      awaitOk(submitWrite(TOKYO_1, InventoryRequests.appendRecord(60_000)));
      cluster.runFor(ofSeconds(1));
    }
    for (int number = 0; number < 28; number++) {
      awaitOk(submitWrite(TOKYO_1, InventoryRequests.appendRecord(2000)));
    }
    cluster.runFor(ofSeconds(1));
    killLeaderAfterAppendTo(TOKYO_2, 2000);
    dropMessages(Loss.DATA_AND_BULK_LANES, TOKYO_2);

    getReplica(SEOUL).startProcess();

    assertWritesResume(getReplicasExcept(TOKYO_1, TOKYO_2));
  }

  @Test
  void slowTransferIsNotAccompaniedByFragments() {
    startCluster();
    killLeaderAfterAppendTo(TOKYO_2, 60_000);
    getReplica(TOKYO_2).hangDisk();
    network.limitUplink(TOKYO_2, 50_000);
    List<Envelope> fragments = recordMessages(hasType(Message.LogFragment.class));

    getReplica(SEOUL).startProcess();

    assertWritesResume(getReplicasExcept(TOKYO_1, TOKYO_2));
    assertThat(fragments).hasSizeLessThan(10);
  }

  /** Such a peer would close the connection that carries the heartbeats. */
  @Test
  void holderOfProtocolFourIsAskedForNoFragment() {
    startCluster();
    killLeaderAfterAppendTo(TOKYO_2, 100);
    dropMessages(Loss.DATA_AND_BULK_LANES, TOKYO_2);
    network.rewriteMessagesFrom(ReplicaSets.of(TOKYO_2), BlackHoleTest::reportProtocolFour);
    List<Envelope> requests = recordMessages(hasType(Message.LogFragmentRequest.class));

    getReplica(SEOUL).startProcess();
    cluster.runFor(ofSeconds(6));

    assertThat(requests).isEmpty();
    network.rewriteMessages(UnaryOperator.identity());
    assertWritesResume(getReplicasExcept(TOKYO_1, TOKYO_2));
    assertThat(requests).isNotEmpty();
  }

  private static Message reportProtocolFour(Message message) {
    if (!(message instanceof Message.HeartbeatReply reply)) {
      return message;
    }
    VersionReport versions = reply.versions();
    return new Message.HeartbeatReply(
        reply.requesterBootId(),
        reply.sentNanos(),
        reply.replierNanos(),
        reply.logTimeMillis(),
        reply.heapBytes(),
        reply.volumeBytes(),
        new VersionReport(
            versions.software(),
            versions.minProtocol(),
            versions.dataDirectoryFormat(),
            versions.backupFormat(),
            new ClusterVersion(4, versions.supported().stateMachine()),
            versions.enabled()),
        reply.disk(),
        reply.term(),
        reply.leaderSilenceNanos(),
        reply.voteLeaseNanos(),
        reply.leaseNanos(),
        reply.renewedGrants(),
        reply.unreachableLogTimeMillis(),
        reply.wallTimeMillis());
  }

  /** The entry takes 79 round trips of 0.16 s. */
  @Test
  @ExpectedToFail(value = "HANG-376", withExceptions = AssertionError.class)
  void restartedVoterDoesNotWaitForALargeEntryOfADistantHolder() {
    startCluster();
    killLeaderAfterAppendTo(VIRGINIA_1, 60_000);
    dropMessages(Loss.LARGE_MESSAGES, VIRGINIA_1);

    getReplica(SEOUL).startProcess();

    assertWritesResume(getReplicasExcept(TOKYO_1, VIRGINIA_1));
  }

  @ParameterizedTest
  @EnumSource
  void fetchOfALargeEntryOutlastsItsHoldersLeaderships(Loss loss) {
    startCluster();
    killLeaderAfterAppendTo(VIRGINIA_1, 60_000);
    dropMessages(loss, VIRGINIA_1);

    getReplica(SEOUL).startProcess();
    cluster.runFor(ofSeconds(15));

    assertWritesResume(getReplicasExcept(TOKYO_1, VIRGINIA_1));
    healAndCheckHistory();
  }

  private void confineEntriesToTokyo() {
    startCluster();
    network.dropMessages(
        isFrom(TOKYO_1, TOKYO_2).and(isTo(TOKYO_1, TOKYO_2).negate()).and(carriesEntry(_ -> true)));
    submitOrder(TOKYO_1, SEAT);
  }

  /** Also kills seoul-1. */
  private void killLeaderAfterAppendTo(int holder, int recordBytes) {
    network.isolateReplicas(TOKYO_1, holder);
    submitWrite(TOKYO_1, InventoryRequests.appendRecord(recordBytes));
    cluster.runFor(ofMillis(200));
    applyToReplicas(SimulatedReplica::killProcess, TOKYO_1, SEOUL);
    network.healAllLinks();
  }

  private void dropMessages(Loss loss, int holder) {
    switch (loss) {
      case DATA_AND_BULK_LANES ->
          network.dropMessages(
              isFrom(holder).and(envelope -> envelope.message().getLane() != Lane.CONTROL));
      case LARGE_MESSAGES -> network.dropLargeMessages(holder, MAX_MESSAGE_BYTES);
    }
  }
}
