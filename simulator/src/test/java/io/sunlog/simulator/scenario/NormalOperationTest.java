package io.sunlog.simulator.scenario;

import static io.sunlog.api.v1.SeatState.SEAT_STATE_FREE;
import static io.sunlog.api.v1.SeatState.SEAT_STATE_HELD;
import static io.sunlog.api.v1.SeatState.SEAT_STATE_SOLD;
import static io.sunlog.core.state.context.ProtocolEvent.ELECTION_STARTED;
import static io.sunlog.core.state.context.ProtocolEvent.HANDOFF_COMPLETED;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.api.v1.Request;
import io.sunlog.core.model.log.AppliedEntry;
import io.sunlog.core.model.log.LogEntry;
import io.sunlog.core.model.log.Payload;
import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.model.request.Outcome;
import io.sunlog.core.tuning.ReadStrategy;
import io.sunlog.simulator.cluster.Call;
import io.sunlog.simulator.cluster.InventoryRequests;
import io.sunlog.simulator.invariant.RareState;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class NormalOperationTest extends Scenario {
  @ParameterizedTest(name = "w={0}, round trip {1} ms")
  @CsvSource({"3, 32", "5, 148", "7, 210"})
  void writeAtLeaderTakesOneRoundTripToItsQuorum(int replicationQuorum, int roundTripMillis) {
    startCluster();
    changeReplicationQuorum(replicationQuorum);

    Duration latency = sellSeat(TOKYO_1, SEAT).getLatency();

    // Jitter adds up to 4% and the fsync up to 2 ms.
    assertThat(latency)
        .isBetween(ofMillis(roundTripMillis), ofMillis(roundTripMillis * 104L / 100 + 3));
    healAndCheckHistory();
  }

  @Test
  void writeCommitsWhileOnlyThreeReplicasHoldIt() {
    startCluster();
    long lastIndex = cluster.getStatus(TOKYO_1).lastIndex();

    sellSeat(TOKYO_1, SEAT);

    assertThat(Arrays.stream(getAllReplicas()))
        .filteredOn(replica -> cluster.getStatus(replica).lastIndex() > lastIndex)
        .containsExactly(TOKYO_1, TOKYO_2, SEOUL);
    healAndCheckHistory();
  }

  @Test
  void quorumChangeUnderLoadTakesTwoStepsWithWritesBetweenThem() {
    startCluster();
    startLoad(getAllReplicas());
    cluster.runFor(ofSeconds(1));

    changeReplicationQuorum(7);
    changeReplicationQuorum(3);

    List<LogEntry> steps =
        cluster.getAppliedEntries().stream()
            .map(AppliedEntry::entry)
            .filter(entry -> entry.decodePayload() instanceof Payload.Configuration)
            .toList();
    assertThat(steps)
        .map(entry -> ((Payload.Configuration) entry.decodePayload()).quorums())
        .map(quorums -> "w" + quorums.replicationQuorum() + " r" + quorums.readQuorum())
        .containsExactly("w7 r7", "w7 r3", "w7 r7", "w3 r7");
    assertThat(steps.get(1).getIndex()).isGreaterThan(steps.get(0).getIndex() + 1);
    assertThat(steps.get(3).getIndex()).isGreaterThan(steps.get(2).getIndex() + 1);
    // Frankfurt's round trip to the leader, and the leader's to its seventh replica.
    assertLoadSucceeded(ofMillis(225 + 210 + 25));
    assertThat(getEvents(ELECTION_STARTED)).isEmpty();
    healAndCheckHistory();
  }

  @Test
  void handoffUnderLoadNeedsNoElectionAndNoResend() {
    startCluster();
    long term = cluster.getStatus(TOKYO_1).term();
    startLoad(getAllReplicas());

    moveLeader(FRANKFURT_1);
    cluster.runFor(ofSeconds(1));

    // At worst a request goes to Tokyo, follows the handoff entry, and is answered in Seoul.
    assertLoadSucceeded(ofMillis(400));
    assertThat(getReporters(HANDOFF_COMPLETED)).containsExactly(FRANKFURT_1);
    assertThat(cluster.getStatus(FRANKFURT_1).term()).isEqualTo(term);
    assertThat(getEvents(ELECTION_STARTED)).isEmpty();
    assertThat(getCount(RareState.DUPLICATE_SUPPRESSED)).isZero();
    healAndCheckHistory();
  }

  @ParameterizedTest(name = "{0} read, round trip {1} ms")
  @CsvSource({"LEADER, 225", "QUORUM, 20"})
  void readInFrankfurtTakesOneRoundTripOfItsStrategy(ReadStrategy strategy, int roundTripMillis) {
    pinReadStrategy(strategy);
    startCluster();
    changeReplicationQuorum(7);
    sellSeat(FRANKFURT_1, SEAT);

    Call read = submitRead(FRANKFURT_1, SEAT);

    assertThat(awaitSeatState(read)).isEqualTo(SEAT_STATE_SOLD);
    assertThat(((Outcome.Answered) read.getOutcome()).strategy()).isEqualTo(strategy);
    assertThat(read.getLatency())
        .isBetween(ofMillis(roundTripMillis), ofMillis(roundTripMillis * 104L / 100 + 1));
    healAndCheckHistory();
  }

  @Test
  void gatewayCutFromLeaderProxiesToItsNearestPeer() {
    startCluster();

    network.cutLink(TOKYO_1, FRANKFURT_1);
    sellSeat(FRANKFURT_1, SEAT);

    assertThat(cluster.getStatus(FRANKFURT_1).proxy()).isEqualTo(FRANKFURT_2);
    assertThat(readSeat(FRANKFURT_1, SEAT)).isEqualTo(SEAT_STATE_SOLD);
    network.healAllLinks();
    awaitStatus("proxying to end", status -> status.proxy() == Membership.NO_REPLICA);
    assertThat(getEvents(ELECTION_STARTED)).isEmpty();
    healAndCheckHistory();
  }

  @Test
  void retryAtAnotherGatewayGetsTheFirstResult() {
    startCluster();
    Request order = createOrder(SEAT);
    Call firstAttempt = cluster.submitRequest(LONDON_1, order);
    cluster.runFor(ofMillis(150));
    long firstIndex = cluster.getStatus(TOKYO_1).commitIndex();
    getReplica(LONDON_1).killProcess();

    Call retry = awaitOk(cluster.submitRequest(LONDON_2, order));

    assertThat(firstAttempt.isDone()).isFalse();
    assertThat(retry.getResponse().getIndex()).isEqualTo(firstIndex);
    healAndCheckHistory();
    assertThat(getCount(RareState.DUPLICATE_SUPPRESSED)).isEqualTo(1);
  }

  @ParameterizedTest(name = "by election: {0}")
  @ValueSource(booleans = {false, true})
  void holdExpiresAfterLeaderChangeButNeverEarly(boolean byElection) {
    startCluster();
    long holdStartNanos = cluster.getNowNanos();
    awaitOk(submitWrite(TOKYO_1, InventoryRequests.createHold(EVENT_ID, "ann", SEAT, 8)));

    if (byElection) {
      getReplica(TOKYO_1).losePower();
      awaitElection();
    } else {
      moveLeader(LONDON_1);
    }

    assertThat(readSeat(LONDON_1, SEAT)).isEqualTo(SEAT_STATE_HELD);
    cluster.awaitCondition("the expiry", () -> getCount(RareState.HOLD_EXPIRED) > 0);
    assertThat(Duration.ofNanos(cluster.getNowNanos() - holdStartNanos))
        .isBetween(ofSeconds(8), ofSeconds(9));
    assertThat(readSeat(LONDON_1, SEAT)).isEqualTo(SEAT_STATE_FREE);
    healAndCheckHistory();
  }
}
