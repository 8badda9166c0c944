package io.sunlog.simulator.scenario;

import static io.sunlog.api.v1.SeatState.SEAT_STATE_SOLD;
import static io.sunlog.core.state.context.ProtocolEvent.DISK_FLAGGED;
import static io.sunlog.core.state.context.ProtocolEvent.LEADER_STEPPED_DOWN;
import static io.sunlog.core.state.context.ProtocolEvent.REJOINED;
import static io.sunlog.simulator.scenario.Messages.carriesEntry;
import static io.sunlog.simulator.scenario.Messages.hasType;
import static io.sunlog.simulator.scenario.Messages.isFrom;
import static io.sunlog.simulator.scenario.Messages.isTo;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.sunlog.core.model.message.DurableWatermark;
import io.sunlog.core.model.message.Lane;
import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.message.PeerEvidence.EntryDigest;
import io.sunlog.core.model.message.TransferObject.SnapshotFile;
import io.sunlog.core.model.request.Request.MoveLeader;
import io.sunlog.core.model.support.Limits;
import io.sunlog.core.state.context.ProtocolEvent;
import io.sunlog.simulator.cluster.Call;
import io.sunlog.simulator.cluster.Envelope;
import io.sunlog.simulator.cluster.SimulatedNetwork.Rule;
import io.sunlog.simulator.cluster.SimulatedReplica;
import java.io.IOException;
import java.util.List;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A machine is reverted with its memory, which breaks its connections, and acts at once. */
class RevertedMachineTest extends GrantScenario {
  enum Continuation {
    RECONNECTS,
    RECONNECTS_AFTER_ELECTION,
    RESTARTS,
    RESTARTS_WITH_ALL_PEERS,
    /** No peer's check arrives, as if each had restarted and evicted the entry. */
    RESTARTS_WITHOUT_CHECKS
  }

  @ParameterizedTest
  @EnumSource
  void leaderThatWritesBeforeItsFirstHeartbeatSellsNoSeatTwice(Continuation continuation) {
    SimulatedReplica leader =
        revertMachinePastSale(
            () -> {
              startCluster();
              cluster.acceptForkAfterRevert();
            },
            TOKYO_1,
            500);
    network.isolateReplicas(TOKYO_1);
    Call secondSale = submitOrder(TOKYO_1, SEAT);
    cluster.runFor(ofMillis(10));
    submitOrder(TOKYO_1, OTHER_SEAT);
    cluster.runFor(ofMillis(40));
    leader.expectFailure();

    switch (continuation) {
      case RECONNECTS -> {}
      case RECONNECTS_AFTER_ELECTION -> assertWritesResume(LONDON_1);
      case RESTARTS -> leader.restartProcess();
      case RESTARTS_WITH_ALL_PEERS ->
          applyToReplicas(SimulatedReplica::restartProcess, getAllReplicas());
      case RESTARTS_WITHOUT_CHECKS -> {
        assertWritesResume(LONDON_1);
        network.dropMessages(hasType(Message.ContinuityCheck.class));
        leader.restartProcess();
      }
    }
    network.healAllLinks();
    network.reopenStreams(TOKYO_1);
    cluster.runFor(ofSeconds(3));

    assertThat(secondSale.isOk()).isFalse();
    assertStopsAndRejoins(leader);
  }

  /** Each peer's link to the new start opens late, so its first message is a repeated check. */
  @Test
  void restartedLeaderThatIsCheckedBeforeAnyHeartbeatSellsNoSeatTwice() {
    SimulatedReplica leader = forkLeadersLog();
    // The six other replicas cannot elect a leader, whose entries would expose the fork.
    applyToReplicas(SimulatedReplica::killProcess, VIRGINIA_1, VIRGINIA_2);
    leader.restartProcess();
    network.healAllLinks();
    Rule closedLinks = network.dropMessages(isTo(TOKYO_1));
    cluster.runFor(ofMillis(300));
    boolean[] connected = new boolean[REPLICA_COUNT];
    network.dropMessages(
        isTo(TOKYO_1)
            .and(
                envelope -> {
                  connected[envelope.sender()] |=
                      envelope.message() instanceof Message.ContinuityCheck;
                  return !connected[envelope.sender()];
                }));

    closedLinks.releaseMessages();

    assertThatCode(() -> cluster.runFor(ofSeconds(5))).doesNotThrowAnyException();
    assertStopsAndRejoins(leader);
  }

