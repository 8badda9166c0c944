package io.sunlog.simulator.scenario;

import static io.sunlog.simulator.scenario.Messages.hasType;
import static java.time.Duration.ofHours;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.host.ReplicaStatus;
import io.sunlog.core.message.Message;
import io.sunlog.core.request.Outcome;
import io.sunlog.core.request.Request;
import io.sunlog.core.support.Timeouts;
import io.sunlog.core.tuning.TuningPolicy.Setting;
import io.sunlog.simulator.cluster.Call;
import io.sunlog.simulator.cluster.SimulatedNetwork.Rule;
import io.sunlog.simulator.cluster.SimulatedReplica;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Of two conflicting operators' changes, the one that was submitted later stays in force. */
class ChangeOrderTest extends Scenario {
  private static final Outcome SUPERSEDED = new Outcome.Unknown(Outcome.Reason.SUPERSEDED);
  private static final Request.Change EARLIER =
      new Request.ChangePolicy(Setting.PINNED_REPLICATION_QUORUM, 4);
  private static final Request.Change LATER =
      new Request.ChangePolicy(Setting.PINNED_REPLICATION_QUORUM, 3);

  // Unlike a pin, these wait for no round of file reads, so only the deferral delays their answers.
  private static final Request.Change ANNOUNCEMENT = new Request.AnnounceSale(VIRGINIA_1, 600_000);
  private static final Request.Change CANCELLATION = new Request.CancelAnnouncements(VIRGINIA_1);

  @Test
  void changeInTransitDoesNotUndoLaterOne() {
    startCluster();
    Call earlier = cluster.submitRequest(FRANKFURT_1, EARLIER);
    cluster.runFor(ofMillis(30));

    awaitOk(cluster.submitRequest(TOKYO_1, LATER));

    assertThat(awaitOutcome(earlier)).isEqualTo(SUPERSEDED);
  }

  @ParameterizedTest(name = "clocks stop: {0}")
  @ValueSource(booleans = {false, true})
  void changeDuringLeadersPauseIsLaterThanThoseBefore(boolean stopsClocks) {
    startCluster();
    cluster.runFor(ofSeconds(2));
    applyToReplicas(SimulatedReplica::killProcess, LONDON_1, LONDON_2);
    awaitOk(cluster.submitRequest(FRANKFURT_1, EARLIER));
    Request prepared = prepareChange(FRANKFURT_1, EARLIER);
    applyToReplicas(
        stopsClocks ? SimulatedReplica::freezeMachine : SimulatedReplica::pauseProcess, TOKYO_1);
    cluster.scheduleAction(ofMillis(1700), getReplica(TOKYO_1)::resumeProcess);

    awaitOk(cluster.submitRequest(FRANKFURT_1, LATER));

    assertThat(awaitOutcome(cluster.submitRequest(FRANKFURT_1, prepared))).isEqualTo(SUPERSEDED);
  }

  @Test
  void changeThatIsDelayedOnItsWayDoesNotUndoLaterOne() {
    startCluster();
    Rule requests = network.holdMessages(hasType(Message.ProxyRequest.class));
    Call earlier = cluster.submitRequest(FRANKFURT_1, EARLIER);
    cluster.runFor(ofMillis(30));
    awaitOk(cluster.submitRequest(TOKYO_1, LATER));

    requests.releaseMessages();

    assertThat(awaitOutcome(earlier)).isEqualTo(SUPERSEDED);
  }

  @Test
  void changeWhoseAttemptsAreAllDelayedDoesNotUndoLaterOne() {
    startCluster();
    cluster.runFor(ofSeconds(5));
    delayEachMessage(Message.ProxyRequest.class);
    Call earlier = cluster.submitRequest(FRANKFURT_1, EARLIER);
    cluster.runFor(ofMillis(30));

    awaitOk(cluster.submitRequest(TOKYO_1, LATER));

    assertThat(awaitOutcome(earlier)).isEqualTo(SUPERSEDED);
  }

