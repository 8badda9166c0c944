package io.sunlog.simulator.scenario;

import static io.sunlog.core.model.log.Payload.OperatorChange.ANY_REVISION;
import static io.sunlog.core.state.context.ProtocolEvent.ELECTION_WON;
import static io.sunlog.core.state.context.ProtocolEvent.HANDOFF_COMPLETED;
import static io.sunlog.core.state.context.ProtocolEvent.HANDOFF_STARTED;
import static io.sunlog.core.state.context.ProtocolEvent.SNAPSHOT_INSTALLED;
import static io.sunlog.simulator.scenario.Messages.carriesEntry;
import static io.sunlog.simulator.scenario.Messages.hasType;
import static io.sunlog.simulator.scenario.Messages.isFrom;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.controller.AdaptiveController;
import io.sunlog.core.model.log.Payload;
import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.request.Outcome;
import io.sunlog.core.model.request.Request;
import io.sunlog.core.model.request.Request.AnnounceSale;
import io.sunlog.core.model.request.Request.AnonymousChange;
import io.sunlog.core.model.request.Request.CancelAnnouncements;
import io.sunlog.core.model.request.Request.ChangePolicy;
import io.sunlog.core.model.request.Request.ExecuteChange;
import io.sunlog.core.model.request.Request.MoveLeader;
import io.sunlog.core.model.request.Request.ReadPolicy;
import io.sunlog.core.model.support.ReplicaSets;
import io.sunlog.core.state.ReplicaStatus;
import io.sunlog.core.tuning.TuningPolicy.Setting;
import io.sunlog.simulator.cluster.Call;
import io.sunlog.simulator.cluster.SimulatedNetwork.Rule;
import io.sunlog.simulator.cluster.SimulatedReplica;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Operators' requests that are delayed, duplicated or resent. */
class OperatorRequestTest extends Scenario {

  @Test
  void delayedCopiesOfPinDoNotUndoLaterPin() {
    startCluster();
    Request pin = prepareChange(LONDON_1, createPin(5));
    Rule copies = holdChangesFrom(LONDON_1);
    assertThat(awaitOutcome(cluster.submitRequest(LONDON_1, pin)))
        .isInstanceOf(Outcome.Unknown.class);
    awaitOk(cluster.submitRequest(SEOUL, createPin(3)));

    copies.releaseMessages();

    assertThat(copies.getMatchCount()).isGreaterThan(1);
    assertPinEndsAt(3);
  }

  @Test
  void pinThatWaitedAtIsolatedGatewayDoesNotUndoLaterPin() {
    startCluster();
    Request pin = prepareChange(LONDON_1, createPin(5));
    network.isolateReplicas(LONDON_1);
    Call earlier = cluster.submitRequest(LONDON_1, pin);
    cluster.runFor(ofMillis(500));
    awaitOk(cluster.submitRequest(SEOUL, createPin(3)));

    network.healAllLinks();

    assertMismatch(earlier);
    assertPinEndsAt(3);
  }

  @Test
  void consecutivePinsThroughDistantGatewaysAllTakeEffect() {
    startCluster();

    for (int gateway : new int[] {TOKYO_1, FRANKFURT_1, TOKYO_2, LONDON_1}) {
      awaitOk(cluster.submitRequest(gateway, prepareChange(gateway, createPin(3 + gateway % 2))));
    }

    assertPinEndsAt(4);
  }

  @Test
  void concurrentCopiesHaveOneResult() {
    startCluster();
    Request pin = prepareChange(SEOUL, createPin(5));

    Call first = cluster.submitRequest(TOKYO_1, pin);
    Call second = cluster.submitRequest(TOKYO_2, pin);

    assertThat(awaitOk(second).getResponse()).isEqualTo(awaitOk(first).getResponse());
    assertPinEndsAt(5);
  }

