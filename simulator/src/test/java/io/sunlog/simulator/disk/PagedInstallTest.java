package io.sunlog.simulator.disk;

import static io.sunlog.simulator.disk.StorageFixture.createOptions;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.sunlog.core.execution.Applier;
import io.sunlog.core.execution.Snapshotter;
import io.sunlog.core.execution.machine.AppliedState;
import io.sunlog.core.execution.machine.BatchExecutor;
import io.sunlog.core.execution.machine.StateLoader;
import io.sunlog.core.model.clock.ClockReading;
import io.sunlog.core.model.disk.DiskEvent;
import io.sunlog.core.model.disk.DiskRequest;
import io.sunlog.core.model.log.LogEntry;
import io.sunlog.core.model.log.Payload;
import io.sunlog.core.model.log.SnapshotDescriptor;
import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.model.support.Limits;
import io.sunlog.core.state.MutableState;
import io.sunlog.core.state.context.Effects;
import io.sunlog.core.state.context.ProtocolEvent;
import io.sunlog.core.state.context.ReplicaContext;
import io.sunlog.core.state.context.ReplicaOptions;
import io.sunlog.core.state.durable.ExecutionWriter;
import io.sunlog.core.tuning.TuningPolicy;
import io.sunlog.inventory.Command;
import io.sunlog.inventory.CommandCodec;
import io.sunlog.inventory.InventoryFactory;
import io.sunlog.inventory.Section;
import io.sunlog.node.storage.FeedRetention;
import io.sunlog.node.storage.FeedSizeLimit;
import io.sunlog.statemachine.Pager;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * An install that races with a replica's own snapshots deletes no file that a state still reads.
 */
class PagedInstallTest {
  /** The parts of a replica that apply entries and keep snapshots. */
  private static final class PartialReplica implements Effects {
    private final ArrayDeque<DiskRequest> requests = new ArrayDeque<>();
    private final StateLoader loader = new StateLoader(new InventoryFactory(), Limits.DEFAULT);
    private final List<Long> savedIndexes = new ArrayList<>();
    private final StorageFixture storage;
    private final MutableState mutable;
    private final Applier applier;
    private final Snapshotter snapshotter;
    private long followerIndex = Long.MAX_VALUE;

    Set<Long> transferIndexes = Set.of();

    PartialReplica() throws IOException {
      storage = new StorageFixture(new MemoryFileSystem(1), createOptions(4096), loader);
      Membership membership = new Membership(List.of(new Membership.Member("only-1", "only")));
      ReplicaContext context =
          new ReplicaContext(
              new ReplicaOptions(
                  membership, 0, 1, TuningPolicy.AUTOMATIC_WITH_LEASES, Limits.DEFAULT),
              new SplittableRandom(1),
              this,
              new ClockReading(0, 0));
      AppliedState state = loader.createEmptyState(membership);
      mutable = MutableState.recover(context, storage.recovered, state.getPrefix());
      mutable.terms().observeTerm(1);
      ExecutionWriter writer = mutable.createExecutionWriter(context);
      applier =
          new Applier(
              context,
              mutable.createViews(),
              writer,
              state,
              loader.createEmptyStateMachine(),
              BatchExecutor.NONE,
              new Applier.Listener() {});
      snapshotter = new Snapshotter(context, mutable.createViews(), writer, applier, null);
    }

    /** The entry at index N creates the event eN. */
    void applyThrough(long lastIndex) {
      for (long index = mutable.log().getLastIndex() + 1; index <= lastIndex; index++) {
        Command command =
            new Command.CreateEvent("e" + index, List.of(new Section("a", 9, 0)), 0, true);
        mutable
            .log()
            .appendReceived(
                LogEntry.create(
                    index,
                    1,
                    0,
                    new Payload.ScheduledCommand(CommandCodec.encodeCommand(command))));
      }
      mutable.log().commitThrough(lastIndex);
      applier.applyCommitted();
    }

    void captureSnapshot() {
      snapshotter.requestSnapshot();
      snapshotter.saveSnapshotIfDue();
      applier.executeQueuedWork();
    }

    /** Executes the disk requests, and those that follow from them. */
    void runDisk() throws IOException {
      runDiskUntil(_ -> false);
    }

    /** As {@link #runDisk}, but stops before the first request that matches {@code condition}. */
    void runDiskUntil(Predicate<DiskRequest> condition) throws IOException {
      for (mutable.disk().flush(0);
          !requests.isEmpty() && !condition.test(requests.getFirst());
          mutable.disk().flush(0)) {
        switch (storage.execute(requests.removeFirst())) {
          case DiskEvent.Written written -> mutable.disk().completeWrites(written.sequence());
          case DiskEvent.FeedAppended appended ->
              mutable.disk().completeFeedWrites(appended.lastIndex());
          case DiskEvent.SnapshotSaved saved -> {
            savedIndexes.add(saved.snapshot().position().index());
            snapshotter.completeSave(saved, transferIndexes, followerIndex);
          }
          case null, default -> {}
        }
        snapshotter.saveSnapshotIfDue();
        applier.executeQueuedWork();
      }
    }