  @Test
  void changeWhoseRepliesAreAllDelayedIsNotSuperseded() {
    startCluster();
    cluster.runFor(ofSeconds(5));
    delayEachMessage(Message.ProxyReply.class);
    cluster.submitRequest(TOKYO_1, EARLIER);
    cluster.runFor(ofMillis(30));

    awaitOk(cluster.submitRequest(FRANKFURT_1, LATER));
  }

  @Test
  void changeThatIsDelayedTooBrieflyForAnotherAttemptDoesNotUndoLaterOne() {
    startCluster();
    cluster.runFor(ofSeconds(5));
    network.delayOneWay(FRANKFURT_1, TOKYO_1, ofMillis(35));
    Call earlier = cluster.submitRequest(FRANKFURT_1, EARLIER);
    cluster.runFor(ofMillis(15));

    awaitOk(cluster.submitRequest(TOKYO_1, LATER));

    assertThat(awaitOutcome(earlier)).isEqualTo(SUPERSEDED);
  }

  @Test
  void changeWhoseTicketIsQueuedDoesNotUndoLaterOne() {
    startCluster();
    List<Request> cancellations =
        Stream.generate(() -> prepareChange(TOKYO_1, new Request.CancelAnnouncements(SEOUL)))
            .limit(120)
            .map(Request.class::cast)
            .toList();
    cluster.runFor(ofSeconds(1));
    Call earlier = cluster.submitRequest(FRANKFURT_1, EARLIER);
    cluster.runFor(ofMillis(60));
    Call later = cluster.submitRequest(TOKYO_1, LATER);

    // The interval is below the commit latency, so the leader's queue grows.
    for (Request cancellation : cancellations) {
      cluster.submitRequest(TOKYO_1, cancellation);
      cluster.runFor(ofMillis(15));
    }

    awaitOk(later);
    assertThat(awaitOutcome(earlier)).isEqualTo(SUPERSEDED);
  }

  /** A caller's wait does not tell whether its request or the reply was delayed. */
  @Test
  void changeWhoseTicketReachesItsCallerLateIsNotSuperseded() {
    startCluster();
    awaitOk(cluster.submitRequest(TOKYO_1, EARLIER));
    Outcome.TicketIssued issued = awaitTicket(TOKYO_1, LATER);
    cluster.runFor(ofSeconds(2));

    Call later = cluster.submitRequest(TOKYO_1, issued.createRequest(LATER, 2000));

    assertThat(awaitOutcome(later)).isNotEqualTo(SUPERSEDED);
  }

  /** The replicas get the same requests as if the ticket had reached a later caller late. */
  @Test
  void changeWhoseTwoStepsAreDelayedIsRefusedAndDoesNotUndoLaterOne() {
    startCluster();
    awaitOk(cluster.submitRequest(TOKYO_1, LATER));
    Request earlier = awaitTicket(TOKYO_1, EARLIER).createRequest(EARLIER, 2000);
    cluster.runFor(ofSeconds(2));

    for (int gateway : new int[] {SEOUL, TOKYO_1}) {
      assertThat(awaitOutcome(cluster.submitRequest(gateway, earlier)))
          .isInstanceOf(Outcome.Refused.class);
    }

    assertThat(cluster.getStatus(TOKYO_1).policy().pinnedReplicationQuorum()).isEqualTo(3);
  }

  @Test
  void supersededChangeStaysSupersededAsItsTicketAges() {
    startCluster();
    awaitOk(cluster.submitRequest(TOKYO_1, LATER));
    cluster.runFor(ofSeconds(1));
    Request earlier = awaitTicket(TOKYO_1, EARLIER).createRequest(EARLIER, 2000);
    assertThat(awaitOutcome(cluster.submitRequest(TOKYO_1, earlier))).isEqualTo(SUPERSEDED);

    cluster.runFor(ofSeconds(3));
    assertThat(awaitOutcome(cluster.submitRequest(TOKYO_1, earlier))).isEqualTo(SUPERSEDED);

    getReplica(TOKYO_1).killProcess();
    awaitElection();
    assertThat(awaitOutcome(cluster.submitRequest(SEOUL, earlier))).isEqualTo(SUPERSEDED);
  }

