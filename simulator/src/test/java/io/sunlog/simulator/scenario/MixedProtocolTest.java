package io.sunlog.simulator.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.sunlog.controller.AdaptiveController;
import io.sunlog.controller.Explanation;
import io.sunlog.core.context.ProtocolEvent;
import io.sunlog.core.log.CommandBatch;
import io.sunlog.core.log.LogEntry;
import io.sunlog.core.message.Message;
import io.sunlog.core.request.Outcome;
import io.sunlog.core.request.Request;
import io.sunlog.core.support.ReplicaSets;
import io.sunlog.core.tuning.TuningPolicy;
import io.sunlog.simulator.cluster.Call;
import io.sunlog.simulator.cluster.Envelope;
import io.sunlog.simulator.cluster.InventoryRequests;
import io.sunlog.simulator.cluster.SimulatedNetwork.Rule;
import io.sunlog.simulator.cluster.SimulatedReplica;
import io.sunlog.simulator.disk.MemoryFileSystem;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The rules for peers of protocol 2. Every replica's version report is rewritten to claim it. */
class MixedProtocolTest extends LivenessScenario {
  private static final long START_CLOCK_MICROS = 1_800_000_000_000_000L;
  private static final long PROTOCOL_2_INDEXES_PER_TERM = 60_000_000;
  private static final long STALE_FORMATION_ID = 55;

  private boolean upgraded;
  private int upgradedReplicas = ReplicaSets.EMPTY;
  private long clockOffsetMicros;

  @Test
  void batchOfProtocol2GatewayIsNotSliced() {
    builder.setCommandNanos(_ -> 1_000_000);
    startProtocol2Cluster();
    List<Envelope> appends = recordMessages(Messages.hasType(Message.Append.class));

    IntStream.range(0, 500)
        .mapToObj(_ -> submitWrite(SEOUL, InventoryRequests.appendRecord(8)))
        .toList()
        .forEach(this::awaitOk);

    assertThat(
            appends.stream()
                .flatMap(envelope -> ((Message.Append) envelope.message()).entries().stream())
                .map(LogEntry::getBatch)
                .filter(Objects::nonNull)
                .map(CommandBatch::isPartial))
        .containsOnly(false);
  }

  @Test
  void leaderWithSlowUplinkIsReplacedWithoutAProbe() {
    startProtocol2Cluster();
    startRecordLoad(SEOUL, Duration.ofMillis(20), 10_000);

    network.limitUplink(TOKYO_1, 4 * MEGABIT);

    assertThat(measureLongestWriteGap(ofSeconds(15), getReplicasExcept(TOKYO_1)))
        .isLessThan(MAX_WRITE_GAP);
  }

  @Test
  @ExpectedToFail(value = "HANG-32", withExceptions = AssertionError.class)
  void leaderWithSlowDownlinkIsReplacedWithoutAProbe() {
    startProtocol2Cluster();
    startRecordLoad(TOKYO_2, Duration.ofMillis(20), 10_000);

    network.limitDownlink(TOKYO_1, 2 * MEGABIT);

    assertThat(measureLongestWriteGap(ofSeconds(25), TOKYO_2)).isLessThan(MAX_WRITE_GAP);
  }

  @Test
  void leaderWithSlowUplinkIsReplacedIfItsUpgradedPeersCannotProbeEachOther() {
    upgradedReplicas = ReplicaSets.of(TOKYO_1) | ReplicaSets.of(TOKYO_2) | ReplicaSets.of(SEOUL);
    startProtocol2Cluster();
    startRecordLoad(SEOUL, Duration.ofMillis(20), 10_000);

    network.cutLink(TOKYO_2, SEOUL);
    cluster.runFor(ofSeconds(3));
    assertThat(cluster.findLeader()).isEqualTo(TOKYO_1);
    network.limitUplink(TOKYO_1, 4 * MEGABIT);

    assertThat(measureLongestWriteGap(ofSeconds(15), getReplicasExcept(TOKYO_1, TOKYO_2)))
        .isLessThan(MAX_WRITE_GAP);
  }

  @Test
  void recoveryTermDoesNotOverflowTheIndexOfProtocol2() {
    startProtocol2Cluster();
    replaceDisks(TOKYO_1, TOKYO_2, SEOUL);

    awaitOk(confirmRecovery());

    assertThat(cluster.getStatus(LONDON_1).term())
        .isLessThan(((1L << 53) - getClockMicros()) / PROTOCOL_2_INDEXES_PER_TERM);
    assertThat(sellSeat(LONDON_1, SEAT).getResponse().getIndex())
        .isBetween(START_CLOCK_MICROS, getClockMicros());
    healAndCheckHistory();
  }