  @Test
  void leaderThatInstalledSnapshotAnswersResendWithFirstOutcome() {
    builder.setLimits(SmallLimits.LIMITS);
    startCluster();
    Request pin = prepareChange(SEOUL, createPin(5));
    Call first = awaitOk(cluster.submitRequest(SEOUL, pin));
    awaitOk(cluster.submitRequest(SEOUL, createPin(3)));
    getReplica(LONDON_1).wipeDisk();
    startRecordLoad(TOKYO_1, ofMillis(20), 4096);
    cluster.runFor(ofSeconds(3));
    stopLoad();
    healCluster();
    moveLeader(LONDON_1);

    assertThat(awaitOk(cluster.submitRequest(VIRGINIA_1, pin)).getResponse())
        .isEqualTo(first.getResponse());

    assertThat(getReporters(SNAPSHOT_INSTALLED)).contains(LONDON_1);
    assertPinEndsAt(3);
  }

  @Test
  void leaderThatInstalledSnapshotRejectsAChangeWithAnOldRevision() {
    builder.setLimits(SmallLimits.LIMITS);
    startCluster();
    Request earlier = prepareChange(SEOUL, createPin(5));
    awaitOk(cluster.submitRequest(SEOUL, createPin(3)));
    getReplica(LONDON_1).wipeDisk();
    startRecordLoad(TOKYO_1, ofMillis(20), 4096);
    cluster.runFor(ofSeconds(3));
    stopLoad();
    healCluster();
    moveLeader(LONDON_1);

    assertMismatch(cluster.submitRequest(LONDON_1, earlier));
    assertThat(getReporters(SNAPSHOT_INSTALLED)).contains(LONDON_1);
    assertThat(cluster.getStatus(LONDON_1).policy().pinnedReplicationQuorum()).isEqualTo(3);
  }

  @Test
  void pinFromBeforeRestartOfAllReplicasDoesNotUndoLaterPin() {
    startCluster();
    cluster.runFor(ofSeconds(30));
    Request earlier = prepareChange(SEOUL, createPin(5));
    applyToReplicas(SimulatedReplica::restartProcess, getAllReplicas());
    cluster.awaitReady();
    awaitOk(cluster.submitRequest(SEOUL, createPin(3)));

    assertMismatch(cluster.submitRequest(SEOUL, earlier));

    assertPinEndsAt(3);
  }

  @Test
  void pinWhoseSessionWasEvictedDoesNotRunAgain() {
    builder.setLimits(SmallLimits.LIMITS);
    startCluster();
    Request pin = prepareUnconditionalChange(createPin(5));
    awaitOk(cluster.submitRequest(SEOUL, pin));
    for (int count = 0; count <= SmallLimits.LIMITS.maxSessionCount(); count++) {
      awaitOk(cluster.submitRequest(TOKYO_1, createPin(3)));
    }

    assertThat(awaitOutcome(cluster.submitRequest(SEOUL, pin)))
        .isEqualTo(new Outcome.SessionExpired());
    assertThat(cluster.getStatus(TOKYO_1).policy().pinnedReplicationQuorum()).isEqualTo(3);
    cluster.checkHistory();
  }

  @Test
  void sessionAloneKeepsAResendFromRunningAgain() {
    startCluster();
    Request pin = prepareUnconditionalChange(createPin(5));
    Call first = awaitOk(cluster.submitRequest(SEOUL, pin));
    awaitOk(cluster.submitRequest(SEOUL, createPin(3)));

    assertThat(awaitOk(cluster.submitRequest(LONDON_1, pin)).getResponse())
        .isEqualTo(first.getResponse());
    assertPinEndsAt(3);
  }

  @Test
  void gatewaysOwnResendsOfAnAnonymousPinRunOnce() {
    startCluster();
    Rule copies = holdChangesFrom(LONDON_1);
    Call pin = cluster.submitRequest(LONDON_1, createPin(5));
    cluster.runFor(ofMillis(2500));
    copies.releaseMessages();
    awaitOk(pin);
    awaitOk(cluster.submitRequest(SEOUL, createPin(3)));

    assertThat(copies.getMatchCount()).isGreaterThan(1);
    assertPinEndsAt(3);
  }

