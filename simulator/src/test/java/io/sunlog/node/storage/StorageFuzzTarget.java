package io.sunlog.node.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.execution.machine.StateLoader;
import io.sunlog.core.model.disk.DiskRequest;
import io.sunlog.core.model.disk.RecoveredState;
import io.sunlog.core.model.log.AppliedEntry;
import io.sunlog.core.model.log.BatchOrigin;
import io.sunlog.core.model.log.ClientId;
import io.sunlog.core.model.log.CommandBatchBuilder;
import io.sunlog.core.model.log.FeedRecordBuilder;
import io.sunlog.core.model.log.LogEntry;
import io.sunlog.core.model.log.LogPosition;
import io.sunlog.core.model.log.Payload;
import io.sunlog.core.model.support.Limits;
import io.sunlog.core.state.durable.Metadata;
import io.sunlog.inventory.InventoryFactory;
import io.sunlog.simulator.disk.MemoryFileSystem;
import io.sunlog.simulator.fuzz.FuzzTarget;
import io.sunlog.simulator.fuzz.SampleData;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;

/**
 * Replaces one file of a data directory, and recovers the directory. The input's first byte selects
 * the file, and its checksums are repaired unless that byte is negative. The rest is the content.
 *
 * <p>Recovery must refuse the directory with a message that names a file, or give a consecutive log
 * that a second recovery gives again. The package gives access to the file formats.
 */
public final class StorageFuzzTarget implements FuzzTarget {
  private static final StorageIdentity IDENTITY = new StorageIdentity("cluster", "a");
  private static final StorageOptions OPTIONS =
      new StorageOptions(
          512, 128, Long.MAX_VALUE, Duration.ofDays(1), InstantSource.fixed(Instant.EPOCH));
  private static final int SNAPSHOT_INDEX = 4;

  private final MemoryFileSystem original = new MemoryFileSystem(0);
  private final List<String> fileNames;

  /** Creates a target for the files whose names start with {@code prefix}. */
  public StorageFuzzTarget(String prefix) throws IOException {
    writeDirectory();
    fileNames = original.listFiles().stream().filter(name -> name.startsWith(prefix)).toList();
  }

  @Override
  public List<byte[]> createSeeds() throws IOException {
    List<byte[]> seeds = new ArrayList<>();
    for (String name : fileNames) {
      ByteBuffer seed = ByteBuffer.allocate(1 + original.getFileSize(name));
      try (FileSystem.File file = original.openFile(name)) {
        file.read(seed.put((byte) seeds.size()), 0);
      }
      seeds.add(seed.array());
    }
    return seeds;
  }

  @Override
  public boolean testInput(byte[] input) throws IOException {
    if (input.length == 0) {
      return false;
    }
    MemoryFileSystem fileSystem = replaceFile(input);
    RecoveredState first;
    try (Storage storage = openStorage(fileSystem)) {
      first = storage.getRecoveredState();
      checkEntries(first);
      readStoredRecords(storage, first);
    } catch (IOException refusal) {
      assertThat(refusal).hasMessageContaining(fileSystem.getPath(""));
      return false;
    }
    try (Storage storage = openStorage(fileSystem)) {
      RecoveredState second = storage.getRecoveredState();
      assertThat(second.entries()).isEqualTo(first.entries());
      assertThat(second.metadata()).isEqualTo(first.metadata());
      assertThat(second.snapshot()).isEqualTo(first.snapshot());
      assertThat(second.damage()).isEqualTo(first.damage());
    }
    return isMetadataAccepted(first.metadata()) && first.damage() == null;
  }

  private MemoryFileSystem replaceFile(byte[] input) throws IOException {
    String name = fileNames.get(Math.floorMod(input[0], fileNames.size()));
    byte[] content = Arrays.copyOfRange(input, 1, input.length);
    if (input[0] >= 0) {
      ChecksumRepair.repairFile(name, content);
    }
    MemoryFileSystem fileSystem = original.copy();
    writeFile(fileSystem, name, ByteBuffer.wrap(content));
    if (input[0] >= 0 && name.startsWith(FileKind.SNAPSHOT_DATA.getName())) {
      repairManifest(fileSystem, name);
    }
    return fileSystem;
  }

