package io.sunlog.simulator.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.request.Outcome;
import io.sunlog.core.request.Request;
import io.sunlog.core.support.Timeouts;
import io.sunlog.core.tuning.TuningPolicy.Setting;
import io.sunlog.simulator.cluster.Call;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Two changes that are over 250 ms apart keep their order, although one has a slow path. */
class DelayedChangeTest extends Scenario {
  private static final int EARLIER_QUORUM = 4;
  private static final int LATER_QUORUM = 3;

  /** How a caller submits a change. */
  enum Method {
    PLAIN,
    ONE_PREPARE,
    /** Repeats a slow first step once, as the Java client and the command line do. */
    REPEATED_PREPARE
  }

  /**
   * The one-way delays in milliseconds from and to the caller, and from and to the gateway's peers.
   */
  record Delays(int request, int reply, int outbound, int inbound) {}

  private final class Caller {
    final int gateway;
    final Delays delays;
    final Method method;
    final int secondStepDelayMillis;
    long startNanos;
    @Nullable Outcome outcome;

    Caller(int gateway, Delays delays, Method method, int secondStepDelayMillis) {
      this.gateway = gateway;
      this.delays = delays;
      this.method = method;
      this.secondStepDelayMillis = secondStepDelayMillis;
    }

    void pinQuorum(int quorum) {
      startNanos = cluster.getNowNanos();
      Request.Change change = new Request.ChangePolicy(Setting.PINNED_REPLICATION_QUORUM, quorum);
      if (method == Method.PLAIN) {
        sendRequest(change, 0, result -> outcome = result);
      } else {
        requestTicket(change, method == Method.REPEATED_PREPARE);
      }
    }

    void requestTicket(Request.Change change, boolean mayRepeat) {
      sendRequest(
          new Request.PrepareChange(change),
          0,
          result -> {
            long waitMillis = (cluster.getNowNanos() - startNanos) / Timeouts.MILLISECOND;
            if (!(result instanceof Outcome.TicketIssued issued)) {
              outcome = result;
            } else if (mayRepeat && waitMillis > 100) {
              requestTicket(change, false);
            } else {
              sendRequest(
                  issued.createRequest(change, waitMillis),
                  secondStepDelayMillis,
                  last -> outcome = last);
            }
          });
    }

    void sendRequest(Request request, int extraDelayMillis, Consumer<Outcome> callback) {
      cluster.scheduleAction(
          ofMillis(extraDelayMillis).plusMillis(delays.request()),
          () -> {
            Call call = cluster.submitRequest(gateway, request);
            call.setCallback(
                () ->
                    cluster.scheduleAction(
                        ofMillis(delays.reply()), () -> callback.accept(call.getOutcome())));
          });
    }
  }

  /** Omits plain requests that take over 250 ms to reach a replica, which no rule can order. */
  static List<Arguments> listCases() {
    List<Arguments> cases = new ArrayList<>();
    for (int millis : new int[] {200, 450, 800}) {
      for (Delays delays :
          List.of(
              new Delays(millis, 0, 0, 0),
              new Delays(0, millis, 0, 0),
              new Delays(millis, millis, 0, 0),
              new Delays(0, 0, millis, 0),
              new Delays(0, 0, 0, millis),
              new Delays(0, 0, millis, millis))) {
        for (Method method : Method.values()) {
          if (method == Method.PLAIN && delays.request() > 250) {
            continue;
          }
          for (int offsetMillis : new int[] {-650, -300, 300, 650}) {
            cases.add(Arguments.of(delays, method, offsetMillis, 0));
            cases.add(Arguments.of(delays, method, offsetMillis, 8000));
          }
        }
      }
    }
    return cases;
  }

