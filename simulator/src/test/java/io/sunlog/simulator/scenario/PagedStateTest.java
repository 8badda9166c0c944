package io.sunlog.simulator.scenario;

import static io.sunlog.simulator.scenario.Messages.fetches;
import static io.sunlog.simulator.scenario.Messages.hasType;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.api.v1.Request;
import io.sunlog.api.v1.SeatState;
import io.sunlog.core.model.disk.DiskRequest;
import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.message.TransferObject.SnapshotFile;
import io.sunlog.core.model.message.TransferObject.StateUnit;
import io.sunlog.core.state.context.ProtocolEvent;
import io.sunlog.core.tuning.ReadStrategy;
import io.sunlog.simulator.cluster.Call;
import io.sunlog.simulator.cluster.Envelope;
import io.sunlog.simulator.cluster.InventoryRequests;
import io.sunlog.simulator.disk.MemoryFileSystem;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Events that are on disk: their loads, their repair and their budget. */
class PagedStateTest extends Scenario {
  private static final String OLD_EVENT_ID = "last-year";
  private static final int OLD_ORDER_COUNT = 40;
  private static final String REASON = "memory_budget_exceeded";

  private Request hold = Request.getDefaultInstance();

  PagedStateTest() {
    builder.setLimits(SmallLimits.LIMITS);
  }

  @Test
  void coldReadDoesNotDelayASale() {
    startWithOldEvent();
    readSeat(TOKYO_1, SEAT);
    getReplica(TOKYO_1).hangDiskQueue(DiskRequest.Queue.QUERY_LOAD);
    Call read = submitOldRead(TOKYO_1);
    startLoad(TOKYO_1);
    cluster.runFor(ofSeconds(2));

    assertThat(read.isDone()).isFalse();
    assertLoadSucceeded(ofMillis(100));
    getReplica(TOKYO_1).repairDiskSpeed();
    assertThat(awaitSeatState(read)).isEqualTo(SeatState.SEAT_STATE_SOLD);
    healAndCheckHistory();
  }

  @Test
  void eventIsLoadedBeforeItsCommandCommits() {
    startWithOldEvent();
    long residentBytes = getResidentBytes(TOKYO_2);
    Call order = submitWrite(TOKYO_1, InventoryRequests.createOrder(OLD_EVENT_ID, "ann", 99));
    long appliedIndex = cluster.getStatus(TOKYO_2).appliedIndex();

    cluster.awaitCondition(
        "the follower's load", () -> getReplica(TOKYO_2).getResidentBytes() > residentBytes);

    assertThat(cluster.getStatus(TOKYO_2).commitIndex()).isEqualTo(appliedIndex);
    awaitOk(order);
    healAndCheckHistory();
  }

  @Test
  void leaderWhoseLoadHangsHandsOff() {
    startWithOldEvent();
    DiskRequest.COMMAND_LOAD_QUEUES.forEach(getReplica(TOKYO_1)::hangDiskQueue);

    awaitOk(submitWrite(TOKYO_2, InventoryRequests.createOrder(OLD_EVENT_ID, "ann", 99)));
    cluster.awaitEvent(ProtocolEvent.HANDOFF_COMPLETED);

    assertWritesResume(TOKYO_1);
    healAndCheckHistory();
  }

  @Test
  void quorumReadOfAColdEventSeesAnAcknowledgedWrite() {
    pinReadStrategy(ReadStrategy.QUORUM);
    startWithOldEvent();
    DiskRequest.COMMAND_LOAD_QUEUES.forEach(getReplica(LONDON_1)::hangDiskQueue);
    awaitOk(submitWrite(TOKYO_1, InventoryRequests.createOrder(OLD_EVENT_ID, "ann", 99)));

    Call read = cluster.submitRequest(LONDON_1, InventoryRequests.getSeat(OLD_EVENT_ID, 99));
    cluster.runFor(ofSeconds(1));
    getReplica(LONDON_1).repairDiskSpeed();

    assertThat(awaitSeatState(read)).isEqualTo(SeatState.SEAT_STATE_SOLD);
    healAndCheckHistory();
  }