  @Test
  void copyOfAmbiguousChangeGetsTheFirstRefusalReason() {
    startCluster();
    awaitOk(cluster.submitRequest(TOKYO_1, LATER));
    Request earlier = awaitTicket(TOKYO_1, EARLIER).createRequest(EARLIER, 2000);
    cluster.runFor(ofSeconds(2));
    Outcome firstOutcome = awaitOutcome(cluster.submitRequest(TOKYO_1, earlier));
    awaitOk(cluster.submitRequest(TOKYO_1, LATER));

    assertThat(awaitOutcome(cluster.submitRequest(SEOUL, earlier)))
        .isInstanceOf(Outcome.Refused.class)
        .isEqualTo(firstOutcome);
  }

  @Test
  void changeIsNotSupersededByEarlierOneWithTicketOfLaterTerm() {
    startCluster();
    long submitNanos = cluster.getNowNanos();
    cluster.runFor(ofSeconds(2));
    Request later = prepareChange(SEOUL, LATER);
    getReplica(TOKYO_1).killProcess();
    awaitElection();
    Outcome.TicketIssued issued = awaitTicket(SEOUL, EARLIER);
    long waitMillis = (cluster.getNowNanos() - submitNanos) / Timeouts.MILLISECOND;
    awaitOk(cluster.submitRequest(SEOUL, issued.createRequest(EARLIER, waitMillis)));

    assertThat(awaitOutcome(cluster.submitRequest(SEOUL, later)))
        .isInstanceOf(Outcome.Refused.class);
  }

  /** No replica can tell in which direction a round trip was delayed. */
  @Test
  @ExpectedToFail(value = "WRONG-7", withExceptions = AssertionError.class)
  void changesCloserThanTheLinksAsymmetryKeepTheirOrder() {
    startCluster();
    network.delayOneWay(FRANKFURT_1, TOKYO_1, ofMillis(60));
    cluster.runFor(ofSeconds(2));
    Call earlier = cluster.submitRequest(FRANKFURT_1, EARLIER);
    cluster.runFor(ofMillis(10));

    awaitOk(cluster.submitRequest(TOKYO_1, LATER));

    assertThat(awaitOutcome(earlier)).isEqualTo(SUPERSEDED);
  }

  @Test
  void ticketOfEarlierTermIsSupersededAlthoughAllClocksWereSetBack() {
    builder.synchronizeWallClocks();
    startCluster();
    cluster.runFor(ofSeconds(30));
    Request earlier = prepareChange(SEOUL, EARLIER);
    applyToReplicas(SimulatedReplica::killProcess, getAllReplicas());
    applyToReplicas(replica -> replica.stepClocks(ofHours(-1), Duration.ZERO), getAllReplicas());
    healCluster();
    awaitOk(cluster.submitRequest(SEOUL, LATER));

    assertThat(awaitOutcome(cluster.submitRequest(SEOUL, earlier))).isEqualTo(SUPERSEDED);
  }

  @Test
  void changeWhoseTicketIsDelayedOnItsReturnIsNotSuperseded() {
    startCluster();
    awaitOk(cluster.submitRequest(TOKYO_1, EARLIER));
    Rule replies = network.holdMessages(hasType(Message.ProxyReply.class));
    cluster.scheduleAction(ofSeconds(2), replies::releaseMessages);

    awaitOk(cluster.submitRequest(FRANKFURT_1, LATER));
  }

  @Test
  void changeOverAsymmetricLinkIsNotSuperseded() {
    startCluster();
    network.delayOneWay(TOKYO_1, SEOUL, ofMillis(420));
    cluster.runFor(ofSeconds(2));
    awaitOk(cluster.submitRequest(TOKYO_1, EARLIER));

    awaitOk(cluster.submitRequest(SEOUL, LATER));
  }

