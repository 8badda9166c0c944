package io.sunlog.simulator.scenario;

import static io.sunlog.core.state.context.ProtocolEvent.ROUTE_CHANGED;
import static io.sunlog.simulator.scenario.Messages.hasType;
import static io.sunlog.simulator.scenario.Messages.isTo;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.model.log.AppliedEntry;
import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.message.Message.Append;
import io.sunlog.core.model.message.Message.Propose;
import io.sunlog.simulator.cluster.Call;
import io.sunlog.simulator.cluster.SimulatedNetwork.Rule;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ResendTest extends Scenario {
  private static final int RECORD_BYTES = 20;

  @BeforeEach
  void startDefaultCluster() {
    startCluster();
  }

  @Test
  void flappingRoutesDuplicateFewWrites() {
    for (int gateway = FRANKFURT_1; gateway < REPLICA_COUNT; gateway++) {
      startRecordLoad(gateway, ofMillis(40), RECORD_BYTES);
    }
    SplittableRandom random = new SplittableRandom(SEED);
    repeatAction(
        ofMillis(150),
        () -> {
          Rule stall =
              network.holdMessages(
                  isTo(random.nextInt(FRANKFURT_1, REPLICA_COUNT)).and(hasType(Append.class)));
          cluster.scheduleAction(ofMillis(random.nextInt(600, 1200)), stall::releaseMessages);
        });
    cluster.runFor(ofSeconds(8));

    assertLoadSucceeded(ofSeconds(5));
    healAndCheckHistory();
    assertThat(getEvents(ROUTE_CHANGED)).hasSizeGreaterThan(30);
    assertThat(countDuplicates()).isLessThan(loadCalls.size() / 4);
  }

  @Test
  void readAtProxyIsNotRepeatedWhenProxyingEnds() {
    network.cutLink(LONDON_1, TOKYO_1);
    pollUntil("london-1 to proxy", () -> cluster.getStatus(LONDON_1).proxy() == LONDON_2);
    Rule results = network.holdMessages(hasType(Message.ProxyResults.class));
    Call read = submitRead(LONDON_1, SEAT);
    var probes =
        recordMessages(hasType(Message.ReadProbe.class).and(sent -> sent.sender() == LONDON_1));

    network.healLink(LONDON_1, TOKYO_1);
    pollUntil("london-1 to stop proxying", () -> cluster.getStatus(LONDON_1).proxy() != LONDON_2);
    cluster.runFor(ofMillis(20));
    results.releaseMessages();

    awaitOk(read);
    cluster.runFor(ofMillis(300));
    assertThat(probes).isEmpty();
    healAndCheckHistory();
  }

  @Test
  void gatewayThatReceivesNoEntriesCopiesWriteOnce() {
    for (int peer : getReplicasExcept(TOKYO_1, LONDON_1)) {
      network.cutLink(LONDON_1, peer);
    }
    Rule stall = network.holdMessages(isTo(LONDON_1).and(hasType(Append.class)));

    Call order = submitOrder(LONDON_1, SEAT);
    cluster.runFor(ofSeconds(4));
    stall.releaseMessages();

    awaitOk(order);
    healAndCheckHistory();
    assertThat(countDuplicates()).isOne();
  }

  @Test
  void writesAtProxyAreNotRepeatedWhenProxyingEnds() {
    network.cutLink(LONDON_1, TOKYO_1);
    pollUntil("london-1 to proxy", () -> cluster.getStatus(LONDON_1).proxy() == LONDON_2);
    startRecordLoad(LONDON_1, ofMillis(10), RECORD_BYTES);
    cluster.runFor(ofSeconds(1));

    network.healAllLinks();
    pollUntil("london-1 to be ready", () -> cluster.getStatus(LONDON_1).ready());

    assertLoadSucceeded(ofMillis(300));
    healAndCheckHistory();
    assertThat(countDuplicates()).isZero();
  }

  @Test
  void writeLostWithTheLinkToTheLeaderMovesToProxyBeforeTheResendInterval() {
    network.cutLink(LONDON_1, TOKYO_1);

    assertThat(sellSeat(LONDON_1, SEAT).getLatency()).isLessThan(ofMillis(1250));
    healAndCheckHistory();
  }

  @Test
  void writeOfIsolatedGatewayLeavesAsSoonAsTheLeaderIsReachable() {
    network.isolateReplicas(LONDON_1);
    cluster.runFor(ofSeconds(1));
    Call order = submitOrder(LONDON_1, SEAT);
    cluster.runFor(ofMillis(50));

    network.healLink(LONDON_1, TOKYO_1);

    assertThat(awaitOk(order).getLatency()).isLessThan(ofMillis(700));
    healAndCheckHistory();
  }

  @Test
  void lostWriteIsRepeatedEarlyOnceLaterOneIsAnswered() {
    Rule loss = network.dropMessages(hasType(Propose.class));
    Call order = submitOrder(LONDON_1, SEAT);
    pollUntil("the proposal's loss", () -> loss.getMatchCount() == 1);
    loss.releaseMessages();

    sellSeat(LONDON_1, SEAT + 1);

    assertThat(awaitOk(order).getLatency()).isLessThan(ofMillis(1200));
    healAndCheckHistory();
  }

  @Test
  void proxyStopsProposingWriteThatHasTimedOutAtItsGateway() {
    Rule loss = network.dropMessages(hasType(Propose.class));
    Call order = submitOrder(LONDON_1, SEAT);
    cluster.runFor(ofSeconds(3));
    network.cutLink(LONDON_1, TOKYO_1);
    var proxiedBatches = recordMessages(hasType(Message.ProxyCommands.class));

    awaitOutcome(order);
    cluster.runFor(ofMillis(200));
    int proposalCount = loss.getMatchCount();
    cluster.runFor(ofSeconds(5));

    assertThat(proxiedBatches).isNotEmpty();
    assertThat(loss.getMatchCount()).isEqualTo(proposalCount);
    healAndCheckHistory();
  }

  @Test
  void lostWriteOfProxyIsRepeatedWhileOnlyProxiedWritesAreAnswered() {
    network.cutLink(LONDON_1, TOKYO_1);
    pollUntil("london-1 to proxy", () -> cluster.getStatus(LONDON_1).proxy() == LONDON_2);
    Rule loss = network.dropMessages(hasType(Propose.class));
    Call order = submitOrder(LONDON_2, SEAT);
    pollUntil("the proposal's loss", () -> loss.getMatchCount() == 1);
    loss.releaseMessages();

    startRecordLoad(LONDON_1, ofMillis(100), RECORD_BYTES);

    assertThat(awaitOk(order).getLatency()).isLessThan(ofSeconds(2));
    healAndCheckHistory();
  }

  private long countDuplicates() {
    return cluster.getAppliedEntries().stream()
        .filter(entry -> entry.disposition() == AppliedEntry.Disposition.DUPLICATE)
        .count();
  }
}