  /** Describes the data file {@code name} again, so that content of another length is parsed. */
  private static void repairManifest(FileSystem fileSystem, String name) throws IOException {
    SnapshotDataFile data;
    try (FileSystem.File file = fileSystem.openFile(name)) {
      data = SnapshotDataFile.readHeader(file, name, 1);
    } catch (FileKind.VersionException _) {
      return;
    }
    if (data != null) {
      writeFile(
          fileSystem,
          FileKind.SNAPSHOT.getName(SNAPSHOT_INDEX),
          new SnapshotManifest(
                  data.position(),
                  List.of(new SnapshotManifest.Extent(data.number(), 0, data.contentBytes())),
                  Map.of(data.number(), data))
              .encodeFile());
    }
  }

  private static void writeFile(FileSystem fileSystem, String name, ByteBuffer content)
      throws IOException {
    try (FileSystem.File file = fileSystem.openFile(name)) {
      file.truncate(0);
      file.write(content, 0);
    }
  }

  private static void checkEntries(RecoveredState state) {
    long index = state.snapshot() == null ? 0 : state.snapshot().position().index();
    for (LogEntry entry :
        state.entries().stream().flatMap(stored -> stored.expandCommands().stream()).toList()) {
      index++;
      assertThat(entry.getIndex()).isEqualTo(index);
      entry.decodePayload();
    }
  }

  private static void readStoredRecords(Storage storage, RecoveredState state) throws IOException {
    storage.readFeed(storage.getFeedFirstIndex(), Integer.MAX_VALUE, Integer.MAX_VALUE);
    if (!state.entries().isEmpty()) {
      long lastIndex = state.entries().getLast().getLastIndex();
      executeRequest(
          storage,
          new DiskRequest.ReadEntries(
              1, state.logBase().index() + 1, lastIndex, Integer.MAX_VALUE));
    }
  }

  private static boolean isMetadataAccepted(byte[] metadata) {
    try {
      var _ = new Metadata(metadata, SampleData.REPLICA_COUNT);
      return true;
    } catch (IllegalStateException _) {
      return false;
    }
  }

  private void writeDirectory() throws IOException {
    List<LogEntry> entries = new ArrayList<>(SampleData.createEntries());
    CommandBatchBuilder batch = new CommandBatchBuilder();
    for (int sequence = 1; sequence <= 3; sequence++) {
      batch.addCommand(
          new Payload.ClientCommand(new ClientId(1, sequence / 2), sequence, 1, new byte[] {4}),
          sequence % 2);
    }
    entries.add(
        LogEntry.create(
            entries.size() + 1, 1, entries.size(), batch.build(new BatchOrigin(1, 2, 3)), null));
    byte[] metadata = new byte[52 + 32 * SampleData.REPLICA_COUNT];
    metadata[0] = 1;
    metadata[1] = SampleData.REPLICA_COUNT;
    try (Storage storage = openStorage(original)) {
      long sequence = 0;
      for (LogEntry entry : entries) {
        // Each entry is written twice, so that the log also has truncations.
        for (long truncateFrom : List.of(DiskRequest.Write.NO_TRUNCATION, entry.getFirstIndex())) {
          sequence++;
          executeRequest(
              storage,
              new DiskRequest.Write(
                  sequence, sequence == 1 ? metadata : null, null, truncateFrom, List.of(entry)));
        }
        FeedRecordBuilder results = new FeedRecordBuilder();
        for (int ordinal = 0; ordinal < entry.getIndexCount(); ordinal++) {
          results.addResult(AppliedEntry.Disposition.EXECUTED, new byte[] {1});
        }
        executeRequest(storage, new DiskRequest.AppendFeed(List.of(results.build(entry))));
      }
      executeRequest(
          storage,
          new DiskRequest.SaveSnapshot(
              new LogPosition(1, SNAPSHOT_INDEX),
              output -> SampleData.writeSnapshot(output, SNAPSHOT_INDEX)));
    }
  }

  private static Storage openStorage(FileSystem fileSystem) throws IOException {
    return Storage.open(
        fileSystem, IDENTITY, OPTIONS, new StateLoader(new InventoryFactory(), Limits.DEFAULT));
  }

  private static void executeRequest(Storage storage, DiskRequest request) throws IOException {
    storage.execute(request.getQueue(), List.of(request), _ -> {});
  }
}