  @Test
  void damagedEventIsFetchedFromAPeerForARead() {
    startWithOldEvent();
    corruptOldEvent(LONDON_1);

    assertThat(awaitSeatState(submitOldRead(LONDON_1))).isEqualTo(SeatState.SEAT_STATE_SOLD);

    assertThat(getReporters(ProtocolEvent.STATE_DAMAGE_REPAIRED)).containsOnly(LONDON_1);
    saveSnapshots();
    int repairCount = getEvents(ProtocolEvent.STATE_DAMAGE_REPAIRED).size();
    getReplica(LONDON_1).restartProcess();
    cluster.awaitReady();
    assertThat(awaitSeatState(submitOldRead(LONDON_1))).isEqualTo(SeatState.SEAT_STATE_SOLD);
    assertThat(getEvents(ProtocolEvent.STATE_DAMAGE_REPAIRED)).hasSize(repairCount);
    assertThat(getEvents(ProtocolEvent.SNAPSHOT_INSTALLED)).isEmpty();
    healAndCheckHistory();
  }

  /** The campaigns' fault budget relies on this. */
  @Test
  void diskWithUnreadDamageIsNotIntactUntilThatFileIsReplaced() {
    startWithOldEvent();
    corruptOldEvent(LONDON_1);

    getReplica(LONDON_1).restartProcess();
    cluster.awaitReady();
    cluster.runFor(ofSeconds(2));

    assertThat(getEvents(ProtocolEvent.STATE_DAMAGE_FOUND)).isEmpty();
    assertThat(getReplica(LONDON_1).isDiskIntact()).isFalse();
    awaitOk(submitOldRead(LONDON_1));
    saveSnapshots();
    assertThat(getReplica(LONDON_1).isDiskIntact()).isTrue();
  }

  @Test
  void damagedEventIsFetchedForAWriteAlthoughTheNearestPeerIsDamagedToo() {
    startWithOldEvent();
    corruptOldEvent(TOKYO_1);
    corruptOldEvent(TOKYO_2);

    Call order = submitWrite(TOKYO_1, InventoryRequests.createOrder(OLD_EVENT_ID, "bob", 1));

    assertThat(cluster.awaitCall(order).getResponse().getReason()).isEqualTo("seat_unavailable");
    healAndCheckHistory();
    assertThat(getReporters(ProtocolEvent.STATE_DAMAGE_REPAIRED)).containsOnly(TOKYO_1, TOKYO_2);
    assertThat(getEvents(ProtocolEvent.SNAPSHOT_INSTALLED)).isEmpty();
  }

  /** CRASH-357: the replica stopped, and discarded its log at the next start. */
  @ParameterizedTest
  @ValueSource(ints = {LONDON_1, TOKYO_1})
  void peersSnapshotReplacesTheStateIfThePeersHaveOnlyALaterVersion(int damaged) {
    startWithOldEvent();
    corruptOldEvent(damaged);
    network.dropMessages(fetches(StateUnit.class));
    awaitOk(submitWrite(TOKYO_2, InventoryRequests.createOrder(OLD_EVENT_ID, "ann", 99)));
    saveSnapshots(TOKYO_2);

    network.releaseAllRules();

    assertThat(cluster.awaitEvent(ProtocolEvent.SNAPSHOT_INSTALLED).replica()).isEqualTo(damaged);
    assertThat(awaitSeatState(submitOldRead(damaged))).isEqualTo(SeatState.SEAT_STATE_SOLD);
    assertThat(getReplica(damaged).getStopReason()).isNull();
    healAndCheckHistory();
  }

  /** With three replicas down no other leader can be elected, so this one must install. */
  @Test
  void leaderWithoutASuccessorReplacesItsDamagedState() {
    startWithOldEvent();
    applyToReplicas(replica -> replica.killProcess(), LONDON_1, FRANKFURT_1, SEOUL);
    corruptOldEvent(TOKYO_1);
    network.dropMessages(fetches(StateUnit.class));
    awaitOk(submitWrite(TOKYO_2, InventoryRequests.createOrder(OLD_EVENT_ID, "ann", 99)));
    saveSnapshots(TOKYO_2);

    network.releaseAllRules();

    assertThat(cluster.awaitEvent(ProtocolEvent.SNAPSHOT_INSTALLED).replica()).isEqualTo(TOKYO_1);
    assertWritesResume(TOKYO_1);
    healAndCheckHistory();
  }

