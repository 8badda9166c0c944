package io.sunlog.simulator.scenario;

import static io.sunlog.core.state.context.ProtocolEvent.SNAPSHOT_INSTALLED;
import static io.sunlog.simulator.scenario.Messages.fetches;
import static io.sunlog.simulator.scenario.Messages.hasType;
import static io.sunlog.simulator.scenario.Messages.isFrom;
import static io.sunlog.simulator.scenario.Messages.isTo;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sunlog.core.model.disk.DiskRequest;
import io.sunlog.core.model.log.FeedCoverage;
import io.sunlog.core.model.log.IndexSet;
import io.sunlog.core.model.log.Payload;
import io.sunlog.core.model.message.Lane;
import io.sunlog.core.model.message.Message.Fetch;
import io.sunlog.core.model.message.Message.Heartbeat;
import io.sunlog.core.model.message.TransferObject.FeedGap;
import io.sunlog.core.model.request.Request.Recover;
import io.sunlog.core.model.support.Limits;
import io.sunlog.core.model.support.ReplicaSets;
import io.sunlog.node.storage.DirectoryInspector;
import io.sunlog.node.storage.FeedReadResult;
import io.sunlog.simulator.cluster.Envelope;
import io.sunlog.simulator.cluster.FeedCheck;
import io.sunlog.simulator.cluster.FeedRead;
import io.sunlog.simulator.cluster.InventoryRequests;
import io.sunlog.simulator.cluster.SimulatedNetwork.Rule;
import io.sunlog.simulator.cluster.SimulatedReplica;
import io.sunlog.simulator.invariant.InvariantViolation;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The retention index in the log, with equal and different limits. */
class RetentionTest extends Scenario {
  private static final long SMALL_BYTES = 64 << 10;
  private static final long LARGE_BYTES = 4 << 20;

  private final SplittableRandom random = new SplittableRandom(1);
  private long saleIndex;

  @BeforeEach
  void useSmallLimits() {
    useShortLinks();
    builder.setLimits(SmallLimits.LIMITS).setFeedRetentionBytes(SMALL_BYTES);
  }

  @Test
  void allReplicasAnswerCompactedBelowOneIndexAlsoAfterRestartsAndAReplacedDisk() {
    startClusterWithSale();
    appendRecords(128);
    long retentionIndex = getRetentionIndex();
    assertThat(retentionIndex).isGreaterThan(saleIndex);
    assertFeedsStartAt(retentionIndex, getAllReplicas());

    builder.setFeedRetentionBytes(LARGE_BYTES);
    applyToReplicas(SimulatedReplica::killProcess, getAllReplicas());
    getReplica(SEOUL).wipeDisk();
    healCluster();
    cluster.runFor(ofSeconds(5));

    assertFeedsStartAt(retentionIndex, getAllReplicas());
    assertThat(getCoverage(SEOUL).stored().ranges().getFirst().first()).isEqualTo(retentionIndex);
  }

  @Test
  void restartedReplicaTakesTheIndexFromItsSnapshot() {
    startClusterWithSale();
    appendRecords(128);
    builder.setFeedRetentionBytes(LARGE_BYTES);
    applyToReplicas(SimulatedReplica::killProcess, getAllReplicas());
    healCluster();
    appendRecords(128);
    long retentionIndex = getRetentionIndex();

    applyToReplicas(SimulatedReplica::killProcess, getAllReplicas());
    getReplica(SEOUL).startProcess();
    cluster.runFor(ofSeconds(1));

    assertThat(getCoverage(SEOUL).retentionIndex()).isEqualTo(retentionIndex).isGreaterThan(1);
  }

  @Test
  void restartedReplicaKnowsTheIndexWithoutALeaderOrALaterSnapshot() {
    builder.setLimits(Limits.DEFAULT);
    startClusterWithSale();
    appendRecords(128);
    long retentionIndex = getRetentionIndex();
    assertThat(cluster.getStatus(SEOUL).snapshotIndex()).isZero();

    applyToReplicas(SimulatedReplica::killProcess, getAllReplicas());
    getReplica(SEOUL).startProcess();
    cluster.runFor(ofSeconds(1));

    assertThat(getCoverage(SEOUL).getFirstIndex()).isEqualTo(retentionIndex).isGreaterThan(1);
  }

