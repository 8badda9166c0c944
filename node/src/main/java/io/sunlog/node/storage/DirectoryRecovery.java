package io.sunlog.node.storage;

import io.sunlog.core.model.disk.LostState;
import io.sunlog.core.model.disk.RecoveredState;
import io.sunlog.core.model.disk.SnapshotReader;
import io.sunlog.core.model.log.IndexSet;
import io.sunlog.core.model.log.LogPosition;
import io.sunlog.core.model.log.SnapshotDescriptor;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Recovers a data directory in three steps: inspect it, record any damage durably, repair it. */
final class DirectoryRecovery {
  /**
   * The recovered parts of a directory.
   *
   * @param deferredReset if the stored log lacks its snapshot, the position after which the log of
   *     {@code state} starts; otherwise null
   */
  record Result(
      RecoveredState state,
      CopyDetector copyDetector,
      LogWriter logWriter,
      LogIndex logIndex,
      @Nullable LogPosition deferredReset,
      Feed feed,
      DetachedFeed detachedFeed,
      UnconfirmedFeed unconfirmedFeed) {}

  private static final String LEGACY_FORMATION_ID_FILE = "formation-id";

  private final FileSystem fileSystem;
  private final DirectoryRecords records;
  private final SnapshotStore snapshots;
  private final List<String> names;
  private final List<String> findings = new ArrayList<>();

  DirectoryRecovery(FileSystem fileSystem, DirectoryRecords records, SnapshotStore snapshots)
      throws IOException {
    this.fileSystem = fileSystem;
    this.records = records;
    this.snapshots = snapshots;
    this.names = fileSystem.listFiles();
  }

  Result recoverDirectory(
      StorageOptions options,
      SnapshotReader reader,
      ExternalWatermark watermark,
      @Nullable String listenAddress)
      throws IOException {
    boolean identityValid = names.contains(FileKind.IDENTITY.getName()) && records.verifyIdentity();
    SnapshotDescriptor snapshot = findNewestSnapshot(reader);
    LogPosition position = snapshot == null ? LogPosition.ORIGIN : snapshot.position();
    boolean snapshotDamaged = !findings.isEmpty();
    LogRecovery log = scanLog(fileSystem, records.computeFingerprint(), position, snapshotDamaged);
    LostState lostState = watermark.verifyLog(fileSystem, log);
    findings.addAll(findLogDamage(fileSystem, log, identityValid, snapshot != null));
    boolean lostEntries =
        snapshotDamaged || log.getDamage() != null || (!findings.isEmpty() && !log.hasCheckpoint());
    boolean onlyShortened =
        log.isOnlyShortened() && findings.size() == 1 && !names.contains(FileKind.DAMAGE.getName());
    int version = identityValid ? DirectoryRecords.readIdentityVersion(fileSystem) : 0;
    CopyDetector copyDetector =
        new CopyDetector(fileSystem, version >= CopyDetector.FIRST_FORMAT_VERSION, log.getTail());

    if (snapshot != null && !reader.isPaged()) {
      snapshots.readContent(snapshot, reader);
    }
    reader.validateEntries(log.getEntries());

    // A killed process may have left renames and deletions that are not durable.
    fileSystem.syncDirectory();
    boolean lostEntriesEarlier = names.contains(FileKind.LOST_ENTRIES.getName());
    if (lostEntries && !lostEntriesEarlier) {
      records.writeLostEntries();
    }
    String damage = recordDamage();
    if (damage != null) {
      SyncedTailFile.deleteFile(fileSystem);
    } else if (log.getMetadata() != null) {
      String copyEvidence = watermark.findLegacyCopyEvidence(fileSystem, listenAddress);
      if (copyEvidence != null) {
        copyDetector.reportCopy(copyEvidence);
      }
    }
    deleteObsoleteFiles();
    if (log.getMetadata() == null) {
      // A new log may belong to a cluster that uses the same terms again.
      CommitPositionFile.deleteFile(fileSystem);
      WitnessedCommitFile.deleteFile(fileSystem, names);
      if (damage == null && names.contains(FileKind.EPOCH.getName())) {
        fileSystem.deleteFile(FileKind.EPOCH.getName());
      }
    }
    LogIndex index = log.getIndex();
    boolean lacksSnapshot = log.lacksSnapshot();
    LogPosition usableEnd =
        !lacksSnapshot && index.containsPosition(position) ? index.getLastPosition() : position;
    DetachedFeed detachedFeed = new DetachedFeed(fileSystem, names);
    UnconfirmedFeed unconfirmedFeed = new UnconfirmedFeed(fileSystem, detachedFeed, names);
    List<FeedSegment> feedSegments =
        new FeedRecovery(
                fileSystem,
                detachedFeed,
                position.index(),
                damage == null ? Long.MAX_VALUE : usableEnd.index(),
                options.clock().millis())
            .recoverSegments(FileKind.FEED.findNumbers(names));
    // Otherwise the files stay until a leader replaces them, so the snapshot can be put back.
    if (!lacksSnapshot) {
      detachedFeed.renameSegments();
      snapshots.deleteUnusedFiles();
    }
    if (!snapshotDamaged) {
      snapshots.endFullVerification();
    }
    int feedVersion =
        FeedRecovery.lacksDeletedPrefix(fileSystem, feedSegments)
            ? FileKind.MIN_FORMAT_VERSION
            : version;
    if (feedVersion == FileKind.MIN_FORMAT_VERSION) {

      FeedRecovery.recordDeletedPrefix(
          fileSystem, FileKind.FEED.findNumbers(names), position.index());
    }
    IndexSet deletedIndexes = FeedRecovery.convertDeletedPrefix(fileSystem, feedVersion);
    IndexSet absentIndexes = FeedRecovery.recoverAbsentIndexes(fileSystem, position);
    fileSystem.syncDirectory();

    LogWriter writer = log.repairLog(options.logSegmentBytes());
    try {
      writer.recoverPeriodicMetadata();
      copyDetector.recordFiles(writer.getTail());
      if (version < FileKind.FORMAT_VERSION || records.lacksLogId()) {
        records.writeIdentity();
      }
      RecoveredState state =
          new RecoveredState(
              damage,
              copyDetector.getEvidence(),
              onlyShortened ? lostState : null,
              !lostEntries && !lostEntriesEarlier && hasBootstrapPermit(),
              writer.getMetadata(),
              snapshot,
              lacksSnapshot ? position : index.getBase(),
              lacksSnapshot ? List.of() : index.getTermStarts(),
              log.getSnapshotEntry(),
              log.getEntries(),
              CommitPositionFile.readPosition(fileSystem),
              WitnessedCommitFile.recoverCommit(fileSystem),
              detachedFeed.getUntriedIndexes(),
              unconfirmedFeed.getIndexes(),
              deletedIndexes,
              EpochFile.readEpoch(fileSystem));
      return new Result(
          state,
          copyDetector,
          writer,
          index,
          lacksSnapshot ? position : null,
          new Feed(
              fileSystem, options, feedSegments, detachedFeed, absentIndexes, position.index()),
          detachedFeed,
          unconfirmedFeed);
    } catch (IOException e) {
      writer.close();
      throw e;
    }
  }