  /** No peer has the entry at the last shared position in its cache. */
  @Test
  void restartedLeaderSellsNoSeatTwiceIfItsPeersRestartFromSnapshotsOfTheSale() {
    builder.setLimits(new Limits.Builder().setSnapshotIntervalBytes(1).build());
    SimulatedReplica leader = forkLeadersLog();

    applyToReplicas(SimulatedReplica::restartProcess, getAllReplicas());
    network.healAllLinks();

    assertThatCode(() -> cluster.runFor(ofSeconds(5))).doesNotThrowAnyException();
    assertStopsAndRejoins(leader);
  }

  @Test
  void restartedLeaderSellsNoSeatTwiceIfItsPeersEvictedTheSale() {
    builder.setLimits(new Limits.Builder().setLogCacheBytes(1).build());
    SimulatedReplica leader = forkLeadersLog();

    applyToReplicas(SimulatedReplica::restartProcess, getAllReplicas());
    network.healAllLinks();

    assertThatCode(() -> cluster.runFor(ofSeconds(5))).doesNotThrowAnyException();
    assertStopsAndRejoins(leader);
  }

  /** The six running peers have never had the sale's entry. */
  @ParameterizedTest(name = "the peers restart: {0}")
  @ValueSource(booleans = {false, true})
  void restartedLeaderSellsNoSeatTwiceIfItsPeersInstalledSnapshotsOfTheSale(boolean peersRestart) {
    List<Long> digests = assertInstalledSnapshotsExposeFork(peersRestart, UnaryOperator.identity());

    assertThat(digests)
        .as("0 would also stop a leader that was not reverted")
        .isNotEmpty()
        .doesNotContain(0L);
  }

  /** The peers' directories are as a transfer under protocol 2 has left them. */
  @Test
  void restartedLeaderSellsNoSeatTwiceIfItsPeersHaveSnapshotsWithoutADigest() {
    assertInstalledSnapshotsExposeFork(
        true,
        message ->
            message instanceof Message.Offer(SnapshotFile file)
                ? new Message.Offer(new SnapshotFile(file.term(), file.snapshot(), null))
                : message);
  }

  @Test
  void leaderThatForkedItsLogUnderAnEarlierReleaseSellsNoSeatTwice() throws IOException {
    forkLeadersLog();
    stopEarlierRelease();

    applyToReplicas(SimulatedReplica::startProcess, getAllReplicas());

    assertThatCode(() -> cluster.runFor(ofSeconds(5))).doesNotThrowAnyException();
    assertForkIsFenced();
  }

  /** The fork's election would need only the six replicas that have neither entry. */
  @ParameterizedTest(name = "both holders of the sale run: {0}")
  @ValueSource(booleans = {false, true})
  void forkOfAnEarlierReleaseDoesNotReplaceASaleOnTwoPeers(boolean bothHoldersRun)
      throws IOException {
    forkLeadersLog(this::dropEntriesOutsideAsia);
    stopEarlierRelease();

    applyToReplicas(
        SimulatedReplica::startProcess,
        bothHoldersRun ? getAllReplicas() : getReplicasExcept(SEOUL));
    cluster.runFor(ofSeconds(10));

    assertThat(getReporters(ProtocolEvent.UNRELATED_EPOCH_DETECTED)).contains(TOKYO_1, TOKYO_2);
    assertThat(cluster.getStatus(TOKYO_2).term()).isEqualTo(1);
    getReplica(TOKYO_1).wipeDisk();
    healCluster();
    assertThat(readSeat(TOKYO_1, SEAT)).isEqualTo(SEAT_STATE_SOLD);
    healAndCheckHistory();
  }

