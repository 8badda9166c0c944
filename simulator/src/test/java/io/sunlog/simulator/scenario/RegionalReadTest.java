package io.sunlog.simulator.scenario;

import static io.sunlog.api.v1.SeatState.SEAT_STATE_FREE;
import static io.sunlog.api.v1.SeatState.SEAT_STATE_SOLD;
import static io.sunlog.core.state.context.ProtocolEvent.GRANT_APPENDED;
import static io.sunlog.core.state.context.ProtocolEvent.GRANT_EXPIRED;
import static io.sunlog.core.state.context.ProtocolEvent.GRANT_RELEASED;
import static io.sunlog.core.state.context.ProtocolEvent.HANDOFF_STARTED;
import static io.sunlog.core.state.context.ProtocolEvent.SNAPSHOT_INSTALLED;
import static io.sunlog.core.state.context.ProtocolEvent.SNAPSHOT_SAVED;
import static io.sunlog.simulator.scenario.Messages.announcesCommitOf;
import static io.sunlog.simulator.scenario.Messages.carriesEntry;
import static io.sunlog.simulator.scenario.Messages.crossesBoundaryOf;
import static io.sunlog.simulator.scenario.Messages.fetches;
import static io.sunlog.simulator.scenario.Messages.hasType;
import static io.sunlog.simulator.scenario.Messages.isFrom;
import static io.sunlog.simulator.scenario.Messages.isTo;
import static io.sunlog.simulator.scenario.Messages.offers;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.function.Predicate.not;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.model.log.LogEntry;
import io.sunlog.core.model.message.Message.AppendAccepted;
import io.sunlog.core.model.message.Message.GrantConfirmation;
import io.sunlog.core.model.message.Message.Heartbeat;
import io.sunlog.core.model.message.Message.HeartbeatReply;
import io.sunlog.core.model.message.Message.Propose;
import io.sunlog.core.model.message.Message.Release;
import io.sunlog.core.model.message.Message.ReleaseRequest;
import io.sunlog.core.model.message.Proposal;
import io.sunlog.core.model.message.TransferObject.CommittedLog;
import io.sunlog.core.model.message.TransferObject.SnapshotFile;
import io.sunlog.core.model.support.Timeouts;
import io.sunlog.core.tuning.LeaseMode;
import io.sunlog.core.tuning.ReadStrategy;
import io.sunlog.core.tuning.TuningPolicy;
import io.sunlog.simulator.cluster.Call;
import io.sunlog.simulator.cluster.Envelope;
import io.sunlog.simulator.cluster.InventoryRequests;
import io.sunlog.simulator.cluster.SimulatedNetwork;
import io.sunlog.simulator.cluster.SimulatedNetwork.Rule;
import io.sunlog.simulator.cluster.SimulatedTopology;
import io.sunlog.simulator.invariant.MachineClock;
import io.sunlog.simulator.invariant.RareState;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each test would read an outdated seat if one rule of regional leases were missing. */
class RegionalReadTest extends GrantScenario {
  @ParameterizedTest
  @ValueSource(ints = {HOLDER, NEIGHBOR})
  void onlyReadThatConflictsWithIntentLeavesTheRegion(int gateway) {
    startClusterWithGrant();
    sellSeat(TOKYO_1, SEAT);

    Call conflicting = submitRead(gateway, SEAT);
    Call unrelated = submitRead(gateway, OTHER_SEAT);

    assertThat(awaitSeatState(conflicting)).isEqualTo(SEAT_STATE_SOLD);
    assertThat(conflicting.getLatency()).isBetween(ofMillis(50), ofMillis(150));
    assertThat(getStrategy(awaitOk(unrelated))).isEqualTo(ReadStrategy.REGIONAL);
    assertThat(unrelated.getLatency()).isLessThan(ofMillis(5));
    healAndCheckHistory();
  }

  @Test
  void holdExpiryPassesThroughHolder() {
    startClusterWithGrant();
    awaitOk(submitWrite(TOKYO_1, InventoryRequests.createHold(EVENT_ID, "ann", SEAT, 1)));
    cluster.awaitCondition("the expiry", () -> getCount(RareState.HOLD_EXPIRED) > 0);

    assertThat(readSeat(HOLDER, SEAT)).isEqualTo(SEAT_STATE_FREE);
    assertThat(getAppliedIntentNumbers()).containsExactly(1L, 2L);
    healAndCheckHistory();
  }