  @Test
  void anotherChangeUnderTheSameSequenceIsRefused() {
    startCluster();
    ExecuteChange pin = prepareChange(SEOUL, createPin(5));
    awaitOk(cluster.submitRequest(SEOUL, pin));
    Request other = cluster.createChange(createPin(4), pin.change().id().clientId(), ANY_REVISION);

    assertThat(awaitOutcome(cluster.submitRequest(SEOUL, other)))
        .isEqualTo(new Outcome.SequenceReused());
    assertPinEndsAt(5);
  }

  @Test
  void revisionThatTheLogHasNotReachedIsAMismatch() {
    startCluster();
    var change = prepareChange(SEOUL, createPin(5)).change();

    assertMismatch(
        cluster.submitRequest(
            SEOUL, new AnonymousChange(change.command(), change.expectedRevision() + 1)));
    assertPinEndsAt(0);
  }

  /** WRONG-7: the outcome depends on no estimate of a link's delay. */
  @ParameterizedTest
  @ValueSource(ints = {0, 60, 400, 1500})
  void changeOverAnAsymmetricLinkDoesNotUndoAnOverlappingOne(int delayMillis) {
    startCluster();
    Request earlier = prepareChange(FRANKFURT_1, createPin(5));
    Request later = prepareChange(TOKYO_1, createPin(4));
    network.delayOneWay(FRANKFURT_1, TOKYO_1, ofMillis(delayMillis));

    Call earlierCall = cluster.submitRequest(FRANKFURT_1, earlier);
    cluster.runFor(ofMillis(10));
    awaitOk(cluster.submitRequest(TOKYO_1, later));

    assertMismatch(earlierCall);
    assertPinEndsAt(4);
  }

  /** OTHER-58: no delay refuses a change that was begun after the acknowledgement of the other. */
  @ParameterizedTest
  @CsvSource({"900, 0", "0, 900", "900, 900"})
  void laterChangeRunsHoweverItsMessagesAreDelayed(int outboundMillis, int inboundMillis) {
    startCluster();
    delayLinks(SEOUL, outboundMillis, inboundMillis);
    awaitOk(cluster.submitRequest(TOKYO_1, prepareChange(TOKYO_1, createPin(5))));

    awaitOk(cluster.submitRequest(SEOUL, prepareChange(SEOUL, createPin(4))));

    assertPinEndsAt(4);
  }

  /** OTHER-62. */
  @ParameterizedTest
  @ValueSource(ints = {300, 600, 1000})
  void anonymousPinOverALongRoundTripIsAcknowledged(int delayMillis) {
    startCluster();
    delayLinks(SEOUL, delayMillis, delayMillis);
    cluster.runFor(ofSeconds(6));

    awaitOk(cluster.submitRequest(SEOUL, createPin(4)));

    assertPinEndsAt(4);
  }

  @Test
  void overlappingChangesOfDifferentSubjectsAllRun() {
    builder.synchronizeWallClocks();
    startCluster();
    List<Request> changes =
        Stream.of(
                createPin(4),
                new ChangePolicy(Setting.CONTROLLER_ENABLED, 0),
                new AnnounceSale(LONDON_1, 60_000),
                new AnnounceSale(LONDON_2, 120_000),
                new CancelAnnouncements(SEOUL),
                new MoveLeader(TOKYO_2))
            .<Request>map(change -> prepareChange(SEOUL, change))
            .toList();

    changes.stream()
        .map(change -> cluster.submitRequest(SEOUL, change))
        .toList()
        .forEach(this::awaitOk);

    assertPinEndsAt(4);
  }

  @Test
  void deposedLeaderDoesNotAnswerWithAnOldPolicy() {
    useShortLinks();
    startCluster();
    network.isolateReplicas(TOKYO_1);
    awaitOk(cluster.submitRequest(awaitElection(), createPin(4)));
    assertThat(cluster.getStatus(TOKYO_1).role()).isEqualTo(ReplicaStatus.Role.LEADER);

    Call read = cluster.submitRequest(TOKYO_1, new ReadPolicy());
    cluster.runFor(ofMillis(100));
    network.healAllLinks();

    assertThat(((Outcome.PolicyRead) awaitOutcome(read)).settings())
        .containsEntry(Setting.PINNED_REPLICATION_QUORUM, 4);
    healAndCheckHistory();
  }

