package io.sunlog.simulator.scenario;

import static io.sunlog.core.state.context.ProtocolEvent.SNAPSHOT_INSTALLED;
import static io.sunlog.core.state.context.ProtocolEvent.SNAPSHOT_TRANSFER_STARTED;
import static io.sunlog.simulator.scenario.Messages.fetches;
import static io.sunlog.simulator.scenario.Messages.hasType;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.model.disk.DiskRequest;
import io.sunlog.core.model.message.Lane;
import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.message.TransferObject.FeedGap;
import io.sunlog.simulator.cluster.Call;
import io.sunlog.simulator.cluster.InventoryRequests;
import io.sunlog.simulator.cluster.SimulatedNetwork.Rule;
import io.sunlog.simulator.cluster.SimulatedReplica;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * LOSS-262. The leader, tokyo-2 and seoul-1 hold a sale. The leader loses power before it has
 * stored the commit, and the other six skip the record with a snapshot.
 */
class FormerLeaderFeedTest extends Scenario {
  private final SplittableRandom random = new SplittableRandom(1);
  private long saleIndex;

  @BeforeEach
  void sellSeatThatOnlyThreeReplicasHold() {
    useShortLinks();
    builder.setSegmentBytes(4096).setLimits(FeedHistoryTest.FREQUENT_SNAPSHOTS);
    startCluster();
    network.dropMessages(fetches(FeedGap.class));
    Rule lag =
        network.dropMessages(
            envelope ->
                envelope.recipient() > SEOUL && envelope.message().getLane() != Lane.CONTROL);
    compactLog(TOKYO_1);
    Rule acknowledgements = network.holdMessages(hasType(Message.AppendAccepted.class));
    Call order = submitOrder(TOKYO_1, SEAT);
    cluster.runFor(ofMillis(5));
    submitRecords(TOKYO_1, 30);
    cluster.runFor(ofMillis(150));
    SimulatedReplica leader = getReplica(TOKYO_1);
    leader.hangDisk();
    acknowledgements.releaseMessages();
    saleIndex = awaitOk(order).getResponse().getIndex();
    cluster.runFor(ofMillis(200));
    leader.losePower();
    leader.cancelDiskFaults();
    leader.repairDiskSpeed();
    lag.releaseMessages();
    assertWritesResume(getReplicasExcept(TOKYO_1));
    compactLog(SEOUL);
    assertThat(listHolders(getReplicasExcept(TOKYO_1))).containsExactly(TOKYO_2, SEOUL);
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

  /** The install has discarded the entries, and their records are not written yet. */
  @Test
  @ExpectedToFail(value = "LOSS-262", withExceptions = AssertionError.class)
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

  private void killOtherHoldersAndRequireAllSeven() {
    moveLeader(LONDON_1);
    changeReplicationQuorum(7);
    applyToReplicas(SimulatedReplica::killProcess, TOKYO_2, SEOUL);
    getReplica(TOKYO_1).startProcess();
  }

  private void assertSaleSurvivesTheLossOfTheOtherHolders() {
    applyToReplicas(SimulatedReplica::wipeDisk, TOKYO_2, SEOUL);
    applyToReplicas(SimulatedReplica::startProcess, TOKYO_2, SEOUL);
    assertSaleIsInEveryFeed();
  }

  private void assertSaleIsInEveryFeed() {
    network.releaseAllRules();
    cluster.runFor(ofSeconds(20));
    assertThat(listHolders(getAllReplicas())).hasSize(REPLICA_COUNT);
  }

  private List<Integer> listHolders(int... replicas) {
    return Arrays.stream(replicas)
        .filter(replica -> getReplica(replica).getFeedCoverage().stored().containsIndex(saleIndex))
        .boxed()
        .toList();
  }

  private void compactLog(int gateway) {
    for (int batch = 0; batch < 16; batch++) {
      submitRecords(gateway, 4).forEach(this::awaitOk);
      cluster.runFor(ofMillis(50));
    }
  }

  private List<Call> submitRecords(int gateway, int count) {
    return Stream.generate(
            () -> submitWrite(gateway, InventoryRequests.appendRandomRecord(1024, random)))
        .limit(count)
        .toList();
  }
}