  @Test
  void smallReplicasKeepTheirLimitAndReadThroughALargeOne() throws IOException {
    builder.setFeedRetentionBytes(replica -> replica == SEOUL ? LARGE_BYTES : SMALL_BYTES);
    startClusterWithSale();
    List<?> fetches = recordMessages(fetches(FeedGap.class));
    appendRecords(256);
    cluster.runFor(ofSeconds(10));

    assertThat(fetches).isEmpty();
    assertThat(countRetentionEntries()).isZero();
    assertThat(computeFeedBytes(TOKYO_1)).isLessThanOrEqualTo(SMALL_BYTES * 9 / 8);
    assertThat(getCoverage(TOKYO_1).getGaps().containsIndex(saleIndex)).isTrue();
    assertThat(cluster.getStatus(TOKYO_1).isRestartSafe(SEOUL)).isTrue();
    for (int replica : getAllReplicas()) {
      assertThat(readIndex(replica, saleIndex).records()).hasSize(1);
    }
  }

  @Test
  void smallReplicaStopsFetchingAtItsLimit() {
    builder.setFeedRetentionBytes(replica -> replica == SEOUL ? SMALL_BYTES : LARGE_BYTES);
    startClusterWithSale();
    appendRecords(512);
    getReplica(SEOUL).wipeDisk();
    healCluster();
    cluster.runFor(ofSeconds(10));
    assertThat(getCoverage(SEOUL).isComplete()).isTrue();
    assertThat(getCoverage(SEOUL).getGaps().containsIndex(saleIndex)).isTrue();

    List<?> fetches = recordMessages(fetches(FeedGap.class));
    cluster.runFor(ofSeconds(10));

    assertThat(fetches).isEmpty();
  }

  @Test
  void restartOfTheOnlyLargeReplicaDeletesNothing() {
    builder.setFeedRetentionBytes(replica -> replica == SEOUL ? LARGE_BYTES : SMALL_BYTES);
    startClusterWithSale();
    appendRecords(128);
    getReplica(SEOUL).killProcess();
    cluster.runFor(ofSeconds(60));
    assertThat(readIndex(TOKYO_1, saleIndex)).isInstanceOf(FeedReadResult.Missing.class);

    healCluster();

    assertThat(readIndex(TOKYO_1, saleIndex).records()).hasSize(1);
  }

  /** A start cuts the feed at the snapshot, and the first heartbeats precede the replay. */
  @Test
  void largeReplicaThatFailsDuringItsReplayKeepsItsRecords() {
    useLargeLimitOn(SEOUL);
    builder.setLimits(Limits.DEFAULT).setCommandNanos(_ -> ofMillis(2).toNanos());
    startClusterWithSale();
    appendRecords(128);
    cluster.runFor(ofSeconds(2));
    List<Envelope> heartbeats = recordMessages(isFrom(SEOUL).and(hasType(Heartbeat.class)));
    getReplica(SEOUL).restartProcess();
    cluster.runFor(ofMillis(50));
    getReplica(SEOUL).killProcess();
    assertThat(((Heartbeat) heartbeats.getLast().message()).feed().lastIndex())
        .isLessThan(getCoverage(TOKYO_1).expiryIndex() - 1);
    cluster.runFor(ofSeconds(5));

    assertThat(countRetentionEntries()).isZero();
    healCluster();
    cluster.runFor(ofSeconds(5));
    assertWholeHistoryOn(SEOUL);
  }

  @Test
  void stoppedReplicaDelaysTheRetentionForFiveMinutesWithoutAGap() {
    startClusterWithSale();
    appendRecords(128);
    getReplica(SEOUL).killProcess();
    cluster.runFor(ofSeconds(5));
    long retentionIndex = getRetentionIndex();
    while (findLowestExpiryIndex(getReplicasExcept(SEOUL)) == retentionIndex) {
      appendRecords(1);
    }
    cluster.runFor(ofMinutes(4));
    assertFeedsStartAt(retentionIndex, getReplicasExcept(SEOUL));

    cluster.runFor(ofSeconds(60));

    assertThat(getRetentionIndex()).isGreaterThan(retentionIndex);
  }