    void saveSnapshotAt(long index) throws IOException {
      applyThrough(index);
      captureSnapshot();
      runDisk();
      assertThat(snapshotter.getLatestSnapshot().position().index()).isEqualTo(index);
    }

    void installSnapshotAt(long index) throws IOException {
      PartialReplica peer = new PartialReplica();
      peer.saveSnapshotAt(index);
      SnapshotDescriptor snapshot = peer.snapshotter.getLatestSnapshot();
      storage.execute(
          new DiskRequest.WriteSnapshotChunk(0, peer.storage.readChunk(snapshot, 0, 1 << 20)));
      assertThat(storage.installSnapshot(snapshot)).isTrue();
      AppliedState state = loader.takeState(snapshot);
      applier.installState(state);
      snapshotter.completeInstall(snapshot, state.equals(applier.getState()));
    }

    void assertFirstEventLoads() {
      Pager pager = applier.getLoads().getPager();
      pager.setResidentLimit(0);
      pager.evictUnits();
      long evictedBytes = pager.getResidentBytes();
      assertThatCode(() -> pager.loadUnit("e1")).doesNotThrowAnyException();
      assertThat(pager.getResidentBytes()).isGreaterThan(evictedBytes);
    }

    @Override
    public void sendMessage(int recipients, Message message) {}

    @Override
    public void submitDiskRequest(DiskRequest request) {
      requests.addLast(request);
    }

    @Override
    public void reportEvent(ProtocolEvent event, String detail) {}
  }

  /** CRASH-352: the log grew to four times the snapshot's size on any volume. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void logOfASlowFollowerIsLimitedByTheVolume(boolean hasRoom) throws IOException {
    PartialReplica replica = new PartialReplica();
    long volumeBytes = hasRoom ? 1 << 30 : 1 << 20;
    replica.storage.storage.setFeedSizeLimit(
        new FeedSizeLimit(FeedRetention.DEFAULT, () -> volumeBytes, () -> volumeBytes));
    replica.followerIndex = 5;

    for (long index = 10; index <= 40; index += 10) {
      replica.saveSnapshotAt(index);
    }

    assertThat(replica.mutable.log().getBase().index()).isEqualTo(hasRoom ? 5 : 30);
  }

  /** CRASH-480: a transfer kept the previous snapshot on any volume. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void snapshotOfATransferIsKeptOnlyIfTheVolumeHasRoom(boolean hasRoom) throws IOException {
    PartialReplica replica = new PartialReplica();
    replica.storage.storage.setFeedSizeLimit(
        new FeedSizeLimit(FeedRetention.DEFAULT, () -> 1 << 30, () -> hasRoom ? 1 << 30 : 0));
    replica.saveSnapshotAt(10);
    SnapshotDescriptor transferred = replica.snapshotter.getLatestSnapshot();
    replica.transferIndexes = Set.of(10L);

    replica.saveSnapshotAt(20);
    replica.storage.storage.runMaintenance();

    assertThat(replica.storage.readChunk(transferred, 0, 64)).hasSize(hasRoom ? 64 : 0);
    replica.assertFirstEventLoads();
    replica.saveSnapshotAt(30);
    replica.assertFirstEventLoads();
  }

  @ParameterizedTest
  @ValueSource(longs = {10, 20})
  void outdatedInstallKeepsTheFilesOfThePresentState(long installedIndex) throws IOException {
    PartialReplica replica = new PartialReplica();
    replica.saveSnapshotAt(10);
    replica.applyThrough(30);

    replica.installSnapshotAt(installedIndex);
    replica.runDisk();

    replica.assertFirstEventLoads();
    replica.saveSnapshotAt(40);
    replica.assertFirstEventLoads();
  }

  @Test
  void outdatedInstallKeepsAnOlderSnapshotThatIsBeingSaved() throws IOException {
    PartialReplica replica = new PartialReplica();
    replica.applyThrough(20);
    replica.captureSnapshot();
    replica.runDiskUntil(DiskRequest.SaveSnapshot.class::isInstance);
    replica.applyThrough(40);

    replica.installSnapshotAt(30);
    replica.runDisk();

    assertThat(replica.savedIndexes).containsExactly(20L);
    replica.assertFirstEventLoads();
    replica.saveSnapshotAt(50);
    replica.assertFirstEventLoads();
  }

  @Test
  void installDropsAnUnsavedCaptureOfTheFormerState() throws IOException {
    PartialReplica replica = new PartialReplica();
    replica.saveSnapshotAt(10);
    replica.applyThrough(20);
    replica.captureSnapshot();

    replica.installSnapshotAt(30);
    replica.runDisk();

    assertThat(replica.savedIndexes).containsExactly(10L);
    replica.assertFirstEventLoads();
  }
}