  @Test
  void cancellationOverAsymmetricLinkIsNotSuperseded() {
    startCluster();
    network.delayOneWay(TOKYO_1, SEOUL, ofMillis(420));
    cluster.runFor(ofSeconds(2));
    awaitOk(cluster.submitRequest(TOKYO_1, ANNOUNCEMENT));

    awaitOk(cluster.submitRequest(SEOUL, CANCELLATION));
  }

  /** The leader defers by the old round trip, and the gateway subtracts half of the new one. */
  @Test
  void sequentialChangeIsNotSupersededWhenOneWayDelayBegins() {
    useShortLinks();
    startCluster();
    cluster.runFor(ofSeconds(5));
    network.delayOneWay(TOKYO_1, SEOUL, ofMillis(300));
    awaitOk(cluster.submitRequest(TOKYO_1, ANNOUNCEMENT));

    assertThat(awaitOutcome(cluster.submitRequest(SEOUL, CANCELLATION))).isNotEqualTo(SUPERSEDED);
  }

  /** The stopped clock makes the reply's delay look like one of the request. */
  @Test
  void changeWhoseTicketIsDelayedAfterItsGatewaysClockStoppedIsNotSuperseded() {
    startCluster();
    getReplica(SEOUL).freezeMachine();
    cluster.runFor(ofMillis(400));
    getReplica(SEOUL).resumeProcess();
    awaitOk(cluster.submitRequest(TOKYO_1, ANNOUNCEMENT));
    Rule replies = network.holdMessages(hasType(Message.ProxyReply.class));
    cluster.scheduleAction(ofMillis(800), replies::releaseMessages);

    assertThat(awaitOutcome(cluster.submitRequest(SEOUL, CANCELLATION)))
        .isInstanceOf(Outcome.Completed.class);
  }

  /** The delayed heartbeats lower the gateway's cluster time, which thus cannot date a ticket. */
  @Test
  void changeThatIsQueuedIsNotSupersededAlthoughItsGatewaysTimeIsLow() {
    startCluster();
    for (int sender : getReplicasExcept(LONDON_1)) {
      network.delayOneWay(sender, LONDON_1, ofMillis(800));
    }
    cluster.runFor(ofSeconds(10));
    Iterator<Request.ExecuteChange> cancellations =
        Stream.generate(() -> prepareChange(TOKYO_1, new Request.CancelAnnouncements(SEOUL)))
            .limit(200)
            .toList()
            .iterator();
    awaitOk(cluster.submitRequest(TOKYO_1, ANNOUNCEMENT));
    // A queue of constant length delays each attempt at a ticket.
    for (int count = 0; count < 14; count++) {
      submitSequentially(cancellations);
    }

    Request later = prepareChange(LONDON_1, CANCELLATION);

    assertThat(awaitOutcome(cluster.submitRequest(TOKYO_1, later)))
        .isInstanceOf(Outcome.Completed.class);
  }

  @Test
  void changeAtDeposedLeaderIsNotSupersededByAcknowledgedOne() {
    useShortLinks();
    startCluster();
    network.isolateReplicas(TOKYO_1);
    awaitOk(cluster.submitRequest(awaitElection(), EARLIER));
    assertThat(cluster.getStatus(TOKYO_1).role()).isEqualTo(ReplicaStatus.Role.LEADER);
    Call later = cluster.submitRequest(TOKYO_1, LATER);
    cluster.runFor(ofMillis(100));

    network.healAllLinks();

    assertThat(awaitOutcome(later)).isInstanceOf(Outcome.Completed.class);
  }