  /** The peers then have an entry of a later term at the fork's last index. */
  @Test
  void forkOfAnEarlierReleaseIsFencedWhenItStartsLast() throws IOException {
    forkLeadersLog();
    stopEarlierRelease();
    applyToReplicas(SimulatedReplica::startProcess, getReplicasExcept(TOKYO_1));
    assertWritesResume(LONDON_1);

    getReplica(TOKYO_1).startProcess();
    cluster.runFor(ofSeconds(5));

    assertForkIsFenced();
  }

  private void assertForkIsFenced() {
    assertThat(getReplica(TOKYO_1).getStopReason()).contains("fenced: its log has other entries");
    assertThat(readSeat(TOKYO_2, SEAT)).isEqualTo(SEAT_STATE_SOLD);
    getReplica(TOKYO_1).wipeDisk();
    healAndCheckHistory();
  }

  @Test
  void emptyingTheDirectoryWithAForkOfAnEarlierReleaseKeepsTheSale() throws IOException {
    forkLeadersLog();
    stopEarlierRelease();

    getReplica(TOKYO_1).wipeDisk();
    healCluster();

    assertThat(readSeat(TOKYO_1, SEAT)).isEqualTo(SEAT_STATE_SOLD);
    healAndCheckHistory();
  }

  /** e15b2a44 stored no epoch id, nor whether a replica had written its last entries itself. */
  private void stopEarlierRelease() throws IOException {
    applyToReplicas(SimulatedReplica::killProcess, getAllReplicas());
    LegacyEpochs.editMetadata(cluster, TOKYO_1, metadata -> metadata.setOwnTail(false));
    for (int replica : getAllReplicas()) {
      LegacyEpochs.eraseEpochId(cluster, replica);
    }
    network.releaseAllRules();
    network.healAllLinks();
  }

  /** Returns the digests that the peers have sent to the restarted leader. */
  private List<Long> assertInstalledSnapshotsExposeFork(
      boolean peersRestart, UnaryOperator<Message> transferRewriter) {

    builder.setLimits(new Limits.Builder().setSnapshotIntervalBytes(1).build());
    useShortLinks();
    Runnable startScript =
        () -> {
          startCluster();
          cluster.acceptForkAfterRevert();
          dropEntriesOutsideAsia();
          startRecordLoad(TOKYO_1, ofMillis(50), 20_000);
          cluster.runFor(ofSeconds(5));
          stopLoad();
          cluster.runFor(ofSeconds(3));
        };
    startScript.run();
    SimulatedReplica snapshot = awaitIdleDisk(TOKYO_1);
    startScript.run();
    SimulatedReplica leader = awaitIdleDisk(TOKYO_1);
    long saleIndex = sellSeat(TOKYO_1, SEAT).getResponse().getIndex();
    cluster.runFor(ofSeconds(3));
    network.releaseAllRules();
    network.rewriteMessages(transferRewriter);
    cluster.runFor(ofSeconds(10));
    for (int peer : getReplicasExcept(TOKYO_1, TOKYO_2, SEOUL)) {
      if (!getReporters(ProtocolEvent.SNAPSHOT_INSTALLED).contains(peer)
          || cluster.getStatus(peer).lastIndex() != saleIndex) {
        throw new IllegalStateException(
            "replica " + peer + " has installed no snapshot at index " + saleIndex);
      }
    }
    awaitIdleDisk(TOKYO_1).revertMachine(snapshot, false);
    network.isolateReplicas(TOKYO_1);
    submitOrder(TOKYO_1, SEAT);
    cluster.runFor(ofMillis(10));
    submitOrder(TOKYO_1, OTHER_SEAT);
    cluster.runFor(ofMillis(40));
    leader.expectFailure();

    applyToReplicas(SimulatedReplica::killProcess, TOKYO_2, SEOUL);
    leader.restartProcess();
    if (peersRestart) {
      applyToReplicas(SimulatedReplica::restartProcess, getReplicasExcept(TOKYO_1, TOKYO_2, SEOUL));
    }
    List<Envelope> checks =
        recordMessages(isTo(TOKYO_1).and(Messages.hasType(Message.ContinuityCheck.class)));
    network.healAllLinks();

    assertThatCode(() -> cluster.runFor(ofSeconds(10))).doesNotThrowAnyException();
    List<Long> digests =
        checks.stream()
            .flatMap(
                check -> ((Message.ContinuityCheck) check.message()).evidence().entries().stream())
            .map(EntryDigest::digest)
            .toList();
    assertStopsAndRejoins(leader);
    return digests;
  }

