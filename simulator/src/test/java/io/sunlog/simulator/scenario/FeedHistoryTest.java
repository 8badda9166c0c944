package io.sunlog.simulator.scenario;

import static io.sunlog.core.state.context.ProtocolEvent.FEED_GAP_FOUND;
import static io.sunlog.core.state.context.ProtocolEvent.SNAPSHOT_INSTALLED;
import static io.sunlog.simulator.scenario.Messages.carriesChunkOf;
import static io.sunlog.simulator.scenario.Messages.fetches;
import static io.sunlog.simulator.scenario.Messages.hasType;
import static io.sunlog.simulator.scenario.Messages.isFrom;
import static io.sunlog.simulator.scenario.Messages.offers;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.model.disk.DiskRequest;
import io.sunlog.core.model.log.FeedCoverage;
import io.sunlog.core.model.message.Lane;
import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.message.TransferObject.FeedGap;
import io.sunlog.core.model.message.TransferObject.FeedPage;
import io.sunlog.core.model.message.TransferObject.FeedPart;
import io.sunlog.core.model.message.TransferObject.SnapshotFile;
import io.sunlog.core.model.request.Request.Recover;
import io.sunlog.core.model.support.Limits;
import io.sunlog.core.state.Drain;
import io.sunlog.node.storage.FeedReadResult;
import io.sunlog.simulator.cluster.Call;
import io.sunlog.simulator.cluster.Envelope;
import io.sunlog.simulator.cluster.FeedRead;
import io.sunlog.simulator.cluster.InventoryRequests;
import io.sunlog.simulator.cluster.SimulatedNetwork.Rule;
import io.sunlog.simulator.cluster.SimulatedReplica;
import io.sunlog.simulator.disk.FormatVersions;
import io.sunlog.simulator.disk.MemoryFileSystem;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** {@link #healAndCheckHistory} reads every entry through every replica. */
class FeedHistoryTest extends Scenario {
  private static final int SNAPSHOT_INTERVAL_BYTES = 4 << 10;

  static final Limits FREQUENT_SNAPSHOTS =
      new Limits.Builder()
          .setSessionWindow(64)
          .setMaxSessionCount(4)
          .setMaxSessionBytes(1 << 20)
          .setMaxPendingRequests(256)
          .setMaxBatchBytes(4096)
          .setMaxBacklogBytes(128 << 10)
          .setLogCacheBytes(1024)
          .setSnapshotIntervalBytes(SNAPSHOT_INTERVAL_BYTES)
          .setSnapshotChunkBytes(4096)
          .build();

  private final SplittableRandom random = new SplittableRandom(1);
  private long saleIndex;

  @BeforeEach
  void useFrequentSnapshots() {
    useShortLinks();
    builder.setLimits(FREQUENT_SNAPSHOTS);
  }

  @Test
  void restartWithALargerRetentionFetchesTheDeletedRecordsThatPeersStore() {
    startClusterWithSale();
    builder.setFeedRetentionBytes(16 << 10);
    getReplica(SEOUL).restartProcess();
    writeUntilLogIsCompacted();
    cluster.runFor(ofSeconds(1));
    assertThat(getCoverage(SEOUL).stored().containsIndex(saleIndex)).isFalse();

    builder.setFeedRetentionBytes(1 << 20);
    getReplica(SEOUL).restartProcess();
    cluster.runFor(ofSeconds(10));

    assertThat(getCoverage(SEOUL).stored().containsIndex(saleIndex)).isTrue();
  }

  @Test
  void restartWithALargerRetentionFetchesNoRecordsBeforeAnExpiredGap() {
    builder.setFeedRetentionBytes(16 << 10);
    startClusterWithSale();
    writeUntilLogIsCompacted();
    getReplica(SEOUL).killProcess();
    appendRecords(TOKYO_1);
    cluster.runFor(ofSeconds(1));

    builder.setFeedRetentionBytes(1 << 20);
    applyToReplicas(SimulatedReplica::killProcess, getAllReplicas());
    healCluster();
    cluster.runFor(ofSeconds(10));

    assertThat(getCoverage(SEOUL).stored().ranges()).hasSize(1);
    assertThat(getCoverage(TOKYO_1).stored().ranges()).hasSize(1);
  }

  @Test
  void rollingRestartUnderWritesKeepsTheSaleOnEveryReplica() {
    startClusterWithSale();
    for (int replica : getAllReplicas()) {
      pollUntil("restart safety", () -> cluster.getStatus(replica).isRestartSafe(replica));
      getReplica(replica).startDrain();
      pollUntil("the drain", () -> cluster.getStatus(replica).drainPhase() == Drain.Phase.DRAINED);
      getReplica(replica).killProcess();
      writeUntilLogIsCompacted();
      Rule fetches = blockFetches(replica);
      getReplica(replica).startProcess();
      cluster.awaitReady();
      assertThat(getCoverage(replica).stored().containsIndex(saleIndex)).isTrue();
      fetches.releaseMessages();
    }
    assertThat(getReporters(SNAPSHOT_INSTALLED).stream().distinct()).hasSize(REPLICA_COUNT);
    healAndCheckHistory();
  }

  @Test
  void rollingKillsUnderWritesLoseNoEntry() {
    startClusterWithSale();
    for (int replica : getAllReplicas()) {
      getReplica(replica).killProcess();
      writeUntilLogIsCompacted();
      getReplica(replica).startProcess();
      cluster.awaitReady();
      assertSaleIsReadable(replica);
    }
    healAndCheckHistory();
  }

  @Test
  void followerThatMissedTheCommitOfItsLastEntryKeepsItThroughAnInstall() {
    startCluster();
    long index = cluster.getStatus(TOKYO_1).lastIndex() + 1;
    Rule commits =
        network.dropMessages(Messages.announcesCommitOf(index).and(Messages.isTo(TOKYO_2)));
    sellSeat(TOKYO_1, SEAT);
    assertThat(cluster.getStatus(TOKYO_2).commitIndex()).isLessThan(index);
    getReplica(TOKYO_2).killProcess();
    writeUntilLogIsCompacted();
    commits.releaseMessages();
    blockFetches(TOKYO_2);
    getReplica(TOKYO_2).startProcess();
    cluster.awaitReady();

    assertThat(getReporters(SNAPSHOT_INSTALLED)).contains(TOKYO_2);
    assertThat(getCoverage(TOKYO_2).stored().containsIndex(index)).isTrue();
    healAndCheckHistory();
  }

  @Test
  void installOfLaterTermKeepsTheCommittedEntriesOfTheLogAndNoOthers() {
    startCluster();
    long index = cluster.getStatus(TOKYO_1).lastIndex() + 1;
    Rule commits =
        network.dropMessages(Messages.announcesCommitOf(index).and(Messages.isTo(TOKYO_2)));
    Call order = submitOrder(TOKYO_1, SEAT);
    cluster.runFor(ofMillis(10));
    Rule appends = network.dropMessages(isFrom(TOKYO_1).and(Messages.isTo(TOKYO_2).negate()));
    submitOrder(TOKYO_1, SEAT + 1);
    awaitOk(order);
    assertThat(cluster.getStatus(TOKYO_2).commitIndex()).isLessThan(index);
    assertThat(cluster.getStatus(TOKYO_2).lastIndex()).isEqualTo(index + 1);
    // The uncommitted entry must be durable.
    cluster.runFor(ofMillis(50));
    applyToReplicas(SimulatedReplica::killProcess, TOKYO_1, TOKYO_2);
    appendRecords(awaitElection());
    commits.releaseMessages();
    appends.releaseMessages();
    blockFetches(TOKYO_2);
    applyToReplicas(SimulatedReplica::startProcess, TOKYO_1, TOKYO_2);
    assertThat(cluster.getStatus(TOKYO_2).lastIndex()).isEqualTo(index + 1);
    cluster.awaitReady();

    assertThat(getReporters(SNAPSHOT_INSTALLED)).contains(TOKYO_2);
    assertThat(getCoverage(TOKYO_2).stored().containsIndex(index)).isTrue();
    assertThat(getCoverage(TOKYO_2).stored().containsIndex(index + 1)).isFalse();
    healAndCheckHistory();
  }

  @Test
  void installKeepsCommittedEntriesBeforeAnUncommittedTerm() {
    startCluster();
    network.isolateReplicas(TOKYO_1, TOKYO_2, SEOUL);
    saleIndex = sellSeat(TOKYO_1, SEAT).getResponse().getIndex();
    applyToReplicas(SimulatedReplica::killProcess, TOKYO_1, TOKYO_2, SEOUL);
    Rule appends = network.dropMessages(Messages.carriesEntry(_ -> true));
    cluster.runFor(ofSeconds(10));
    network.healAllLinks();
    for (int winner : new int[] {TOKYO_2, SEOUL}) {
      getReplica(winner).startProcess();
      assertThat(awaitElection()).isEqualTo(winner);
      cluster.runFor(ofMillis(100));
      getReplica(winner).killProcess();
    }
    appends.releaseMessages();
    getReplica(TOKYO_2).startProcess();
    writeUntilLogIsCompacted();
    blockFetches(SEOUL);
    getReplica(SEOUL).startProcess();
    assertThat(cluster.getStatus(SEOUL).commitIndex()).isLessThan(saleIndex);
    cluster.awaitReady();

    assertThat(getReporters(SNAPSHOT_INSTALLED)).contains(SEOUL);
    assertThat(getCoverage(SEOUL).stored().containsIndex(saleIndex)).isTrue();
    healAndCheckHistory();
  }

  @Test
  void installKeepsCommittedEntriesAfterEighteenElections() {
    startCluster();
    Rule commits = sellSeatAndKillBeforeTheCommit(TOKYO_2);
    for (int election = 0; election < 18; election++) {
      getReplica(cluster.awaitReady()).restartProcess();
      awaitElection();
    }
    writeUntilLogIsCompacted();
    commits.releaseMessages();
    blockFetches(TOKYO_2);
    getReplica(TOKYO_2).startProcess();
    cluster.awaitReady();

    assertThat(getCoverage(TOKYO_2).stored().containsIndex(saleIndex)).isTrue();
  }

  @Test
  void installKeepsCommittedEntriesAfterAnElectionAndTheReplacementOfAllOtherDisks() {
    startCluster();
    Rule commits = sellSeatAndKillBeforeTheCommit(TOKYO_2);
    getReplica(TOKYO_1).restartProcess();
    awaitElection();
    writeUntilLogIsCompacted();
    for (int replica : getReplicasExcept(TOKYO_2)) {
      replaceDisk(replica);
    }
    commits.releaseMessages();
    blockFetches(TOKYO_2);
    getReplica(TOKYO_2).startProcess();
    cluster.awaitReady();

    assertThat(getCoverage(TOKYO_2).stored().containsIndex(saleIndex)).isTrue();
  }

  @Test
  void replyToAnEarlierStartDoesNotHideTheEndOfATerm() {
    startCluster();
    var isReply = hasType(Message.HeartbeatReply.class).and(Messages.isTo(TOKYO_2));
    long deadlineNanos = cluster.getNowNanos() + ofMillis(150).toNanos();
    Rule earlierReplies =
        network.holdMessages(isReply.and(_ -> cluster.getNowNanos() < deadlineNanos));
    cluster.runFor(ofSeconds(1));
    Rule commits = sellSeatAndKillBeforeTheCommit(TOKYO_2);
    getReplica(TOKYO_1).killProcess();
    appendRecords(awaitElection());
    commits.releaseMessages();
    blockFetches(TOKYO_2);
    Rule offers = network.holdMessages(offers(SnapshotFile.class));
    getReplica(TOKYO_2).startProcess();
    pollUntil("an offer", () -> offers.getMatchCount() > 0);
    cluster.runFor(ofMillis(300));

    earlierReplies.releaseMessages();
    offers.releaseMessages();
    cluster.awaitReady();

    assertThat(getReporters(SNAPSHOT_INSTALLED)).contains(TOKYO_2);
    assertThat(getCoverage(TOKYO_2).stored().containsIndex(saleIndex)).isTrue();
    healAndCheckHistory();
  }

  @Test
  void replacedReplicaThatRestartsIsNotReadyWithoutTheLastCopies() {
    startClusterWithSale();
    leaveOneCopyOn(TOKYO_1);
    getReplica(LONDON_1).restartProcess();
    for (int poll = 0; poll < 500; poll++) {
      cluster.runFor(ofMillis(10));
      assertThat(cluster.getStatus(LONDON_1).ready()).isFalse();
    }
    awaitServing();
    healAndCheckHistory();
  }

  @Test
  void unreadableDetachedSegmentOfAPeerDoesNotHideAnIntactOne() throws IOException {
    startClusterWithSale();
    for (int replica : getAllReplicas()) {
      getReplica(replica)
          .getFileSystem()
          .setUnreadableRange("feed-0000000000000000001", 0, 1 << 20);
    }
    // SEOUL detaches its segment last, so only it reports the indexes as about to be attached.
    Rule requests =
        network.dropMessages(
            fetches(FeedGap.class).or(fetches(FeedPart.class)).or(fetches(FeedPage.class)));
    for (int replica : getAllReplicas()) {
      if (replica != SEOUL) {
        readSale(replica);
      }
    }
    cluster.runFor(ofSeconds(1));
    readSale(SEOUL);
    cluster.runFor(ofSeconds(1));
    requests.releaseMessages();
    MemoryFileSystem disk = getReplica(LONDON_1).getFileSystem();
    for (String name : disk.listFiles()) {
      disk.setUnreadableRange(name, 0, 0);
    }
    cluster.runFor(ofSeconds(8));

    assertSaleIsReadable(LONDON_1);
    healAndCheckHistory();
  }

  @Test
  void recordsReturnAfterReadErrorsThatOutlastTheAttempts() throws IOException {
    startCluster();
    awaitOk(submitWrite(TOKYO_1, InventoryRequests.appendRecord(8192)));
    saleIndex = sellSeat(TOKYO_1, SEAT).getResponse().getIndex();
    cluster.runFor(ofSeconds(1));
    for (int replica : getAllReplicas()) {
      getReplica(replica)
          .getFileSystem()
          .setUnreadableRange("feed-0000000000000000001", 8192, 1 << 20);
    }
    for (int replica : getAllReplicas()) {
      readSale(replica);
    }
    cluster.runFor(ofSeconds(320));
    assertThat(readSale(SEOUL)).isInstanceOf(FeedReadResult.Compacted.class);

    endReadErrors();
    cluster.runFor(ofSeconds(65));
    assertSaleIsReadable(SEOUL);
    healAndCheckHistory();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void detachedRecordsThatARecoveryKeptAreServed(boolean corruptsRecoveryEntry) throws IOException {
    builder.setSegmentBytes(1024);
    startClusterWithSale();
    applyToReplicas(SimulatedReplica::wipeDisk, TOKYO_1, TOKYO_2, SEOUL);
    applyToReplicas(SimulatedReplica::startProcess, TOKYO_1, TOKYO_2, SEOUL);
    cluster.runFor(ofSeconds(5));
    awaitOk(cluster.submitRequest(LONDON_1, new Recover(true)));
    leaveOneCopyOn(LONDON_1);
    long recoveryIndex = getCoverage(LONDON_1).stored().ranges().getLast().first();
    damageSnapshots(LONDON_1);
    if (corruptsRecoveryEntry) {
      getReplica(LONDON_1).getFileSystem().flipBit("feed-%019d".formatted(recoveryIndex), 80, 0);
    }
    healCluster();
    cluster.runFor(ofSeconds(5));

    assertSaleIsReadable(LONDON_1);
  }

  @Test
  void unrecordedTruncationIsReportedWhileAReplicaIsDown() throws IOException {
    builder.setSegmentBytes(1024).setFeedRetentionBytes(32 << 10);
    startClusterWithSale();
    writeUntilLogIsCompacted();
    cluster.runFor(ofSeconds(5));
    applyToReplicas(SimulatedReplica::killProcess, getAllReplicas());
    for (int replica : getReplicasExcept(SEOUL)) {
      // Format 2 converted a directory of format 1 without writing this file.
      getReplica(replica).getFileSystem().deleteFile("absent-indexes");
      FormatVersions.setVersion1(getReplica(replica).getFileSystem(), "feed-");
      getReplica(replica).startProcess();
    }
    cluster.awaitReady();
    cluster.runFor(ofSeconds(5));

    assertThat(readSale(LONDON_1)).isInstanceOf(FeedReadResult.Compacted.class);
  }

  /** HANG-372. No retention index says that the first segment was deleted. */
  @Test
  void feedStartsAfterAPrefixThatAnEarlierReleaseDeleted() throws IOException {
    stopAndDeleteFirstSegmentsExceptSeouls(/* earlierRelease= */ true);
    long firstKeptIndex =
        getReplica(LONDON_1).getFileSystem().listFiles().stream()
            .filter(name -> name.matches("feed-\\d+"))
            .mapToLong(name -> Long.parseLong(name.substring("feed-".length())))
            .min()
            .orElseThrow();
    applyToReplicas(SimulatedReplica::startProcess, getReplicasExcept(TOKYO_1, TOKYO_2, SEOUL));
    cluster.runFor(ofSeconds(2));
    assertThat(getReplica(LONDON_1).findFeedStartIndex()).isEqualTo(1);

    getReplica(TOKYO_1).startProcess();
    cluster.runFor(ofSeconds(2));

    assertThat(getCoverage(LONDON_1).getGaps().containsIndex(1)).isTrue();
    assertThat(getReplica(LONDON_1).findFeedStartIndex()).isEqualTo(firstKeptIndex);
    getReplica(SEOUL).startProcess();
    cluster.runFor(ofSeconds(2));
    assertThat(getReplica(LONDON_1).findFeedStartIndex()).isEqualTo(1);
  }

  @Test
  @ExpectedToFail(value = "HANG-372", withExceptions = AssertionError.class)
  void feedStartsAfterADeletedPrefixAlsoAfterASecondStart() throws IOException {
    stopAndDeleteFirstSegmentsExceptSeouls(/* earlierRelease= */ true);
    applyToReplicas(SimulatedReplica::startProcess, getReplicasExcept(SEOUL));

    getReplica(LONDON_1).restartProcess();
    cluster.runFor(ofSeconds(2));

    assertThat(getReplica(LONDON_1).findFeedStartIndex()).isGreaterThan(1);
  }

  /** WRONG-620. A backup would succeed without records that the cluster retains. */
  @Test
  void feedDoesNotStartAfterAPrefixThatOnlyAnAbsentReplicaKeeps() throws IOException {
    stopAndDeleteFirstSegmentsExceptSeouls(/* earlierRelease= */ false);

    applyToReplicas(SimulatedReplica::startProcess, getReplicasExcept(SEOUL));
    cluster.runFor(ofSeconds(2));

    assertThat(getCoverage(LONDON_1).getGaps().containsIndex(1)).isTrue();
    assertThat(getReplica(LONDON_1).findFeedStartIndex()).isEqualTo(1);
  }

  private void stopAndDeleteFirstSegmentsExceptSeouls(boolean earlierRelease) throws IOException {
    builder.setSegmentBytes(1024);
    startClusterWithSale();
    writeUntilLogIsCompacted();
    applyToReplicas(SimulatedReplica::killProcess, getAllReplicas());
    for (int replica : getReplicasExcept(SEOUL)) {
      getReplica(replica).getFileSystem().deleteFile("feed-0000000000000000001");
      if (earlierRelease) {
        FormatVersions.setVersion1(getReplica(replica).getFileSystem(), "feed-");
      }
    }
  }

  @Test
  void peersKeepTheGapOfAPinnedFeedUntilThePinEnds() {
    builder.setSegmentBytes(1024).setFeedRetentionBytes(20L * SNAPSHOT_INTERVAL_BYTES);
    startClusterWithSale();
    writeUntilLogIsCompacted();
    blockFetches(LONDON_1);
    replaceDisk(LONDON_1);
    assertThat(getCoverage(LONDON_1).getMissing().containsIndex(saleIndex)).isTrue();

    getReplica(LONDON_1).pinFeed(1);
    cluster.runFor(ofSeconds(40));
    appendRecords(TOKYO_1);
    assertSaleIsReadable(LONDON_1);

    getReplica(LONDON_1).killProcess();
    cluster.runFor(ofSeconds(32));
    assertThat(readSale(TOKYO_1)).isInstanceOf(FeedReadResult.Compacted.class);
  }

  @Test
  void wipingEachReplicaAsSoonAsAllAreReadyLosesNoEntry() {
    startClusterWithSale();
    writeUntilLogIsCompacted();
    Rule fetches = blockFetches(getAllReplicas());
    cluster.scheduleAction(ofSeconds(25), fetches::releaseMessages);
    for (int replica : getAllReplicas()) {
      replaceDisk(replica);
      cluster.awaitReady();
    }
    healAndCheckHistory();
  }

  @Test
  void recordsWithTheFewestCopiesAreFetchedFirst() {
    builder.setSegmentBytes(1024);
    startClusterWithSale();
    leaveOneCopyOn(TOKYO_1);
    long lastIndex = cluster.getStatus(TOKYO_1).lastIndex();
    appendRecords(TOKYO_1);
    replaceDisk(LONDON_1);
    network.releaseAllRules();
    List<Envelope> chunks =
        recordMessages(carriesChunkOf(FeedPart.class).and(Messages.isTo(LONDON_1)));
    blockFetches(getReplicasExcept(LONDON_1));
    pollUntil("a chunk", () -> !chunks.isEmpty());

    Message.Chunk first = (Message.Chunk) chunks.getFirst().message();
    assertThat(((FeedPart) first.object()).extent().indexes().last())
        .isLessThanOrEqualTo(lastIndex);
    healAndCheckHistory();
  }

  @Test
  void wipingEachReplicaAsSoonAsItIsRestartSafeLosesNoEntry() {
    startClusterWithSale();
    writeUntilLogIsCompacted();
    Rule fetches = blockFetches(getAllReplicas());
    cluster.scheduleAction(ofSeconds(25), fetches::releaseMessages);
    for (int replica : getAllReplicas()) {
      pollUntil("restart safety", () -> cluster.getStatus(replica).isRestartSafe(replica));
      replaceDisk(replica);
    }
    healAndCheckHistory();
  }

  @Test
  void gapIsReadThroughTheNearestPeerAndThenFetchedFromIt() {
    startClusterWithSale();
    writeUntilLogIsCompacted();
    Rule fetches = blockFetches(LONDON_1);
    List<Envelope> replies =
        recordMessages(carriesChunkOf(FeedPage.class).or(carriesChunkOf(FeedPart.class)));
    replaceDisk(LONDON_1);

    assertSaleIsReadable(LONDON_1);
    assertThat(getCoverage(LONDON_1).getFirstIndex()).isOne();
    awaitStatus("8 complete copies", status -> status.countCompleteFeedCopies() == 8);
    fetches.releaseMessages();
    awaitStatus("9 complete copies", status -> status.countCompleteFeedCopies() == 9);
    assertThat(replies).isNotEmpty().allMatch(isFrom(LONDON_2));
    healAndCheckHistory();
  }

  @Test
  void gapIsUnknownWhileItsOnlyHolderIsUnreachable() {
    startClusterWithSale();
    leaveOneCopyOn(TOKYO_1);
    network.isolateReplicas(TOKYO_1);
    // After its restart, this replica has no heartbeat of the holder.
    getReplica(SEOUL).restartProcess();
    cluster.runFor(ofSeconds(5));

    assertThat(readSale(SEOUL)).isInstanceOf(FeedReadResult.Missing.class);
    assertThat(readSale(LONDON_1)).isInstanceOf(FeedReadResult.Missing.class);
    assertThat(cluster.getStatus(SEOUL).countCompleteFeedCopies()).isZero();
    healAndCheckHistory();
  }

  @Test
  void indexesWithoutAnyCopyStayAbsentWhileAReplicaIsDown() {
    startClusterWithSale();
    leaveOneCopyOn(TOKYO_1);
    replaceDisk(TOKYO_1);
    network.releaseAllRules();
    awaitStatus("9 complete copies", status -> status.countCompleteFeedCopies() == 9);

    applyToReplicas(SimulatedReplica::losePower, getAllReplicas());
    applyToReplicas(SimulatedReplica::startProcess, getReplicasExcept(SEOUL));
    cluster.awaitReady();
    replaceDisk(LONDON_1);
    awaitStatus("8 complete copies", status -> status.countCompleteFeedCopies() == 8);
    assertThat(readSale(LONDON_1)).isInstanceOf(FeedReadResult.Compacted.class);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void damagedSnapshotOfTheLastHolderLosesNoRecord(boolean losesPower) throws IOException {
    builder.setSegmentBytes(1024);
    startClusterWithSale();
    leaveOneCopyOn(LONDON_1);
    SimulatedReplica holder = getReplica(LONDON_1);
    damageSnapshots(LONDON_1);
    List<Envelope> absences =
        recordMessages(
            envelope ->
                envelope.message() instanceof Message.Heartbeat heartbeat
                    && !heartbeat.feed().absent().isEmpty());
    holder.startProcess();
    if (losesPower) {
      cluster.runFor(ofMillis(20));
      holder.losePower();
      holder.startProcess();
      cluster.awaitEvent(SNAPSHOT_INSTALLED);
      holder.losePower();
      holder.startProcess();
    }

    healAndCheckHistory();
    assertThat(absences).isEmpty();
    assertThat(holder.getFileSystem().listFiles()).noneMatch(name -> name.startsWith("detached"));
  }

  @Test
  void detachedRecordsThatARecoveryDiscardedAreKeptButNotServed() throws IOException {
    builder.setSegmentBytes(1024);
    startCluster();
    cluster.runFor(ofSeconds(1));
    long survivingIndex = cluster.getStatus(LONDON_1).lastIndex();
    // The other six get only heartbeats, so they are the witnesses that the commits need.
    Rule transfers =
        network.dropMessages(
            envelope ->
                envelope.recipient() > SEOUL && envelope.message().getLane() != Lane.CONTROL);
    saleIndex = sellSeat(TOKYO_1, SEAT).getResponse().getIndex();
    appendRecords(TOKYO_1);
    network.isolateReplicas(TOKYO_1, TOKYO_2, SEOUL);
    transfers.releaseMessages();
    applyToReplicas(SimulatedReplica::wipeDisk, TOKYO_1, TOKYO_2);
    damageSnapshots(SEOUL);
    cluster.runFor(ofSeconds(10));
    network.healAllLinks();
    applyToReplicas(SimulatedReplica::startProcess, TOKYO_1, TOKYO_2, SEOUL);
    cluster.runFor(ofSeconds(5));
    cluster.acceptLossAfter(survivingIndex);
    awaitOk(cluster.submitRequest(LONDON_1, new Recover(true)));
    cluster.awaitReady();
    cluster.runFor(ofSeconds(3));

    for (int replica : getAllReplicas()) {
      assertThat(readSale(replica)).isInstanceOf(FeedReadResult.Compacted.class);
    }
    assertThat(getReplica(SEOUL).getFileSystem().listFiles())
        .anyMatch(name -> name.startsWith("detached-feed-1-"));
  }

  @Test
  void temporaryReadErrorOnEveryReplicaLosesNoRecord() throws IOException {
    startClusterWithSale();
    for (int replica : getAllReplicas()) {
      getReplica(replica)
          .getFileSystem()
          .setUnreadableRange("feed-0000000000000000001", 0, 1 << 20);
    }
    for (int replica : getAllReplicas()) {
      assertThat(readSale(replica)).isInstanceOf(FeedReadResult.Missing.class);
    }
    endReadErrors();
    cluster.runFor(ofSeconds(5));
    healAndCheckHistory();
  }

  @Test
  void startWithoutTheSnapshotKeepsTheSavedCommitIndex() throws IOException {
    builder.setSegmentBytes(1024);
    startCluster();
    writeUntilLogIsCompacted();
    saleIndex = sellSeat(TOKYO_1, SEAT).getResponse().getIndex();
    cluster.runFor(ofSeconds(3));
    assertThat(cluster.getStatus(LONDON_1).snapshotIndex()).isLessThan(saleIndex);
    network.isolateReplicas(LONDON_1);
    // The second bit flip undoes the first.
    for (int start = 0; start < 2; start++) {
      damageSnapshots(LONDON_1);
      getReplica(LONDON_1).startProcess();
      cluster.runFor(ofSeconds(2));
    }

    assertThat(cluster.getStatus(LONDON_1).commitIndex()).isGreaterThanOrEqualTo(saleIndex);
    healAndCheckHistory();
  }

  @Test
  void corruptAndMissingSegmentsAreFetchedWithoutARead() throws IOException {
    builder.setSegmentBytes(1024);
    startClusterWithSale();
    writeUntilLogIsCompacted();
    applyToReplicas(SimulatedReplica::killProcess, getAllReplicas());
    for (int replica : getAllReplicas()) {
      MemoryFileSystem disk = getReplica(replica).getFileSystem();
      List<String> names =
          disk.listFiles().stream().filter(name -> name.startsWith("feed-")).toList();
      String name = names.get(replica % 5);
      if (replica % 2 == 0) {
        disk.deleteFile(name);
      } else {
        disk.flipBit(name, 1000, 0);
      }
    }
    applyToReplicas(SimulatedReplica::startProcess, getAllReplicas());
    cluster.runFor(ofSeconds(5));

    assertThat(getReporters(FEED_GAP_FOUND).stream().distinct()).hasSize(REPLICA_COUNT);
    healAndCheckHistory();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void fetchContinuesAfterCrashes(boolean losesPower) {
    builder.setSegmentBytes(1024);
    startClusterWithSale();
    writeUntilLogIsCompacted();
    Rule fetches = blockFetches(LONDON_1);
    replaceDisk(LONDON_1);
    fetches.releaseMessages();
    SimulatedReplica replica = getReplica(LONDON_1);
    for (int operationCount : new int[] {0, 1, 2, 3, 4, 5, 6, 7, 8}) {
      network.runBeforeNextMessage(
          carriesChunkOf(FeedPart.class),
          () -> replica.crashDuringDiskOperation(operationCount, losesPower));
      pollUntil("a crash during the fetch", () -> !replica.isRunning());
      replica.startProcess();
    }
    healAndCheckHistory();
  }

  @Test
  void powerLossAfterASnapshotInstallKeepsTheEarlierRecords() {
    startClusterWithSale();
    network.isolateReplicas(LONDON_1);
    appendRecords(TOKYO_1);
    blockFetches(LONDON_1);
    network.healAllLinks();
    cluster.awaitEvent(SNAPSHOT_INSTALLED);
    getReplica(LONDON_1).losePower();
    getReplica(LONDON_1).startProcess();

    assertThat(getCoverage(LONDON_1).stored().containsIndex(saleIndex)).isTrue();
    healAndCheckHistory();
  }

  @Test
  void snapshotTransferWaitsUntilTheFeedHasTheCommittedEntries() {
    startCluster();
    getReplica(LONDON_1).hangDiskQueue(DiskRequest.Queue.FEED);
    sellSeat(LONDON_1, SEAT);
    network.isolateReplicas(LONDON_1);
    appendRecords(TOKYO_1);
    network.healAllLinks();
    cluster.runFor(ofSeconds(3));
    assertThat(getEvents(SNAPSHOT_INSTALLED)).isEmpty();

    healAndCheckHistory();
    assertThat(getReporters(SNAPSHOT_INSTALLED)).contains(LONDON_1);
  }

  @Test
  void gapOfASnapshotIsFetchedWithoutALaterEntry() {
    startClusterWithSale();
    network.isolateReplicas(LONDON_1);
    appendRecords(TOKYO_1);
    awaitOk(submitWrite(TOKYO_1, InventoryRequests.appendRecord(4 * SNAPSHOT_INTERVAL_BYTES)));
    cluster.runFor(ofSeconds(1));
    network.healAllLinks();
    cluster.awaitEvent(SNAPSHOT_INSTALLED);
    cluster.runFor(ofSeconds(3));

    long snapshotIndex = cluster.getStatus(LONDON_1).snapshotIndex();
    assertThat(cluster.getStatus(TOKYO_1).lastIndex()).isEqualTo(snapshotIndex);
    assertThat(getCoverage(LONDON_1).stored().countIndexes()).isEqualTo(snapshotIndex);
    healAndCheckHistory();
  }

  @Test
  void sourceWithAHungDiskIsReplaced() {
    startClusterWithSale();
    writeUntilLogIsCompacted();
    getReplica(LONDON_2).hangDiskQueue(DiskRequest.Queue.HISTORY);
    replaceDisk(LONDON_1);

    assertSaleIsReadable(LONDON_1);
    pollUntil("a complete feed", () -> getCoverage(LONDON_1).isComplete());
    healAndCheckHistory();
  }

  @Test
  void fetchBetweenTheQuorumsFollowersLeavesBandwidthForCommits() {
    builder
        .setSegmentBytes(512 << 10)
        .setLimits(
            new Limits.Builder()
                .setMaxSessionCount(4)
                .setMaxSessionBytes(1 << 20)
                .setMaxPendingRequests(256)
                .setMaxBacklogBytes(16 << 20)
                .setLogCacheBytes(1 << 20)
                .setSnapshotIntervalBytes(512 << 10)
                .build());
    startCluster();
    for (int count = 0; count < 128; count++) {
      awaitOk(submitWrite(TOKYO_1, InventoryRequests.appendRecord(64 << 10)));
    }
    Rule fetches = blockFetches(LONDON_1);
    replaceDisk(LONDON_1);
    changeReplicationQuorum(7);
    applyToReplicas(SimulatedReplica::killProcess, VIRGINIA_1, VIRGINIA_2);
    network.capBandwidth(LONDON_1, 2 << 20, ofSeconds(1));
    startRecordLoad(TOKYO_1, ofMillis(10), 100);
    cluster.runFor(ofSeconds(1));
    Duration baseline = findMaxLoadLatency();

    fetches.releaseMessages();
    pollUntil("a complete feed", () -> getCoverage(LONDON_1).isComplete());
    assertLoadSucceeded(baseline.plusMillis(25));
    healAndCheckHistory();
  }

  private Duration findMaxLoadLatency() {
    return loadCalls.stream()
        .filter(Call::isDone)
        .map(Call::getLatency)
        .max(Duration::compareTo)
        .orElseThrow();
  }

  private void startClusterWithSale() {
    startCluster();
    saleIndex = sellSeat(TOKYO_1, SEAT).getResponse().getIndex();
    cluster.runFor(ofMillis(500));
  }

  /** Returns the rule that hides the sale's commit from {@code follower}. */
  private Rule sellSeatAndKillBeforeTheCommit(int follower) {
    saleIndex = cluster.getStatus(TOKYO_1).lastIndex() + 1;
    Rule commits =
        network.dropMessages(Messages.announcesCommitOf(saleIndex).and(Messages.isTo(follower)));
    sellSeat(TOKYO_1, SEAT);
    getReplica(follower).killProcess();
    return commits;
  }

  private void endReadErrors() throws IOException {
    for (int replica : getAllReplicas()) {
      MemoryFileSystem disk = getReplica(replica).getFileSystem();
      for (String name : disk.listFiles()) {
        disk.setUnreadableRange(name, 0, 0);
      }
    }
  }

  private void writeUntilLogIsCompacted() {
    appendRecords(cluster.awaitReady());
  }

  private void appendRecords(int gateway) {
    for (int batch = 0; batch < 16; batch++) {
      List<Call> calls =
          Stream.generate(
                  () -> submitWrite(gateway, InventoryRequests.appendRandomRecord(1024, random)))
              .limit(SNAPSHOT_INTERVAL_BYTES / 1024)
              .toList();
      calls.forEach(this::awaitOk);
      cluster.runFor(ofMillis(50));
    }
  }

  private Rule blockFetches(int... replicas) {
    return network.dropMessages(fetches(FeedGap.class).and(isFrom(replicas)));
  }

  private void damageSnapshots(int replica) throws IOException {
    getReplica(replica).killProcess();
    MemoryFileSystem disk = getReplica(replica).getFileSystem();
    for (String name : disk.listFiles()) {
      if (name.startsWith("snapshot-0")) {
        disk.flipBit(name, 9, 0);
      }
    }
    getReplica(replica).corruptDisk(_ -> {});
  }

  private void replaceDisk(int replica) {
    getReplica(replica).wipeDisk();
    getReplica(replica).startProcess();
    awaitServing();
  }

  /** Waits for all that readiness needs, except for the feed. */
  private void awaitServing() {
    awaitStatus("all to serve", status -> status.peers().get(status.self()).isAvailable());
  }

  private void leaveOneCopyOn(int holder) {
    writeUntilLogIsCompacted();
    blockFetches(getAllReplicas());
    for (int replica : getReplicasExcept(holder)) {
      replaceDisk(replica);
    }
  }

  private FeedCoverage getCoverage(int replica) {
    return getReplica(replica).getFeedCoverage();
  }

  private FeedReadResult readSale(int replica) {
    FeedRead read = getReplica(replica).readFeed(saleIndex, 1, 1);
    cluster.awaitCondition("a feed read", read::isDone);
    return read.getPage();
  }

  private void assertSaleIsReadable(int replica) {
    assertThat(readSale(replica).records())
        .extracting(record -> record.entry().getIndex())
        .containsExactly(saleIndex);
  }
}