  /** The previous release can be installed again until the cluster version has risen. */
  @Test
  @ExpectedToFail(value = "CRASH-10", withExceptions = AssertionError.class)
  void recoveryTermDoesNotOverflowTheIndexOfProtocol2BeforeTheVersionHasRisen() {
    assertThat(findRecoveryTermAfterUpgradeOfStoppedCluster())
        .isLessThan(((1L << 53) - getClockMicros()) / PROTOCOL_2_INDEXES_PER_TERM);
  }

  /** These directories may be copies, and the cluster may have recovered with protocol 3 since. */
  @Test
  void recoveryFromDirectoriesOfProtocol2FencesAnEarlierOneOfProtocol3() {
    assertThat(findRecoveryTermAfterUpgradeOfStoppedCluster())
        .isGreaterThan(START_CLOCK_MICROS / 1000);
  }

  private long findRecoveryTermAfterUpgradeOfStoppedCluster() {
    startProtocol2Cluster();
    applyToReplicas(SimulatedReplica::killProcess, getAllReplicas());
    upgraded = true;
    replaceDisks(TOKYO_1, TOKYO_2, SEOUL);
    confirmRecovery();
    return cluster.getStatus(cluster.awaitEvent(ProtocolEvent.ELECTION_STARTED).replica()).term();
  }

  /** A later restore starts at the clock. */
  @Test
  void repeatedRecoveryIssuesNoIndexAheadOfTheClock() {
    startProtocol2Cluster();
    replaceDisks(TOKYO_1, TOKYO_2, SEOUL);
    long lostClockMicros = getClockMicros();
    confirmRecovery();
    replaceDisks(cluster.awaitEvent(ProtocolEvent.RECOVERY_STARTED).replica());

    awaitOk(confirmRecovery());

    assertThat(sellSeat(LONDON_1, SEAT).getResponse().getIndex())
        .isStrictlyBetween(lostClockMicros + 1_000_000, getClockMicros());
  }

  /** The vote requests are rewritten to the next term, which a candidate of protocol 2 takes. */
  @Test
  void repeatedRecoveryStartsAfterAnyRangeThatProtocol2HasInTheLostTerm() {
    startProtocol2Cluster();
    long lostTerm = cluster.getStatus(LONDON_1).term() + 1;
    replaceDisks(TOKYO_1, TOKYO_2, SEOUL);
    network.rewriteMessages(
        message ->
            message instanceof Message.VoteRequest request && !request.preVote()
                ? new Message.VoteRequest(
                    lostTerm, false, request.lastPosition(), request.bootIds(), request.recovery())
                : rewriteVersionReport(message));
    Rule laterTerms =
        network.dropMessages(
            envelope ->
                envelope.message() instanceof Message.Heartbeat heartbeat
                    && heartbeat.mark().term() > lostTerm);
    Rule votes =
        network.dropMessages(
            envelope -> envelope.message() instanceof Message.VoteReply vote && !vote.preVote());
    long lostClockMicros = getClockMicros();
    confirmRecovery();
    int candidate = cluster.awaitEvent(ProtocolEvent.ELECTION_STARTED).replica();
    cluster.awaitCondition("all votes", () -> votes.getMatchCount() >= REPLICA_COUNT - 1);
    replaceDisks(candidate);
    assertThat(cluster.getStatus(candidate == LONDON_1 ? LONDON_2 : LONDON_1).term())
        .isEqualTo(lostTerm);
    laterTerms.releaseMessages();
    votes.releaseMessages();
    network.rewriteMessagesFrom(~upgradedReplicas, this::rewriteVersionReport);

    awaitOk(confirmRecovery());

    assertThat(sellSeat(LONDON_1, SEAT).getResponse().getIndex())
        .isStrictlyBetween(lostClockMicros + PROTOCOL_2_INDEXES_PER_TERM, 1L << 53);
  }

  @Test
  void recoveryThatNoSurvivorRemembersHasAnotherTerm() {
    assertSecondRecoveryFromOneCopyHasLaterTerm(SimulatedReplica::losePower);
  }