  @ParameterizedTest(name = "reverted {0} ms after the sale")
  @ValueSource(ints = {0, 500})
  void leaderAnswersNoStaleRead(int delayMillis) {
    SimulatedReplica leader = revertMachinePastSale(this::startCluster, TOKYO_1, delayMillis);

    assertNoStaleRead(leader, TOKYO_2);
  }

  /** No check arrives, as if the restarted peers had also evicted the entries. */
  @ParameterizedTest(
      name = "{0} orders, isolated for {1} ms, restarts: {2}, hears its successor: {3}")
  @CsvSource({
    "4, 50, false, true",
    "60, 50, false, true",
    "4, 3000, false, true",
    "4, 50, true, true",
    "0, 50, false, false",
    "4, 50, false, false"
  })
  void leaderIsRefusedAfterHandoffAndRollingRestart(
      int orderCount, int isolationMillis, boolean restarts, boolean hearsSuccessor) {
    startCluster();
    SimulatedReplica snapshot = awaitIdleDisk(TOKYO_1);
    startCluster();
    SimulatedReplica leader = awaitIdleDisk(TOKYO_1);
    sellSeat(TOKYO_1, SEAT);
    moveLeader(LONDON_1);
    network.isolateReplicas(TOKYO_1);
    for (int peer : getReplicasExcept(TOKYO_1, LONDON_1)) {
      cluster.runFor(ofSeconds(2));
      getReplica(peer).restartProcess();
    }
    startRecordLoad(LONDON_1, ofMillis(200), 100);
    cluster.runFor(ofSeconds(2));
    stopLoad();
    network.dropMessages(hasType(Message.ContinuityCheck.class));
    cluster.acceptForkAfterRevert();
    awaitIdleDisk(TOKYO_1).revertMachine(snapshot, true);
    leader.expectFailure();
    List<Call> orders =
        Stream.generate(() -> submitOrder(TOKYO_1, SEAT)).limit(orderCount).toList();
    cluster.runFor(ofMillis(isolationMillis));
    if (restarts) {
      leader.restartProcess();
    }

    // Only london-1 has not restarted, and so remembers the reverted start.
    network.dropMessages(
        isFrom(LONDON_1).and(isTo(TOKYO_1)).and(hasType(Message.HeartbeatReply.class)));
    if (!hearsSuccessor) {
      network.dropMessages(isFrom(LONDON_1).and(isTo(TOKYO_1)));
    }
    network.healAllLinks();
    cluster.runFor(ofSeconds(3));

    assertThat(orders).noneMatch(Call::isOk);
    // The monitor keeps the first entry of each position, so the term must not reach the fork's.
    getReplica(LONDON_1).restartProcess();
    assertStopsAndRejoins(leader);
  }

  /** The successor has restarted, so it has no evidence against the reverted start. */
  @ParameterizedTest(name = "the reverted leader restarts: {0}")
  @ValueSource(booleans = {false, true})
  void forkOfALeaderThatHasSteppedDownDoesNotStopItsSuccessor(boolean restarts) {
    startCluster();
    SimulatedReplica snapshot = awaitIdleDisk(TOKYO_1);
    startCluster();
    assertForkDoesNotStopTheSuccessor(snapshot, awaitIdleDisk(TOKYO_1), restarts);
  }

