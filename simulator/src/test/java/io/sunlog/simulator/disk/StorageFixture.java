package io.sunlog.simulator.disk;

import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.model.disk.DiskEvent;
import io.sunlog.core.model.disk.DiskRequest;
import io.sunlog.core.model.disk.RecoveredState;
import io.sunlog.core.model.disk.SnapshotReader;
import io.sunlog.core.model.log.AppliedEntry;
import io.sunlog.core.model.log.Epoch;
import io.sunlog.core.model.log.FeedExtent;
import io.sunlog.core.model.log.FeedRecord;
import io.sunlog.core.model.log.IndexSet;
import io.sunlog.core.model.log.LogEntry;
import io.sunlog.core.model.log.LogPosition;
import io.sunlog.core.model.log.Payload;
import io.sunlog.core.model.log.SnapshotDescriptor;
import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.message.TransferObject;
import io.sunlog.core.state.durable.Metadata;
import io.sunlog.node.storage.DirectoryInspector;
import io.sunlog.node.storage.FeedReadResult;
import io.sunlog.node.storage.FileSystem;
import io.sunlog.node.storage.Storage;
import io.sunlog.node.storage.StorageIdentity;
import io.sunlog.node.storage.StorageOptions;
import io.sunlog.statemachine.Snapshot;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.lang.reflect.Method;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.platform.commons.support.ReflectionSupport;

/** An open {@link Storage}, with shorthands for requests whose content follows from positions. */
final class StorageFixture implements AutoCloseable {
  static final StorageIdentity IDENTITY = new StorageIdentity("cluster-a", "replica-1");

  final Storage storage;
  final RecoveredState recovered;
  byte[] snapshotContent;

  /** The log time of a feed record is this duration times its index. */
  Duration logTimeStep = Duration.ZERO;

  private final SnapshotReader reader;
  private final Map<Long, Snapshot> partsBySeed = new HashMap<>();
  private long sequence;

  private final class ContentReader implements SnapshotReader {
    @Override
    public void readFrom(DataInputStream input) throws IOException {
      snapshotContent = input.readAllBytes();
    }

    @Override
    public List<Snapshot> getRestoredParts() {
      return getSnapshotParts(ByteBuffer.wrap(snapshotContent).getLong());
    }
  }

  StorageFixture(FileSystem fileSystem, StorageOptions options) throws IOException {
    this(fileSystem, options, null);
  }

  /** Snapshots are passed to {@code reader}, or if that is null, to {@link #snapshotContent}. */
  StorageFixture(FileSystem fileSystem, StorageOptions options, SnapshotReader reader)
      throws IOException {
    this.reader = reader == null ? new ContentReader() : reader;
    storage = Storage.open(fileSystem, IDENTITY, options, this.reader);
    storage.setFeedDemands(List.of());
    recovered = storage.getRecoveredState();
  }

  static StorageOptions createOptions(int segmentBytes) {
    return new StorageOptions(
        segmentBytes,
        segmentBytes,
        Long.MAX_VALUE,
        Duration.ofDays(1),
        InstantSource.fixed(Instant.EPOCH));
  }

  static LogEntry createEntry(long term, long index) {
    return createEntry(term, index, Duration.ZERO);
  }

  private static LogEntry createEntry(long term, long index, Duration logTimeStep) {
    SplittableRandom random = new SplittableRandom(term << 32 | index);
    byte[] command = new byte[random.nextInt(1, 60)];
    random.nextBytes(command);
    return LogEntry.create(
        index, term, index * logTimeStep.toMillis(), new Payload.ScheduledCommand(command));
  }

  static List<LogEntry> createEntries(long firstIndex, long lastIndex) {
    return LongStream.rangeClosed(firstIndex, lastIndex).mapToObj(i -> createEntry(1, i)).toList();
  }

  static AppliedEntry createRecord(long index) {
    return createRecord(index, Duration.ZERO);
  }

  private static AppliedEntry createRecord(long index, Duration logTimeStep) {
    AppliedEntry.Disposition[] dispositions = AppliedEntry.Disposition.values();
    return new AppliedEntry(
        createEntry(1, index, logTimeStep),
        dispositions[(int) (index % dispositions.length)],
        Arrays.copyOf(new byte[] {(byte) index, 7}, (int) (index % 3)));
  }

