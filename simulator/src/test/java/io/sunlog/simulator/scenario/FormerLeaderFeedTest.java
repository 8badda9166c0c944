package io.sunlog.simulator.scenario;

import static io.sunlog.api.v1.SeatState.SEAT_STATE_SOLD;
import static io.sunlog.core.state.context.ProtocolEvent.SNAPSHOT_INSTALLED;
import static io.sunlog.core.state.context.ProtocolEvent.SNAPSHOT_TRANSFER_STARTED;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.model.disk.DiskRequest;
import io.sunlog.core.model.log.IndexSet;
import io.sunlog.simulator.cluster.Call;
import io.sunlog.simulator.cluster.SimulatedReplica;
import io.sunlog.statemachine.Pager;
import java.io.IOException;
import java.util.Arrays;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * LOSS-262. The leader, tokyo-2 and seoul-1 hold a sale. The leader loses power before it has
 * stored the commit, and the other six skip the record with a snapshot.
 */
class FormerLeaderFeedTest extends FormerLeaderScenario {
  @BeforeEach
  void sellSeatThatOnlyThreeReplicasHold() {
    commitWritesAndCrashLeader(
        startClusterWithThreeHolders(),
        () -> {
          Call order = submitOrder(TOKYO_1, SEAT);
          cluster.runFor(ofMillis(5));
          submitRecords(TOKYO_1, 30);
          return order;
        });
  }

  @Test
  void leaderKeepsItsCopyWhileTheOtherHoldersRun() {
    getReplica(TOKYO_1).startProcess();
    cluster.runFor(ofSeconds(3));

    assertThat(getReporters(SNAPSHOT_INSTALLED)).contains(TOKYO_1);
    assertThat(listHolders(getAllReplicas())).containsExactly(TOKYO_1, TOKYO_2, SEOUL);
    assertSaleSurvivesTheLossOfTheOtherHolders();
  }

  @Test
  void leaderKeepsItsCopyWhileTheOtherHoldersAreDown() {
    moveLeader(LONDON_1);
    applyToReplicas(SimulatedReplica::killProcess, TOKYO_2, SEOUL);

    getReplica(TOKYO_1).startProcess();
    assertWritesResume(getReplicasExcept(TOKYO_2, SEOUL));
    cluster.runFor(ofSeconds(30));

    assertThat(getReporters(SNAPSHOT_INSTALLED)).doesNotContain(TOKYO_1);
    assertSaleSurvivesTheLossOfTheOtherHolders();
  }

  @Test
  void leaderKeepsItsCopyAfterTheOtherHoldersWereReplaced() {
    moveLeader(LONDON_1);
    applyToReplicas(SimulatedReplica::wipeDisk, TOKYO_2, SEOUL);
    applyToReplicas(SimulatedReplica::startProcess, TOKYO_2, SEOUL);
    cluster.runFor(ofSeconds(10));

    getReplica(TOKYO_1).startProcess();
    cluster.runFor(ofSeconds(5));

    assertSaleIsInEveryFeed();
  }

  @Test
  void writesThatNeedTheLeaderDoNotWaitForTheOtherHolders() {
    killOtherHoldersAndRequireAllSeven();

    assertWritesResume(getReplicasExcept(TOKYO_2, SEOUL));
    healAndCheckHistory();
  }

  @Test
  void leaderKeepsItsCopyAlthoughWritesNeedIt() {
    killOtherHoldersAndRequireAllSeven();
    cluster.runFor(ofSeconds(10));

    assertSaleSurvivesTheLossOfTheOtherHolders();
  }

  /**
   * The replaced state must load the sale's event. A reader would skip an index that is absent even
   * for a moment.
   */
  @Test
  void unconfirmedCopySurvivesAPowerLossAndIsNeverAbsent() {
    killOtherHoldersAndRequireAllSeven();
    assertThat(cluster.awaitEvent(SNAPSHOT_TRANSFER_STARTED).replica()).isEqualTo(TOKYO_1);
    getReplica(TOKYO_1).evictState();
    cluster.runFor(ofSeconds(10));
    getReplica(TOKYO_1).losePower();
    getReplica(TOKYO_1).startProcess();
    repeatAction(
        ofMillis(5),
        () ->
            assertThat(Arrays.stream(getAllReplicas()).mapToObj(this::getReplica))
                .filteredOn(SimulatedReplica::isRunning)
                .noneMatch(replica -> replica.getFeedCoverage().absent().containsIndex(saleIndex)));

    assertSaleSurvivesTheLossOfTheOtherHolders();
    healAndCheckHistory();
  }

  /** The other seven reach all replicas, and none of those serves the record. */
  @Test
  void unconfirmedCopyIsNeverAbsentWhileOnlyTheLeaderLacksALink() {
    killOtherHoldersAndRequireAllSeven();
    cluster.runFor(ofSeconds(10));
    network.cutLink(TOKYO_1, SEOUL);
    replaceOtherHolders();
    network.releaseAllRules();
    repeatAction(
        ofMillis(50),
        () ->
            assertThat(Arrays.stream(getAllReplicas()).mapToObj(this::getReplica))
                .noneMatch(replica -> replica.getFeedCoverage().absent().containsIndex(saleIndex)));
    cluster.runFor(ofSeconds(15));
    assertThat(listHolders(getAllReplicas())).isEmpty();

    network.healAllLinks();

    assertSaleIsInEveryFeed();
  }

