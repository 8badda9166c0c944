package io.sunlog.simulator.scenario;

import static io.sunlog.api.v1.SeatState.SEAT_STATE_SOLD;
import static io.sunlog.core.tuning.ReadStrategy.LEADER;
import static io.sunlog.core.tuning.ReadStrategy.LEASE;
import static io.sunlog.core.tuning.ReadStrategy.QUORUM;
import static io.sunlog.core.tuning.ReadStrategy.REGIONAL;
import static io.sunlog.simulator.scenario.Messages.hasType;
import static io.sunlog.simulator.scenario.Messages.isFrom;
import static io.sunlog.simulator.scenario.Messages.isTo;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.model.clock.CallerTime;
import io.sunlog.core.model.clock.ClockToken;
import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.message.Message.ProbeReply;
import io.sunlog.core.model.message.Message.ReadProbe;
import io.sunlog.core.model.request.Request.ReadBarrier;
import io.sunlog.core.tuning.LeaseMode;
import io.sunlog.core.tuning.ReadStrategy;
import io.sunlog.core.tuning.TuningPolicy;
import io.sunlog.simulator.cluster.Call;
import io.sunlog.simulator.cluster.Envelope;
import io.sunlog.simulator.cluster.SimulatedReplica;
import io.sunlog.simulator.invariant.MachineClock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which reads a gateway confirms a lease for, and how it answers the others. */
class ClockTokenTest extends GrantScenario {
  private static final int[] TOKYO = {TOKYO_1, TOKYO_2};
  private static final Duration LOCAL_LATENCY = ofMillis(5);

  /** The round trip from Tokyo to Seoul is 32 ms, and a round is late only after 65 ms. */
  private static final Duration SEOUL_LATENCY = ofMillis(40);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void readsWithAndWithoutTokensDoNotDelayEachOther(boolean pinsLease) {
    if (pinsLease) {
      pinReadStrategy(LEASE);
    }
    startCluster();
    List<Call> tokenReads = new ArrayList<>();
    List<Call> otherReads = new ArrayList<>();

    // The first read starts a round, so pacing puts the other two into the same one.
    repeatAction(
        ofMillis(7),
        () -> {
          tokenReads.add(submitRead(TOKYO_1, SEAT));
          otherReads.add(submitReadWithoutToken(TOKYO_1));
          tokenReads.add(submitRead(TOKYO_1, SEAT));
        });
    cluster.runFor(ofSeconds(1));
    stopLoad();

    tokenReads.forEach(read -> assertAnswered(read, LEASE, LOCAL_LATENCY));
    otherReads.forEach(read -> assertAnswered(read, LEADER, SEOUL_LATENCY));
    healAndCheckHistory();
  }

  @Test
  void roundWithOnlyTokenReadsAsksOnePeer() {
    startCluster();
    List<Envelope> probes = recordMessages(hasType(ReadProbe.class));

    submitRead(TOKYO_1, SEAT);
    cluster.runFor(ofMillis(300));

    assertThat(probes).map(Envelope::recipient).containsExactly(TOKYO_2);
  }

  @Test
  void lateReadWithoutTokenIsCoveredAlthoughTheLeaseRuleCompletesFirst() {
    startCluster();
    network.dropMessages(isFrom(SEOUL).and(hasType(ProbeReply.class)));
    pollSeat(TOKYO_1);

    assertAnswered(submitReadWithoutToken(TOKYO_1), LEADER, ofMillis(300));
    healAndCheckHistory();
  }

  @Test
  void readWithoutTokenUsesNearerReadQuorumUnderLeasePin() {
    pinReadStrategy(LEASE);
    startCluster();
    changeReplicationQuorum(7);

    assertAnswered(submitReadWithoutToken(FRANKFURT_1), QUORUM, ofMillis(30));
    assertThat(findReadStrategy(FRANKFURT_1)).isEqualTo(LEASE);
    healAndCheckHistory();
  }