  byte[] createSnapshotContent(LogPosition position) throws IOException {
    ByteArrayOutputStream content = new ByteArrayOutputStream();
    Snapshot.concatenateParts(() -> getSnapshotParts(position.index()))
        .writeTo(new DataOutputStream(content));
    return content.toByteArray();
  }

  /** Returns {@code index}, and parts that change at different rates, so that some are shared. */
  private List<Snapshot> getSnapshotParts(long index) {
    List<Snapshot> parts = new ArrayList<>();
    parts.add(output -> output.writeLong(index));
    for (int period : new int[] {64, 4, 16, 256, 32}) {
      parts.add(
          partsBySeed.computeIfAbsent(
              (index / period) << 16 | period,
              seed -> {
                SplittableRandom random = new SplittableRandom(seed);
                byte[] bytes = new byte[random.nextInt(300)];
                random.nextBytes(bytes);
                return output -> output.write(bytes);
              }));
    }
    return parts;
  }

  List<DiskEvent> execute(List<DiskRequest> batch) throws IOException {
    List<DiskEvent> events = new ArrayList<>();
    storage.execute(batch.getFirst().getQueue(), batch, events::add);
    return events;
  }

  /** Returns the request's event, or null if it has none. */
  DiskEvent execute(DiskRequest request) throws IOException {
    return execute(List.of(request)).stream().findFirst().orElse(null);
  }

  void writeLog(byte[] metadata, List<LogEntry> entries) throws IOException {
    DiskRequest.Write write =
        new DiskRequest.Write(++sequence, metadata, null, DiskRequest.Write.NO_TRUNCATION, entries);
    assertThat(execute(write)).isEqualTo(new DiskEvent.Written(sequence));
  }

  /** Writes metadata that an inspection can decode. */
  void writeMetadata(long epochTerm) throws IOException {
    Metadata metadata = new Metadata(null, 3);
    metadata.raiseTerm(epochTerm + 1);
    metadata.enterEpoch(Epoch.createRoot(7, epochTerm));
    writeLog(encodeMetadata(metadata), List.of());
  }

  static byte[] encodeMetadata(Metadata metadata) {
    Method takeChanges = ReflectionSupport.findMethod(Metadata.class, "takeChanges").orElseThrow();
    return (byte[]) ReflectionSupport.invokeMethod(takeChanges, metadata);
  }

  List<LogEntry> readEntries(long fromIndex, long throughIndex, int maxBytes) throws IOException {
    DiskEvent event = execute(new DiskRequest.ReadEntries(0, fromIndex, throughIndex, maxBytes));
    return ((DiskEvent.EntriesRead) event).entries();
  }

  void appendFeed(long firstIndex, long lastIndex) throws IOException {
    List<AppliedEntry> records =
        LongStream.rangeClosed(firstIndex, lastIndex)
            .mapToObj(i -> createRecord(i, logTimeStep))
            .toList();
    assertThat(execute(new DiskRequest.AppendFeed(records.stream().map(FeedRecord::of).toList())))
        .isEqualTo(new DiskEvent.FeedAppended(lastIndex));
  }

  /** Runs the retention as a cluster of one replica does, but without a log entry. */
  void runRetention() throws IOException {
    storage.runMaintenance();
    storage.setFeedRetentionIndex(storage.getFeedCoverage().expiryIndex());
    storage.runMaintenance();
  }

  /** Logs the expiry index as the retention index after {@code snapshot}, and returns it. */
  long logRetention(LogPosition snapshot) throws IOException {
    long index = storage.getFeedCoverage().expiryIndex();
    LogEntry entry =
        LogEntry.create(snapshot.index() + 1, snapshot.term(), 0, new Payload.Retention(index));
    execute(
        new DiskRequest.Write(
            ++sequence, null, snapshot, DiskRequest.Write.NO_TRUNCATION, List.of(entry)));
    storage.runMaintenance();
    return index;
  }

  /** Checks the content of a page that is not compacted, and returns its number of records. */
  static int checkFeedPage(FeedReadResult page, long fromIndex) {
    return checkFeedPage(page, fromIndex, Duration.ZERO);
  }

  private static int checkFeedPage(FeedReadResult page, long fromIndex, Duration logTimeStep) {
    List<AppliedEntry> records = ((FeedReadResult.Records) page).records();
    for (int i = 0; i < records.size(); i++) {
      AppliedEntry expected = createRecord(fromIndex + i, logTimeStep);
      assertThat(records.get(i).entry()).isEqualTo(expected.entry());
      assertThat(records.get(i).disposition()).isEqualTo(expected.disposition());
      assertThat(records.get(i).result()).isEqualTo(expected.result());
    }
    return records.size();
  }