  @Test
  void ticketIsIssuedAlthoughItsFirstProbesAreLost() {
    startCluster();
    Rule probes = network.dropMessages(hasType(Message.ReadProbe.class));
    Call change = cluster.submitRequest(TOKYO_1, new Request.PrepareChange(LATER));
    cluster.runFor(ofMillis(200));
    assertThat(change.isDone()).isFalse();

    probes.releaseMessages();
    cluster.runFor(ofMillis(300));

    assertThat(change.getOutcome()).isInstanceOf(Outcome.TicketIssued.class);
  }

  @Test
  void changeOfDistantCallerIsNotSuperseded() {
    startCluster();
    awaitOk(cluster.submitRequest(TOKYO_1, EARLIER));
    Outcome.TicketIssued issued = awaitTicket(TOKYO_1, LATER);
    cluster.runFor(ofMillis(120));

    awaitOk(cluster.submitRequest(TOKYO_1, issued.createRequest(LATER, 120)));
  }

  @ParameterizedTest(name = "submitted first: {0}")
  @ValueSource(booleans = {false, true})
  void changeThatWaitedThroughRestartOfAllKeepsItsOrder(boolean submittedFirst) {
    builder.synchronizeWallClocks();
    startCluster();
    long startNanos = cluster.getNowNanos();
    cluster.runFor(ofSeconds(1));
    awaitOk(cluster.submitRequest(SEOUL, submittedFirst ? LATER : EARLIER));
    long submitNanos = submittedFirst ? startNanos : cluster.getNowNanos();
    applyToReplicas(SimulatedReplica::killProcess, getAllReplicas());
    cluster.runFor(ofSeconds(15));
    healCluster();

    Request.Change change = submittedFirst ? EARLIER : LATER;
    Outcome.TicketIssued issued = awaitTicket(SEOUL, change);
    long waitMillis = (cluster.getNowNanos() - submitNanos) / Timeouts.MILLISECOND;
    Outcome outcome =
        awaitOutcome(cluster.submitRequest(SEOUL, issued.createRequest(change, waitMillis)));

    assertThat(outcome)
        .matches(submittedFirst ? SUPERSEDED::equals : Outcome.Completed.class::isInstance);
  }

  @Test
  void changeWithTicketOfLaterTermDoesNotUndoEvictedOne() {
    startCluster();
    long submitNanos = cluster.getNowNanos();
    cluster.runFor(ofSeconds(1));
    awaitOk(cluster.submitRequest(TOKYO_1, LATER));
    for (int count = 0; count < 256; count++) {
      awaitOk(cluster.submitRequest(TOKYO_1, new Request.CancelAnnouncements(SEOUL)));
    }
    getReplica(TOKYO_1).killProcess();
    awaitElection();

    Outcome.TicketIssued issued = awaitTicket(SEOUL, EARLIER);
    long waitMillis = (cluster.getNowNanos() - submitNanos) / Timeouts.MILLISECOND;
    Request earlier = issued.createRequest(EARLIER, waitMillis);

    assertThat(awaitOutcome(cluster.submitRequest(SEOUL, earlier))).isEqualTo(SUPERSEDED);
  }

  /** Releases the messages of {@code type} at intervals that exceed the longest round trip. */
  private void delayEachMessage(Class<? extends Message> type) {
    Rule rule = network.holdMessages(hasType(type));
    cluster.scheduleAction(
        ofMillis(330),
        () -> {
          rule.releaseMessages();
          cluster.scheduleAction(ofMillis(1), () -> delayEachMessage(type));
        });
  }

  /** Submits each of {@code requests} to the leader when the previous one has its outcome. */
  private void submitSequentially(Iterator<Request.ExecuteChange> requests) {
    if (requests.hasNext()) {
      cluster
          .submitRequest(TOKYO_1, requests.next())
          .setCallback(
              () -> cluster.scheduleAction(Duration.ZERO, () -> submitSequentially(requests)));
    }
  }

  private Outcome.TicketIssued awaitTicket(int gateway, Request.Change change) {
    return (Outcome.TicketIssued)
        awaitOutcome(cluster.submitRequest(gateway, new Request.PrepareChange(change)));
  }
}
