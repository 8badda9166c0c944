package io.sunlog.simulator.scenario;

import static io.sunlog.api.v1.SeatState.SEAT_STATE_SOLD;
import static io.sunlog.core.state.context.ProtocolEvent.ELECTION_WON;
import static io.sunlog.core.state.context.ProtocolEvent.HANDOFF_COMPLETED;
import static io.sunlog.core.state.context.ProtocolEvent.HANDOFF_INTERRUPTED;
import static io.sunlog.core.state.context.ProtocolEvent.HANDOFF_STARTED;
import static io.sunlog.core.state.context.ProtocolEvent.ROUTE_CHANGED;
import static io.sunlog.simulator.scenario.Messages.carriesEntry;
import static io.sunlog.simulator.scenario.Messages.crossesBoundaryOf;
import static io.sunlog.simulator.scenario.Messages.hasType;
import static io.sunlog.simulator.scenario.Messages.isFrom;
import static io.sunlog.simulator.scenario.Messages.isTo;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.function.Predicate.not;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.model.message.Message.Append;
import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.model.request.Request.MoveLeader;
import io.sunlog.simulator.cluster.Call;
import io.sunlog.simulator.cluster.InventoryRequests;
import io.sunlog.simulator.cluster.SimulatedNetwork.Rule;
import io.sunlog.simulator.invariant.RareState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HandoffTest extends Scenario {
  /** The margin of 12 ms covers one paced batch, the interval between writes, and jitter. */
  @ParameterizedTest
  @CsvSource({
    VIRGINIA_1 + "," + VIRGINIA_2 + ", 0",
    TOKYO_2 + "," + TOKYO_1 + ", 0",
    TOKYO_2 + "," + FRANKFURT_1 + ", 0",
    LONDON_1 + "," + TOKYO_1 + ", 12",
    FRANKFURT_1 + "," + VIRGINIA_1 + ", 56",
  })
  void writeGapAtTargetIsTheRiseInCommitTime(int leader, int target, int riseMillis) {
    startCluster();
    moveLeader(leader);
    List<Long> completionTimes = new ArrayList<>();
    repeatAction(
        ofMillis(1),
        () ->
            submitWrite(target, InventoryRequests.appendRecord(8))
                .setCallback(() -> completionTimes.add(cluster.getNowNanos())));
    cluster.runFor(ofSeconds(1));

    moveLeader(target);
    cluster.runFor(ofMillis(500));

    long longestGapNanos =
        IntStream.range(1, completionTimes.size())
            .mapToLong(index -> completionTimes.get(index) - completionTimes.get(index - 1))
            .max()
            .orElseThrow();
    assertThat(Duration.ofNanos(longestGapNanos)).isLessThan(ofMillis(riseMillis + 12L));
    healAndCheckHistory();
  }

  @Test
  void handoffDeliveredAfterElectionHasNoEffect() {
    startCluster();
    Rule handoff = network.holdMessages(isFrom(TOKYO_1).and(isTo(LONDON_1)));
    cluster.submitRequest(TOKYO_1, new MoveLeader(LONDON_1));
    cluster.awaitEvent(HANDOFF_INTERRUPTED);

    network.dropMessages(crossesBoundaryOf(TOKYO_1).and(not(isTo(LONDON_1))));
    handoff.releaseMessages();
    assertWritesResume(VIRGINIA_1);
    sellSeat(VIRGINIA_1, SEAT);
    Call read = submitRead(TOKYO_1, SEAT);
    cluster.runFor(ofSeconds(1));

    assertThat(getEvents(HANDOFF_STARTED)).isNotEmpty();
    assertThat(getCount(RareState.HANDOFF_RACED_BY_ELECTION)).isPositive();
    assertThat(read.isOk()).isFalse();
    healAndCheckHistory();
  }

  @Test
  void handoffToTargetThatPausesEndsInElection() {
    startCluster();
    startLoad(getReplicasExcept(LONDON_1));

    Call move = cluster.submitRequest(TOKYO_1, new MoveLeader(LONDON_1));
    getReplica(LONDON_1).pauseProcess();

    assertWritesResume(getReplicasExcept(LONDON_1));
    assertThat(getEvents(HANDOFF_STARTED)).hasSize(1);
    assertThat(getEvents(ELECTION_WON)).hasSize(1);
    awaitOk(move);
    healAndCheckHistory();
  }

  @Test
  void handoffToDeadTargetIsRefusedWithoutPause() {
    startCluster();
    startLoad(TOKYO_1);
    getReplica(LONDON_1).killProcess();
    cluster.runFor(ofSeconds(1));

    Call move = cluster.submitRequest(SEOUL, new MoveLeader(LONDON_1));

    assertRefused(move, "london-1 is not connected");
    assertLoadSucceeded(ofMillis(50));
    healAndCheckHistory();
  }

  @Test
  void handoffToLaggingTargetIsRefusedWithoutPause() {
    startCluster();
    startLoad(TOKYO_1);
    network.dropMessages(isTo(LONDON_1).and(carriesEntry(_ -> true)));
    cluster.runFor(ofSeconds(2));

    Call move = cluster.submitRequest(SEOUL, new MoveLeader(LONDON_1));

    assertRefused(move, "london-1 has not caught up");
    assertLoadSucceeded(ofMillis(50));
    healAndCheckHistory();
  }

  @Test
  void targetThatLosesItsUnsyncedEntriesDoesNotTakeOverTwice() {
    useShortLinks();
    startCluster();
    // The old leader never hears of the takeover, so it retransmits the handoff entry.
    network.dropMessages(isTo(TOKYO_1).and(isFrom(LONDON_1)).and(hasType(Append.class)));
    getReplica(LONDON_1).hangDisk();
    controller.setLeader(LONDON_1);
    cluster.awaitEvent(HANDOFF_COMPLETED);
    controller.setLeader(Membership.NO_REPLICA);
    sellSeat(LONDON_2, SEAT);

    getReplica(LONDON_1).losePower();
    getReplica(LONDON_1).repairDiskSpeed();
    getReplica(LONDON_1).startProcess();
    awaitElection();

    assertThat(getCount(RareState.TAKEOVER_REFUSED_AFTER_RESTART)).isPositive();
    assertThat(getEvents(HANDOFF_COMPLETED)).hasSize(1);
    assertThat(readSeat(LONDON_1, SEAT)).isEqualTo(SEAT_STATE_SOLD);
    healAndCheckHistory();
  }

  @Test
  void targetAnswersItsWriteWhenThePredecessorCommitsIt() {
    startCluster();
    Duration usualLatency = sellSeat(VIRGINIA_1, SEAT + 1).getLatency();
    var move = prepareChange(TOKYO_1, new MoveLeader(VIRGINIA_1));
    Call write = submitOrder(VIRGINIA_1, SEAT);
    // It reaches the leader after 74 ms, and commits 33 ms later. The handoff is at 85 ms.
    cluster.runFor(ofMillis(85 - 33));

    cluster.submitRequest(TOKYO_1, move);

    assertThat(awaitOk(write).getLatency()).isLessThan(usualLatency.plusMillis(10));
    assertThat(getReporters(HANDOFF_COMPLETED)).containsExactly(VIRGINIA_1);
    healAndCheckHistory();
  }

  @Test
  void gatewayWaitsForSlowTargetWithoutProxying() {
    startCluster();
    startLoad(SEOUL);
    cluster.runFor(ofSeconds(1));
    int routeChangeCount = getEvents(ROUTE_CHANGED).size();
    Rule slowLink =
        network.holdMessages(isFrom(FRANKFURT_1).and(isTo(SEOUL)).and(hasType(Append.class)));

    cluster.submitRequest(TOKYO_1, new MoveLeader(FRANKFURT_1));
    cluster.awaitEvent(HANDOFF_STARTED);
    cluster.runFor(ofMillis(700));
    slowLink.releaseMessages();
    cluster.runFor(ofSeconds(2));

    assertThat(slowLink.getMatchCount()).isPositive();
    assertThat(getEvents(ROUTE_CHANGED)).hasSize(routeChangeCount);
    assertLoadSucceeded(ofSeconds(1));
    healAndCheckHistory();
  }

  @Test
  void oldLeaderThatCannotReachItsSuccessorProxies() {
    startCluster();
    startLoad(LONDON_1);
    cluster.submitRequest(TOKYO_1, new MoveLeader(FRANKFURT_1));
    cluster.awaitEvent(HANDOFF_COMPLETED);

    // It keeps hearing the successor, but its log ends with the handoff entry.
    network.cutOneWay(TOKYO_1, FRANKFURT_1);
    network.dropMessages(isTo(TOKYO_1).and(carriesEntry(_ -> true)));
    cluster.runFor(ofSeconds(2));

    assertThat(cluster.getStatus(TOKYO_1).handoffTarget()).isEqualTo(FRANKFURT_1);
    assertThat(cluster.getStatus(TOKYO_1).proxy()).isNotEqualTo(Membership.NO_REPLICA);
    assertWritesResume(TOKYO_1);
    healAndCheckHistory();
  }
}
