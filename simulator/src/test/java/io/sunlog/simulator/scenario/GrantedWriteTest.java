package io.sunlog.simulator.scenario;

import static io.sunlog.api.v1.SeatState.SEAT_STATE_FREE;
import static io.sunlog.api.v1.SeatState.SEAT_STATE_SOLD;
import static io.sunlog.core.state.context.ProtocolEvent.ELECTION_WON;
import static io.sunlog.core.state.context.ProtocolEvent.GRANT_EXPIRED;
import static io.sunlog.core.state.context.ProtocolEvent.GRANT_RELEASED;
import static io.sunlog.core.state.context.ProtocolEvent.HANDOFF_COMPLETED;
import static io.sunlog.simulator.scenario.Messages.hasType;
import static io.sunlog.simulator.scenario.Messages.isFrom;
import static io.sunlog.simulator.scenario.Messages.isTo;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.sunlog.core.model.log.Grant;
import io.sunlog.core.model.message.Lane;
import io.sunlog.core.model.message.Message.Propose;
import io.sunlog.core.model.request.Request.ChangePolicy;
import io.sunlog.core.tuning.ReadStrategy;
import io.sunlog.core.tuning.TuningPolicy;
import io.sunlog.node.codec.MessageCodec;
import io.sunlog.simulator.cluster.Call;
import io.sunlog.simulator.cluster.Envelope;
import io.sunlog.simulator.cluster.InventoryRequests;
import io.sunlog.simulator.cluster.SimulatedNetwork.Rule;
import io.sunlog.simulator.cluster.SimulatedReplica;
import io.sunlog.simulator.invariant.RareState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a regional lease may cost the writes, and what it may not. */
class GrantedWriteTest extends GrantScenario {
  private static final Duration MAX_HOLDER_FAILURE_DELAY = ofMillis(2500);

  /** Three crossings of the longest link and a commit. A write that is sent again takes longer. */
  private static final Duration MAX_DETOUR_LATENCY = ofMillis(650);

  enum HolderFault {
    KILL(SimulatedReplica::killProcess),
    RESTART(SimulatedReplica::restartProcess),
    PAUSE(SimulatedReplica::pauseProcess),
    FREEZE(SimulatedReplica::freezeMachine);

    @SuppressWarnings("ImmutableEnumChecker") // The method references have no state.
    final Consumer<SimulatedReplica> action;

    HolderFault(Consumer<SimulatedReplica> action) {
      this.action = action;
    }
  }