  @Test
  void scopeIsGrantedAgainOnlyAfterItsRevocation() {
    startClusterWithGrant();

    controller.requestGrant(LONDON_1, SCOPE);
    cluster.runFor(ofSeconds(1));
    assertThat(cluster.getHolders(TOKYO_1)).containsExactly(HOLDER);

    controller.revokeGrants();
    cluster.awaitEvent(GRANT_RELEASED);
    grantEvent(LONDON_1);
    sellSeat(TOKYO_1, SEAT);
    assertThat(cluster.getHolders(TOKYO_1)).containsExactly(LONDON_1);
    assertThat(readSeat(HOLDER, SEAT)).isEqualTo(SEAT_STATE_SOLD);
    healAndCheckHistory();
  }

  @Test
  void intentOutlastsEveryTimeout() {
    startClusterWithGrant();
    network.dropMessages(isTo(HOLDER, NEIGHBOR).and(hasType(ReleaseRequest.class)));
    network.dropMessages(isTo(HOLDER).and(carriesEntry(LogEntry::isClientCommand)));
    Call sale = sellSeat(NEIGHBOR, SEAT);
    List<Call> reads = pollSeat(NEIGHBOR);
    cluster.runFor(ofMillis(1200).minus(sale.getLatency()));

    assertThat(getStrategy(awaitOk(submitRead(NEIGHBOR, OTHER_SEAT))))
        .isEqualTo(ReadStrategy.REGIONAL);
    cluster.awaitEvent(GRANT_EXPIRED);
    stopLoad();
    assertThat(reads).map(this::awaitSeatState).containsOnly(SEAT_STATE_SOLD);
    healAndCheckHistory();
  }

  @Test
  void intentOutlastsItsArrivalInTheHoldersLog() {
    startClusterWithGrant();
    long saleIndex = cluster.getStatus(TOKYO_1).lastIndex() + 1;
    network.dropMessages(isTo(HOLDER).and(announcesCommitOf(saleIndex)));
    sellSeat(TOKYO_1, SEAT);
    cluster.runFor(ofMillis(300));

    assertThat(cluster.getStatus(HOLDER).lastIndex()).isEqualTo(saleIndex);
    assertThat(readSeat(NEIGHBOR, SEAT)).isEqualTo(SEAT_STATE_SOLD);
    healAndCheckHistory();
  }

  @ParameterizedTest
  @EnumSource(names = {"WITH_CLOCK_TOKEN", "ALWAYS"})
  void lateRenewalDoesNotRestoreRevokedGrant(LeaseMode mode) {
    builder.setPolicy(
        TuningPolicy.AUTOMATIC_WITH_LEASES.withValue(
            TuningPolicy.Setting.LEASES_ENABLED, mode.getCode()));
    startClusterWithGrant();
    // The term lease must outlast the contact timeout, so equally slow links lengthen all promises.
    int[] roundTripMicros = SimulatedTopology.createPaired().roundTripMicros()[LONDON_2];
    for (int replica : getReplicasExcept(LONDON_2, TOKYO_1)) {
      network.delayOneWay(LONDON_2, replica, ofMillis(620 - roundTripMicros[replica] / 1000));
    }
    cluster.runFor(ofSeconds(3));
    Predicate<Envelope> isRenewal =
        hasType(HeartbeatReply.class, reply -> reply.renewedGrants().length > 0);
    Rule renewals = network.holdMessages(isTo(HOLDER, NEIGHBOR).and(isRenewal));
    network.dropMessages(isTo(HOLDER, NEIGHBOR).and(not(isRenewal)).and(isFrom(TOKYO_1)));
    sellSeat(TOKYO_1, SEAT);
    // Without a proxy, the two replicas execute their reads themselves.
    network.dropMessages(
        isTo(HOLDER, NEIGHBOR).and(not(isRenewal)).and(crossesBoundaryOf(HOLDER, NEIGHBOR)));
    cluster.runFor(Duration.ofNanos(Timeouts.CONTACT_TIMEOUT_NANOS).plusMillis(15));

    renewals.releaseMessages();
    cluster.runFor(ofMillis(1));

    assertThat(getEvents(GRANT_EXPIRED)).hasSize(1);
    assertThat(cluster.getStatus(HOLDER).termLease()).isTrue();
    assertNoReadIsAnswered(HOLDER, NEIGHBOR);
    healAndCheckHistory();
  }