  @Test
  void recordsThatThreeStoppedReplicasKeepNeverExpire() {
    int[] large = {SEOUL, LONDON_1, LONDON_2};
    useLargeLimitOn(large);
    startClusterWithSale();
    appendRecords(128);
    applyToReplicas(SimulatedReplica::killProcess, large);
    cluster.runFor(ofSeconds(320));
    appendRecords(1);
    healCluster();

    assertThat(countRetentionEntries()).isZero();
    assertThat(readIndex(TOKYO_1, saleIndex).records()).hasSize(1);
  }

  @Test
  void replicaThatCannotFetchItsFeedDoesNotDelayTheRetention() {
    startClusterWithSale();
    appendRecords(128);
    network.dropMessages(fetches(FeedGap.class).and(isFrom(SEOUL)));
    getReplica(SEOUL).wipeDisk();
    getReplica(SEOUL).startProcess();
    cluster.runFor(ofSeconds(5));
    long retentionIndex = getRetentionIndex();
    appendRecords(16);

    assertThat(getRetentionIndex()).isGreaterThan(retentionIndex);
  }

  @Test
  void recordsBeforeAnExpiredGapAreDeletedEvenIfOnlyFourReplicasSawItExpire() {
    startClusterWithSale();
    int[] stopped = getReplicasExcept(TOKYO_1, TOKYO_2, SEOUL, LONDON_1);
    applyToReplicas(SimulatedReplica::killProcess, stopped);
    appendRecords(256);
    long retentionIndex = getRetentionIndex();
    assertThat(retentionIndex).isGreaterThan(saleIndex);

    builder.setFeedRetentionBytes(LARGE_BYTES);
    healCluster();
    cluster.runFor(ofSeconds(5));

    assertFeedsStartAt(getRetentionIndex(), getAllReplicas());
    for (int replica : stopped) {
      assertThat(getCoverage(replica).stored())
          .isEqualTo(IndexSet.ofRange(getRetentionIndex(), getCoverage(replica).lastIndex()));
    }
  }

  /** The largest replica stays connected, but gets no entries while the others expire them. */
  @Test
  void smallReplicasKeepWhatALaggingLargeOneLacks() throws IOException {
    useLargeLimitOn(SEOUL);
    startClusterWithSale();
    Rule delay = dropEntriesTo(SEOUL);
    appendRecords(256);
    delay.releaseMessages();
    cluster.runFor(ofSeconds(10));

    assertThat(getReporters(SNAPSHOT_INSTALLED)).contains(SEOUL);
    assertWholeHistoryOn(SEOUL);
    assertThat(computeFeedBytes(TOKYO_1)).isLessThanOrEqualTo(SMALL_BYTES * 9 / 8);
  }

  @ParameterizedTest(name = "{0} times the small limit")
  @ValueSource(ints = {1, 2})
  void feedStartsAfterAGapThatExpiredWhileTheLargestReplicaLagged(int factor) throws IOException {
    long largestBytes = factor * SMALL_BYTES;
    builder.setFeedRetentionBytes(replica -> replica == SEOUL ? largestBytes : SMALL_BYTES);
    startClusterWithSale();
    Rule delay = dropEntriesTo(SEOUL);
    appendRecords(256);
    assertThat(computeFeedBytes(TOKYO_1)).isBetween(largestBytes, largestBytes * 5 / 4);
    delay.releaseMessages();
    cluster.runFor(ofSeconds(10));

    FeedCoverage coverage = getCoverage(SEOUL);
    assertThat(coverage.getFirstIndex()).isGreaterThan(saleIndex);
    assertThat(coverage.stored())
        .isEqualTo(IndexSet.ofRange(coverage.getFirstIndex(), coverage.lastIndex()));
  }

