package io.sunlog.simulator.scenario;

import static io.sunlog.core.state.context.ProtocolEvent.SNAPSHOT_TRANSFER_STARTED;
import static io.sunlog.simulator.scenario.Messages.fetches;
import static io.sunlog.simulator.scenario.Messages.hasType;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.model.message.Lane;
import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.message.TransferObject.FeedGap;
import io.sunlog.simulator.cluster.Call;
import io.sunlog.simulator.cluster.InventoryRequests;
import io.sunlog.simulator.cluster.SimulatedNetwork.Rule;
import io.sunlog.simulator.cluster.SimulatedReplica;
import io.sunlog.simulator.disk.MemoryFileSystem;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** The leader, tokyo-2 and seoul-1 hold a sale, and the other six skip it with a snapshot. */
abstract class FormerLeaderScenario extends Scenario {
  private final SplittableRandom random = new SplittableRandom(1);
  long saleIndex;

  /** Returns the rule that keeps the entries from the other six. */
  Rule startClusterWithThreeHolders() {
    useShortLinks();
    builder.setSegmentBytes(4096).setLimits(FeedHistoryTest.FREQUENT_SNAPSHOTS);
    startCluster();
    network.dropMessages(fetches(FeedGap.class));
    Rule lag = dropEntriesToReplicasAfter(SEOUL);
    compactLog(TOKYO_1);
    return lag;
  }

  /** {@code submitWrites} returns the sale. The leader does not store the commit. */
  void commitWritesAndCrashLeader(Rule lag, Supplier<Call> submitWrites) {
    Rule acknowledgements = network.holdMessages(hasType(Message.AppendAccepted.class));
    Call order = submitWrites.get();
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

  void killOtherHoldersAndRequireAllSeven() {
    moveLeader(LONDON_1);
    changeReplicationQuorum(7);
    applyToReplicas(SimulatedReplica::killProcess, TOKYO_2, SEOUL);
    getReplica(TOKYO_1).startProcess();
  }

  void installSnapshotWithDamagedEvictedEvent() {
    killOtherHoldersAndRequireAllSeven();
    cluster.awaitEvent(SNAPSHOT_TRANSFER_STARTED);
    getReplica(TOKYO_1).evictState();
    corruptStoredEvent();
    assertWritesResume(getReplicasExcept(TOKYO_2, SEOUL));
  }

  void corruptStoredEvent() {
    getReplica(TOKYO_1).corruptDisk(FormerLeaderScenario::corruptLastSnapshotBlocks);
  }

  /** A snapshot ends with its events. */
  private static void corruptLastSnapshotBlocks(MemoryFileSystem disk) {
    try {
      for (String name : disk.listFiles()) {
        if (name.matches("snapshot-data-\\d+")) {
          disk.flipBit(name, disk.getFileSize(name) - 8, 0);
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  Rule dropEntriesToReplicasAfter(int replica) {
    return network.dropMessages(
        envelope -> envelope.recipient() > replica && envelope.message().getLane() != Lane.CONTROL);
  }

  void assertSaleSurvivesTheLossOfTheOtherHolders() {
    replaceOtherHolders();
    assertSaleIsInEveryFeed();
  }

  void replaceOtherHolders() {
    applyToReplicas(SimulatedReplica::wipeDisk, TOKYO_2, SEOUL);
    applyToReplicas(SimulatedReplica::startProcess, TOKYO_2, SEOUL);
  }

  void assertSaleIsInEveryFeed() {
    network.releaseAllRules();
    cluster.runFor(ofSeconds(20));
    assertThat(listHolders(getAllReplicas())).hasSize(REPLICA_COUNT);
  }

  List<Integer> listHolders(int... replicas) {
    return Arrays.stream(replicas)
        .filter(replica -> getReplica(replica).getFeedCoverage().stored().containsIndex(saleIndex))
        .boxed()
        .toList();
  }

  void compactLog(int gateway) {
    for (int batch = 0; batch < 16; batch++) {
      submitRecords(gateway, 4).forEach(this::awaitOk);
      cluster.runFor(ofMillis(50));
    }
  }

  List<Call> submitRecords(int gateway, int count) {
    return Stream.generate(
            () -> submitWrite(gateway, InventoryRequests.appendRandomRecord(1024, random)))
        .limit(count)
        .toList();
  }
}