  @Test
  void intentOutlastsSnapshotThatLacksIt() {
    useShortLinks();
    builder.setLimits(SmallLimits.LIMITS);
    startClusterWithGrant();
    network.dropMessages(isTo(HOLDER, NEIGHBOR).and(hasType(ReleaseRequest.class)));
    network.dropMessages(isTo(HOLDER).and(carriesEntry(_ -> true)));
    Rule offers = network.holdMessages(offers(SnapshotFile.class));
    Rule requests = network.holdMessages(fetches(CommittedLog.class));
    startRecordLoad(TOKYO_1, ofMillis(5), 4000);
    pollUntil(
        "a compaction", () -> Collections.frequency(getReporters(SNAPSHOT_SAVED), NEIGHBOR) >= 3);
    // The leader can be the holder's source too, and keeps its log for four more snapshots.
    pollUntil(
        "the leader's compaction",
        () -> Collections.frequency(getReporters(SNAPSHOT_SAVED), TOKYO_1) >= 6);
    requests.releaseMessages();
    pollUntil("an offer", () -> offers.getMatchCount() > 0);
    stopLoad();
    cluster.runFor(ofMillis(50));
    long saleIndex = sellSeat(TOKYO_1, SEAT).getResponse().getIndex();

    offers.releaseMessages();
    cluster.awaitEvent(SNAPSHOT_INSTALLED);
    // The holder loads the event, and leaves this read to its round.
    awaitOk(submitRead(NEIGHBOR, OTHER_SEAT));
    Call conflicting = submitRead(NEIGHBOR, SEAT);
    Call unrelated = submitRead(NEIGHBOR, OTHER_SEAT);

    assertThat(getStrategy(awaitOk(unrelated))).isEqualTo(ReadStrategy.REGIONAL);
    assertThat(awaitSeatState(conflicting)).isEqualTo(SEAT_STATE_SOLD);
    assertThat(cluster.getStatus(HOLDER).appliedIndex()).isLessThan(saleIndex);
    healAndCheckHistory();
  }

  @Test
  void leaderThatStartedFromSnapshotHonorsItsGrant() {
    builder.setLimits(SmallLimits.LIMITS);
    startClusterWithGrant();
    getReplica(SEOUL).wipeDisk();
    startRecordLoad(TOKYO_1, ofMillis(25), 2000);
    cluster.runFor(ofSeconds(4));
    stopLoad();
    getReplica(SEOUL).startProcess();
    cluster.awaitReady();
    moveLeader(SEOUL);

    sellSeat(SEOUL, SEAT);

    assertThat(getCount(RareState.GRANT_IN_INSTALLED_SNAPSHOT)).isPositive();
    assertThat(readSeat(HOLDER, SEAT)).isEqualTo(SEAT_STATE_SOLD);
    assertThat(getAppliedIntentNumbers()).containsExactly(1L);
    healAndCheckHistory();
  }

  @Test
  void revocationAwaitsLeaseExpiryOfUnreachableHolderWithSlowClock() {
    startClusterWithGrant();
    getReplica(TOKYO_1).setClockRate(1);
    applyToReplicas(replica -> replica.setClockRate(MachineClock.MIN_RATE), HOLDER, NEIGHBOR);
    network.dropMessages(isTo(HOLDER, NEIGHBOR).and(hasType(ReleaseRequest.class)));
    // The holder's heartbeats still arrive, and each reply could renew the grant.
    network.dropMessages(isFrom(HOLDER).and(isTo(TOKYO_1)).and(not(hasType(Heartbeat.class))));
    network.dropMessages(isTo(HOLDER).and(carriesEntry(_ -> true)));
    List<Call> reads = pollSeat(HOLDER);

    sellSeat(TOKYO_1, SEAT);

    assertThat(getEvents(GRANT_EXPIRED)).hasSize(1);
    assertThat(reads)
        .filteredOn(Call::isOk)
        .map(Scenario::getStrategy)
        .contains(ReadStrategy.REGIONAL);
    assertThat(readSeat(HOLDER, SEAT)).isEqualTo(SEAT_STATE_SOLD);
    healAndCheckHistory();
  }

