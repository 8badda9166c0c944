package io.sunlog.simulator.scenario;

import static io.sunlog.core.state.context.ProtocolEvent.ROUTE_CHANGED;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.request.Outcome;
import io.sunlog.core.model.request.Request;
import io.sunlog.core.model.support.ReplicaSets;
import io.sunlog.core.tuning.TuningPolicy.Setting;
import io.sunlog.simulator.cluster.SimulatedReplica;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A follower that withholds its vote must be usable as a proxy. */
class ProxyFallbackTest extends LivenessScenario {
  private static final int[] EUROPE = {FRANKFURT_1, FRANKFURT_2, LONDON_1, LONDON_2};

  @Test
  void replicasThatWereSlowServeAsTheOnlyProxies() {
    startCluster();
    for (int intervalSeconds : new int[] {1, 9, 14}) {
      cluster.runFor(ofSeconds(intervalSeconds));
      delayLinks(1400, VIRGINIA_1, getReplicasExcept(VIRGINIA_1, VIRGINIA_2));
      delayLinks(1400, VIRGINIA_2, getReplicasExcept(VIRGINIA_1, VIRGINIA_2));
      cluster.runFor(ofSeconds(4));
      network.healAllLinks();
    }
    cluster.runFor(ofSeconds(2));

    for (int replica : new int[] {TOKYO_1, TOKYO_2}) {
      cutLinks(replica, EUROPE);
      cutLinks(replica, SEOUL);
    }

    assertWritesResume(getReplicasExcept(TOKYO_1, TOKYO_2));
    healAndCheckHistory();
  }

  @Test
  void gatewayLeavesAProxyWhoseUplinkIsTooSlow() {
    startCluster();
    network.cutLink(TOKYO_1, VIRGINIA_2);
    pollUntil("virginia-2 to proxy", () -> cluster.getStatus(VIRGINIA_2).proxy() == VIRGINIA_1);
    // Without a possible successor, the leader cannot react to the proxy's backlog.
    applyToReplicas(SimulatedReplica::killProcess, LONDON_1, LONDON_2);

    network.limitUplink(VIRGINIA_1, 2 * MEGABIT);
    startRecordLoad(VIRGINIA_1, ofMillis(20), 10_000);

    assertThat(measureLongestWriteGap(ofSeconds(25), VIRGINIA_2)).isLessThan(MAX_WRITE_GAP);
    assertThat(cluster.getStatus(VIRGINIA_2).proxy()).isNotEqualTo(VIRGINIA_1);
  }

  /** The seed decides whether the gateway or the proxy detects each timeout first. */
  @ParameterizedTest
  @ValueSource(longs = {0, 1, 2, 3, 4, 5})
  void gatewayLeavesAProxyThatReportsTimeouts(long seed) {
    builder.setSeed(seed);
    startWithProxyThatCannotPropose();
    pollUntil("virginia-2 to proxy", () -> cluster.getStatus(VIRGINIA_2).proxy() == VIRGINIA_1);
    cluster.runFor(ofSeconds(1));

    assertOnlyTheFirstWriteTimesOut();
  }

  @Test
  void timeoutOfAWriteFromBeforeTheChoiceOfTheProxyCounts() {
    startWithProxyThatCannotPropose();

    assertOnlyTheFirstWriteTimesOut();
  }

  @Test
  void gatewayLeavesAProxyThatRefusesEveryBatch() {
    startWithRefusingProxies(ReplicaSets.of(VIRGINIA_1));

    assertThat(measureLongestWriteGap(ofSeconds(20), VIRGINIA_2)).isLessThan(ofSeconds(4));
  }

  @Test
  void gatewayLeavesAProxyThatAnswersOnlyReads() {
    startWithRefusingProxies(ReplicaSets.EMPTY);
    network.rewriteMessagesFrom(
        ReplicaSets.of(VIRGINIA_1),
        message ->
            message instanceof Message.ProxyResults reply
                    && reply.results().stream()
                        .anyMatch(result -> result.outcome() instanceof Outcome.Written)
                ? refuseResults(message)
                : message);
    var _ = pollSeat(VIRGINIA_2);

    assertThat(measureLongestWriteGap(ofSeconds(20), VIRGINIA_2)).isLessThan(MAX_WRITE_GAP);
  }

  @Test
  void gatewayDoesNotReturnToAFailedProxyWhileAnotherIsUntried() {
    startWithProxyThatCannotPropose();
    assertOnlyTheFirstWriteTimesOut();
    int secondProxy = cluster.getStatus(VIRGINIA_2).proxy();
    network.dropMessages(
        envelope ->
            envelope.sender() == secondProxy && envelope.message() instanceof Message.Propose);

    assertThat(awaitOutcome(submitOrder(VIRGINIA_2, SEAT + 2))).isInstanceOf(Outcome.Unknown.class);
    cluster.runFor(ofMillis(100));
    assertThat(awaitOutcome(submitOrder(VIRGINIA_2, SEAT + 3))).isInstanceOf(Outcome.Written.class);
  }

  @Test
  void gatewayRetriesFailedProxiesAtMostOncePerTimeoutIfAllRefuse() {
    startWithRefusingProxies(ReplicaSets.ofAll(REPLICA_COUNT));
    int changeCount = getEvents(ROUTE_CHANGED).size();
    measureLongestWriteGap(ofSeconds(60), VIRGINIA_2);
    assertThat(getEvents(ROUTE_CHANGED)).hasSizeLessThanOrEqualTo(changeCount + 12);

    setRefusingProxies(ReplicaSets.of(cluster.getStatus(VIRGINIA_2).proxy()));

    assertThat(measureLongestWriteGap(ofSeconds(20), VIRGINIA_2)).isLessThan(MAX_WRITE_GAP);
  }

