package io.sunlog.simulator.scenario;

import static io.sunlog.api.v1.SeatState.SEAT_STATE_FREE;
import static io.sunlog.core.state.context.ProtocolEvent.DISK_FLAGGED;
import static io.sunlog.core.state.context.ProtocolEvent.ELECTION_STARTED;
import static io.sunlog.core.state.context.ProtocolEvent.ELECTION_WON;
import static io.sunlog.core.state.context.ProtocolEvent.LEADER_STEPPED_DOWN;
import static io.sunlog.core.state.context.ProtocolEvent.SNAPSHOT_INSTALLED;
import static io.sunlog.core.state.context.ProtocolEvent.SNAPSHOT_SAVED;
import static io.sunlog.core.state.context.ProtocolEvent.SNAPSHOT_TRANSFER_STARTED;
import static io.sunlog.simulator.scenario.Messages.carriesChunkOf;
import static io.sunlog.simulator.scenario.Messages.fetches;
import static io.sunlog.simulator.scenario.Messages.hasType;
import static io.sunlog.simulator.scenario.Messages.isFrom;
import static io.sunlog.simulator.scenario.Messages.isTo;
import static io.sunlog.simulator.scenario.Messages.offers;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.api.v1.Request;
import io.sunlog.core.model.message.Lane;
import io.sunlog.core.model.message.Message.Append;
import io.sunlog.core.model.message.Message.Chunk;
import io.sunlog.core.model.message.Message.FastVote;
import io.sunlog.core.model.message.Message.VoteRequest;
import io.sunlog.core.model.message.TransferObject.SnapshotFile;
import io.sunlog.core.model.quorum.QuorumConfiguration;
import io.sunlog.simulator.cluster.Call;
import io.sunlog.simulator.cluster.Envelope;
import io.sunlog.simulator.cluster.ObservedEvent;
import io.sunlog.simulator.cluster.SimulatedNetwork.Rule;
import io.sunlog.simulator.cluster.SimulatedReplica;
import io.sunlog.simulator.invariant.RareState;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SnapshotTest extends Scenario {
  @BeforeEach
  void useSmallLimits() {
    builder.setLimits(SmallLimits.LIMITS);
  }

  @Test
  void transferThatSpansTwoSnapshotsIsNotRepeated() {
    startCluster();
    getReplica(FRANKFURT_1).killProcess();
    startRecordLoad(TOKYO_1, ofMillis(25), 1000);
    awaitSnapshots(TOKYO_1, 6);

    Rule requests = network.holdMessages(fetches(SnapshotFile.class));
    getReplica(FRANKFURT_1).startProcess();
    cluster.awaitEvent(SNAPSHOT_TRANSFER_STARTED);
    awaitSnapshots(FRANKFURT_2, (int) countSnapshots(FRANKFURT_2) + 2);
    requests.releaseMessages();
    cluster.awaitReady();

    assertThat(getEvents(SNAPSHOT_TRANSFER_STARTED))
        .map(ObservedEvent::detail)
        .singleElement()
        .asString()
        .endsWith("from frankfurt-2");
    assertLoadSucceeded(ofMillis(50));
    assertThat(getEvents(ELECTION_STARTED)).isEmpty();
    healAndCheckHistory();
  }

  @Test
  void voterThatFetchesSnapshotCountsTowardTheQuorumCheck() {
    assertLeaderStaysDuringSnapshotFetch(
        () -> applyToReplicas(SimulatedReplica::killProcess, VIRGINIA_1, VIRGINIA_2));
  }

  /** A leader that cannot be replaced waits for any catch-up, but this one could be. */
  @Test
  void voterThatFetchesSnapshotCountsAlthoughAnElectionIsPossible() {
    assertLeaderStaysDuringSnapshotFetch(
        () ->
            network.dropMessages(
                isFrom(VIRGINIA_1, VIRGINIA_2)
                    .and(envelope -> envelope.message().getLane() == Lane.DATA)));
  }

  private void assertLeaderStaysDuringSnapshotFetch(Runnable disableTwoVoters) {
    useShortLinks();
    startCluster();
    network.isolateReplicas(FRANKFURT_1);
    startRecordLoad(TOKYO_1, ofMillis(25), 1000);
    awaitSnapshots(TOKYO_1, 6);
    stopLoad();
    controller.setReplicationQuorum(7);
    cluster.runFor(ofMillis(500));
    assertThat(cluster.getStatus(TOKYO_1).quorums().replicationQuorum()).isEqualTo(7);

    Rule chunks = network.holdMessages(carriesChunkOf(SnapshotFile.class));
    network.healAllLinks();
    disableTwoVoters.run();
    cluster.runFor(ofMillis(2500));
    chunks.releaseMessages();

    sellSeat(TOKYO_1, SEAT);
    assertThat(getReporters(SNAPSHOT_INSTALLED)).containsExactly(FRANKFURT_1);
    assertThat(getEvents(LEADER_STEPPED_DOWN)).isEmpty();
    healAndCheckHistory();
  }

  @Test
  void corruptOlderSnapshotStopsItsSenderOnlyOnce() throws IOException {
    // A paged state repairs its snapshot instead.
    builder.setStateMachines(_ -> InventoryRelease.CURRENT);
    useShortLinks();
    startCluster();
    getReplica(FRANKFURT_1).killProcess();
    startRecordLoad(TOKYO_1, ofMillis(25), 1000);
    awaitSnapshots(TOKYO_1, 6);
    network.dropMessages(carriesChunkOf(SnapshotFile.class));
    for (int peer : getReplicasExcept(TOKYO_1, FRANKFURT_1)) {
      network.cutLink(FRANKFURT_1, peer);
    }
    getReplica(FRANKFURT_1).startProcess();
    cluster.awaitEvent(SNAPSHOT_TRANSFER_STARTED);
    network.dropMessages(offers(SnapshotFile.class));
    awaitSnapshots(TOKYO_1, (int) countSnapshots(TOKYO_1) + 1);
    stopLoad();

    SimulatedReplica sender = getReplica(TOKYO_1);
    List<String> dataFiles =
        sender.getFileSystem().listFiles().stream()
            .filter(name -> name.startsWith("snapshot-data-"))
            .sorted()
            .toList();
    assertThat(dataFiles).hasSizeGreaterThan(1);
    sender.corruptDisk(_ -> {});
    // The offset is in the first block, which the follower requests again and again.
    for (String name : dataFiles.subList(0, dataFiles.size() - 1)) {
      sender.getFileSystem().flipBit(name, 64, 0);
    }
    pollUntil("the sender to stop", () -> !sender.isRunning());
    List<Envelope> requests = recordMessages(isTo(TOKYO_1).and(fetches(SnapshotFile.class)));
    sender.startProcess();
    cluster.runFor(ofSeconds(5));

    assertThat(requests).isNotEmpty();
    assertThat(sender.isRunning()).isTrue();
    healAndCheckHistory();
  }

  @Test
  void snapshotReplacesDivergentLogWithSessionsAndQuorums() {
    Request order = divergeOldLeader();

    network.healAllLinks();
    cluster.awaitReady();

    assertThat(getReporters(SNAPSHOT_INSTALLED)).containsExactly(TOKYO_1);
    assertThat(getCount(RareState.SNAPSHOT_INSTALLED_OVER_DIVERGENT_LOG)).isEqualTo(1);
    assertThat(cluster.getStatus(TOKYO_1).quorums()).isEqualTo(new QuorumConfiguration(5, 5));
    assertThat(readSeat(TOKYO_1, SEAT)).isEqualTo(SEAT_STATE_FREE);
    awaitOk(cluster.submitRequest(TOKYO_1, order));
    healAndCheckHistory();
  }

  @ParameterizedTest(name = "after {0} disk operations")
  @ValueSource(ints = {0, 1, 2, 3, 4, 6, 8})
  void powerLossDuringInstallOverDivergentLogIsSurvived(int operationCount) {
    divergeOldLeader();
    List<Envelope> lastChunks =
        recordMessages(
            hasType(
                Chunk.class,
                chunk ->
                    chunk.object() instanceof SnapshotFile
                        && chunk.offset() + chunk.data().length == chunk.sizeBytes()));
    network.healAllLinks();
    cluster.awaitCondition("the last chunk", () -> !lastChunks.isEmpty());

    getReplica(TOKYO_1).crashDuringDiskOperation(operationCount, true);
    pollUntil("the crash", () -> !getReplica(TOKYO_1).isRunning());
    healCluster();

    assertThat(getEvents(DISK_FLAGGED)).isEmpty();
    assertThat(readSeat(TOKYO_1, SEAT)).isEqualTo(SEAT_STATE_FREE);
    healAndCheckHistory();
  }

  @Test
  void lateOlderSnapshotDoesNotMoveStateBackwards() {
    divergeOldLeader();
    List<Envelope> offers = recordMessages(offers(SnapshotFile.class));
    Rule olderSnapshot =
        network.holdMessages(
            offers(SnapshotFile.class)
                .or(carriesChunkOf(SnapshotFile.class))
                .and(envelope -> envelope.sender() == offers.getFirst().sender()));
    network.healAllLinks();
    startRecordLoad(LONDON_1, ofMillis(50), 2000);
    moveLeader(LONDON_1);
    stopLoad();
    long appliedIndex = cluster.getStatus(TOKYO_1).appliedIndex();

    olderSnapshot.releaseMessages();
    cluster.runFor(ofSeconds(3));

    assertThat(olderSnapshot.getMatchCount()).isPositive();
    assertThat(getEvents(SNAPSHOT_INSTALLED)).hasSize(1);
    assertThat(cluster.getStatus(TOKYO_1).appliedIndex()).isGreaterThanOrEqualTo(appliedIndex);
    healAndCheckHistory();
  }

  /**
   * Leaves tokyo-1 isolated, with uncommitted orders for {@link #SEAT} and a log that extends
   * beyond the new leader's snapshot. Returns an order for another seat that the new leader has
   * executed.
   */
  private Request divergeOldLeader() {
    startCluster();
    network.dropMessages(hasType(Append.class));
    network.dropMessages(
        hasType(FastVote.class).or(hasType(VoteRequest.class).and(isFrom(TOKYO_1).negate())));
    List<Call> abandoned = Stream.generate(() -> submitOrder(TOKYO_1, SEAT)).limit(60).toList();
    abandoned.forEach(cluster::awaitCall);
    // The padding of three elections is longer than that of the new leader.
    pollUntil("three elections", () -> getEvents(ELECTION_WON).size() >= 3);
    network.isolateReplicas(TOKYO_1);
    network.releaseAllRules();
    controller.setReplicationQuorum(5);
    Request order = createOrder(SEAT + 1);
    awaitOk(cluster.submitRequest(SEOUL, order));
    int leader = cluster.findLeader();
    startRecordLoad(leader, ofMillis(200), 8000);
    awaitSnapshots(leader, 3);
    stopLoad();
    assertThat(cluster.getStatus(leader).snapshotIndex())
        .isLessThan(cluster.getStatus(TOKYO_1).lastIndex());
    return order;
  }

  private void awaitSnapshots(int replica, int count) {
    pollUntil(count + " snapshots", () -> countSnapshots(replica) >= count);
  }

  private long countSnapshots(int replica) {
    return Collections.frequency(getReporters(SNAPSHOT_SAVED), replica);
  }
}