  @Test
  void newLeaderAwaitsExpiryOfItsPredecessorsRenewals() {
    useShortLinks();
    startClusterWithGrant();
    network.cutLink(VIRGINIA_1, HOLDER);
    pollSeat(HOLDER);
    moveLeader(VIRGINIA_1);

    sellSeat(VIRGINIA_1, SEAT);

    assertThat(
            getEvents(GRANT_EXPIRED).getFirst().timeNanos()
                - getEvents(HANDOFF_STARTED).getFirst().timeNanos())
        .isGreaterThan(ofSeconds(1).toNanos());
    assertThat(readSeat(HOLDER, SEAT)).isEqualTo(SEAT_STATE_SOLD);
    healAndCheckHistory();
  }

  @Test
  void frozenHolderGetsNoSecondConfirmationOfItsRevokedGrant() {
    startClusterWithGrant();
    // The caller runs on the same machine, so its clock does not reveal the pause.
    cluster.getDefaultCaller().getClock().setState(MachineClock.State.FROZEN);
    getReplica(HOLDER).freezeMachine();
    network.isolateReplicas(HOLDER, NEIGHBOR);
    sellSeat(TOKYO_1, SEAT);

    cluster.getDefaultCaller().getClock().setState(MachineClock.State.RUNNING);
    getReplica(HOLDER).resumeProcess();

    assertThat(cluster.getStatus(HOLDER).termLease()).isTrue();
    assertThat(cluster.getHolders(HOLDER)).containsExactly(HOLDER);
    assertNoReadIsAnswered(HOLDER, NEIGHBOR);
    healAndCheckHistory();
  }

  @ParameterizedTest
  @ValueSource(ints = {HOLDER, NEIGHBOR})
  void readNeedsRenewalOnBothReplicas(int unrenewed) {
    startClusterWithGrant();
    preventWitnessedReads();
    network.dropMessages(
        isFrom(TOKYO_1)
            .and(isTo(unrenewed))
            .and(hasType(HeartbeatReply.class, reply -> reply.renewedGrants().length > 0)));
    cluster.runFor(ofSeconds(1));

    assertNoRegionalRead();
    healAndCheckHistory();
  }

  @ParameterizedTest
  @ValueSource(ints = {HOLDER, NEIGHBOR})
  void readNeedsTermLeaseOnBothReplicas(int unleased) {
    startClusterWithGrant();
    preventWitnessedReads();
    network.dropMessages(
        isTo(unleased)
            .and(hasType(HeartbeatReply.class))
            .and(not(isFrom(TOKYO_1, HOLDER, NEIGHBOR, DISTANT_WITNESS))));
    cluster.runFor(ofSeconds(1));

    assertNoRegionalRead();
    assertThat(cluster.getHolders(TOKYO_1)).containsExactly(HOLDER);
    healAndCheckHistory();
  }

  @Test
  void holderAnswersNoReadBeforeItHasAppliedTheGrant() {
    startCluster();
    long saleIndex = cluster.getStatus(TOKYO_1).lastIndex() + 1;
    Rule acknowledgements =
        network.holdMessages(hasType(AppendAccepted.class).and(not(isFrom(HOLDER))));
    network.dropMessages(isTo(HOLDER).and(announcesCommitOf(saleIndex)));
    Call sale = submitOrder(TOKYO_1, SEAT);
    grantEvent(HOLDER);
    acknowledgements.releaseMessages();
    awaitOk(sale);

    Call read = submitRead(NEIGHBOR, SEAT);

    assertThat(cluster.getHolders(HOLDER)).containsExactly(HOLDER);
    assertThat(awaitSeatState(read)).isEqualTo(SEAT_STATE_SOLD);
    assertThat(getAppliedIntentNumbers()).isEmpty();
    healAndCheckHistory();
  }