  /** A start queues all committed entries, so the snapshot ends among them. */
  @Test
  void queuedEntriesAfterTheReplacingSnapshotAreApplied() {
    startWithOldEvent();
    corruptOldEvent(LONDON_1);
    network.dropMessages(fetches(StateUnit.class));
    awaitOk(submitWrite(TOKYO_1, InventoryRequests.createOrder(OLD_EVENT_ID, "ann", 99)));
    appendUntilSaved(getReplicasExcept(LONDON_1).length);
    sellSeat(TOKYO_1, SEAT);
    cluster.runFor(ofSeconds(2));
    getReplica(LONDON_1).restartProcess();

    network.releaseAllRules();
    cluster.awaitEvent(ProtocolEvent.SNAPSHOT_INSTALLED);

    assertThat(readSeat(LONDON_1, SEAT)).isEqualTo(SeatState.SEAT_STATE_SOLD);
    healAndCheckHistory();
  }

  /** CRASH-357: the replica asked for the version of its own snapshot, which no peer stored. */
  @Test
  void damagedEventThatHasChangedIsRepairedWithoutANewEntry() {
    int damaged = startWithDamageInAChangedEvent();

    assertThat(awaitSeatState(submitOldRead(damaged))).isEqualTo(SeatState.SEAT_STATE_SOLD);

    assertThat(getEvents(ProtocolEvent.SNAPSHOT_INSTALLED)).isEmpty();
    healAndCheckHistory();
  }

  /**
   * A resent hold loads its event and changes nothing, so the peers have no other reason for a
   * later snapshot.
   */
  @Test
  void peerSavesASnapshotForAReplicaThatADuplicateBlocks() {
    int damaged = startWithDamageInAChangedEvent();

    cluster.submitRequest(TOKYO_1, hold);

    assertThat(cluster.awaitEvent(ProtocolEvent.SNAPSHOT_INSTALLED).replica()).isEqualTo(damaged);
    healAndCheckHistory();
  }

  /** HANG-364: only a snapshot at a later index could replace the damaged bytes. */
  @Test
  void repairIsSavedWithoutANewEntry() {
    startWithOldEvent();
    long appliedIndex = cluster.getStatus(LONDON_1).appliedIndex();

    for (int round = 0; round < 2; round++) {
      getReplica(LONDON_1).evictState();
      corruptOldEvent(LONDON_1);
      awaitOk(submitOldRead(LONDON_1));
      cluster.runFor(ofSeconds(1));

      assertThat(getReplica(LONDON_1).getFileSystem().hasCorruptedFile("snapshot")).isFalse();
    }
    assertThat(cluster.getStatus(LONDON_1).appliedIndex()).isEqualTo(appliedIndex);
    int savedCount = getEvents(ProtocolEvent.SNAPSHOT_SAVED).size();
    cluster.runFor(ofSeconds(3));
    assertThat(getEvents(ProtocolEvent.SNAPSHOT_SAVED)).hasSize(savedCount);
    healAndCheckHistory();
  }

  @Test
  void damageThatAllReplicasShareDiscardsNoSnapshot() {
    startWithOldEvent();
    IntStream.range(0, REPLICA_COUNT).forEach(this::corruptOldEvent);

    Call order = submitWrite(TOKYO_1, InventoryRequests.createOrder(OLD_EVENT_ID, "ann", 99));
    cluster.runFor(ofSeconds(20));

    assertThat(order.isOk()).isFalse();
    assertThat(cluster.getReplicas()).allMatch(replica -> replica.isRunning());
    assertThat(getReporters(ProtocolEvent.STATE_DAMAGE_FOUND)).contains(getAllBoxedReplicas());
  }