  /** The install discards the entries, so their records must be durable before it. */
  @Test
  void leaderKeepsItsCopyIfItCrashesJustAfterTheInstall() {
    killOtherHoldersAndRequireAllSeven();
    SimulatedReplica formerLeader = getReplica(TOKYO_1);
    cluster.awaitEvent(SNAPSHOT_INSTALLED);
    formerLeader.hangDiskQueue(DiskRequest.Queue.SNAPSHOT);
    cluster.runFor(ofMillis(100));

    formerLeader.killProcess();
    formerLeader.repairDiskSpeed();
    formerLeader.startProcess();
    cluster.runFor(ofSeconds(10));

    assertSaleSurvivesTheLossOfTheOtherHolders();
  }

  /** Its own snapshot, the records and the install follow each other. */
  @ParameterizedTest(name = "after {0} operations")
  @ValueSource(ints = {14, 30, 46})
  void leaderKeepsItsCopyIfItLosesPowerDuringTheInstall(int operationCount) {
    killOtherHoldersAndRequireAllSeven();
    SimulatedReplica formerLeader = getReplica(TOKYO_1);
    cluster.awaitEvent(SNAPSHOT_TRANSFER_STARTED);

    formerLeader.crashDuringDiskOperation(operationCount, /* losesPower= */ true);
    pollUntil("the power loss", () -> !formerLeader.isRunning());
    formerLeader.startProcess();
    cluster.runFor(ofSeconds(5));

    assertSaleSurvivesTheLossOfTheOtherHolders();
  }

  /** Loads for queries may still evict from the replaced state, so no other thread may use it. */
  @Test
  void undecidedEntriesDoNotExecuteOnTheReplacedState() {
    killOtherHoldersAndRequireAllSeven();
    cluster.awaitEvent(SNAPSHOT_TRANSFER_STARTED);
    getReplica(TOKYO_1).evictState();
    Pager replaced = getReplica(TOKYO_1).getPager();
    long residentBytes = replaced.getResidentBytes();

    cluster.runFor(ofSeconds(5));

    assertThat(replaced.getResidentBytes()).isEqualTo(residentBytes);
    assertSaleSurvivesTheLossOfTheOtherHolders();
  }

  @Test
  void leaderKeepsItsCopyIfTheResidentEventIsDamagedOnItsDisk() {
    killOtherHoldersAndRequireAllSeven();
    cluster.awaitEvent(SNAPSHOT_TRANSFER_STARTED);

    corruptStoredEvent();
    cluster.runFor(ofSeconds(5));

    assertSaleSurvivesTheLossOfTheOtherHolders();
  }

  @Test
  @ExpectedToFail(value = "LOSS-262", withExceptions = AssertionError.class)
  void leaderKeepsItsCopyIfTheEvictedEventIsDamagedOnItsDisk() {
    installSnapshotWithDamagedEvictedEvent();

    assertSaleSurvivesTheLossOfTheOtherHolders();
  }

  /** The 30 records after the sale do not depend on its event. */
  @Test
  void leaderKeepsTheRecordsAfterTheSaleOfADamagedEvent() {
    installSnapshotWithDamagedEvictedEvent();

    replaceOtherHolders();
    network.releaseAllRules();
    cluster.runFor(ofSeconds(20));

    for (int replica : getAllReplicas()) {
      assertThat(getReplica(replica).getFeedCoverage().absent())
          .isEqualTo(IndexSet.ofRange(saleIndex, saleIndex));
      assertThat(getReplica(replica).getFeedCoverage().isComplete()).isTrue();
    }
  }

  /** The sale's result needs a version of its event that no disk has any more. */
  @Test
  void recordIsAbsentIfTheEvictedEventIsDamagedOnTheLastHoldersDisk() {
    installSnapshotWithDamagedEvictedEvent();

    replaceOtherHolders();
    network.releaseAllRules();
    cluster.runFor(ofSeconds(10));

    assertThat(getReplica(TOKYO_1).getFeedCoverage().absent().containsIndex(saleIndex)).isTrue();
    assertThat(readSeat(TOKYO_1, SEAT)).isEqualTo(SEAT_STATE_SOLD);
  }

  /** The leader may be a reverted machine, and the absent holder have another entry. */
  @Test
  void unconfirmedCopyIsNotServedWhileAHolderMayReturn() throws IOException {
    killOtherHoldersAndRequireAllSeven();
    cluster.runFor(ofSeconds(10));
    getReplica(TOKYO_2).wipeDisk();
    getReplica(TOKYO_2).startProcess();
    network.releaseAllRules();
    cluster.runFor(ofSeconds(20));
    assertThat(listHolders(getReplicasExcept(SEOUL))).isEmpty();
    assertThat(getReplica(TOKYO_1).getFileSystem().listFiles())
        .anyMatch(name -> name.startsWith("unconfirmed-feed-"));

    getReplica(SEOUL).startProcess();

    assertSaleIsInEveryFeed();
    assertThat(getReplica(TOKYO_1).getFileSystem().listFiles())
        .noneMatch(name -> name.contains("-feed-"));
  }
}