  @ParameterizedTest
  @EnumSource
  void failedHolderDelaysOnlyWritesToItsOwnEvents(HolderFault fault) {
    startClusterWithGrant();
    awaitOk(submitWrite(TOKYO_1, InventoryRequests.createEvent("other", 1000)));
    List<Call> otherWrites = new ArrayList<>();
    repeatAction(
        ofMillis(20),
        () ->
            otherWrites.add(
                submitWrite(
                    TOKYO_2, InventoryRequests.createHold("other", "ann", otherWrites.size(), 1))));
    startLoad(getReplicasExcept(HOLDER));
    cluster.runFor(ofSeconds(1));

    fault.action.accept(getReplica(HOLDER));
    cluster.runFor(ofSeconds(4));

    assertLoadSucceeded(MAX_HOLDER_FAILURE_DELAY);
    // A restarted holder releases the grant of its earlier start.
    assertThat(getEvents(fault == HolderFault.RESTART ? GRANT_RELEASED : GRANT_EXPIRED)).hasSize(1);
    assertThat(otherWrites)
        .allSatisfy(write -> assertThat(awaitOk(write).getLatency()).isLessThan(ofMillis(40)));
    healAndCheckHistory();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 300, 600, 900, 1200, 1500})
  void handoffAfterHolderIsKilledKeepsTheDelayWithinItsLimit(int handoffDelayMillis) {
    startClusterWithGrant();
    startLoad(getReplicasExcept(HOLDER));
    cluster.runFor(ofSeconds(1));

    getReplica(HOLDER).killProcess();
    cluster.runFor(ofMillis(handoffDelayMillis));
    controller.setLeader(VIRGINIA_1);
    cluster.runFor(ofSeconds(4));

    assertThat(getReporters(HANDOFF_COMPLETED)).containsExactly(VIRGINIA_1);
    assertLoadSucceeded(MAX_HOLDER_FAILURE_DELAY);
    healAndCheckHistory();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void frequentHandoffsDoNotPostponeRevocationForever(boolean killsHolder) {
    startClusterWithGrant();
    repeatAction(
        ofMillis(300),
        () -> controller.setLeader(cluster.findLeader() == TOKYO_1 ? TOKYO_2 : TOKYO_1));
    cluster.runFor(ofSeconds(1));

    if (killsHolder) {
      getReplica(HOLDER).killProcess();
    } else {
      network.dropMessages(isTo(HOLDER).and(envelope -> envelope.message().getLane() == Lane.DATA));
    }

    assertWritesResume(TOKYO_1, VIRGINIA_1);
    assertThat(getEvents(HANDOFF_COMPLETED)).hasSizeGreaterThan(2);
    assertThat(getEvents(ELECTION_WON)).isEmpty();
    healAndCheckHistory();
  }

  @Test
  void saleContinuesThroughGrantsHandoffsAndRevocations() {
    startCluster();
    startLoad(getAllReplicas());
    startLoad(TOKYO_1, HOLDER);

    for (int leader : new int[] {VIRGINIA_1, HOLDER, TOKYO_1}) {
      grantEvent(HOLDER);
      moveLeader(leader);
      cluster.runFor(ofMillis(500));
      controller.revokeGrants();
      cluster.awaitEvent(GRANT_RELEASED);
    }
    cluster.runFor(ofSeconds(1));

    assertLoadSucceeded(MAX_DETOUR_LATENCY);
    assertThat(getCount(RareState.GRANT_KEPT_OVER_HANDOFF)).isEqualTo(3);
    assertThat(getAppliedIntentNumbers()).hasSizeGreaterThan(100);
    healAndCheckHistory();
  }

  @Test
  void writeFromHoldersRegionTakesNoDetour() {
    startCluster();
    Duration ungrantedLatency = sellSeat(NEIGHBOR, OTHER_SEAT).getLatency();
    grantEvent(HOLDER);

    assertThat(sellSeat(NEIGHBOR, SEAT).getLatency()).isLessThan(ungrantedLatency.plusMillis(15));
    assertThat(getAppliedIntentNumbers()).containsExactly(1L);
    healAndCheckHistory();
  }

  @Test
  void writesInFlightWhenGrantIsAppendedTakeNoDetour() {
    startCluster();
    startLoad(HOLDER);
    cluster.runFor(ofSeconds(1));

    grantEvent(HOLDER);

    assertLoadSucceeded(ofMillis(300));
    assertThat(getCount(RareState.COMMAND_UNDER_INACTIVE_GRANT)).isPositive();
    assertThat(getAppliedIntentNumbers()).isNotEmpty();
    healAndCheckHistory();
  }

  @Test
  void lostIntentIsSentAgainAlthoughItsGatewayIsDead() {
    startClusterWithGrant();
    Rule intents = network.dropMessages(isFrom(HOLDER).and(hasType(Propose.class)));
    submitOrder(LONDON_2, SEAT);
    pollUntil("the intent", () -> intents.getMatchCount() > 0);
    getReplica(LONDON_2).killProcess();
    intents.releaseMessages();
    cluster.runFor(ofSeconds(2));

    Call read = submitRead(HOLDER, SEAT);

    assertThat(awaitSeatState(read)).isEqualTo(SEAT_STATE_SOLD);
    assertThat(getStrategy(read)).isEqualTo(ReadStrategy.REGIONAL);
    healAndCheckHistory();
  }

  @Test
  void holdExpiresAlthoughItsHolderIsDead() {
    startClusterWithGrant();
    awaitOk(submitWrite(TOKYO_1, InventoryRequests.createHold(EVENT_ID, "ann", SEAT, 1)));
    cluster.runFor(ofMillis(800));

    getReplica(HOLDER).killProcess();
    cluster.runFor(MAX_HOLDER_FAILURE_DELAY);

    assertThat(readSeat(TOKYO_1, SEAT)).isEqualTo(SEAT_STATE_FREE);
    healAndCheckHistory();
  }

  @Test
  void pinOfTheReadStrategyRevokesGrants() {
    startClusterWithGrant();

    awaitOk(
        cluster.submitRequest(
            TOKYO_1,
            new ChangePolicy(
                TuningPolicy.Setting.PINNED_READ_STRATEGY,
                TuningPolicy.encodeReadStrategy(ReadStrategy.LEADER))));
    cluster.runFor(ofMillis(500));

    assertThat(getEvents(GRANT_RELEASED)).hasSize(1);
    assertThat(sellSeat(TOKYO_1, SEAT).getLatency()).isLessThan(ofMillis(40));
    assertNoRegionalRead();
    healAndCheckHistory();
  }

  @Test
  void trafficStaysFlatWithHundredThousandGrantedScopes() {
    startClusterWithGrant();
    Traffic withOneScope = measureTraffic();

    for (long first = 1; first <= 100_000; first += Grant.MAX_SCOPE_COUNT) {
      controller.requestGrant(
          LONDON_1, LongStream.range(first, first + Grant.MAX_SCOPE_COUNT).toArray());
    }
    cluster.runFor(ofSeconds(2));
    Traffic withManyScopes = measureTraffic();

    List<Grant.Summary> grants = cluster.getStatus(HOLDER).grants();
    assertThat(grants.stream().mapToInt(Grant.Summary::scopeCount).sum()).isGreaterThan(100_000);
    assertThat(withManyScopes.entryCount()).isEqualTo(withOneScope.entryCount());
    assertThat(withManyScopes.messageCount())
        .isCloseTo(withOneScope.messageCount(), withinPercentage(10));
    // Only the leader's 80 heartbeat replies a second grow, by one index for each grant.
    long renewalBytes = 2L * 80 * grants.size() * Long.BYTES;
    assertThat(withManyScopes.byteCount() - renewalBytes)
        .isLessThan(withOneScope.byteCount() * 11 / 10);
    assertThat(getStrategy(awaitOk(submitRead(HOLDER, SEAT)))).isEqualTo(ReadStrategy.REGIONAL);
    healAndCheckHistory();
  }

  private record Traffic(int entryCount, int messageCount, long byteCount) {}

  /** Measures 2 s of load in the holder's region. */
  private Traffic measureTraffic() {
    int earlierEntryCount = cluster.getAppliedEntries().size();
    List<Envelope> envelopes = recordMessages(_ -> true);
    loadCalls.clear();
    startLoad(HOLDER, NEIGHBOR);
    cluster.runFor(ofMillis(1995));
    network.releaseAllRules();
    assertLoadSucceeded(ofMillis(300));
    MessageCodec codec = new MessageCodec(REPLICA_COUNT);
    ByteBuf buffer = Unpooled.buffer();
    envelopes.forEach(envelope -> codec.encodeMessage(envelope.message(), buffer));
    return new Traffic(
        cluster.getAppliedEntries().size() - earlierEntryCount,
        envelopes.size(),
        buffer.readableBytes());
  }
}