  @Test
  void onlySourceOfASnapshotRepairsItInsteadOfStopping() {
    startWithOldEvent();
    getReplica(SEOUL).wipeDisk();
    saveSnapshots();
    corruptOldEvent(TOKYO_1);
    for (int peer : getReplicasExcept(TOKYO_1, SEOUL)) {
      network.cutLink(SEOUL, peer);
    }
    getReplica(SEOUL).startProcess();
    startRecordLoad(TOKYO_1, ofSeconds(1), 1);

    assertThat(cluster.awaitEvent(ProtocolEvent.STATE_DAMAGE_REPAIRED).replica())
        .isEqualTo(TOKYO_1);
    assertThat(cluster.awaitEvent(ProtocolEvent.SNAPSHOT_INSTALLED).replica()).isEqualTo(SEOUL);
    assertThat(getReplica(TOKYO_1).getStopReason()).isNull();
    healAndCheckHistory();
  }

  @Test
  void learnerDelaysItsAttemptsWhileItsOnlySourceCannotRepairItsSnapshot() {
    startWithOldEvent();
    getReplica(SEOUL).wipeDisk();
    saveSnapshots();
    corruptOldEvent(TOKYO_1);
    network.dropMessages(fetches(StateUnit.class));
    for (int peer : getReplicasExcept(TOKYO_1, SEOUL)) {
      network.cutLink(SEOUL, peer);
    }
    List<Envelope> refusals =
        recordMessages(
            hasType(Message.Refusal.class, refusal -> refusal.object() instanceof SnapshotFile));

    getReplica(SEOUL).startProcess();
    pollUntil("a refusal", () -> !refusals.isEmpty());
    cluster.runFor(ofSeconds(10));

    assertThat(getEvents(ProtocolEvent.SNAPSHOT_TRANSFER_STARTED)).hasSizeBetween(2, 12);
    healAndCheckHistory();
  }

  @Test
  void installedStateIsNotResident() {
    startWithOldEvent();
    getReplica(SEOUL).wipeDisk();
    saveSnapshots();
    getReplica(SEOUL).startProcess();
    cluster.awaitEvent(ProtocolEvent.SNAPSHOT_INSTALLED);
    cluster.awaitReady();

    assertThat(getResidentBytes(SEOUL)).isLessThan(1000);
    assertThat(awaitSeatState(submitOldRead(SEOUL))).isEqualTo(SeatState.SEAT_STATE_SOLD);
    healAndCheckHistory();
  }

  @Test
  void diskLimitsTheWholeInventoryAndTheHeapOnlyOneEvent() {
    // The heap has room for about 20,000 bytes, and the disk for 100,000.
    builder.setHeapSizes(_ -> 106_000);
    builder.setVolumeSizes(replica -> replica == SEOUL ? 400_000 : 1L << 40);
    startCluster();

    int orderCount = 0;
    while (submitForReason(InventoryRequests.createOrder(EVENT_ID, "b".repeat(200), orderCount))
        .isEmpty()) {
      orderCount++;
    }
    assertThat(getResidentBytes(TOKYO_1)).isBetween(19_000L, 21_000L);
    assertThat(getUsedBytes()).isLessThan(getResidentBytes(TOKYO_1) - 20L * orderCount);
    assertThat(submitForReason(InventoryRequests.createOrder(EVENT_ID, "ann", 999)))
        .isEqualTo(REASON);
    int eventCount = 0;
    while (submitForReason(InventoryRequests.createEvent("e" + eventCount, 1)).isEmpty()) {
      eventCount++;
    }

    assertThat(submitForReason(InventoryRequests.createEvent("last", 1))).isEqualTo(REASON);
    assertThat(getUsedBytes()).isBetween(100_000L, 104_000L);
    assertThat(getResidentBytes(TOKYO_1)).isLessThan(21_000);
    Request.Builder delete = Request.newBuilder();
    delete.getDeleteEventBuilder().setEventId(EVENT_ID).setForce(true);
    awaitOk(submitWrite(TOKYO_1, delete.build()));
    createEvent();
    assertThat(cluster.checkHistory().ignoredReads()).isZero();
  }

  private static Integer[] getAllBoxedReplicas() {
    return IntStream.range(0, REPLICA_COUNT).boxed().toArray(Integer[]::new);
  }