  @Test
  void recordsThatFitOnNoVolumeAreReportedAsAGap() throws IOException {
    useLargeLimitOn(SEOUL);
    builder.setVolumesNearlyFull(true);
    startClusterWithSale();
    Rule delay = dropEntriesTo(SEOUL);
    appendRecords(256);
    assertThat(computeFeedBytes(TOKYO_1)).isLessThanOrEqualTo(SMALL_BYTES);
    delay.releaseMessages();
    cluster.runFor(ofSeconds(10));

    IndexSet.Range gap = getCoverage(SEOUL).absent().ranges().getFirst();
    for (int replica : getAllReplicas()) {
      assertThat(readIndex(replica, saleIndex).records()).hasSize(1);
      assertThat(readIndex(replica, gap.first()))
          .isInstanceOf(FeedReadResult.Compacted.class)
          .extracting(FeedReadResult::firstIndex)
          .isEqualTo(gap.last() + 1);
      assertThat(readIndex(replica, gap.last() + 1).records()).hasSize(1);
    }
  }

  @Test
  void smallReplicasKeepWhatThreeStoppedLargeOnesLack() {
    int[] large = {SEOUL, LONDON_1, LONDON_2};
    useLargeLimitOn(large);
    startClusterWithSale();
    applyToReplicas(SimulatedReplica::killProcess, large);
    appendRecords(256);
    healCluster();
    cluster.runFor(ofSeconds(10));

    assertWholeHistoryOn(large);
  }

  @Test
  void restartedSmallReplicasKeepRecordsForAPeerThatHasNotReported() {
    useLargeLimitOn(SEOUL);
    startClusterWithSale();
    getReplica(SEOUL).killProcess();
    appendRecords(256);
    applyToReplicas(SimulatedReplica::killProcess, getReplicasExcept(SEOUL));
    applyToReplicas(SimulatedReplica::startProcess, getReplicasExcept(SEOUL));
    cluster.runFor(ofSeconds(10));
    healCluster();
    cluster.runFor(ofSeconds(10));

    assertWholeHistoryOn(SEOUL);
  }

  @Test
  void smallReplicasKeepWhatALargeOneHasNotSynced() {
    useLargeLimitOn(SEOUL);
    builder.setLimits(Limits.DEFAULT);
    startClusterWithSale();
    getReplica(SEOUL).hangDiskQueue(DiskRequest.Queue.LOG);
    long unsyncedIndex = sellSeat(TOKYO_1, SEAT + 1).getResponse().getIndex();
    appendRecords(128);

    assertThat(getCoverage(SEOUL).stored().containsIndex(unsyncedIndex)).isTrue();
    assertThat(getCoverage(TOKYO_1).expiryIndex()).isGreaterThan(unsyncedIndex);
    assertThat(getCoverage(TOKYO_1).stored().containsIndex(unsyncedIndex)).isTrue();
  }

  @Test
  void smallSurvivorKeepsItsRecordsUntilTheReplacedDisksHaveThem() {
    int[] lost = getReplicasExcept(TOKYO_1);
    useLargeLimitOn(lost);
    startClusterWithSale();
    applyToReplicas(SimulatedReplica::wipeDisk, lost);
    cluster.runFor(ofSeconds(5));
    Rule delay =
        network.dropMessages(
            envelope ->
                envelope.message() instanceof Fetch fetch
                    && fetch.object() instanceof FeedGap(IndexSet.Range gap)
                    && gap.first() <= saleIndex);
    applyToReplicas(SimulatedReplica::startProcess, lost);
    cluster.runFor(ofSeconds(5));
    awaitOk(cluster.submitRequest(TOKYO_1, new Recover(true)));
    assertWritesResume(TOKYO_1);
    appendRecords(128);
    assertThat(getCoverage(SEOUL).getMissing().containsIndex(saleIndex)).isTrue();
    delay.releaseMessages();
    cluster.runFor(ofSeconds(10));

    assertThat(getCoverage(TOKYO_1).expiryIndex()).isGreaterThan(saleIndex);
    for (int replica : getAllReplicas()) {
      assertThat(readIndex(replica, saleIndex).records()).hasSize(1);
    }
  }

