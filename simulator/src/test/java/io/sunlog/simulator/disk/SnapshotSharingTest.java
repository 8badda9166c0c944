package io.sunlog.simulator.disk;

import static io.sunlog.simulator.disk.StorageFixture.createOptions;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.model.disk.DiskEvent;
import io.sunlog.core.model.disk.DiskRequest;
import io.sunlog.core.model.disk.SnapshotReader;
import io.sunlog.core.model.log.LogPosition;
import io.sunlog.core.model.log.SnapshotDescriptor;
import io.sunlog.inventory.Command;
import io.sunlog.inventory.CommandCodec;
import io.sunlog.inventory.InventoryFactory;
import io.sunlog.inventory.SeatSelection;
import io.sunlog.inventory.Section;
import io.sunlog.statemachine.Snapshot;
import io.sunlog.statemachine.StateMachine;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Snapshots of an inventory share their unchanged parts on disk. */
class SnapshotSharingTest implements SnapshotReader {
  private static final int EVENT_COUNT = 8;
  private static final int ORDERS_PER_EVENT = 1000;

  /** One page of orders, with the parts that every snapshot writes. */
  private static final int PAGE_BYTES = 4000;

  private final List<Command.RefundOrder> refunds = new ArrayList<>();
  private MemoryFileSystem disk = new MemoryFileSystem(1);
  private StateMachine inventory = new InventoryFactory().createEmpty();
  private StorageFixture fixture;
  private SnapshotDescriptor snapshot;
  private long index;

  @Override
  public void readFrom(DataInputStream input) throws IOException {
    inventory = new InventoryFactory().restoreSnapshot(input);
  }

  @Override
  public List<Snapshot> getRestoredParts() {
    return inventory.captureSnapshot().getParts();
  }

  @BeforeEach
  void saveFirstSnapshot() throws IOException {
    fixture = new StorageFixture(disk, createOptions(64), this);
    for (int event = 0; event < EVENT_COUNT; event++) {
      applyCommand(
          new Command.CreateEvent("e" + event, List.of(new Section("a", 9999, 0)), 0, true));
      for (int order = 0; order < ORDERS_PER_EVENT; order++) {
        createOrder("e" + event);
      }
    }
    assertThat(saveSnapshot()).isGreaterThan(30 * PAGE_BYTES);
  }

  @Test
  void oneRefundWritesOnePageAlsoAfterARestart() throws IOException {
    for (int round = 0; round < 4; round++) {
      assertRefundWritesOnePage(1500 * round);
      assertRefundWritesOnePage(1500 * round + 700);
      restartAndCompareState();
    }
  }

  @Test
  void transferredSnapshotIsSharedByTheNextOne() throws IOException {
    assertRefundWritesOnePage(3000);
    SnapshotDescriptor transferred = snapshot;
    byte[] expected = writeState();
    applyCommand(new Command.DeleteEvent("e0", true));
    fixture.saveSnapshot(new LogPosition(1, index), inventory.captureSnapshot());
    fixture.execute(new DiskRequest.DeleteSnapshots(index, Set.of(transferred.position().index())));
    StorageFixture source = fixture;
    disk = new MemoryFileSystem(2);
    fixture = new StorageFixture(disk, createOptions(64), this);

    SplittableRandom random = new SplittableRandom(1);
    for (long offset = 0; offset < transferred.sizeBytes(); ) {
      byte[] chunk =
          source.readChunk(transferred, offset, 1 + random.nextInt(2 << random.nextInt(14)));
      assertThat(chunk).isNotEmpty();
      fixture.execute(new DiskRequest.WriteSnapshotChunk(offset, chunk));
      offset += chunk.length;
    }

    assertThat(fixture.installSnapshot(transferred)).isTrue();
    assertThat(writeState()).isEqualTo(expected);
    assertRefundWritesOnePage(5000);
    restartAndCompareState();
  }

  @Test
  void diskUseStaysWithinTwiceTheContent() throws IOException {
    SplittableRandom random = new SplittableRandom(1);
    for (int round = 1; round <= 120; round++) {
      applyCommand(refunds.get(random.nextInt(refunds.size())));
      createOrder("e" + random.nextInt(EVENT_COUNT));
      if (round % 20 == 0) {
        applyCommand(new Command.DeleteEvent("e" + round / 20, true));
      }
      saveSnapshot();
      assertThat(disk.getUsedBytes()).isLessThan(2 * snapshot.sizeBytes() + PAGE_BYTES);
    }
    restartAndCompareState();
  }

  @Test
  void smallFilesAreMerged() throws IOException {
    for (int round = 0; round < 200; round++) {
      String longName = "x".repeat(40) + round;
      applyCommand(new Command.CreateEvent(longName, List.of(new Section("a", 1, 0)), 0, true));
      saveSnapshot();
    }
    assertThat(disk.listFiles()).hasSizeLessThan(70);
    restartAndCompareState();
  }

  @Test
  void corruptSharedFileIsWrittenAgainFromMemory() throws IOException {
    String name = "snapshot-data-0000000000000000001";
    assertRefundWritesOnePage(0);
    disk.flipBit(name, 50_000, 0);
    for (int round = 1; round <= 3; round++) {
      applyCommand(refunds.get(round));
      saveSnapshot();
    }
    assertThat(disk.listFiles()).doesNotContain(name);
    restartAndCompareState();
  }

  @Test
  void partsThatDifferFromTheStoredContentAreNotShared() throws IOException {
    disk.losePower();
    fixture =
        new StorageFixture(
            disk,
            createOptions(64),
            new SnapshotReader() {
              @Override
              public void readFrom(DataInputStream input) throws IOException {
                SnapshotSharingTest.this.readFrom(input);
                applyCommand(new Command.SetOnSale("e3", false));
              }

              @Override
              public List<Snapshot> getRestoredParts() {
                return SnapshotSharingTest.this.getRestoredParts();
              }
            });
    assertThat(saveSnapshot()).isGreaterThan(30 * PAGE_BYTES);
    restartAndCompareState();
  }

  private void assertRefundWritesOnePage(int orderNumber) throws IOException {
    long usedBytes = disk.getUsedBytes();
    applyCommand(refunds.get(orderNumber));
    assertThat(saveSnapshot()).isBetween(100L, (long) PAGE_BYTES);
    assertThat(disk.getUsedBytes() - usedBytes).isLessThan(PAGE_BYTES);
  }

  private void restartAndCompareState() throws IOException {
    byte[] expected = writeState();
    inventory = null;
    disk.losePower();
    fixture = new StorageFixture(disk, createOptions(64), this);
    assertThat(fixture.recovered.damage()).isNull();
    assertThat(writeState()).isEqualTo(expected);
  }

  /** Returns the changed bytes. */
  private long saveSnapshot() throws IOException {
    DiskEvent.SnapshotSaved saved =
        fixture.saveSnapshot(new LogPosition(1, index), inventory.captureSnapshot());
    fixture.deleteSnapshots(index);
    snapshot = saved.snapshot();
    return saved.changedBytes();
  }

  private byte[] writeState() throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    inventory.captureSnapshot().writeTo(new DataOutputStream(bytes));
    return bytes.toByteArray();
  }

  private void createOrder(String eventId) {
    String buyer = "buyer-" + index;
    applyCommand(
        new Command.CreateOrder(eventId, buyer, new SeatSelection.BestAvailable(2, "", true), "p"));
    refunds.add(new Command.RefundOrder(eventId, buyer, index));
  }

  private void applyCommand(Command command) {
    inventory.apply(++index, 0, CommandCodec.encodeCommand(command));
  }
}