  /** Checks that every index that the feed reports as stored is readable. */
  void checkFeed() throws IOException {
    for (IndexSet.Range range : storage.getFeedCoverage().stored().ranges()) {
      FeedReadResult page = storage.readFeed(range.first(), Integer.MAX_VALUE, Integer.MAX_VALUE);
      assertThat(range.first() + checkFeedPage(page, range.first(), logTimeStep) - 1)
          .isEqualTo(range.last());
    }
  }

  /**
   * Checks the records that a backup reads through {@code lastIndex}, and returns their indexes.
   */
  static IndexSet readInspectedIndexes(DirectoryInspector inspector, long lastIndex)
      throws IOException {
    IndexSet indexes = IndexSet.EMPTY;
    List<AppliedEntry> page = inspector.readFeed(1, lastIndex);
    while (!page.isEmpty()) {
      long firstIndex = page.getFirst().entry().getIndex();
      checkFeedPage(new FeedReadResult.Records(page, firstIndex, lastIndex), firstIndex);
      indexes = indexes.withIndexes(IndexSet.ofRange(firstIndex, firstIndex + page.size() - 1));
      page = inspector.readFeed(firstIndex + page.size(), lastIndex);
    }
    return indexes;
  }

  /** Fetches the last extent of the last gap from {@code source}. */
  void fetchExtent(StorageFixture source) throws IOException {
    assertThat(
            importChunk(
                source.readExtent(storage.getFeedCoverage().getMissing().ranges().getLast())))
        .isTrue();
  }

  void fetchGaps(StorageFixture source) throws IOException {
    while (!storage.getFeedCoverage().isComplete()) {
      fetchExtent(source);
    }
  }

  record FeedChunk(FeedExtent extent, byte[] data) {}

  /** Returns the last extent of {@code gap} as one chunk, or null if it is not stored. */
  FeedChunk readExtent(IndexSet.Range gap) throws IOException {
    return serveFetch(new TransferObject.FeedGap(gap), 0, 1)
            instanceof Message.Offer(TransferObject.FeedPart part)
        ? new FeedChunk(part.extent(), readBytes(part, 0, 1 << 20))
        : null;
  }

  boolean importChunk(FeedChunk chunk) throws IOException {
    execute(new DiskRequest.WriteFeedChunk(chunk.extent(), 0, chunk.data()));
    return ((DiskEvent.FeedExtentImported)
            execute(new DiskRequest.ImportFeedExtent(chunk.extent())))
        .valid();
  }

  private Message serveFetch(TransferObject object, long offset, int maxBytes) throws IOException {
    Message.Fetch fetch = new Message.Fetch(object, offset, maxBytes, maxBytes, offset);
    return ((DiskEvent.ChunkRead) execute(new DiskRequest.ReadChunk(0, fetch, null))).reply();
  }

  /** Returns no bytes for a refusal. */
  byte[] readBytes(TransferObject object, long offset, int maxBytes) throws IOException {
    return serveFetch(object, offset, maxBytes) instanceof Message.Chunk chunk
        ? chunk.data()
        : new byte[0];
  }

  SnapshotDescriptor saveSnapshot(LogPosition position) throws IOException {
    return saveSnapshot(
            position, Snapshot.concatenateParts(() -> getSnapshotParts(position.index())))
        .snapshot();
  }

  DiskEvent.SnapshotSaved saveSnapshot(LogPosition position, Snapshot content) throws IOException {
    return (DiskEvent.SnapshotSaved) execute(new DiskRequest.SaveSnapshot(position, content));
  }

  void deleteSnapshots(long beforeIndex) throws IOException {
    execute(new DiskRequest.DeleteSnapshots(beforeIndex, Set.of()));
  }

  byte[] readChunk(SnapshotDescriptor snapshot, long offset, int maxBytes) throws IOException {
    return readBytes(new TransferObject.SnapshotFile(0, snapshot, null), offset, maxBytes);
  }

  boolean installSnapshot(SnapshotDescriptor snapshot) throws IOException {
    DiskEvent event = execute(new DiskRequest.InstallSnapshot(snapshot, reader));
    return ((DiskEvent.SnapshotInstalled) event).valid();
  }

  @Override
  public void close() throws IOException {
    storage.close();
  }
}
