package io.sunlog.simulator.scenario;

import static io.sunlog.api.v1.SeatState.SEAT_STATE_SOLD;
import static io.sunlog.core.state.context.ProtocolEvent.ELECTION_WON;
import static io.sunlog.core.state.context.ProtocolEvent.GRANT_APPENDED;
import static io.sunlog.core.state.context.ProtocolEvent.GRANT_RELEASED;
import static io.sunlog.simulator.scenario.Messages.carriesEntry;
import static io.sunlog.simulator.scenario.Messages.crossesBoundaryOf;
import static io.sunlog.simulator.scenario.Messages.hasType;
import static io.sunlog.simulator.scenario.Messages.isFrom;
import static io.sunlog.simulator.scenario.Messages.isTo;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.function.Predicate.not;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.message.Message.GrantConfirmation;
import io.sunlog.core.model.message.Message.Release;
import io.sunlog.core.model.message.Message.ReleaseRequest;
import io.sunlog.core.model.message.VoterState;
import io.sunlog.core.model.support.ReplicaSets;
import io.sunlog.core.tuning.GrantRequest;
import io.sunlog.core.tuning.ReadStrategy;
import io.sunlog.core.tuning.TuningPolicy;
import io.sunlog.simulator.cluster.Call;
import io.sunlog.simulator.cluster.Envelope;
import io.sunlog.simulator.cluster.InventoryRequests;
import io.sunlog.simulator.cluster.SimulatedNetwork.Rule;
import io.sunlog.simulator.cluster.SimulatedReplica;
import io.sunlog.simulator.cluster.SimulatedTopology;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Regional reads without leases. Most tests would read an outdated seat without one rule. */
class WitnessedReadTest extends GrantScenario {
  private static final int[] WITNESSES = {HOLDER, NEIGHBOR, DISTANT_WITNESS};

  @BeforeEach
  void useDefaultSettings() {
    builder.setPolicy(TuningPolicy.AUTOMATIC);
  }

  @ParameterizedTest
  @CsvSource({"3, 20, 4", "4, 21, 4", "5, 21, 4", "6, 40, 6"})
  void readTakesOneTripToHolderAndOneToTheOtherWitnesses(
      int gateway, int expectedMillis, int expectedMessageCount) {
    startClusterWithGrant();
    List<Envelope> messages = recordMessages(hasType(Message.RegionalMessage.class));

    Call read = awaitOk(submitReadWithoutToken(gateway));

    assertThat(getStrategy(read)).isEqualTo(ReadStrategy.REGIONAL);
    assertThat(read.getLatency()).isCloseTo(ofMillis(expectedMillis), ofMillis(1));
    assertThat(messages).hasSize(expectedMessageCount);
    healAndCheckHistory();
  }

  @Test
  void batchWithSeveralGrantsTakesOneExchangeAndOmitsOnlyTheReleasedOne() {
    startClusterWithGrant();
    List<String> eventIds = List.of("second", "third");
    for (String eventId : eventIds) {
      awaitOk(submitWrite(TOKYO_1, InventoryRequests.createEvent(eventId, 10)));
    }
    network.dropMessages(hasType(Release.class));
    network.dropMessages(hasType(ReleaseRequest.class).and(not(isTo(DISTANT_WITNESS))));
    controller.revokeGrants();
    cluster.runFor(ofMillis(200));
    eventIds.forEach(eventId -> controller.requestGrant(HOLDER, computeScope(eventId)));
    cluster.runFor(ofMillis(800));
    List<Envelope> messages = recordMessages(hasType(Message.RegionalMessage.class));

    List<Call> reads =
        Stream.of(EVENT_ID, "second", "third")
            .map(
                eventId ->
                    cluster.submitRequest(NEIGHBOR, InventoryRequests.getSeat(eventId, SEAT)))
            .toList();

    assertThat(reads)
        .map(read -> getStrategy(awaitOk(read)))
        .containsExactly(ReadStrategy.LEADER, ReadStrategy.REGIONAL, ReadStrategy.REGIONAL);
    assertThat(messages).hasSize(4);
    healAndCheckHistory();
  }