  @Test
  @ExpectedToFail(value = "WRONG-3", withExceptions = AssertionError.class)
  void recoveryAfterTheEndOfThePeriodHasALaterTerm() {
    clockOffsetMicros = 990_000_000;
    assertSecondRecoveryFromOneCopyHasLaterTerm(SimulatedReplica::losePower);
  }

  @Test
  void markOrdersTwoRecoveriesAcrossTheEndOfThePeriod() {
    clockOffsetMicros = 990_000_000;
    assertSecondRecoveryFromOneCopyHasLaterTerm(SimulatedReplica::killProcess);
  }

  private void assertSecondRecoveryFromOneCopyHasLaterTerm(
      Consumer<SimulatedReplica> stopSurvivor) {
    startProtocol2Cluster();
    MemoryFileSystem survivor = getReplica(LONDON_1).copyDisk();
    replaceDisks(getReplicasExcept(LONDON_1));
    awaitOk(confirmRecovery());
    long lostTerm = cluster.getStatus(LONDON_1).term();

    stopSurvivor.accept(getReplica(LONDON_1));
    getReplica(LONDON_1).restoreFiles(survivor);
    replaceDisks(getReplicasExcept(LONDON_1));
    confirmRecovery();
    int candidate = cluster.awaitEvent(ProtocolEvent.ELECTION_STARTED).replica();

    assertThat(cluster.getStatus(candidate).term()).isGreaterThan(lostTerm);
  }

  @Test
  void leaderWithoutLeasesMovesForGainOnlyToUpgradedReplica() {
    builder.setControllerFactory(AdaptiveController::new);
    builder.setPolicy(TuningPolicy.AUTOMATIC);
    startProtocol2Cluster();
    startRecordLoad(FRANKFURT_1, ofMillis(10), 8);

    cluster.runFor(ofSeconds(75));
    assertThat(cluster.findLeader()).isEqualTo(TOKYO_1);

    upgraded = true;
    cluster.runFor(ofSeconds(15));
    assertThat(cluster.findLeader()).isNotEqualTo(TOKYO_1);
  }

  @Test
  void announcementMovesLeaderToProtocol2Replica() {
    builder.setControllerFactory(AdaptiveController::new);
    builder.setPolicy(TuningPolicy.AUTOMATIC);
    startProtocol2Cluster();

    awaitOk(cluster.submitRequest(SEOUL, new Request.AnnounceSale(VIRGINIA_1, 15_000)));
    cluster.runFor(ofSeconds(15));

    assertThat(cluster.findLeader()).isIn(VIRGINIA_1, VIRGINIA_2);
  }

  @Test
  void announcementFromBeforeUpgradeSurvivesRestartOfAllReplicas() {
    builder.setControllerFactory(AdaptiveController::new);
    builder.synchronizeWallClocks();
    startProtocol2Cluster();
    long openingNanos = cluster.getNowNanos() + ofMinutes(5).toNanos();
    awaitOk(cluster.submitRequest(TOKYO_1, new Request.AnnounceSale(VIRGINIA_1, 300_000)));
    awaitOk(cluster.submitRequest(TOKYO_1, new Request.AnnounceSale(LONDON_1, 200_000)));
    upgraded = true;
    cluster.runFor(ofSeconds(2));
    awaitOk(cluster.submitRequest(SEOUL, new Request.CancelAnnouncements(LONDON_1)));

    applyToReplicas(SimulatedReplica::killProcess, getAllReplicas());
    healCluster();

    Outcome plan =
        awaitOutcome(cluster.submitRequest(cluster.findLeader(), new Request.ExplainPlan()));
    var sales = Explanation.decode(((Outcome.Completed) plan).detail()).announcedSales();
    assertThat(sales).map(Explanation.AnnouncedSale::region).containsExactly("virginia");
    assertThat(sales.getFirst().opensInSeconds())
        .isCloseTo((openingNanos - cluster.getNowNanos()) / 1e9, within(0.15));
  }

  @Test
  void clusterThatFormsBesideProtocol2SendsHeartbeatsOfProtocol2() {
    startProtocol2Cluster();

    assertThat(readFormationId()).isZero();
  }

  /** The monitors follow one log, so this compares what would make a replica stop. */
  @Test
  @ExpectedToFail(value = "WRONG-55", withExceptions = AssertionError.class)
  void twoFormationsOfProtocol2AreDistinguishedAfterTheUpgrade() {
    long firstId = formAndUpgradeCluster(SEED);

    assertThat(formAndUpgradeCluster(SEED + 1)).isNotEqualTo(firstId);
  }