  @Test
  void policyIsReadAlthoughTheFirstProbesAreLost() {
    startCluster();
    Rule probes = network.dropMessages(hasType(Message.ReadProbe.class));
    Call read = cluster.submitRequest(TOKYO_1, new ReadPolicy());
    cluster.runFor(ofMillis(200));
    assertThat(read.isDone()).isFalse();

    probes.releaseMessages();
    cluster.runFor(ofMillis(300));

    assertThat(read.getOutcome()).isInstanceOf(Outcome.PolicyRead.class);
  }

  @Test
  void nextLeaderPursuesALoggedMove() {
    startCluster();
    network.dropMessages(
        carriesEntry(
                entry -> !entry.hasCommands() && entry.decodePayload() instanceof Payload.Handoff)
            .and(isFrom(TOKYO_1)));
    awaitOk(cluster.submitRequest(TOKYO_1, new MoveLeader(LONDON_2)));

    getReplica(TOKYO_1).killProcess();

    pollUntil("london-2 to lead", () -> cluster.findLeader() == LONDON_2);
    assertThat(getReporters(ELECTION_WON)).doesNotContain(LONDON_2);
    healAndCheckHistory();
  }

  @ParameterizedTest
  @CsvSource({"4, true", "14, false"})
  void moveWhoseTargetFailsIsPursuedForTenSeconds(int outageSeconds, boolean expectedToLead) {
    startCluster();
    Call move = cluster.submitRequest(TOKYO_1, new MoveLeader(LONDON_2));
    getReplica(LONDON_2).killProcess();
    awaitOk(move);

    cluster.runFor(ofSeconds(outageSeconds));
    getReplica(LONDON_2).startProcess();
    cluster.runFor(ofSeconds(5));

    assertThat(cluster.findLeader() == LONDON_2).isEqualTo(expectedToLead);
    healAndCheckHistory();
  }

  @Test
  void completedMoveIsNotPursuedAgain() {
    startCluster();
    awaitMove(SEOUL, TOKYO_2);

    controller.setLeader(SEOUL);
    cluster.runFor(ofSeconds(5));

    assertThat(getReporters(HANDOFF_STARTED)).containsExactly(TOKYO_1, TOKYO_2);
  }

  @Test
  void exclusionEndsThePursuitOfAMove() {
    startCluster();
    Call move = cluster.submitRequest(TOKYO_1, new MoveLeader(LONDON_2));
    getReplica(LONDON_2).killProcess();
    awaitOk(move);
    awaitElection();

    awaitOk(
        cluster.submitRequest(
            SEOUL, new ChangePolicy(Setting.EXCLUDED_LEADERS, ReplicaSets.of(LONDON_2))));
    getReplica(LONDON_2).startProcess();
    cluster.runFor(ofSeconds(5));

    assertThat(getReporters(HANDOFF_COMPLETED)).doesNotContain(LONDON_2);
  }

  @Test
  void electionKeepsAllSettingsOfAChangeOrNone() {
    startCluster();
    var values =
        Map.of(Setting.CONTROLLER_ENABLED, 0, Setting.EXCLUDED_LEADERS, ReplicaSets.of(TOKYO_1));
    Request change = prepareChange(SEOUL, new ChangePolicy(values));
    long secondIndex = cluster.getStatus(TOKYO_1).lastIndex() + 2;
    network.dropMessages(
        isFrom(TOKYO_1).and(carriesEntry(entry -> entry.getIndex() >= secondIndex)));
    cluster.submitRequest(TOKYO_1, change);
    awaitStatus("all to apply the pause", status -> !status.policy().controllerEnabled());

    getReplica(TOKYO_1).killProcess();
    awaitElection();

    assertThat(cluster.getStatus(SEOUL).policy().excludesLeader(TOKYO_1)).isTrue();
    awaitOk(cluster.submitRequest(SEOUL, change));
    healAndCheckHistory();
  }