  @ParameterizedTest(name = "the reverted leader restarts: {0}")
  @ValueSource(booleans = {false, true})
  void forkFromBeforeALeadersFirstCommitDoesNotStopItsSuccessor(boolean restarts) {
    SimulatedReplica snapshot = takeOverWithoutACommit();
    SimulatedReplica reverted = takeOverWithoutACommit();
    network.releaseAllRules();
    assertForkDoesNotStopTheSuccessor(snapshot, reverted, restarts);
  }

  /** The commit index is stored once a second, and a power loss can drop the commit position. */
  @Test
  void forkOfALeaderThatRestartsJustAfterTwoHandoffsDoesNotStopItsSuccessor() {
    SimulatedReplica snapshot = takeOverWithoutACommit();
    SimulatedReplica reverted = takeOverWithoutACommit();
    network.releaseAllRules();
    assertForkDoesNotStopTheSuccessor(
        snapshot,
        reverted,
        () -> {
          cluster.runFor(ofMillis(30));
          reverted.killProcess();
          assertThatCode(() -> reverted.getFileSystem().deleteFile("commit-position"))
              .doesNotThrowAnyException();
          reverted.startProcess();
          cluster.runFor(ofMillis(100));
        });
  }

  private SimulatedReplica takeOverWithoutACommit() {
    startCluster();
    moveLeader(TOKYO_2);
    network.holdMessages(isTo(TOKYO_1).and(hasType(Message.AppendAccepted.class)));
    cluster.submitRequest(TOKYO_2, prepareChange(TOKYO_2, new MoveLeader(TOKYO_1)));
    cluster.awaitCondition("the takeover", () -> cluster.getStatus(TOKYO_1).leader() == TOKYO_1);
    cluster.runFor(ofMillis(10));
    return awaitIdleDisk(TOKYO_1);
  }

  private void assertForkDoesNotStopTheSuccessor(
      SimulatedReplica snapshot, SimulatedReplica reverted, boolean restarts) {
    assertForkDoesNotStopTheSuccessor(
        snapshot,
        reverted,
        () -> {
          cluster.awaitEvent(LEADER_STEPPED_DOWN);
          if (restarts) {
            reverted.restartProcess();
          }
        });
  }

  private void assertForkDoesNotStopTheSuccessor(
      SimulatedReplica snapshot, SimulatedReplica reverted, Runnable endLeadership) {
    sellSeat(TOKYO_1, SEAT);
    moveLeader(LONDON_1);
    network.isolateReplicas(TOKYO_1);
    getReplica(LONDON_2).restartProcess();
    cluster.runFor(ofSeconds(2));
    awaitMove(LONDON_2, LONDON_2);
    cluster.runFor(ofSeconds(1));
    cluster.acceptForkAfterRevert();
    awaitIdleDisk(TOKYO_1).revertMachine(snapshot, true);
    reverted.expectFailure();
    List<Call> orders = Stream.generate(() -> submitOrder(TOKYO_1, SEAT)).limit(60).toList();
    endLeadership.run();
    assertThat(cluster.getStatus(LONDON_2).term()).isEqualTo(reverted.getStatus().term());
    assertThat(cluster.getStatus(LONDON_2).lastIndex())
        .isLessThan(reverted.getStatus().lastIndex());

    network.healLink(TOKYO_1, LONDON_2);
    network.cutOneWay(LONDON_2, TOKYO_1);

    assertThatCode(() -> cluster.runFor(ofSeconds(2))).doesNotThrowAnyException();
    assertThat(cluster.findLeader()).isEqualTo(LONDON_2);
    network.healAllLinks();
    cluster.runFor(ofSeconds(3));
    assertThat(orders).noneMatch(Call::isOk);
    // The monitor keeps the first entry of each position, so the term must not reach the fork's.
    getReplica(LONDON_2).restartProcess();
    assertStopsAndRejoins(reverted);
  }