  @Test
  void readWaitsOnlyForIntentsFromBeforeItsArrival() {
    startClusterWithGrant();
    Call earlierRead = submitRead(HOLDER, SEAT);
    cluster.runFor(ofMillis(5));
    sellSeat(TOKYO_1, OTHER_SEAT);
    Call conflicting = submitRead(HOLDER, OTHER_SEAT);
    Call concurrent = submitRead(HOLDER, SEAT);
    cluster.runFor(ofMillis(5));
    submitOrder(HOLDER, SEAT);

    assertThat(awaitSeatState(conflicting)).isEqualTo(SEAT_STATE_SOLD);
    assertThat(List.of(earlierRead, concurrent))
        .allSatisfy(read -> assertThat(awaitOk(read).getLatency()).isLessThan(ofMillis(22)));
    healAndCheckHistory();
  }

  @ParameterizedTest
  @ValueSource(ints = {NEIGHBOR, DISTANT_WITNESS})
  void readNeedsEveryWitness(int silentWitness) {
    startClusterWithGrant();
    network.dropMessages(isFrom(silentWitness).and(hasType(GrantConfirmation.class)));

    for (int gateway : new int[] {HOLDER, NEIGHBOR, DISTANT_WITNESS, LONDON_2}) {
      assertThat(findReadStrategy(gateway) == ReadStrategy.REGIONAL)
          .as("a regional read at replica %d", gateway)
          .isEqualTo(gateway == silentWitness);
    }
    healAndCheckHistory();
  }

  @ParameterizedTest
  @ValueSource(ints = {HOLDER, NEIGHBOR, DISTANT_WITNESS})
  void releaseOfOneWitnessEndsAllReads(int releaser) {
    startClusterWithGrant();
    network.dropMessages(isTo(WITNESSES).and(carriesEntry(_ -> true)));

    revokeThrough(releaser);
    sellSeat(TOKYO_1, SEAT);

    assertThat(cluster.getHolders(HOLDER)).containsExactly(HOLDER);
    assertNoStaleRead();
  }

  @Test
  void releaseCountsAlthoughWitnessReceivesTheGrantOnlyLater() {
    useNearWitnesses();
    startCluster();
    long grantIndex = cluster.getStatus(TOKYO_1).lastIndex() + 1;
    Rule entries = network.holdMessages(isTo(DISTANT_WITNESS).and(carriesEntry(_ -> true)));
    controller.requestGrant(HOLDER, SCOPE);
    cluster.awaitEvent(GRANT_APPENDED);
    cluster.runFor(ofMillis(200));
    Predicate<Envelope> carriesLaterEntry =
        carriesEntry(entry -> entry.getIndex() > grantIndex + 1);
    network.dropMessages(isTo(HOLDER, NEIGHBOR).and(carriesLaterEntry));
    revokeThrough(DISTANT_WITNESS);
    sellSeat(TOKYO_1, SEAT);
    cluster.runFor(ofMillis(120));

    network.dropMessages(isTo(DISTANT_WITNESS).and(carriesLaterEntry));
    entries.releaseMessages();
    pollUntil("the grant's entry", () -> !cluster.getHolders(DISTANT_WITNESS).isEmpty());

    assertNoStaleRead();
  }

  @Test
  void restartedWitnessDoesNotConfirmWhatItsEarlierStartReleased() {
    useNearWitnesses();
    startClusterWithGrant();

    network.dropMessages(isTo(WITNESSES).and(carriesEntry(_ -> true)));
    revokeThrough(DISTANT_WITNESS);
    sellSeat(TOKYO_1, SEAT);

    assertLateProbeIsRefused(
        () -> {
          getReplica(DISTANT_WITNESS).restartProcess();
          pollUntil("a promotion", () -> isVoter(DISTANT_WITNESS));
        });

    assertThat(cluster.getHolders(DISTANT_WITNESS)).containsExactly(HOLDER);
    healAndCheckHistory();
  }

  @Test
  void witnessConfirmsNothingAfterItsVote() {
    useNearWitnesses();
    startClusterWithGrant();
    long term = cluster.getStatus(HOLDER).term();
    network.dropMessages(isTo(DISTANT_WITNESS).and(carriesEntry(entry -> entry.getTerm() > term)));

    assertLateProbeIsRefused(
        () -> {
          getReplica(TOKYO_1).restartProcess();
          cluster.awaitEvent(ELECTION_WON);
          pollUntil("a later term", () -> cluster.getStatus(DISTANT_WITNESS).term() > term);
        });

    assertThat(getEvents(GRANT_RELEASED)).isEmpty();
    healAndCheckHistory();
  }