  @Test
  void resentMoveSucceedsWithoutSecondHandoff() {
    startCluster();
    Request move = prepareChange(SEOUL, new MoveLeader(LONDON_1));
    awaitOk(cluster.submitRequest(SEOUL, move));
    moveLeader(VIRGINIA_1);

    awaitOk(cluster.submitRequest(FRANKFURT_1, move));

    assertThat(cluster.findLeader()).isEqualTo(VIRGINIA_1);
    assertThat(getEvents(HANDOFF_STARTED)).hasSize(2);
    healAndCheckHistory();
  }

  @Test
  void delayedMoveDoesNotUndoMoveToPresentLeader() {
    startCluster();
    Request move = prepareChange(SEOUL, new MoveLeader(LONDON_1));
    moveLeader(TOKYO_1);

    assertMismatch(cluster.submitRequest(SEOUL, move));

    assertThat(getEvents(HANDOFF_STARTED)).isEmpty();
  }

  @Test
  void refusedMoveStaysRefused() {
    startCluster();
    Request move = prepareChange(SEOUL, new MoveLeader(LONDON_1));
    getReplica(LONDON_1).killProcess();
    cluster.runFor(ofSeconds(1));
    assertRefused(cluster.submitRequest(SEOUL, move), "london-1 is not connected");
    healCluster();
    cluster.runFor(ofSeconds(1));

    assertRefused(cluster.submitRequest(SEOUL, move), "london-1 is not connected");

    assertThat(getEvents(HANDOFF_STARTED)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void announcementAndCancellationKeepTheirOrder(boolean cancelsFirst) {
    builder.setControllerFactory(AdaptiveController::new).synchronizeWallClocks();
    startCluster();
    List<Request.Change> changes =
        List.of(new AnnounceSale(LONDON_1, 60_000), new CancelAnnouncements(LONDON_2));
    Request earlier = prepareChange(SEOUL, changes.get(cancelsFirst ? 1 : 0));
    Request otherRegion = prepareChange(SEOUL, new AnnounceSale(VIRGINIA_1, 60_000));
    awaitOk(cluster.submitRequest(SEOUL, changes.get(cancelsFirst ? 0 : 1)));

    assertMismatch(cluster.submitRequest(SEOUL, earlier));

    awaitOk(cluster.submitRequest(SEOUL, otherRegion));
    healAndCheckHistory();
  }

  @Test
  void policyWithOneInvalidSettingChangesNothing() {
    startCluster();

    assertRefused(
        cluster.submitRequest(
            SEOUL,
            new ChangePolicy(
                Map.of(Setting.CONTROLLER_ENABLED, 0, Setting.PINNED_REPLICATION_QUORUM, 9))),
        "replication_quorum");

    healAndCheckHistory();
    assertThat(cluster.getStatus(TOKYO_1).policy().controllerEnabled()).isTrue();
  }

  private Request prepareUnconditionalChange(Request.Change change) {
    return cluster.createChange(
        change, prepareChange(SEOUL, change).change().id().clientId(), ANY_REVISION);
  }

  private void assertMismatch(Call call) {
    assertThat(awaitOutcome(call)).isInstanceOf(Outcome.RevisionMismatch.class);
  }

  private void delayLinks(int replica, int outboundMillis, int inboundMillis) {
    for (int peer : getReplicasExcept(replica)) {
      network.delayOneWay(replica, peer, ofMillis(outboundMillis));
      network.delayOneWay(peer, replica, ofMillis(inboundMillis));
    }
  }

  private static ChangePolicy createPin(int replicationQuorum) {
    return new ChangePolicy(Setting.PINNED_REPLICATION_QUORUM, replicationQuorum);
  }

  private Rule holdChangesFrom(int gateway) {
    return network.holdMessages(
        isFrom(gateway)
            .and(
                hasType(
                    Message.ProxyRequest.class,
                    proxied -> proxied.request() instanceof ExecuteChange)));
  }

  private void assertPinEndsAt(int expectedQuorum) {
    cluster.runFor(ofSeconds(2));
    healAndCheckHistory();
    assertThat(cluster.getStatus(TOKYO_1).policy().pinnedReplicationQuorum())
        .isEqualTo(expectedQuorum);
  }
}