  @Test
  void readWithoutTokenUsesNoLeaseOfAGrant() {
    startClusterWithGrant();
    assertAnswered(submitReadWithoutToken(HOLDER), ReadStrategy.REGIONAL, ofMillis(22));
    network.dropMessages(isFrom(DISTANT_WITNESS).and(hasType(Message.GrantConfirmation.class)));

    assertAnswered(submitReadWithoutToken(HOLDER), LEADER, ofMillis(300));
    assertAnswered(submitReadWithoutToken(NEIGHBOR), LEADER, ofMillis(300));
  }

  @Test
  void proxiedReadUsesNoLease() {
    startCluster();
    assertThat(findReadStrategy(SEOUL)).isEqualTo(LEASE);
    network.cutLink(SEOUL, TOKYO_1);
    cluster.runFor(ofSeconds(1));

    assertThat(findReadStrategy(SEOUL)).isEqualTo(LEADER);
    healAndCheckHistory();
  }

  @Test
  void leasesAlwaysServesReadsWithoutTokens() {
    builder.setPolicy(
        TuningPolicy.AUTOMATIC_WITH_LEASES.withValue(
            TuningPolicy.Setting.LEASES_ENABLED, LeaseMode.ALWAYS.getCode()));
    startClusterWithGrant();

    assertAnswered(submitReadWithoutToken(TOKYO_2), LEASE, LOCAL_LATENCY);
    assertAnswered(submitReadWithoutToken(HOLDER), REGIONAL, LOCAL_LATENCY);
    assertAnswered(submitReadWithoutToken(NEIGHBOR), REGIONAL, LOCAL_LATENCY);
    healAndCheckHistory();
  }

  @Test
  void onlyUnexpiredTokenOfTheSameStartIsUsable() {
    startCluster();
    ClockToken token = requestToken();
    ClockToken foreignToken = new ClockToken(token.bootId() + 1, token.issueNanos());
    cluster.runFor(ofSeconds(1));

    assertThat(findBarrierStrategy(token, ofSeconds(1))).isEqualTo(LEASE);
    assertThat(findBarrierStrategy(foreignToken, ofMillis(1100))).isEqualTo(LEADER);
    assertThat(findBarrierStrategy(token, ofSeconds(-1))).isEqualTo(LEADER);
    assertThat(findBarrierStrategy(token, Duration.ofNanos(Long.MAX_VALUE))).isEqualTo(LEADER);
  }

  @Test
  void tokenHasThePresentTimeBetweenTheReplicasSteps() {
    startCluster();
    getReplica(TOKYO_1).setClockRate(1);
    long firstNanos = requestToken().issueNanos();

    cluster.runFor(Duration.ofNanos(1000));

    assertThat(requestToken().issueNanos()).isEqualTo(firstNanos + 1000);
  }

  @Test
  void tokenFromAfterFreezeConfirmsNoEarlierPromise() {
    startCluster();
    applyToReplicas(SimulatedReplica::freezeMachine, TOKYO);
    network.isolateReplicas(TOKYO);
    sellSeat(VIRGINIA_1, SEAT);
    applyToReplicas(SimulatedReplica::resumeProcess, TOKYO);

    // Only the promise of the other Tokyo replica is later than the token.
    cluster.getDefaultCaller().setMinTokenAge(ofMillis(50));
    cluster.runFor(ofMillis(160));

    assertThat(cluster.getStatus(TOKYO_1).termLease()).isTrue();
    assertNoReadIsAnswered(TOKYO);
    healAndCheckHistory();
  }

