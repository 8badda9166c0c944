package io.sunlog.simulator.disk;

import io.sunlog.core.execution.machine.AppliedState;
import io.sunlog.core.execution.machine.ExecutionState;
import io.sunlog.core.execution.machine.ExecutionTimer;
import io.sunlog.core.execution.machine.StateLoader;
import io.sunlog.core.model.disk.DiskRequest;
import io.sunlog.core.model.log.AppliedEntry;
import io.sunlog.core.model.log.BatchOrigin;
import io.sunlog.core.model.log.ClientId;
import io.sunlog.core.model.log.CommandBatchBuilder;
import io.sunlog.core.model.log.FeedRecord;
import io.sunlog.core.model.log.LogEntry;
import io.sunlog.core.model.log.Payload;
import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.model.support.Limits;
import io.sunlog.inventory.Command;
import io.sunlog.inventory.CommandCodec;
import io.sunlog.inventory.Inventory;
import io.sunlog.inventory.InventoryFactory;
import io.sunlog.node.storage.FeedRetention;
import io.sunlog.node.storage.FeedSizeLimit;
import io.sunlog.node.storage.FileSystem;
import io.sunlog.node.storage.ForwardingFileSystem;
import io.sunlog.node.storage.SpillFiles;
import io.sunlog.statemachine.PagedSnapshot;
import io.sunlog.statemachine.Pager;
import io.sunlog.statemachine.StateMachine;
import java.io.IOException;
import java.util.List;
import java.util.Set;

/** An inventory with its sessions and its storage, which executes entries without a replica. */
final class PagedExecution {
  private static final StateMachine SCOPES = new Inventory();

  final MemoryFileSystem disk = new MemoryFileSystem(1);
  final Pager pager;

  /** Whether loads precede a command, as in a replica, or block it, as in an offline tool. */
  boolean defersLoads;

  /** Whether a command may be running, so that a read would block it. */
  boolean isApplying;

  /** Runs whenever a file is opened, as at the start of each load. */
  Runnable readListener = () -> {};

  private final SpillFiles spillFiles = SpillFiles.inDataDirectory(disk);
  private final StorageFixture storage;
  private final AppliedState state;
  private long sequence;
  private long snapshotIndex;

  PagedExecution(long limitBytes) throws IOException {
    StateLoader loader = new StateLoader(new InventoryFactory(), Limits.DEFAULT, spillFiles);
    FileSystem observedDisk =
        new ForwardingFileSystem(disk) {
          @Override
          public File openFile(String name) throws IOException {
            readListener.run();
            return super.openFile(name);
          }
        };
    storage = new StorageFixture(observedDisk, StorageFixture.createOptions(4096), loader);
    state = loader.createEmptyState(new Membership(List.of(new Membership.Member("a-1", "a"))));
    pager = state.getExecutionState().getPager();
    pager.setResidentLimit(limitBytes);
    Payload version = Payload.ClusterVersion.getSupported(SCOPES);
    applyEntry(LogEntry.create(1, 1, 0, version), version);
  }

  /** Makes storage divide a volume of {@code sizeBytes}, as a replica's does. */
  void setVolumeSize(long sizeBytes) {
    storage.storage.setFeedSizeLimit(
        new FeedSizeLimit(
            FeedRetention.DEFAULT, () -> sizeBytes, () -> sizeBytes - disk.getUsedBytes()));
    storage.storage.setSpillFiles(spillFiles);
  }

  void setDiskBudget(long budgetBytes) {
    state
        .getExecutionState()
        .applyBudget(new Payload.MemoryBudget(0, 1 << 30, 1 << 20, budgetBytes));
  }

  /** Gives {@code command} a new sequence. The session keeps all results. */
  Payload.ClientCommand createWrite(Command command) {
    return new Payload.ClientCommand(
        new ClientId(1, 1), ++sequence, 1, CommandCodec.encodeCommand(command));
  }

  List<AppliedEntry> applyCommands(List<? extends Command> commands) throws IOException {
    return applyWrites(commands.stream().map(this::createWrite).toList());
  }

  /** Applies {@code writes} as one entry. */
  List<AppliedEntry> applyWrites(List<Payload.ClientCommand> writes) throws IOException {
    CommandBatchBuilder batch = new CommandBatchBuilder();
    writes.forEach(write -> batch.addCommand(write, SCOPES.getCommandScope(write.command())));
    return applyEntry(
        LogEntry.create(state.getIndex() + 1, 1, 0, batch.build(BatchOrigin.NONE), null), null);
  }

  PagedSnapshot captureSnapshot() {
    return (PagedSnapshot) state.captureSnapshot();
  }

  void saveSnapshot() throws IOException {
    saveSnapshot(/* hasTransfer= */ false);
  }

  /** With {@code hasTransfer}, a peer is fetching the previous snapshot. */
  void saveSnapshot(boolean hasTransfer) throws IOException {
    Set<Long> transferIndexes = hasTransfer ? Set.of(snapshotIndex) : Set.of();
    saveSnapshotAndKeepFiles();
    storage.execute(new DiskRequest.DeleteSnapshots(snapshotIndex, Set.of(), transferIndexes));
  }

  void saveSnapshotAndKeepFiles() throws IOException {
    snapshotIndex = state.getIndex();
    storage.saveSnapshot(state.getPrefix().position(), state.captureSnapshot());
  }

  private List<AppliedEntry> applyEntry(LogEntry entry, Payload payload) throws IOException {
    ExecutionState execution = state.getExecutionState();
    execution.setDefersLoads(defersLoads);
    while (true) {
      isApplying = true;
      FeedRecord record =
          execution.applyEntry(entry, null, new ExecutionTimer(null), Integer.MAX_VALUE);
      isApplying = false;
      if (record != null) {
        state.observeEntry(entry, payload);
        return record.expandCommands();
      }
      for (String unit : execution.takeMissingUnits()) {
        pager.loadUnit(unit);
      }
    }
  }
}
