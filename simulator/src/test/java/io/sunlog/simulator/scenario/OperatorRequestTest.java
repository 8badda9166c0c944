package io.sunlog.simulator.scenario;

import static io.sunlog.core.context.ProtocolEvent.HANDOFF_STARTED;
import static io.sunlog.core.context.ProtocolEvent.SNAPSHOT_INSTALLED;
import static io.sunlog.simulator.scenario.Messages.hasType;
import static io.sunlog.simulator.scenario.Messages.isFrom;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.message.Message;
import io.sunlog.core.request.Outcome;
import io.sunlog.core.request.Request;
import io.sunlog.core.request.Request.AnnounceSale;
import io.sunlog.core.request.Request.CancelAnnouncements;
import io.sunlog.core.request.Request.ChangePolicy;
import io.sunlog.core.request.Request.ExecuteChange;
import io.sunlog.core.request.Request.MoveLeader;
import io.sunlog.core.tuning.TuningPolicy.Setting;
import io.sunlog.simulator.cluster.Call;
import io.sunlog.simulator.cluster.SimulatedNetwork.Rule;
import io.sunlog.simulator.cluster.SimulatedReplica;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Operators' requests that are delayed, duplicated or resent. */
class OperatorRequestTest extends Scenario {
  private static final Outcome SUPERSEDED = new Outcome.Unknown(Outcome.Reason.SUPERSEDED);

  @Test
  void delayedCopiesOfPinDoNotUndoLaterPin() {
    startCluster();
    Rule copies = holdChangesFrom(LONDON_1);
    assertThat(awaitOutcome(cluster.submitRequest(LONDON_1, createPin(5))))
        .isInstanceOf(Outcome.Unknown.class);
    awaitOk(cluster.submitRequest(SEOUL, createPin(3)));

    copies.releaseMessages();

    assertThat(copies.getMatchCount()).isGreaterThan(1);
    assertPinEndsAt(3);
  }

  @Test
  void pinThatWaitedAtIsolatedGatewayDoesNotUndoLaterPin() {
    startCluster();
    network.isolateReplicas(LONDON_1);
    Call earlier = cluster.submitRequest(LONDON_1, createPin(5));
    cluster.runFor(ofMillis(500));
    awaitOk(cluster.submitRequest(SEOUL, createPin(3)));

    network.healAllLinks();

    assertThat(awaitOutcome(earlier)).isEqualTo(SUPERSEDED);
    assertPinEndsAt(3);
  }

  @Test
  void consecutivePinsThroughDistantGatewaysAllTakeEffect() {
    startCluster();

    for (int gateway : new int[] {TOKYO_1, FRANKFURT_1, TOKYO_2, LONDON_1}) {
      awaitOk(cluster.submitRequest(gateway, createPin(3 + gateway % 2)));
    }

    assertPinEndsAt(4);
  }

  @Test
  void concurrentCopiesAppendOneEntry() {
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
  void ticketFromBeforeRestartOfAllReplicasIsSuperseded() {
    startCluster();
    cluster.runFor(ofSeconds(30));
    Request earlier = prepareChange(SEOUL, createPin(5));
    applyToReplicas(SimulatedReplica::restartProcess, getAllReplicas());
    cluster.awaitReady();
    awaitOk(cluster.submitRequest(SEOUL, createPin(3)));

    assertThat(awaitOutcome(cluster.submitRequest(SEOUL, earlier))).isEqualTo(SUPERSEDED);

    assertPinEndsAt(3);
  }

  @Test
  void pinWhoseRecordWasEvictedDoesNotRunAgain() {
    startCluster();
    Request pin = prepareChange(SEOUL, createPin(5));
    awaitOk(cluster.submitRequest(SEOUL, pin));
    awaitOk(cluster.submitRequest(SEOUL, createPin(3)));
    for (int count = 0; count < 256; count++) {
      awaitOk(cluster.submitRequest(TOKYO_1, new ChangePolicy(Setting.CONTROLLER_ENABLED, 1)));
    }

    assertThat(awaitOutcome(cluster.submitRequest(SEOUL, pin))).isEqualTo(SUPERSEDED);

    assertPinEndsAt(3);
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

    assertThat(awaitOutcome(cluster.submitRequest(SEOUL, move))).isEqualTo(SUPERSEDED);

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

    assertRefused(cluster.submitRequest(SEOUL, move), "had no effect");

    assertThat(getEvents(HANDOFF_STARTED)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void announcementAndCancellationKeepTheirOrder(boolean cancelsFirst) {
    builder.setControllerFactory(io.sunlog.controller.AdaptiveController::new);
    startCluster();
    List<Request.Change> changes =
        List.of(new AnnounceSale(LONDON_1, 60_000), new CancelAnnouncements(LONDON_2));
    Request earlier = prepareChange(SEOUL, changes.get(cancelsFirst ? 1 : 0));
    Request otherRegion = prepareChange(SEOUL, new AnnounceSale(VIRGINIA_1, 60_000));
    awaitOk(cluster.submitRequest(SEOUL, changes.get(cancelsFirst ? 0 : 1)));

    assertThat(awaitOutcome(cluster.submitRequest(SEOUL, earlier))).isEqualTo(SUPERSEDED);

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
