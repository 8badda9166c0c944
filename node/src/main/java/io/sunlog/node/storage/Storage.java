package io.sunlog.node.storage;

import static io.sunlog.core.model.support.Invariants.checkInvariant;

import io.sunlog.core.model.disk.DiskEvent;
import io.sunlog.core.model.disk.DiskRequest;
import io.sunlog.core.model.disk.RecoveredState;
import io.sunlog.core.model.disk.SnapshotReader;
import io.sunlog.core.model.log.FeedCoverage;
import io.sunlog.core.model.log.FeedDemand;
import io.sunlog.core.model.log.FeedRecord;
import io.sunlog.core.model.log.IdleLogTime;
import io.sunlog.core.model.log.IndexSet;
import io.sunlog.core.model.log.LogEntry;
import io.sunlog.core.model.log.LogPosition;
import io.sunlog.core.model.log.SnapshotDescriptor;
import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.message.TransferObject;
import io.sunlog.core.state.durable.Metadata;
import io.sunlog.statemachine.FeedKeySource;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A replica's data directory. It is synchronous and owns no threads. One thread for each {@link
 * DiskRequest.Queue} may call {@link #execute} at once, and another {@link #runMaintenance}. After
 * either method has thrown, both refuse all further work.
 */
public final class Storage implements Closeable {
  private final FileSystem fileSystem;
  private final Closeable lock;
  private final DirectoryRecords directoryRecords;
  private final CopyDetector copyDetector;
  private final ExternalWatermark watermark;
  private final CommitPositionFile commitPositionFile;
  private final WitnessedCommitFile witnessedCommitFile;
  private final EpochFile epochFile;
  private final SnapshotStore snapshots;
  private final LogWriter logWriter;
  private final LogReader logReader;
  private final Feed feed;
  private final DetachedFeed detachedFeed;
  private final UnconfirmedFeed unconfirmedFeed;
  private final FeedTransfers feedTransfers;
  private final FeedScrubber feedScrubber;
  private @Nullable RecoveredState recoveredState;
  private boolean permitDeleted;
  private boolean hasDamageFile;
  private @Nullable LogPosition deferredReset;
  private @Nullable FeedSizeLimit feedSizeLimit;
  private VolumeBudget volume = VolumeBudget.UNKNOWN;
  private @Nullable LongSupplier spilledBytes;
  private volatile @Nullable Exception failure;

  private Storage(
      FileSystem fileSystem,
      Closeable lock,
      DirectoryRecords directoryRecords,
      SnapshotStore snapshots,
      ExternalWatermark watermark,
      DirectoryRecovery.Result recovered,
      StorageOptions options) {
    this.watermark = watermark;
    this.fileSystem = fileSystem;
    this.commitPositionFile = new CommitPositionFile(fileSystem);
    this.witnessedCommitFile = new WitnessedCommitFile(fileSystem);
    this.epochFile = new EpochFile(fileSystem, recovered.state().epoch());
    this.lock = lock;
    this.directoryRecords = directoryRecords;
    this.snapshots = snapshots;
    this.copyDetector = recovered.copyDetector();
    this.logWriter = recovered.logWriter();
    this.logReader = new LogReader(fileSystem, recovered.logIndex());
    this.feed = recovered.feed();
    this.deferredReset = recovered.deferredReset();
    this.detachedFeed = recovered.detachedFeed();
    this.unconfirmedFeed = recovered.unconfirmedFeed();
    this.feedTransfers = new FeedTransfers(fileSystem, feed, detachedFeed);
    this.feedScrubber = new FeedScrubber(feed, options.clock());
    this.recoveredState = recovered.state();
    this.hasDamageFile = recovered.state().damage() != null;
  }

  /**
   * Locks and recovers the directory, and passes the newest snapshot to {@code snapshotReader}.
   *
   * @throws IOException also if the directory is in use, or has another owner or format version
   */
  public static Storage open(
      FileSystem fileSystem,
      StorageIdentity identity,
      StorageOptions options,
      SnapshotReader snapshotReader)
      throws IOException {
    return open(fileSystem, null, identity, options, snapshotReader);
  }

  /** Also keeps the {@link ExternalWatermark} in {@code runtimeDirectory}, unless that is null. */
  public static Storage open(
      FileSystem fileSystem,
      @Nullable FileSystem runtimeDirectory,
      StorageIdentity identity,
      StorageOptions options,
      SnapshotReader snapshotReader)
      throws IOException {
    return open(fileSystem, runtimeDirectory, null, identity, options, snapshotReader);
  }

  /** An upgrade also reads the {@link LegacyMark} of {@code listenAddress}, unless that is null. */
  public static Storage open(
      FileSystem fileSystem,
      @Nullable FileSystem runtimeDirectory,
      @Nullable String listenAddress,
      StorageIdentity identity,
      StorageOptions options,
      SnapshotReader snapshotReader)
      throws IOException {
    Closeable lock = fileSystem.lockDirectory();
    try {
      DirectoryRecords records = new DirectoryRecords(fileSystem, identity);
      SnapshotStore snapshots = new SnapshotStore(fileSystem);
      ExternalWatermark watermark = new ExternalWatermark(runtimeDirectory, identity);
      DirectoryRecovery.Result recovered =
          new DirectoryRecovery(fileSystem, records, snapshots)
              .recoverDirectory(options, snapshotReader, watermark, listenAddress);
      return new Storage(fileSystem, lock, records, snapshots, watermark, recovered, options);
    } catch (IOException e) {
      lock.close();
      throw isDiskFull(e) || fileSystem.isVolumeFull() ? describeFailure(fileSystem, e) : e;
    } catch (RuntimeException e) {
      lock.close();
      throw e;
    }
  }

  /** Returns what recovery found. Call it once: storage then drops its reference. */
  public RecoveredState getRecoveredState() {
    RecoveredState state = recoveredState;
    if (state == null) {
      throw new IllegalStateException("getRecoveredState was already called");
    }
    recoveredState = null;
    return state;
  }

  /** Executes {@code batch}, whose requests all belong to {@code queue}, in order. */
  public void execute(DiskRequest.Queue queue, List<DiskRequest> batch, Consumer<DiskEvent> events)
      throws IOException {
    runGuarded(() -> executeBatch(queue, batch, events));
  }

  /**
   * Prepares the next log segment, deletes obsolete files and verifies the feed. Call it about
   * every 100 ms from a thread of its own. It returns at once when there is nothing to do.
   */
  public void runMaintenance() throws IOException {
    runGuarded(
        () -> {
          commitPositionFile.syncPosition();
          if (feedSizeLimit != null) {
            feed.setSizeLimit(feedSizeLimit.computeLimit(feed.computeSizeBytes(), computeUsage()));
            feed.setReserveFree(feedSizeLimit.isReserveFree());
          }
          feed.loadLogTimes();
          feed.loadSkippedIndexes();
          feed.applyRetention();
          snapshots.getObsoleteFiles().deleteReleasedFiles(/* revokesPins= */ false);
          revokePinsIfNearlyFull();
          // A deletion precedes the allocation, which may need its space.
          boolean deleted;
          do {
            deleted =
                logWriter.deleteObsoleteSegment()
                    || feed.deleteObsoleteSegment()
                    || detachedFeed.deleteObsoleteSegment(feed)
                    || unconfirmedFeed.deleteObsoleteFile(feed);
            logWriter.prepareWrites();
          } while (deleted);
          copyDetector.recordFilesIfDue(logWriter.getTail());
          // This also leaves little for the fsync before a snapshot.
          feed.syncSegments(TemporaryFile.SYNC_INTERVAL_BYTES);
          feedScrubber.verifyNextRecords();
        });
  }

  /**
   * Compresses one finished segment of the change feed, and returns whether another call may have
   * work. One further thread may call it, which can pause in {@code blockListener}.
   */
  public boolean compressFeedSegment(Runnable blockListener) throws IOException {
    AtomicBoolean found = new AtomicBoolean();
    runGuarded(() -> found.set(feed.compressSegment(blockListener)));
    return found.get();
  }

  /**
   * Sets the next start's {@link RecoveredState#commitPosition}. That survives a kill at once, and
   * a power loss after the next {@link #runMaintenance}. One further thread may call it.
   */
  public void recordCommitPosition(LogPosition position) throws IOException {
    runGuarded(() -> commitPositionFile.writePosition(position));
  }

  /** Sets the log time of an offline backup, on the thread of {@link #recordCommitPosition}. */
  public void recordIdleLogTime(IdleLogTime time) throws IOException {
    runGuarded(() -> commitPositionFile.writeLogTime(time));
  }

  /**
   * Saves the first {@link DiskRequest.SaveWitnessedCommit} an fsync. Call it before any request.
   */
  public void createWitnessedCommitFile() throws IOException {
    runGuarded(witnessedCommitFile::createFile);
  }

  /** Records the end of the log before a stop, so that the loss of any frame is damage. */
  public void recordLogEnd() throws IOException {
    LogWriter.Tail tail = logWriter.getTail();
    if (failure == null && !copyDetector.isRecorded(tail)) {
      runGuarded(() -> copyDetector.recordFiles(tail));
    }
  }

  /**
   * Reads up to {@code maxCount} records and about {@code maxBytes}. Any thread may call it.
   * Indexes start at 1, so a lower {@code fromIndex} counts as compacted.
   */
  public FeedReadResult readFeed(long fromIndex, int maxCount, int maxBytes) throws IOException {
    return feed.readRecords(fromIndex, maxCount, maxBytes, /* interruptible= */ true);
  }

  /**
   * Reads up to {@code maxCount} records and about {@code maxBytes} that have {@code key}, from one
   * segment. Any thread may call it.
   */
  public FeedMatches findFeedRecords(String key, long fromIndex, int maxCount, int maxBytes)
      throws IOException {
    return feed.findRecords(key, fromIndex, maxCount, maxBytes);
  }

  /** Sets the keys for {@link #findFeedRecords}. Call it before any request. */
  public void setFeedKeySource(FeedKeySource source) {
    feed.setKeySource(source);
  }

  /** Returns the indexes in the change feed, without blocking. Any thread may call it. */
  public FeedCoverage getFeedCoverage() {
    return feed.getCoverage();
  }

  /** Returns the first index of the change feed, which may be in a gap. Any thread may call it. */
  public long getFeedFirstIndex() {
    return feed.getCoverage().getFirstIndex();
  }

  /** Returns the last index of the change feed. Any thread may call it. */
  public long getFeedLastIndex() {
    return feed.getCoverage().lastIndex();
  }

  /** Replaces the options' {@code feedRetentionBytes}. Call it before {@link #runMaintenance}. */
  public void setFeedSizeLimit(FeedSizeLimit limit) {
    feedSizeLimit = limit;
    volume = limit.getVolume();
  }

  /** Makes {@code files} share the volume. Call it before {@link #runMaintenance}. */
  public void setSpillFiles(SpillFiles files) {
    spilledBytes = files::getTotalBytes;
    files.setGrowthListener(this::revokePinsIfNearlyFull);
  }

  /** Takes {@link io.sunlog.core.Replica#getRetentionIndex}. Any thread may call it. */
  public void setFeedRetentionIndex(long index) {
    feed.setCommittedRetentionIndex(index);
  }

  /** Takes {@link io.sunlog.core.Replica#getFeedDemands}. Any thread may call it. */
  public void setFeedDemands(List<FeedDemand> demands) {
    feed.setDemands(demands);
  }

  /**
   * Defers retention from {@code fromIndex} on, while the volume has space. Any thread may call it.
   */
  public void pinFeed(long fromIndex) {
    feed.setPinnedIndex(fromIndex);
  }

  /** As {@link #pinFeed}, for the peers' backups. Neither call replaces the other. */
  public void pinFeedForPeers(long fromIndex) {
    feed.setPeerPinnedIndex(fromIndex);
  }

  /**
   * Passes the saved {@code snapshot} to {@code reader}, in place of a {@code SNAPSHOT} request.
   */
  public void readSnapshot(SnapshotDescriptor snapshot, SnapshotReader reader) throws IOException {
    snapshots.readContent(snapshot, reader);
  }

  /** Keeps the files of the next capture until the result is closed. Any thread may call it. */
  public SnapshotPin pinSnapshotData() {
    return snapshots.getObsoleteFiles().createPin();
  }

  /** Returns the change feed's size and age. Any thread may call it. */
  public FeedUsage getFeedUsage() {
    return feed.getUsage();
  }

  /** Releases the files and the lock, and writes nothing. No other call may be running. */
  @Override
  public void close() throws IOException {
    try (lock;
        snapshots;
        watermark;
        commitPositionFile;
        witnessedCommitFile;
        feed;
        feedTransfers) {
      logWriter.close();
    }
  }

  private void executeBatch(
      DiskRequest.Queue queue, List<DiskRequest> batch, Consumer<DiskEvent> events)
      throws IOException {
    List<DiskRequest.Write> writes = new ArrayList<>();
    List<FeedRecord> feedRecords = new ArrayList<>();
    long compactIndex = -1;
    long feedIndex = 0;
    for (DiskRequest request : batch) {
      checkInvariant(request.getQueue() == queue, "a disk request is in the wrong queue");
      switch (request) {
        case DiskRequest.Write write -> writes.add(write);
        case DiskRequest.SaveDiscardedEntries(List<LogEntry> entries) ->
            DiscardedEntries.saveEntries(fileSystem, entries);
        case DiskRequest.SaveWitnessedCommit save -> {
          witnessedCommitFile.writeCommit(save.commit());
          events.accept(new DiskEvent.WitnessedCommitSaved(save.commit()));
        }
        case DiskRequest.CompactLog(long index) -> compactIndex = Math.max(compactIndex, index);
        case DiskRequest.AppendFeed(List<FeedRecord> records) -> feedRecords.addAll(records);
        case DiskRequest.SkipFeed(long index) -> feedIndex = Math.max(feedIndex, index);
        case DiskRequest.HistoryRequest history ->
            events.accept(feedTransfers.executeRequest(history));
        case DiskRequest.ReadEntries read ->
            events.accept(new DiskEvent.EntriesRead(read, logReader.readEntries(read)));
        case DiskRequest.ReadChunk read ->
            events.accept(new DiskEvent.ChunkRead(read, readChunk(read)));
        case DiskRequest.LoadUnits load -> events.accept(UnitRequests.loadUnits(load));
        case DiskRequest.RepairUnit repair -> events.accept(UnitRequests.repairUnit(repair));
        case DiskRequest.SaveUnconfirmedFeed save ->
            events.accept(unconfirmedFeed.executeSave(save, snapshots, feed));
        case DiskRequest.ConfirmFeed(IndexSet indexes) ->
            events.accept(new DiskEvent.FeedConfirmed(unconfirmedFeed.confirmFiles(indexes)));
        case DiskRequest.DiscardState discard -> discard.pager().discardState();
        case DiskRequest.DigestSnapshot digest ->
            events.accept(UnitRequests.digestSnapshot(digest, snapshots));
        case DiskRequest.SaveSnapshot save -> events.accept(saveSnapshot(save));
        case DiskRequest.WriteSnapshotChunk(long offset, byte[] data) -> {
          revokePinsIfNearlyFull();
          snapshots.getIncoming().writeChunk(offset, data);
          events.accept(new DiskEvent.ChunkWritten(data.length));
        }
        case DiskRequest.ResumeSnapshot resume ->
            events.accept(
                new DiskEvent.SnapshotResumed(
                    resume,
                    snapshots.getIncoming().resumeTransfer(resume.source(), resume.layout())));
        case DiskRequest.InstallSnapshot(SnapshotDescriptor snapshot, SnapshotReader reader) -> {
          detachedFeed.renameSegments();
          syncFeed();
          events.accept(
              new DiskEvent.SnapshotInstalled(
                  snapshot, snapshots.installSnapshot(snapshot, reader)));
        }
        case DiskRequest.DeleteSnapshots delete -> snapshots.deleteSnapshots(delete);
      }
    }
    if (!writes.isEmpty()) {
      writeLog(writes);
      events.accept(new DiskEvent.Written(writes.getLast().sequence()));
    }
    if (compactIndex >= 0) {
      logWriter.compactLog(compactIndex);
    }
    if (!feedRecords.isEmpty()) {
      detachedFeed.renameSegments();
      feed.appendRecords(feedRecords);
      feedIndex = Math.max(feedIndex, feedRecords.getLast().entry().getLastIndex());
    }
    if (feedIndex > 0) {
      feed.skipThrough(feedIndex);
      events.accept(new DiskEvent.FeedAppended(feedIndex));
    }
  }

  private Message.@Nullable TransferMessage readChunk(DiskRequest.ReadChunk read)
      throws IOException {
    Message.Fetch fetch = read.fetch();
    return switch (fetch.object()) {
      case TransferObject.SnapshotFile file -> snapshots.readChunk(file.snapshot(), fetch);
      case TransferObject.SnapshotLayout layout -> snapshots.readChunk(layout.snapshot(), fetch);
      case TransferObject.StateUnit _ ->
          UnitRequests.readChunk(fetch, Objects.requireNonNull(read.unit()));
      default -> feedTransfers.createReply(fetch);
    };
  }

  private void writeLog(List<DiskRequest.Write> writes) throws IOException {
    if (deferredReset != null && writes.stream().anyMatch(Storage::changesEntries)) {
      discardUnusableLog(deferredReset);
      deferredReset = null;
    }

    logWriter.writeBatch(writes);
    boolean metadataChanged = writes.stream().anyMatch(write -> write.metadata() != null);
    watermark.recordWrite(logWriter, metadataChanged);
    for (DiskRequest.Write write : writes) {
      recordMetadata(write.metadata());
    }
    if ((!hasDamageFile && copyDetector.getEvidence() == null) || !metadataChanged) {
      return;
    }
    copyDetector.acknowledgeCopy(logWriter.getTail());
    if (hasDamageFile) {
      directoryRecords.deleteDamage();
      hasDamageFile = false;
    }
  }

  private static boolean changesEntries(DiskRequest.Write write) {
    return write.resetTo() != null
        || write.truncateFrom() != DiskRequest.Write.NO_TRUNCATION
        || !write.entries().isEmpty();
  }

  /** Discards the log that lacked its snapshot, now that a leader's log replaces it. */
  private void discardUnusableLog(LogPosition resetTo) throws IOException {
    detachedFeed.renameSegments();
    logWriter.writeBatch(
        List.of(
            new DiskRequest.Write(0, null, resetTo, DiskRequest.Write.NO_TRUNCATION, List.of())));
    snapshots.deleteUnusedManifests(fileSystem.listFiles());
    fileSystem.syncDirectory();
  }

  private DiskEvent saveSnapshot(DiskRequest.SaveSnapshot request) throws IOException {
    syncFeed();
    VolumeBudget.Usage usage = computeUsage();
    DiskEvent saved =
        snapshots.saveSnapshot(
            request.position(),
            request.content(),
            volume.computeUnusedLimit(usage),
            volume.computeLogLimit(usage, feed.computeSizeBytes()),
            this::revokePinsIfNearlyFull);
    feed.setSnapshotIndex(request.position().index());
    return saved;
  }

  /**
   * A spill or a save can use the reserve between two runs of the maintenance, so each calls it.
   */
  private void revokePinsIfNearlyFull() throws IOException {
    if (snapshots.getObsoleteFiles().getPinnedBytes() > 0 && volume.isNearlyFull()) {
      snapshots.revokePins();
    }
  }

  private VolumeBudget.Usage computeUsage() {
    return snapshots.computeUsage(spilledBytes, logWriter.estimateSizeBytes());
  }

  /** A start does not compute the records before a snapshot again, so they must be durable. */
  private void syncFeed() throws IOException {
    feed.syncSegments(1);
    fileSystem.syncDirectory();
  }

  /** An fsync that succeeds after a failed one proves nothing, so the first failure is final. */
  private void runGuarded(Operation operation) throws IOException {
    Exception earlierFailure = failure;
    if (earlierFailure != null) {
      throw describeFailure(fileSystem, earlierFailure);
    }
    try {
      operation.run();
    } catch (IOException e) {
      failure = e;
      throw describeFailure(fileSystem, e);
    } catch (UncheckedIOException e) {
      failure = e.getCause();
      throw describeFailure(fileSystem, Objects.requireNonNull(e.getCause()));
    } catch (RuntimeException e) {
      failure = e;
      throw e;
    }
  }

  private static IOException describeFailure(FileSystem fileSystem, Exception cause) {
    if (cause instanceof ExternalWatermark.UnusableException unusable) {
      return unusable;
    }
    String directory = fileSystem.getPath("");
    String fullMessage =
        "the disk of data directory " + directory + " is full; free space and restart";
    if (isDiskFull(cause)) {
      return new IOException(fullMessage, cause);
    }
    // The locale can translate the text of cause. It stays visible, as it may be another error.
    return new IOException(
        fileSystem.isVolumeFull()
            ? fullMessage + " (" + cause + ")"
            : "storage in data directory " + directory + " failed: " + cause,
        cause);
  }

  /** Recognizes only English messages, so it may select a description but no behavior. */
  private static boolean isDiskFull(Exception cause) {
    String message = String.valueOf(cause.getMessage());
    return message.contains("No space left on device") || message.contains("quota exceeded");
  }

  private interface Operation {
    void run() throws IOException;
  }

  /** Keeps the files that outlast the log segments in step with their metadata. */
  private void recordMetadata(byte @Nullable [] encoded) throws IOException {
    if (encoded == null) {
      return;
    }
    Metadata metadata;
    try {
      metadata = Metadata.decodeMetadata(encoded);
    } catch (IllegalStateException | NegativeArraySizeException _) {
      // The log stores metadata in any encoding.
      return;
    }
    epochFile.recordEpoch(metadata.getEpoch());
    if (metadata.isBootstrapConsumed() && !permitDeleted) {
      BootstrapPermit.deletePermit(fileSystem);
      permitDeleted = true;
    }
  }
}