  /** The slow change is submitted {@code offsetMillis} after the other. */
  @ParameterizedTest
  @MethodSource("listCases")
  void laterChangeStaysInForce(
      Delays delays, Method method, int offsetMillis, int otherSecondStepDelayMillis) {
    startCluster();
    for (int peer : getReplicasExcept(SEOUL)) {
      network.delayOneWay(SEOUL, peer, ofMillis(delays.outbound()));
      network.delayOneWay(peer, SEOUL, ofMillis(delays.inbound()));
    }
    cluster.runFor(ofSeconds(6));
    Caller slow = new Caller(SEOUL, delays, method, 0);
    Caller other =
        new Caller(TOKYO_1, new Delays(0, 0, 0, 0), Method.ONE_PREPARE, otherSecondStepDelayMillis);
    Caller earlier = offsetMillis < 0 ? slow : other;
    Caller later = offsetMillis < 0 ? other : slow;

    earlier.pinQuorum(EARLIER_QUORUM);
    cluster.runFor(ofMillis(Math.abs(offsetMillis)));
    later.pinQuorum(LATER_QUORUM);
    pollUntil("both outcomes", () -> earlier.outcome != null && later.outcome != null);

    int quorum = cluster.getStatus(TOKYO_1).policy().pinnedReplicationQuorum();
    if (later.outcome instanceof Outcome.Refused) {
      // Only a delayed reply, or a second step that arrives late, makes the order ambiguous.
      int ambiguousMillis =
          offsetMillis > 0
              ? delays.reply() + delays.inbound() - Math.min(delays.inbound(), 250)
              : Math.min(otherSecondStepDelayMillis, delays.request() + delays.outbound());
      assertThat(Math.abs(offsetMillis)).isLessThan(ambiguousMillis);
      assertThat(quorum).isEqualTo(EARLIER_QUORUM);
    } else {
      assertThat(later.outcome).isNotEqualTo(new Outcome.Unknown(Outcome.Reason.SUPERSEDED));
      assertThat(quorum).isEqualTo(LATER_QUORUM);
    }
  }

  /** The replicas receive the same requests at the same times as in the next test. */
  @Test
  @ExpectedToFail(value = "OTHER-58", withExceptions = AssertionError.class)
  void laterChangeRunsAlthoughItsTicketIsDelayed() {
    startCluster();
    new Caller(TOKYO_1, new Delays(0, 0, 0, 0), Method.PLAIN, 0).pinQuorum(4);
    cluster.runFor(ofMillis(400));

    new Caller(TOKYO_1, new Delays(0, 800, 0, 0), Method.ONE_PREPARE, 0).pinQuorum(3);
    cluster.runFor(ofSeconds(5));

    assertThat(cluster.getStatus(TOKYO_1).policy().pinnedReplicationQuorum()).isEqualTo(3);
  }

  @Test
  void earlierChangeWhoseTwoStepsAreDelayedDoesNotRun() {
    startCluster();
    new Caller(TOKYO_1, new Delays(800, 0, 0, 0), Method.ONE_PREPARE, 0).pinQuorum(3);
    cluster.runFor(ofMillis(400));

    new Caller(TOKYO_1, new Delays(0, 0, 0, 0), Method.PLAIN, 0).pinQuorum(4);
    cluster.runFor(ofSeconds(5));

    assertThat(cluster.getStatus(TOKYO_1).policy().pinnedReplicationQuorum()).isEqualTo(4);
  }

  @ParameterizedTest
  @ValueSource(ints = {700, 720, 730, 740, 750, 800, 950})
  void plainPinOverALongRoundTripIsAcknowledged(int delayMillis) {
    startCluster();
    for (int peer : getReplicasExcept(SEOUL)) {
      network.delayOneWay(SEOUL, peer, ofMillis(delayMillis));
      network.delayOneWay(peer, SEOUL, ofMillis(delayMillis));
    }
    cluster.runFor(ofSeconds(6));

    Call pin =
        cluster.submitRequest(
            SEOUL, new Request.ChangePolicy(Setting.PINNED_REPLICATION_QUORUM, 4));

    assertThat(awaitOutcome(pin)).isInstanceOf(Outcome.Completed.class);
  }

  @Test
  @ExpectedToFail(value = "OTHER-62", withExceptions = AssertionError.class)
  void plainPinOverARoundTripOfTwoSecondsIsAcknowledged() {
    plainPinOverALongRoundTripIsAcknowledged(1000);
  }

  @ParameterizedTest
  @ValueSource(ints = {120, 200, 450})
  void changeAfterTheAcknowledgementOfAnUncertainOneRuns(int replyDelayMillis) {
    startCluster();
    network.delayOneWay(TOKYO_1, SEOUL, ofMillis(420));
    cluster.runFor(ofSeconds(2));
    Request.Change announcement = new Request.AnnounceSale(VIRGINIA_1, 600_000);
    var issued =
        (Outcome.TicketIssued)
            awaitOutcome(cluster.submitRequest(TOKYO_1, new Request.PrepareChange(announcement)));
    cluster.runFor(ofMillis(replyDelayMillis));
    awaitOk(
        cluster.submitRequest(
            TOKYO_1,
            issued.createRequest(announcement, (long) issued.ageMillis() + replyDelayMillis)));

    awaitOk(cluster.submitRequest(SEOUL, new Request.CancelAnnouncements(VIRGINIA_1)));
  }
}