  @Test
  void smallReplicasStopKeepingRecordsForALargeOneAfterFiveMinutes() throws IOException {
    useLargeLimitOn(SEOUL);
    startClusterWithSale();
    getReplica(SEOUL).killProcess();
    appendRecords(256);
    assertThat(computeFeedBytes(TOKYO_1)).isGreaterThan(4 * SMALL_BYTES);

    cluster.runFor(ofMinutes(5));

    assertThat(computeFeedBytes(TOKYO_1)).isLessThanOrEqualTo(SMALL_BYTES * 9 / 8);
    assertFeedsStartAt(getRetentionIndex(), getReplicasExcept(SEOUL));
  }

  @Test
  void idleLogGetsNoEntriesEvenIfEachEntryExceedsTheLimit() {
    builder.setFeedRetentionBytes(1);
    startClusterWithSale();
    cluster.runFor(ofSeconds(5));
    long entryCount = countRetentionEntries();

    cluster.runFor(ofSeconds(10));

    assertThat(countRetentionEntries()).isEqualTo(entryCount).isPositive();
  }

  @Test
  void pinKeepsRecordsOnItsReplicaOnly() {
    startClusterWithSale();
    getReplica(SEOUL).pinFeed(1);
    appendRecords(128);
    assertThat(readIndex(SEOUL, saleIndex).records()).hasSize(1);
    assertThat(getRetentionIndex()).isGreaterThan(saleIndex);

    getReplica(SEOUL).pinFeed(Long.MAX_VALUE);
    cluster.runFor(ofSeconds(1));

    assertFeedsStartAt(getRetentionIndex(), getAllReplicas());
  }

  @Test
  void segmentsStayUntilTheRetentionEntryIsOnTheReplicasDisk() {
    startClusterWithSale();
    appendRecords(48);
    assertThat(countRetentionEntries()).isZero();
    getReplica(SEOUL).hangDiskQueue(DiskRequest.Queue.LOG);
    while (countRetentionEntries() == 0) {
      appendRecords(1);
    }

    assertThat(getCoverage(SEOUL).retentionIndex()).isOne();
  }

  @Test
  void inspectionTakesTheIndexFromTheSnapshotOrTheLog() throws IOException {
    startClusterWithSale();
    for (int round = 0; round < 4; round++) {
      appendRecords(round == 0 ? 128 : 9);
      getReplica(SEOUL).killProcess();
      assertThat(getReplica(SEOUL).getFileSystem().listFiles())
          .doesNotContain("feed-0000000000000000001");
      try (var inspector = DirectoryInspector.open(getReplica(SEOUL).getFileSystem())) {
        assertThat(inspector.getReport().damage()).isEmpty();
      }
      healCluster();
    }
  }

  private void useLargeLimitOn(int... replicas) {
    builder.setFeedRetentionBytes(
        replica ->
            Arrays.stream(replicas).anyMatch(large -> large == replica)
                ? LARGE_BYTES
                : SMALL_BYTES);
  }

  private Rule dropEntriesTo(int replica) {
    return network.dropMessages(
        isTo(replica).and(envelope -> envelope.message().getLane() != Lane.CONTROL));
  }

  private void assertWholeHistoryOn(int... replicas) {
    for (int replica : replicas) {
      assertThat(getCoverage(replica).stored())
          .isEqualTo(IndexSet.ofRange(1, getCoverage(replica).lastIndex()));
    }
  }

  @Test
  void feedCheckAcceptsAnEvictionBeforeTheFirstHeartbeatOfANewStart() {
    startEvictionWindow();
    evictAndLoseOtherCopies();

    checkFeeds();
  }