  /** The other regions give Frankfurt a new term lease, so only the renewal is older. */
  @Test
  void tokenFromAfterFreezeConfirmsNoEarlierRenewal() {
    useShortLinks();
    startClusterWithGrant();
    applyToReplicas(SimulatedReplica::freezeMachine, HOLDER, NEIGHBOR);
    network.dropMessages(isFrom(TOKYO_1).and(isTo(HOLDER, NEIGHBOR)));
    sellSeat(TOKYO_1, SEAT);
    applyToReplicas(SimulatedReplica::resumeProcess, HOLDER, NEIGHBOR);

    cluster.getDefaultCaller().setMinTokenAge(ofMillis(150));
    cluster.runFor(ofMillis(260));

    assertThat(cluster.getHolders(HOLDER)).containsExactly(HOLDER);
    assertThat(readSeat(HOLDER, SEAT)).isEqualTo(SEAT_STATE_SOLD);
    healAndCheckHistory();
  }

  /** Over a token's age of 4.5 s, the caller's clock loses more than the margin of a lease. */
  @Test
  void slowCallerClockWithOldTokenDoesNotExtendLease() {
    useShortLinks();
    startCluster();
    cluster.getDefaultCaller().getClock().setRate(MachineClock.MIN_RATE);
    cluster.getDefaultCaller().setMinTokenAge(ofMillis(4500));
    cluster.runFor(ofSeconds(6));
    assertThat(findReadStrategy(TOKYO_1)).isEqualTo(LEASE);
    applyToReplicas(SimulatedReplica::freezeMachine, TOKYO);
    network.isolateReplicas(TOKYO);
    sellSeat(VIRGINIA_1, SEAT);

    applyToReplicas(SimulatedReplica::resumeProcess, TOKYO);

    assertNoReadIsAnswered(TOKYO);
    healAndCheckHistory();
  }

  /**
   * The gateway's lease is valid, but on a later term than the one that both Tokyo replicas
   * confirm.
   */
  @Test
  void twoFrozenReplicasDoNotReplaceTheGatewaysConfirmation() {
    useShortLinks();
    startCluster();
    applyToReplicas(SimulatedReplica::freezeMachine, TOKYO);
    network.dropMessages(isTo(TOKYO).and(hasType(ReadProbe.class).negate()));
    network.dropMessages(isFrom(TOKYO).and(hasType(ProbeReply.class).negate()));
    int leader = awaitElection();
    int gateway = leader == SEOUL ? LONDON_1 : SEOUL;
    cluster.runFor(ofSeconds(1));
    assertThat(findReadStrategy(gateway)).isEqualTo(LEASE);
    network.dropMessages(isFrom(leader).and(isTo(gateway)));
    sellSeat(leader, SEAT);

    applyToReplicas(SimulatedReplica::resumeProcess, TOKYO);

    assertThat(readSeat(gateway, SEAT)).isEqualTo(SEAT_STATE_SOLD);
    healAndCheckHistory();
  }

  @Test
  void leaseReadsResumeAfterPauseOfTheGateway() {
    startCluster();
    cluster.getDefaultCaller().setMinTokenAge(ofMillis(500));
    getReplica(TOKYO_2).pauseProcess();
    cluster.runFor(ofSeconds(3));
    getReplica(TOKYO_2).resumeProcess();

    cluster.runFor(ofSeconds(1));

    assertAnswered(submitRead(TOKYO_2, SEAT), LEASE, LOCAL_LATENCY);
  }

  private ClockToken requestToken() {
    submitRead(TOKYO_1, SEAT);
    return cluster.getDefaultCaller().getNewestToken(TOKYO_1);
  }

  private ReadStrategy findBarrierStrategy(ClockToken token, Duration elapsed) {
    ReadBarrier barrier = new ReadBarrier(new CallerTime(token, elapsed.toNanos()));
    return getStrategy(awaitOk(cluster.submitRequest(TOKYO_1, barrier)));
  }

  private void assertAnswered(Call read, ReadStrategy expected, Duration maxLatency) {
    assertThat(getStrategy(awaitOk(read))).isEqualTo(expected);
    assertThat(read.getLatency()).isLessThan(maxLatency);
  }
}