  /** No other witness has heard from the reverted one since its snapshot, so none refuses it. */
  @ParameterizedTest
  @ValueSource(ints = {HOLDER, DISTANT_WITNESS})
  void revertedWitnessCausesNoStaleRead(int reverted) {
    Runnable script =
        () -> {
          useNearWitnesses();
          startClusterWithGrant();
          network.dropMessages(isTo(WITNESSES).and(carriesEntry(_ -> true)));
          Arrays.stream(WITNESSES)
              .filter(witness -> witness != reverted)
              .forEach(witness -> network.cutLink(witness, reverted));
          cluster.runFor(ofMillis(20));
          awaitIdleDisk(reverted);
        };
    // Equal seeds give equal runs, so a first cluster that stops early holds the snapshot.
    script.run();
    SimulatedReplica snapshot = getReplica(reverted);
    script.run();
    if (reverted != HOLDER) {
      revokeThrough(reverted);
    }
    sellSeat(TOKYO_1, SEAT);
    awaitIdleDisk(reverted).revertMachine(snapshot, true);
    network.healAllLinks();
    network.isolateReplicas(WITNESSES);
    network.dropMessages(isTo(reverted).and(crossesBoundaryOf(WITNESSES)));
    network.reopenStreams(reverted);
    cluster.runFor(ofMillis(30));
    List<Envelope> confirmations =
        recordMessages(
            hasType(GrantConfirmation.class, reply -> reply.witnessedGrants().length > 0));

    pollSeat(HOLDER);
    assertNoReadIsAnswered(HOLDER);

    assertThat(confirmations).map(Envelope::sender).contains(NEIGHBOR, DISTANT_WITNESS);
  }

  @Test
  void grantWithTooFewWitnessesIsRefused() {
    startCluster();
    int witnesses = ReplicaSets.of(HOLDER) | ReplicaSets.of(NEIGHBOR);

    controller.requestGrant(new GrantRequest(HOLDER, witnesses, new long[] {SCOPE}));
    cluster.runFor(ofSeconds(1));

    assertThat(getEvents(GRANT_APPENDED)).isEmpty();
  }

  @Test
  void noGrantEndsWithoutARelease() {
    startClusterWithGrant();
    network.dropMessages(hasType(Release.class));

    controller.revokeGrants();
    cluster.runFor(ofMillis(1800));

    assertThat(cluster.getHolders(TOKYO_1)).containsExactly(HOLDER);
    healAndCheckHistory();
  }

  /** As {@link #useShortLinks}, but the witnesses are so near each other that a grant gains. */
  private void useNearWitnesses() {
    SimulatedTopology topology = SimulatedTopology.createPaired();
    for (int[] row : topology.roundTripMicros()) {
      Arrays.setAll(row, peer -> row[peer] <= 20_000 ? Math.min(row[peer], 2000) : 10_000);
    }
    builder.setTopology(topology);
  }

  /** Revokes the grant, of which only {@code releaser} learns from the leader's requests. */
  private void revokeThrough(int releaser) {
    network.dropMessages(hasType(ReleaseRequest.class).and(not(isTo(releaser))));
    controller.revokeGrants();
    cluster.awaitEvent(GRANT_RELEASED);
  }

  /** Delays a probe for {@link #DISTANT_WITNESS} until {@code script} has run. */
  private void assertLateProbeIsRefused(Runnable script) {
    List<Envelope> confirmations =
        recordMessages(isFrom(DISTANT_WITNESS).and(hasType(GrantConfirmation.class)));
    Rule probes =
        network.holdMessages(isTo(DISTANT_WITNESS).and(hasType(Message.GrantProbe.class)));
    submitRead(HOLDER, SEAT);
    cluster.runFor(ofMillis(20));
    script.run();
    probes.releaseMessages();
    cluster.runFor(ofMillis(20));

    assertThat(confirmations)
        .singleElement()
        .satisfies(
            reply -> assertThat(((GrantConfirmation) reply.message()).witnessedGrants()).isEmpty());
  }

  private void assertNoStaleRead() {
    List<Call> reads = Arrays.stream(WITNESSES).mapToObj(each -> submitRead(each, SEAT)).toList();
    assertThat(reads).map(this::awaitSeatState).containsOnly(SEAT_STATE_SOLD);
    healAndCheckHistory();
  }

  private boolean isVoter(int replica) {
    return cluster.getStatus(replica).voterState() == VoterState.VOTER;
  }
}