  @Test
  void leaseHolderAnswersNoStaleRead() {
    SimulatedReplica holder = revertMachinePastSale(this::startClusterWithGrant, HOLDER, 0);

    assertNoStaleRead(holder, NEIGHBOR);
  }

  /** The holder loses only an intent, which is in its memory, so its mark does not decrease. */
  @Test
  void leaseHolderThatNeverReceivedTheSaleAnswersNoStaleRead() {
    SimulatedReplica holder =
        revertMachinePastSale(
            () -> {
              startClusterWithGrant();
              network.dropMessages(isTo(HOLDER).and(carriesEntry(_ -> true)));
            },
            HOLDER,
            0);

    assertNoStaleRead(holder, NEIGHBOR);
  }

  /** Only the heartbeats that it has answered expose this revert. */
  @Test
  void leaseHolderThatIsRevertedWithinOneDiskCounterAnswersNoStaleRead() {
    SimulatedReplica holder =
        revertMachinePastSale(
            () -> {
              startClusterWithGrant();
              network.dropMessages(isTo(HOLDER).and(carriesEntry(_ -> true)));
              Supplier<DurableWatermark> mark =
                  () -> cluster.getStatus(HOLDER).peers().get(HOLDER).heartbeat().mark();
              DurableWatermark earlierMark = mark.get();
              pollUntil("the next disk counter", () -> mark.get().isAfter(earlierMark));
            },
            HOLDER,
            0);

    assertNoStaleRead(holder, NEIGHBOR);
  }

  @Test
  void leaderThatReachesOnlyPeersWithoutEvidenceAnswersNoStaleRead() {
    revertMachinePastSale(
        () -> {
          startCluster();
          network.isolateReplicas(VIRGINIA_1, VIRGINIA_2);
        },
        TOKYO_1,
        0);
    network.healAllLinks();
    network.isolateReplicas(TOKYO_1, VIRGINIA_1, VIRGINIA_2);
    network.reopenStreams(TOKYO_1);

    Call read = submitRead(TOKYO_1, SEAT);

    assertThatCode(() -> cluster.runFor(ofSeconds(2))).doesNotThrowAnyException();
    assertThat(read.isOk()).isFalse();
  }

  @Test
  void leaderThatReachesOnlyPeersWithoutEvidenceForksNoLog() {
    SimulatedReplica leader =
        revertMachinePastSale(
            () -> {
              startCluster();
              cluster.acceptForkAfterRevert();
              network.isolateReplicas(VIRGINIA_1, VIRGINIA_2);
            },
            TOKYO_1,
            0);
    network.healAllLinks();
    network.isolateReplicas(TOKYO_1, VIRGINIA_1, VIRGINIA_2);
    network.reopenStreams(TOKYO_1);
    long peerIndex = cluster.getStatus(VIRGINIA_1).lastIndex();
    leader.expectFailure();

    Call secondSale = submitOrder(TOKYO_1, SEAT);
    Call read = submitRead(VIRGINIA_1, SEAT);
    cluster.runFor(ofSeconds(6));

    assertThat(List.of(secondSale, read)).noneMatch(Call::isOk);
    assertThat(cluster.getStatus(VIRGINIA_1).lastIndex()).isEqualTo(peerIndex);
    network.healAllLinks();
    cluster.runFor(ofSeconds(3));
    assertStopsAndRejoins(leader);
  }

  @Test
  void leaderStaysIfItsStreamsToSixPeersReopen() {
    startCluster();
    applyToReplicas(SimulatedReplica::killProcess, TOKYO_2, SEOUL);
    cluster.runFor(ofSeconds(2));
    long term = cluster.getStatus(TOKYO_1).term();

    network.reopenStreams(TOKYO_1);

    sellSeat(TOKYO_1, SEAT);
    assertThat(cluster.getStatus(TOKYO_1).term()).isEqualTo(term);
  }