  private boolean hasBootstrapPermit() {
    return !records.getIdentity().hasConfiguredLogId() || names.contains(BootstrapPermit.FILE_NAME);
  }

  private @Nullable SnapshotDescriptor findNewestSnapshot(SnapshotReader reader)
      throws IOException {
    for (long index : FileKind.SNAPSHOT.findNumbers(names).reversed()) {
      try {
        return reader.isPaged()
            ? snapshots.openPagedSnapshot(index, reader)
            : snapshots.openSnapshot(index);
      } catch (SnapshotDataFile.CorruptionException e) {
        findings.add(String.valueOf(e.getMessage()));
      }
    }
    return null;
  }

  /**
   * Scans the log after {@code snapshot}. If a later snapshot is damaged, that can be several times
   * the state's size, and is replayed only if it fits in a quarter of the heap.
   */
  static LogRecovery scanLog(
      FileSystem fileSystem, int fingerprint, LogPosition snapshot, boolean snapshotDamaged)
      throws IOException {
    List<String> names = fileSystem.listFiles();
    long maxEntryBytes = Long.MAX_VALUE;
    if (snapshotDamaged || snapshot.index() == 0) {
      // A deleted snapshot leaves no evidence but the size of the log.
      maxEntryBytes = Runtime.getRuntime().maxMemory() / (snapshotDamaged ? 4 : 2);
    }
    LogRecovery log =
        LogRecovery.scanLog(
            fileSystem, fingerprint, FileKind.LOG.findNumbers(names), snapshot, maxEntryBytes);
    String name = FileKind.FILE_IDS.getName();
    LogWriter.Tail tail = names.contains(name) ? CopyDetector.readRecordedTail(fileSystem) : null;
    if (tail != null) {
      log.requireTail(tail, name);
    }
    SyncedTailFile.verifyLog(fileSystem, log);
    return log;
  }

  /** A new directory gets its log, then its identity, and then data: any other order is damage. */
  static List<String> findLogDamage(
      FileSystem fileSystem, LogRecovery log, boolean identityValid, boolean hasSnapshot)
      throws IOException {
    List<String> findings = new ArrayList<>();
    List<String> names = fileSystem.listFiles();
    boolean hasIdentityFile = names.contains(FileKind.IDENTITY.getName());
    boolean hasData =
        hasSnapshot
            || !FileKind.FEED.findNumbers(names).isEmpty()
            || log.getMetadata() != null
            || log.getIndex().getLastPosition().index() > 0;
    if (log.getDamage() != null) {
      findings.add(log.getDamage());
    } else if (hasIdentityFile && !log.hasCheckpoint()) {
      findings.add("the log segments with the metadata are missing from " + fileSystem.getPath(""));
    }
    if (!identityValid && (hasIdentityFile || hasData)) {
      findings.add(
          fileSystem.getPath(FileKind.IDENTITY.getName())
              + (hasIdentityFile ? " is corrupt at offset 0" : " is missing"));
    }
    return findings;
  }

  /** Returns the first damage that is not yet acknowledged by a write of metadata, or null. */
  private @Nullable String recordDamage() throws IOException {
    if (names.contains(FileKind.DAMAGE.getName())) {
      return DirectoryRecords.readDamage(fileSystem);
    }
    if (findings.isEmpty()) {
      return null;
    }
    String damage = String.join("; ", findings);
    records.writeDamage(damage);
    return damage;
  }

  private void deleteObsoleteFiles() throws IOException {
    for (String name : names) {
      if (name.equals(LEGACY_FORMATION_ID_FILE)
          || name.equals(LegacyMark.OUTDATED_FILE_NAME)
          || Arrays.stream(FileKind.values()).anyMatch(kind -> kind.isTemporaryFile(name))) {
        fileSystem.deleteFile(name);
      }
    }
  }
}