  @Test
  void feedCheckRejectsAnEvictionAfterTheFirstHeartbeatOfANewStart() {
    startEvictionWindow();
    getReplica(SEOUL).killProcess();
    healCluster();
    long evictedIndex = evictAndLoseOtherCopies();

    assertThatThrownBy(this::checkFeeds)
        .isInstanceOf(InvariantViolation.class)
        .hasMessageContaining("gives Compacted");
    assertThat(readIndex(SEOUL, evictedIndex)).isInstanceOf(FeedReadResult.Compacted.class);
  }

  /** Prepares the feed check as the campaign does, for the loss of all disks but TOKYO_1's. */
  private void startEvictionWindow() {
    int[] lost = getReplicasExcept(TOKYO_1);
    useLargeLimitOn(lost);
    startClusterWithSale();
    appendRecords(96);
    int lostSet = Arrays.stream(lost).map(ReplicaSets::of).sum();
    cluster.acceptFeedLoss(lostSet, getCoverage(TOKYO_1).lastIndex());
    cluster.acceptEvictionsUntilHeartbeat(lostSet);
  }

  /** Returns an index that TOKYO_1 has evicted before the recovery. */
  private long evictAndLoseOtherCopies() {
    long oldestIndex = getCoverage(TOKYO_1).stored().ranges().getFirst().first();
    appendRecords(24);
    assertThat(getCoverage(TOKYO_1).stored().containsIndex(oldestIndex)).isFalse();
    int[] lost = getReplicasExcept(TOKYO_1);
    applyToReplicas(SimulatedReplica::wipeDisk, lost);
    cluster.runFor(ofSeconds(5));
    applyToReplicas(SimulatedReplica::startProcess, lost);
    cluster.runFor(ofSeconds(5));
    awaitOk(cluster.submitRequest(TOKYO_1, new Recover(true)));
    healCluster();
    cluster.runFor(ofSeconds(10));
    return oldestIndex;
  }

  private void checkFeeds() {
    FeedCheck.checkFeeds(cluster, cluster.getAppliedEntries().getLast().entry().getIndex());
  }

  private void startClusterWithSale() {
    startCluster();
    saleIndex = sellSeat(TOKYO_1, SEAT).getResponse().getIndex();
    cluster.runFor(ofMillis(500));
  }

  /** Appends {@code count} records of 1 KiB, and waits for the retention. */
  private void appendRecords(int count) {
    for (int number = 0; number < count; number++) {
      awaitOk(submitWrite(TOKYO_1, InventoryRequests.appendRandomRecord(1024, random)));
      cluster.runFor(ofMillis(20));
    }
    cluster.runFor(ofSeconds(1));
  }

  private void assertFeedsStartAt(long retentionIndex, int... replicas) {
    for (int replica : replicas) {
      assertThat(readIndex(replica, retentionIndex - 1))
          .isInstanceOf(FeedReadResult.Compacted.class)
          .extracting(FeedReadResult::firstIndex)
          .isEqualTo(retentionIndex);
      assertThat(readIndex(replica, retentionIndex).records()).hasSize(1);
    }
  }

  private long countRetentionEntries() {
    return cluster.getAppliedEntries().stream()
        .filter(record -> record.entry().decodePayload() instanceof Payload.Retention)
        .count();
  }

  private long findLowestExpiryIndex(int... replicas) {
    return Arrays.stream(replicas)
        .mapToLong(replica -> getCoverage(replica).expiryIndex())
        .min()
        .orElseThrow();
  }

  private long computeFeedBytes(int replica) throws IOException {
    long sizeBytes = 0;
    for (String name : getReplica(replica).getFileSystem().listFiles()) {
      if (name.startsWith("feed-")) {
        sizeBytes += getReplica(replica).getFileSystem().getFileSize(name);
      }
    }
    return sizeBytes;
  }

  private long getRetentionIndex() {
    return getCoverage(TOKYO_1).retentionIndex();
  }

  private FeedCoverage getCoverage(int replica) {
    return getReplica(replica).getFeedCoverage();
  }

  private FeedReadResult readIndex(int replica, long index) {
    FeedRead read = getReplica(replica).readFeed(index, 1, 1);
    cluster.awaitCondition("a feed read", read::isDone);
    return read.getPage();
  }
}