  @Test
  @ExpectedToFail(value = "HANG-102", withExceptions = AssertionError.class)
  void emptyDiskDiscardsTheClusterVersionOfAStaleDirectory() {
    assertEmptyDiskSendsProtocol2AfterStaleDirectory(Messages::reportEnabledProtocol3);
  }

  @Test
  void emptyDiskSendsProtocol2AfterAStaleDirectoryOfProtocol2() {
    assertEmptyDiskSendsProtocol2AfterStaleDirectory(Messages::reportProtocol2);
  }

  /** The empty london-2 first meets london-1 alone, whose replies {@code staleRewriter} changes. */
  private void assertEmptyDiskSendsProtocol2AfterStaleDirectory(
      UnaryOperator<Message> staleRewriter) {
    startProtocol2Cluster();
    sellSeat(TOKYO_1, SEAT);
    applyToReplicas(SimulatedReplica::killProcess, getAllReplicas());
    getReplica(LONDON_2).wipeDisk();
    cluster.runFor(ofSeconds(1));
    network.rewriteMessages(message -> staleRewriter.apply(swapFormationId(message)));
    applyToReplicas(SimulatedReplica::startProcess, LONDON_1, LONDON_2);
    cluster.runFor(ofSeconds(3));
    getReplica(LONDON_1).killProcess();
    cluster.runFor(ofSeconds(1));

    network.rewriteMessagesFrom(~ReplicaSets.of(LONDON_2), Messages::reportProtocol2);
    applyToReplicas(SimulatedReplica::startProcess, getReplicasExcept(LONDON_2));
    cluster.runFor(ofSeconds(10));
    moveLeader(LONDON_2);
    List<Envelope> replies =
        recordMessages(
            Messages.isFrom(LONDON_2).and(Messages.hasType(Message.HeartbeatReply.class)));
    getReplica(SEOUL).killProcess();
    cluster.runFor(ofSeconds(5));

    assertThat(
            replies.stream()
                .map(
                    envelope ->
                        ((Message.HeartbeatReply) envelope.message()).unreachableLogTimeMillis()
                            != 0)
                .distinct())
        .as("a reply has unreachableLogTimeMillis, which needs protocol 3")
        .containsOnly(false);
  }

  /** Swaps the ids 0 and {@link #STALE_FORMATION_ID}, so that london-1 admits the copied one. */
  private static Message swapFormationId(Message message) {
    return message instanceof Message.Heartbeat heartbeat && heartbeat.generation() > 0
        ? heartbeat.withFormation(
            heartbeat.formationId() ^ STALE_FORMATION_ID, heartbeat.generation())
        : message;
  }

  private long formAndUpgradeCluster(long seed) {
    upgraded = false;
    builder.setSeed(seed);
    startProtocol2Cluster();
    upgraded = true;
    cluster.runFor(ofSeconds(3));
    return readFormationId();
  }

  private long readFormationId() {
    List<Envelope> heartbeats = recordMessages(Messages.hasType(Message.Heartbeat.class));
    cluster.runFor(ofSeconds(1));
    return ((Message.Heartbeat) heartbeats.getLast().message()).formationId();
  }

  @Override
  void startProcesses() {
    super.startProcesses();
    network.rewriteMessagesFrom(~upgradedReplicas, this::rewriteVersionReport);
  }

  private void startProtocol2Cluster() {
    startCluster();
    assertThat(cluster.getStatus(SEOUL).versions().get(SEOUL).enabled().protocol()).isEqualTo(2);
  }

  private Message rewriteVersionReport(Message message) {
    return upgraded ? message : Messages.reportProtocol2(message);
  }

  private long getClockMicros() {
    return START_CLOCK_MICROS + clockOffsetMicros + cluster.getNowNanos() / 1000;
  }

  private Call confirmRecovery() {
    return cluster.submitRequest(LONDON_1, new Request.Recover(true, getClockMicros()));
  }

  private void replaceDisks(int... replicas) {
    cluster.acceptRecoveryLoss();
    applyToReplicas(SimulatedReplica::wipeDisk, replicas);
    cluster.runFor(ofSeconds(1));
    applyToReplicas(SimulatedReplica::startProcess, getAllReplicas());
    cluster.runFor(ofSeconds(5));
  }
}