  private String submitForReason(Request write) {
    return cluster.awaitCall(submitWrite(TOKYO_1, write)).getResponse().getReason();
  }

  private long getUsedBytes() {
    return cluster.getStatus(TOKYO_1).memory().stateBytes();
  }

  private long getResidentBytes(int replica) {
    return getReplica(replica).getResidentBytes();
  }

  /** Leaves an event with orders in every replica's snapshot, and in no replica's memory. */
  private void startWithOldEvent() {
    startCluster();
    awaitOk(submitWrite(TOKYO_1, InventoryRequests.createEvent(OLD_EVENT_ID, 100)));
    for (int seat = 0; seat < OLD_ORDER_COUNT; seat++) {
      awaitOk(
          submitWrite(TOKYO_1, InventoryRequests.createOrder(OLD_EVENT_ID, getBuyer(seat), seat)));
    }
    saveSnapshots();
    cluster.getReplicas().forEach(replica -> replica.evictState());
  }

  /** Returns the damaged replica, which alone stores the version before the event's last change. */
  private int startWithDamageInAChangedEvent() {
    startWithOldEvent();
    // The pages of the orders stay unchanged.
    hold =
        getCurrentSession()
            .assignSequence(InventoryRequests.createHold(OLD_EVENT_ID, "ann", 99, 600));
    awaitOk(cluster.submitRequest(TOKYO_1, hold));
    Set<Integer> saved = appendUntilSaved(REPLICA_COUNT - 1);
    int damaged = IntStream.range(0, REPLICA_COUNT).filter(peer -> !saved.contains(peer)).sum();
    assertThat(saved).hasSize(REPLICA_COUNT - 1);
    getReplica(damaged).evictState();
    corruptOldEvent(damaged);
    return damaged;
  }

  /**
   * Appends records until {@code replicaCount} replicas have saved a snapshot, and returns those.
   */
  private Set<Integer> appendUntilSaved(int replicaCount) {
    int earlierCount = getEvents(ProtocolEvent.SNAPSHOT_SAVED).size();
    Set<Integer> saved = new HashSet<>();
    while (saved.size() < replicaCount) {
      awaitOk(submitWrite(TOKYO_1, InventoryRequests.appendRecord(200)));
      cluster.runFor(ofMillis(200));
      getReporters(ProtocolEvent.SNAPSHOT_SAVED).stream().skip(earlierCount).forEach(saved::add);
    }
    return saved;
  }

  private static String getBuyer(int seat) {
    return "buyer-" + seat + "-" + "x".repeat(100);
  }

  private void saveSnapshots() {
    saveSnapshots(TOKYO_1);
  }

  private void saveSnapshots(int gateway) {
    startRecordLoad(gateway, ofMillis(50), 4000);
    cluster.runFor(ofSeconds(3));
    stopLoad();
    cluster.runFor(ofSeconds(1));
  }

  private Call submitOldRead(int gateway) {
    return cluster.submitRequest(gateway, InventoryRequests.getSeat(OLD_EVENT_ID, 1));
  }

  /** Flips a bit in the middle of the old event's orders, in a block that has nothing else. */
  private void corruptOldEvent(int replica) {
    getReplica(replica)
        .corruptDisk(
            disk -> {
              try {
                assertThat(flipBuyerBits(disk)).isPositive();
              } catch (IOException e) {
                throw new UncheckedIOException(e);
              }
            });
  }

  private static int flipBuyerBits(MemoryFileSystem disk) throws IOException {
    int flipCount = 0;
    for (String name : disk.listFiles()) {
      ByteBuffer bytes = ByteBuffer.allocate(disk.getFileSize(name));
      disk.openFile(name).read(bytes, 0);
      String text = new String(bytes.array(), StandardCharsets.ISO_8859_1);
      // A block's checksum can interrupt one of the two.
      int offset = Math.max(text.indexOf("buyer-20-"), text.indexOf("buyer-21-"));
      if (name.startsWith("snapshot-data-") && offset >= 0) {
        disk.flipBit(name, offset, 0);
        flipCount++;
      }
    }
    return flipCount;
  }
}
