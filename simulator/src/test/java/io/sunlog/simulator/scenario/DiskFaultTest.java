package io.sunlog.simulator.scenario;

import static io.sunlog.api.v1.SeatState.SEAT_STATE_SOLD;
import static io.sunlog.core.state.context.ProtocolEvent.DISK_FLAGGED;
import static io.sunlog.core.state.context.ProtocolEvent.DISK_VOUCHED_FOR;
import static io.sunlog.core.state.context.ProtocolEvent.ELECTION_STARTED;
import static io.sunlog.core.state.context.ProtocolEvent.ELECTION_WON;
import static io.sunlog.core.state.context.ProtocolEvent.HANDOFF_COMPLETED;
import static io.sunlog.core.state.context.ProtocolEvent.REJOINED;
import static io.sunlog.simulator.scenario.Messages.carriesEntry;
import static io.sunlog.simulator.scenario.Messages.isTo;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.model.disk.DiskRequest;
import io.sunlog.core.model.request.Request.MoveLeader;
import io.sunlog.node.storage.Storage;
import io.sunlog.node.storage.StorageIdentity;
import io.sunlog.node.storage.StorageOptions;
import io.sunlog.simulator.cluster.Call;
import io.sunlog.simulator.cluster.SimulatedNetwork.Rule;
import io.sunlog.simulator.cluster.SimulatedReplica;
import io.sunlog.simulator.disk.MemoryFileSystem;
import io.sunlog.simulator.invariant.RareState;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DiskFaultTest extends Scenario {
  @ParameterizedTest(name = "disks of tokyo-2 and replica {0} work")
  @ValueSource(ints = {TOKYO_1, SEOUL})
  void saleIsNotAcknowledgedBeforeThreeFsyncs(int workingReplica) {
    startCluster();
    applyToReplicas(SimulatedReplica::hangDisk, getReplicasExcept(workingReplica, TOKYO_2));

    Call order = submitOrder(TOKYO_1, SEAT);
    cluster.runFor(ofSeconds(1));

    assertThat(order.isDone()).isFalse();
    getReplica(VIRGINIA_1).repairDiskSpeed();
    awaitOk(order);
    healAndCheckHistory();
  }

  @Test
  void voteIsNotSentBeforeItsTermIsDurable() {
    useShortLinks();
    startCluster();
    applyToReplicas(SimulatedReplica::killProcess, TOKYO_1, SEOUL);
    cluster.awaitEvent(ELECTION_STARTED);

    getReplica(LONDON_1).hangDisk();
    cluster.runFor(ofMillis(500));

    assertThat(getEvents(ELECTION_WON)).isEmpty();
    getReplica(LONDON_1).repairDiskSpeed();
    assertThat(awaitElection()).isEqualTo(TOKYO_2);
    healAndCheckHistory();
  }

  @Test
  void salesSurvivePowerLossOfAllReplicasDuringCatchUpOnSlowDisks() {
    startCluster();
    startLoad(getAllReplicas());
    int[] distantReplicas = getReplicasExcept(TOKYO_1, TOKYO_2, SEOUL);
    applyToReplicas(replica -> replica.slowDisk(ofMillis(400)), distantReplicas);
    Rule lag = network.dropMessages(isTo(distantReplicas).and(carriesEntry(_ -> true)));
    cluster.runFor(ofSeconds(1));
    getReplica(TOKYO_1).killProcess();
    int leader = awaitElection();
    lag.releaseMessages();
    sellSeat(leader, SEAT);

    applyToReplicas(SimulatedReplica::losePower, getAllReplicas());
    applyToReplicas(SimulatedReplica::repairDiskSpeed, getAllReplicas());
    applyToReplicas(SimulatedReplica::startProcess, getReplicasExcept(TOKYO_2, SEOUL));

    assertWritesResume(getReplicasExcept(TOKYO_2, SEOUL));
    assertThat(readSeat(LONDON_1, SEAT)).isEqualTo(SEAT_STATE_SOLD);
    healAndCheckHistory();
  }

  @ParameterizedTest(name = "replica {0}")
  @ValueSource(ints = {TOKYO_1, TOKYO_2})
  void failedFsyncStopsReplicaUntilItRecoversFromItsDisk(int faultTarget) {
    startCluster();
    startLoad(getAllReplicas());

    getReplica(faultTarget).failSync(3);
    pollUntil("the stop", () -> !getReplica(faultTarget).isRunning());
    assertWritesResume(getReplicasExcept(faultTarget));
    int[] killed = {faultTarget == TOKYO_1 ? TOKYO_2 : TOKYO_1, SEOUL};
    applyToReplicas(SimulatedReplica::killProcess, killed);
    getReplica(faultTarget).startProcess();

    assertThat(getReplica(faultTarget).getStopReason()).contains("Input/output error");
    assertWritesResume(getReplicasExcept(killed));
    healAndCheckHistory();
  }

  @Test
  void fullDiskStopsLeaderUntilSpaceIsFreed() {
    startCluster();
    startRecordLoad(SEOUL, ofMillis(50), 1000);
    MemoryFileSystem disk = getReplica(TOKYO_1).getFileSystem();

    getReplica(TOKYO_1).expectFailure();
    disk.setCapacity(disk.getUsedBytes() + 5000);
    pollUntil("the stop", () -> !getReplica(TOKYO_1).isRunning());

    assertThat(getReplica(TOKYO_1).getStopReason()).contains("is full");
    assertWritesResume(getReplicasExcept(TOKYO_1));
    disk.setCapacity(Long.MAX_VALUE);
    healAndCheckHistory();
    assertThat(getReporters(DISK_VOUCHED_FOR)).containsExactly(TOKYO_1);
  }

  @Test
  void replicasRestartWithoutOperatorAfterHundredTornWrites() {
    useShortLinks();
    startCluster();
    startLoad(getAllReplicas());

    for (int round = 0; getCount(RareState.CRASH_DURING_DISK_OPERATION) < 100; round++) {
      int operationCount = round % 7;
      int[] faultTargets = round % 20 == 0 ? getAllReplicas() : new int[] {round % REPLICA_COUNT};
      applyToReplicas(
          replica -> replica.crashDuringDiskOperation(operationCount, true), faultTargets);
      cluster.runFor(ofMillis(300));
      // A second crash interrupts the repair of the first.
      applyToReplicas(
          replica -> replica.crashDuringDiskOperation(operationCount, true), faultTargets);
      applyToReplicas(SimulatedReplica::startProcess, faultTargets);
      applyToReplicas(SimulatedReplica::cancelDiskFaults, faultTargets);
      applyToReplicas(SimulatedReplica::startProcess, faultTargets);
      assertWritesResume(faultTargets);
    }

    assertThat(getEvents(DISK_FLAGGED)).isEmpty();
    healAndCheckHistory();
  }

  @Test
  void holderOfSaleWithCorruptRecordDoesNotVoteOnItsShortenedLog() {
    startCluster();
    network.isolateReplicas(TOKYO_1, TOKYO_2, SEOUL);
    sellSeat(TOKYO_1, SEAT);
    applyToReplicas(SimulatedReplica::killProcess, TOKYO_1, TOKYO_2, SEOUL);
    cluster.runFor(ofMillis(500));
    network.healAllLinks();

    // No running peer knows that this disk held the sale.
    getReplica(SEOUL).corruptDisk(disk -> corruptRecord(disk, "buyer-1"));
    getReplica(SEOUL).startProcess();
    cluster.runFor(ofSeconds(10));

    assertThat(getEvents(ELECTION_STARTED)).isEmpty();
    assertThat(getCount(RareState.DAMAGED_DISK_DETECTED)).isEqualTo(1);
    healAndCheckHistory();
  }

  @ParameterizedTest(name = "{0} disks")
  @ValueSource(ints = {1, 2})
  void replicaWithCorruptOldRecordLeadsOnlyAfterItRejoins(int faultTargetCount) {
    startCluster();
    sellSeat(TOKYO_1, SEAT);
    int[] faultTargets = Arrays.copyOf(new int[] {TOKYO_2, SEOUL}, faultTargetCount);
    applyToReplicas(SimulatedReplica::killProcess, faultTargets);
    applyToReplicas(
        replica -> replica.corruptDisk(disk -> corruptRecord(disk, EVENT_ID)), faultTargets);
    Rule repair = network.dropMessages(isTo(faultTargets).and(carriesEntry(_ -> true)));

    applyToReplicas(SimulatedReplica::startProcess, faultTargets);
    cluster.runFor(ofSeconds(2));

    assertThat(getEvents(DISK_FLAGGED))
        .hasSize(faultTargetCount)
        .allSatisfy(event -> assertThat(event.detail()).contains("log-", "offset"));
    assertRefused(cluster.submitRequest(TOKYO_1, new MoveLeader(TOKYO_2)), "is a learner");
    repair.releaseMessages();
    cluster.awaitReady();
    moveLeader(TOKYO_2);
    assertThat(readSeat(TOKYO_2, SEAT)).isEqualTo(SEAT_STATE_SOLD);
    healAndCheckHistory();
  }

  /** This state remains if the first write after the repair of a damaged log is lost as well. */
  @Test
  void logThatEndsBeforeItsCommitIndexIsFlagged() {
    startCluster();
    getReplica(SEOUL).killProcess();

    getReplica(SEOUL).corruptDisk(DiskFaultTest::removeAllEntries);

    healAndCheckHistory();
    assertThat(getReporters(REJOINED)).containsExactly(SEOUL);
  }

  @Test
  void leaderWithHungDiskHandsOff() {
    startCluster();
    startLoad(getReplicasExcept(TOKYO_1));

    getReplica(TOKYO_1).hangDisk();
    cluster.runFor(ofSeconds(15));

    assertThat(getReporters(HANDOFF_COMPLETED)).containsExactly(TOKYO_2);
    assertLoadSucceeded(ofMillis(500));
    assertWritesResume(TOKYO_1);
    healAndCheckHistory();
  }

  @Test
  void followerWithHungDiskCostsTheRoundTripToTheNextReplica() {
    startCluster();
    startLoad(TOKYO_1);

    getReplica(TOKYO_2).hangDisk();
    cluster.runFor(ofSeconds(15));

    assertThat(sellSeat(TOKYO_1, SEAT).getLatency()).isGreaterThan(ofMillis(148));
    assertLoadSucceeded(ofMillis(160));
    assertThat(getEvents(ELECTION_STARTED)).isEmpty();
    healAndCheckHistory();
  }

  private static void removeAllEntries(MemoryFileSystem disk) {
    try (Storage storage =
        Storage.open(
            disk, new StorageIdentity("simulation", "seoul-1"), StorageOptions.DEFAULT, _ -> {})) {
      storage.execute(
          DiskRequest.Queue.LOG,
          List.of(new DiskRequest.Write(1, null, null, 1, List.of())),
          _ -> {});
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Inverts a bit of the first log record that contains {@code text}. */
  private static void corruptRecord(MemoryFileSystem disk, String text) {
    try {
      for (String name : disk.listFiles().stream().sorted().toList()) {
        ByteBuffer content = ByteBuffer.allocate(disk.getFileSize(name));
        disk.openFile(name).read(content, 0);
        int offset = new String(content.array(), StandardCharsets.ISO_8859_1).indexOf(text);
        if (name.startsWith("log-") && offset >= 0) {
          disk.flipBit(name, offset, 0);
          return;
        }
      }
      throw new AssertionError("no log segment contains " + text);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