  @Test
  void gatewayKeepsAProxyThatAnswersSomeBatches() {
    startWithRefusingProxies(ReplicaSets.EMPTY);

    for (int cycle = 0; cycle < 8; cycle++) {
      setRefusingProxies(ReplicaSets.ofAll(REPLICA_COUNT));
      measureLongestWriteGap(ofSeconds(2), VIRGINIA_2);
      setRefusingProxies(ReplicaSets.EMPTY);
      measureLongestWriteGap(ofMillis(400), VIRGINIA_2);

      assertThat(cluster.getStatus(VIRGINIA_2).proxy()).isEqualTo(VIRGINIA_1);
    }
  }

  @Test
  void gatewayKeepsARefusingProxyWhileAnEarlierWriteWaitsForTheLeader() {
    startWithRefusingProxies(ReplicaSets.of(VIRGINIA_1));
    var proposals = network.holdMessages(envelope -> envelope.message() instanceof Message.Propose);
    var order = submitOrder(VIRGINIA_2, SEAT);
    var reads = pollSeat(VIRGINIA_2);
    cluster.runFor(ofSeconds(4));

    assertThat(reads).isNotEmpty().noneMatch(read -> read.isOk());
    assertThat(cluster.getStatus(VIRGINIA_2).proxy()).isEqualTo(VIRGINIA_1);
    setRefusingProxies(ReplicaSets.EMPTY);
    proposals.releaseMessages();
    awaitOk(order);
  }

  private void startWithRefusingProxies(int proxies) {
    startCluster();
    setRefusingProxies(proxies);
    network.cutLink(TOKYO_1, VIRGINIA_2);
    pollUntil("virginia-2 to proxy", () -> cluster.getStatus(VIRGINIA_2).proxy() == VIRGINIA_1);
  }

  /** Replaces the results that the set {@code proxies} returns with {@code overloaded}. */
  private void setRefusingProxies(int proxies) {
    network.rewriteMessagesFrom(proxies, ProxyFallbackTest::refuseResults);
  }

  private static Message refuseResults(Message message) {
    if (!(message instanceof Message.ProxyResults reply)) {
      return message;
    }
    Outcome refusal = new Outcome.Unknown(Outcome.Reason.OVERLOADED);
    return new Message.ProxyResults(
        reply.requesterBootId(),
        reply.batchId(),
        reply.results().stream()
            .map(result -> new Message.ProxyResults.Result(result.position(), refusal))
            .toList());
  }

  private void startWithProxyThatCannotPropose() {
    startCluster();
    network.dropMessages(
        envelope ->
            envelope.sender() == VIRGINIA_1 && envelope.message() instanceof Message.Propose);
    network.cutLink(TOKYO_1, VIRGINIA_2);
  }

  private void assertOnlyTheFirstWriteTimesOut() {
    assertThat(awaitOutcome(submitOrder(VIRGINIA_2, SEAT))).isInstanceOf(Outcome.Unknown.class);
    assertThat(awaitOutcome(submitOrder(VIRGINIA_2, SEAT + 1))).isInstanceOf(Outcome.Written.class);
  }

  @Test
  void followersWithSlowLinksToTheLeaderServeAsTheOnlyProxies() {
    startWithOnlyLastResortProxies();

    assertThat(measureLongestWriteGap(ofSeconds(20), getReplicasExcept(SEOUL, TOKYO_1)))
        .isLessThan(ofSeconds(4));
    healAndCheckHistory();
  }

  @Test
  void lastResortProxyIssuesClientIds() {
    startWithOnlyLastResortProxies();
    cluster.runFor(ofSeconds(12));

    Outcome outcome = awaitOutcome(cluster.submitRequest(LONDON_1, new Request.IssueClientId()));

    assertThat(outcome).isInstanceOf(Outcome.ClientIdIssued.class);
    session = cluster.awaitSession(LONDON_1);
    sellSeat(LONDON_1, SEAT);
    healAndCheckHistory();
  }

  @Test
  void lastResortProxyForwardsOperatorRequests() {
    startWithOnlyLastResortProxies();
    cluster.runFor(ofSeconds(12));

    awaitOk(
        cluster.submitRequest(LONDON_1, new Request.ChangePolicy(Setting.CONTROLLER_ENABLED, 0)));

    assertThat(cluster.getStatus(SEOUL).policy().controllerEnabled()).isFalse();
    healAndCheckHistory();
  }

  @Test
  void lastResortProxyServesCatchUp() {
    startWithOnlyLastResortProxies();
    cluster.runFor(ofSeconds(12));

    long index = sellSeat(LONDON_1, SEAT).getResponse().getIndex();
    cluster.runFor(ofSeconds(3));

    for (int replica : EUROPE) {
      assertThat(getReplica(replica).getFeedCoverage().stored().containsIndex(index))
          .as("the feed of replica %d contains index %d", replica, index)
          .isTrue();
    }
    healAndCheckHistory();
  }

  private void startWithOnlyLastResortProxies() {
    startCluster();
    moveLeader(SEOUL);

    cutLinks(SEOUL, EUROPE);
    cutLinks(TOKYO_1, EUROPE);
    for (int extraMillis = 100; extraMillis <= 700; extraMillis += 100) {
      delayLinks(extraMillis, SEOUL, TOKYO_2, VIRGINIA_1, VIRGINIA_2);
      cluster.runFor(ofMillis(100));
    }
  }
}