  @Test
  void holderAnswersNoReadUnderInactiveGrant() {
    startCluster();
    controller.requestGrant(HOLDER, SCOPE);
    cluster.awaitEvent(GRANT_APPENDED);
    long grantIndex = cluster.getStatus(TOKYO_1).lastIndex();
    cluster.runFor(ofMillis(100));
    network.dropMessages(isTo(HOLDER).and(carriesEntry(entry -> entry.getIndex() > grantIndex)));
    sellSeat(TOKYO_1, SEAT);
    cluster.runFor(ofMillis(200));

    assertThat(cluster.getStatus(HOLDER).appliedIndex()).isEqualTo(grantIndex);
    assertThat(readSeat(NEIGHBOR, SEAT)).isEqualTo(SEAT_STATE_SOLD);
    assertThat(getAppliedIntentNumbers()).isEmpty();
    healAndCheckHistory();
  }

  @Test
  void holderAnswersNoReadAfterItsRelease() {
    startClusterWithGrant();
    network.dropMessages(isTo(HOLDER).and(carriesEntry(_ -> true)));
    controller.revokeGrants();
    cluster.awaitEvent(GRANT_RELEASED);

    sellSeat(TOKYO_1, SEAT);

    assertThat(cluster.getHolders(HOLDER)).containsExactly(HOLDER);
    assertThat(readSeat(HOLDER, SEAT)).isEqualTo(SEAT_STATE_SOLD);
    healAndCheckHistory();
  }

  @Test
  void lateAndDuplicateIntentsAreNotAppended() {
    startClusterWithGrant();
    network.setNoise(new SimulatedNetwork.Noise(0, 1, 0, ofMillis(1)));
    Rule firstIntent =
        network.holdMessages(
            hasType(
                Propose.class,
                propose ->
                    propose.proposals().stream()
                        .map(Proposal::intent)
                        .anyMatch(intent -> intent != null && intent.number() == 1)));
    Call overtaken = submitOrder(HOLDER, SEAT);
    cluster.runFor(ofMillis(20));
    sellSeat(HOLDER, OTHER_SEAT);

    firstIntent.releaseMessages();
    pollSeat(HOLDER);
    awaitOk(overtaken);

    assertThat(firstIntent.getMatchCount()).isEqualTo(2);
    assertThat(getAppliedIntentNumbers()).containsExactly(2L, 3L);
    healAndCheckHistory();
  }

  @Test
  void restartedHolderDoesNotUseGrantOfItsEarlierStart() {
    useShortLinks();
    startClusterWithGrant();
    Rule releases = network.holdMessages(hasType(Release.class));
    getReplica(HOLDER).restartProcess();
    cluster.awaitReady();
    cluster.runFor(ofMillis(50));
    assertThat(cluster.getHolders(HOLDER)).containsExactly(HOLDER);

    assertNoRegionalRead();
    Call sale = submitOrder(HOLDER, SEAT);
    cluster.runFor(ofMillis(100));
    assertThat(sale.isDone()).isFalse();
    releases.releaseMessages();

    awaitOk(sale);
    assertThat(cluster.getHolders(TOKYO_1)).isEmpty();
    assertThat(getAppliedIntentNumbers()).isEmpty();
    healAndCheckHistory();
  }

  @Test
  void electionEndsGrantBeforeHolderHearsOfIt() {
    useShortLinks();
    startClusterWithGrant();
    network.isolateReplicas(HOLDER, NEIGHBOR);
    getReplica(TOKYO_1).restartProcess();
    pollSeat(HOLDER);

    sellSeat(VIRGINIA_1, SEAT);

    assertThat(getCount(RareState.GRANT_ENDED_BY_ELECTION)).isPositive();
    assertNoReadIsAnswered(HOLDER, NEIGHBOR);
    healAndCheckHistory();
  }

  private void preventWitnessedReads() {
    network.dropMessages(isFrom(DISTANT_WITNESS).and(hasType(GrantConfirmation.class)));
  }
}
