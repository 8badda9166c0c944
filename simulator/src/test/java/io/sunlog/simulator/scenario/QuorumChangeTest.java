package io.sunlog.simulator.scenario;

import static io.sunlog.api.v1.SeatState.SEAT_STATE_SOLD;
import static io.sunlog.core.state.context.ProtocolEvent.ELECTION_WON;
import static io.sunlog.core.state.context.ProtocolEvent.QUORUM_CHANGE_APPENDED;
import static io.sunlog.core.state.context.ProtocolEvent.QUORUM_CHANGE_TRUNCATED;
import static io.sunlog.simulator.scenario.Messages.carriesEntry;
import static io.sunlog.simulator.scenario.Messages.isTo;
import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.model.log.LogEntry;
import io.sunlog.core.model.quorum.QuorumConfiguration;
import io.sunlog.core.model.request.Outcome;
import io.sunlog.core.model.support.ReplicaSets;
import io.sunlog.core.state.ReplicaStatus;
import io.sunlog.core.tuning.ReadStrategy;
import io.sunlog.simulator.cluster.Call;
import io.sunlog.simulator.cluster.Envelope;
import io.sunlog.simulator.cluster.SimulatedNetwork.Rule;
import io.sunlog.simulator.invariant.RareState;
import java.util.Arrays;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class QuorumChangeTest extends Scenario {
  /** The steps of a change, each as the progress of one replica past the index before it. */
  enum Step {
    REQUESTED(TOKYO_1, ReplicaStatus::lastIndex, 0),
    FIRST_ENTRY_APPENDED(TOKYO_1, ReplicaStatus::lastIndex, 1),
    FIRST_ENTRY_IN_SEOUL(SEOUL, ReplicaStatus::lastIndex, 1),
    FIRST_ENTRY_IN_VIRGINIA(VIRGINIA_1, ReplicaStatus::lastIndex, 1),
    SECOND_ENTRY_APPENDED(TOKYO_1, ReplicaStatus::lastIndex, 2),
    SECOND_ENTRY_IN_SEOUL(SEOUL, ReplicaStatus::lastIndex, 2),
    SECOND_ENTRY_IN_VIRGINIA(VIRGINIA_1, ReplicaStatus::lastIndex, 2),
    SECOND_ENTRY_COMMITTED(TOKYO_1, ReplicaStatus::commitIndex, 2),
    COMMIT_KNOWN_IN_FRANKFURT(FRANKFURT_1, ReplicaStatus::commitIndex, 2);

    private final int replica;

    @SuppressWarnings("ImmutableEnumChecker") // Always a method reference.
    private final ToLongFunction<ReplicaStatus> index;

    private final int entryCount;

    Step(int replica, ToLongFunction<ReplicaStatus> index, int entryCount) {
      this.replica = replica;
      this.index = index;
      this.entryCount = entryCount;
    }
  }

  static Stream<Arguments> listChangesAndSteps() {
    return Arrays.stream(Step.values())
        .flatMap(step -> Stream.of(Arguments.of(5, 3, step), Arguments.of(3, 5, step)));
  }

  @ParameterizedTest(name = "w={0} to w={1}, cut at {2}")
  @MethodSource("listChangesAndSteps")
  void sixReplicasCutFromChangingLeaderNeitherSellNorReadStale(int from, int to, Step step) {
    runChangeUntil(from, to, step);

    network.isolateReplicas(TOKYO_1, TOKYO_2, SEOUL);
    Call nearOrder = submitOrder(TOKYO_1, SEAT);
    Call farOrder = submitOrder(VIRGINIA_1, SEAT);
    cluster.runFor(ofMillis(300));
    boolean soldBeforeRead = nearOrder.isOk();
    Call farRead = submitRead(LONDON_1, SEAT);

    assertThat(awaitOutcome(farOrder)).isInstanceOf(Outcome.Unknown.class);
    assertThat(soldBeforeRead && farRead.isOk()).as("answered without the sale").isFalse();
    if (step != Step.REQUESTED) {
      assertThat(soldBeforeRead)
          .isEqualTo(cluster.getStatus(TOKYO_1).quorums().replicationQuorum() == 3);
    }
    assertThat(getEvents(ELECTION_WON)).isEmpty();
    healAndCheckHistory();
  }

  @ParameterizedTest(name = "w={0} to w={1}, cut at {2}")
  @MethodSource("listChangesAndSteps")
  void electionRacingQuorumChangeSellsTheSeatOnce(int from, int to, Step step) {
    runChangeUntil(from, to, step);

    Call nearOrder = submitOrder(TOKYO_1, SEAT);
    network.isolateReplicas(TOKYO_1, TOKYO_2, SEOUL);
    cluster.runFor(ofMillis(300));
    // Seoul changes sides, which gives the far side an election quorum.
    network.healAllLinks();
    network.isolateReplicas(TOKYO_1, TOKYO_2);
    Call farOrder = submitOrder(VIRGINIA_1, SEAT);

    assertThat(awaitElection()).isNotIn(TOKYO_1, TOKYO_2);
    assertThat(awaitOutcome(farOrder)).isInstanceOf(Outcome.Written.class);
    healAndCheckHistory();
    assertThat(Stream.of(nearOrder, farOrder).filter(Call::isOk)).hasSizeLessThan(2);
    assertThat(readSeat(TOKYO_1, SEAT)).isEqualTo(SEAT_STATE_SOLD);
  }

  @ParameterizedTest(name = "w={0} to w={1}, killed at {2}")
  @MethodSource("listChangesAndSteps")
  void successorOfKilledLeaderCompletesQuorumChange(int from, int to, Step step) {
    runChangeUntil(from, to, step);
    startLoad(getReplicasExcept(TOKYO_1));

    getReplica(TOKYO_1).losePower();

    assertWritesResume(getReplicasExcept(TOKYO_1));
    assertThat(getEvents(ELECTION_WON)).isNotEmpty();
    awaitQuorums(to, REPLICA_COUNT - to + 1);
    healAndCheckHistory();
  }

  @ParameterizedTest(name = "restarted: {0}")
  @ValueSource(booleans = {false, true})
  void overwrittenQuorumChangeIsReverted(boolean restarted) {
    startCluster();
    network.isolateReplicas(TOKYO_1, TOKYO_2);
    controller.setReplicationQuorum(7);
    cluster.awaitEvent(QUORUM_CHANGE_APPENDED);
    controller.setReplicationQuorum(3);
    sellSeat(VIRGINIA_1, SEAT);
    assertThat(cluster.getStatus(TOKYO_2).quorums().replicationQuorum()).isEqualTo(7);
    if (restarted) {
      getReplica(TOKYO_2).restartProcess();
    }

    healCluster();

    assertThat(cluster.getStatus(TOKYO_2).quorums()).isEqualTo(new QuorumConfiguration(3, 7));
    assertThat(getReporters(QUORUM_CHANGE_TRUNCATED)).contains(TOKYO_2);
    moveLeader(TOKYO_2);
    network.isolateReplicas(TOKYO_1, TOKYO_2, SEOUL);
    sellSeat(TOKYO_2, SEAT + 1);
    healAndCheckHistory();
  }

  @Test
  void quorumReadAtGatewayWithStaleConfigurationSeesSale() {
    pinReadStrategy(ReadStrategy.QUORUM);
    startCluster();
    changeReplicationQuorum(7);
    Predicate<Envelope> toFrankfurt = isTo(FRANKFURT_1, FRANKFURT_2);
    Rule sale = network.holdMessages(toFrankfurt.and(carriesEntry(LogEntry::isClientCommand)));
    Rule change = network.holdMessages(toFrankfurt.and(carriesEntry(_ -> true)));
    controller.setReplicationQuorum(3);
    cluster.awaitEvent(QUORUM_CHANGE_APPENDED);
    cluster.awaitEvent(QUORUM_CHANGE_APPENDED);
    sellSeat(TOKYO_1, SEAT);

    // Frankfurt believes in r=3, and its three nearest replicas lack the sale.
    assertThat(cluster.getStatus(FRANKFURT_1).quorums().readQuorum()).isEqualTo(3);
    Call read = submitRead(FRANKFURT_1, SEAT);
    cluster.runFor(ofMillis(30));
    change.releaseMessages();
    cluster.runFor(ofMillis(100));
    sale.releaseMessages();

    assertThat(awaitSeatState(read)).isEqualTo(SEAT_STATE_SOLD);
    assertThat(getCount(RareState.QUORUM_READ_WITH_STALE_CONFIGURATION)).isPositive();
    assertThat(getCount(RareState.REQUEST_PROXIED)).isZero();
    healAndCheckHistory();
  }

  private void runChangeUntil(int from, int to, Step step) {
    controller.setQuorumReaders(ReplicaSets.ofAll(REPLICA_COUNT));
    startCluster();
    changeReplicationQuorum(from);
    long expectedIndex = cluster.getStatus(TOKYO_1).lastIndex() + step.entryCount;
    controller.setReplicationQuorum(to);
    cluster.awaitCondition(
        step.name(),
        () -> step.index.applyAsLong(cluster.getStatus(step.replica)) >= expectedIndex);
  }
}