  @Test
  void reopenedStreamsWithoutRevertStopNoReplica() {
    startClusterWithGrant();
    startLoad(getAllReplicas());

    for (int replica : getAllReplicas()) {
      network.reopenStreams(replica);
      cluster.runFor(ofSeconds(1));
    }

    assertLoadSucceeded(ofSeconds(3));
    assertThat(getEvents(DISK_FLAGGED)).isEmpty();
    healAndCheckHistory();
  }

  private void assertNoStaleRead(SimulatedReplica reverted, int neighbor) {
    // The data connection is back before the one that carries heartbeats.
    Rule control =
        network.dropMessages(
            isFrom(reverted.getIndex())
                .or(isTo(reverted.getIndex()))
                .and(envelope -> envelope.message().getLane() == Lane.CONTROL));
    // The replies that were in flight are lost with their connections.
    network.dropMessages(isTo(reverted.getIndex()).and(hasType(Message.HeartbeatReply.class)));
    network.reopenStreams(reverted.getIndex());
    reverted.expectFailure();
    List<Call> reads = List.of(submitRead(reverted.getIndex(), SEAT), submitRead(neighbor, SEAT));
    cluster.runFor(ofMillis(50));
    control.releaseMessages();
    List<Call> laterReads = pollSeat(neighbor);
    cluster.runFor(ofSeconds(1));
    stopLoad();

    assertThat(Stream.concat(reads.stream(), laterReads.stream()).filter(Call::isOk))
        .allMatch(read -> read.getResponse().getSeat().getState() == SEAT_STATE_SOLD);
    assertStopsAndRejoins(reverted);
  }

  private void assertStopsAndRejoins(SimulatedReplica reverted) {
    assertThat(reverted.getStopReason()).contains("reverted with its memory");
    healCluster();
    assertThat(getReporters(REJOINED)).containsExactly(reverted.getIndex());
    assertThat(readSeat(reverted.getIndex(), SEAT)).isEqualTo(SEAT_STATE_SOLD);
    healAndCheckHistory();
  }

  private SimulatedReplica forkLeadersLog() {
    return forkLeadersLog(() -> {});
  }

  /** Returns the isolated leader, which has another order at the position of the sale. */
  private SimulatedReplica forkLeadersLog(Runnable beforeSale) {
    useShortLinks();
    SimulatedReplica leader =
        revertMachinePastSale(
            () -> {
              startCluster();
              cluster.acceptForkAfterRevert();
              beforeSale.run();
            },
            TOKYO_1,
            500);
    network.isolateReplicas(TOKYO_1);
    submitOrder(TOKYO_1, SEAT);
    cluster.runFor(ofMillis(10));
    submitOrder(TOKYO_1, OTHER_SEAT);
    cluster.runFor(ofMillis(40));
    leader.expectFailure();
    return leader;
  }

  private SimulatedReplica revertMachinePastSale(
      Runnable startScript, int target, int delayMillis) {
    // Equal seeds give equal runs, so a first cluster that stops early holds the snapshot.
    startScript.run();
    SimulatedReplica snapshot = awaitIdleDisk(target);
    startScript.run();
    awaitIdleDisk(target);
    sellSeat(TOKYO_1, SEAT);
    cluster.runFor(ofMillis(delayMillis));
    awaitIdleDisk(target).revertMachine(snapshot, target != TOKYO_1);
    return getReplica(target);
  }

  private void dropEntriesOutsideAsia() {
    network.dropMessages(
        isTo(TOKYO_1)
            .or(isTo(TOKYO_2))
            .or(isTo(SEOUL))
            .negate()
            .and(
                envelope ->
                    envelope.message().getLane() == Lane.BULK
                        || carriesEntry(_ -> true).test(envelope)));
  }
}
