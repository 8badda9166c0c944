package io.sunlog.node.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.sunlog.core.disk.LostState;
import io.sunlog.core.log.LogPosition;
import io.sunlog.node.storage.FileSystem.FileId;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the end of the synced log in a {@link RuntimeDirectory}, where a rollback of the data
 * volume does not change it. A missing mark proves nothing, so no failure there stops the replica.
 *
 * <p>The file is named after the {@link FileId} of the data directory's {@code identity}. A volume
 * snapshot keeps that id, and a new directory with the same path and owner has another. The file
 * holds one record with the end of the log, its last position and the metadata, and from {@link
 * #RECORD_BYTES} on the data directory's path. The path's digest precedes it, and before that is a
 * copy of the record without the metadata.
 *
 * <p>A start writes to an existing mark only if its undamaged log has reached that mark. Otherwise
 * it takes a new identity file. It changes what another directory's start finds only in {@link
 * #recordPromise}.
 *
 * <p>A failed write makes the mark outdated. That is recorded twice, because the runtime directory
 * can refuse it and a rollback can undo it: the mark loses its path, which needs no space, and the
 * data directory gets the file {@link #OUTDATED_FILE_NAME}.
 */
final class ExternalMark implements Closeable {
  static final String NAME_PREFIX = "mark-";
  static final String OUTDATED_FILE_NAME = "outdated-mark";

  /** Has room for the largest metadata. */
  static final int RECORD_BYTES = 4096;

  private static final int PATH_DIGEST_BYTES = 2 * Long.BYTES;

  /** The truncation of an outdated mark keeps the digest. */
  private static final int PATH_DIGEST_OFFSET = RECORD_BYTES - PATH_DIGEST_BYTES;

  private static final int FIELD_BYTES = 4 * Long.BYTES;

  /** The copy lies within one sector, so it is valid if a power loss has torn the record. */
  private static final int FIELD_COPY_OFFSET =
      PATH_DIGEST_OFFSET - Records.HEADER_BYTES - FIELD_BYTES;

  /** The tail in a mark that {@link #recordPromise} has retired, which no log reaches. */
  private static final LogWriter.Tail RETIRED_TAIL = new LogWriter.Tail(Long.MAX_VALUE, 0);

  static final String INCOMPLETE_SUFFIX = " is incomplete, so it cannot exclude a rollback";
  private static final String UNUSABLE_SUFFIX = " is unusable, so it cannot exclude a rollback: ";

  private static final Logger LOGGER = LoggerFactory.getLogger("io.sunlog.node");

  private record EarlierMark(String name, LogPosition lastPosition, boolean reached) {}

  private final FileSystem dataDirectory;
  private final StorageIdentity identity;
  private final @Nullable FileSystem runtimeDirectory;
  private final List<LatestMarkFile> latestMarks;
  private final ByteBuffer record = ByteBuffer.allocate(PATH_DIGEST_OFFSET);
  private FileSystem.@Nullable File file;
  private @Nullable LogWriter writer;
  private @Nullable EarlierMark earlierMark;
  private @Nullable String unreadableMarkEvidence;
  private boolean lastWriteFailed;
  private String markName = "";
  private boolean hasOutdatedFile;
  private boolean pathWritten;

  /** Until this is true, a write must not erase the result of {@link #findCopyEvidence}. */
  private boolean evidenceAcknowledged;

  /**
   * With a null {@code runtimeDirectory}, no mark is kept. {@code peerAddress} is null unless a
   * replica runs on the directory.
   */
  ExternalMark(
      FileSystem dataDirectory,
      StorageIdentity identity,
      @Nullable FileSystem runtimeDirectory,
      @Nullable String peerAddress) {
    this.dataDirectory = dataDirectory;
    this.identity = identity;
    this.runtimeDirectory = runtimeDirectory;
    latestMarks =
        runtimeDirectory == null
            ? List.of()
            : LatestMarkFile.listFiles(
                runtimeDirectory, identity, dataDirectory.getPath(""), peerAddress);
  }

  /**
   * Reports damage to {@code log} if it has not reached the mark, and then returns the lost state
   * if the mark has it. The identity file must exist.
   */
  @Nullable LostState verifyLog(LogRecovery log) throws IOException {
    if (runtimeDirectory == null) {
      return null;
    }
    String name = computeName();
    String path = runtimeDirectory.getPath(name);
    ByteBuffer body;
    try (FileSystem.File existing = runtimeDirectory.openFile(name)) {
      body = decodeRecord(Records.readRange(existing, 0, RECORD_BYTES));
    } catch (NoSuchFileException e) {
      // The machine has restarted, or the directory has not run on it.
      return null;
    } catch (IOException e) {
      logFailure(e);
      unreadableMarkEvidence = path + UNUSABLE_SUFFIX + e;
      return null;
    }
    if (body == null || body.remaining() < FIELD_BYTES) {
      unreadableMarkEvidence = path + INCOMPLETE_SUFFIX;
      return null;
    }
    LogWriter.Tail tail = new LogWriter.Tail(body.getLong(), body.getLong());
    LogPosition lastPosition = new LogPosition(body.getLong(), body.getLong());
    boolean reached =
        log.getDamage() == null && log.hasReachedTail(tail) && log.hasReachedPosition(lastPosition);
    earlierMark = new EarlierMark(name, lastPosition, reached);
    if (log.getMetadata() == null) {
      // The directory is flagged anyway, and a new or restored one may form a cluster.
      return null;
    }
    if (tail.equals(RETIRED_TAIL)) {
      log.reportRollback(path, "a later start has repaired it");
    } else if (!(log.requireTail(tail, path) && log.requirePosition(lastPosition, path))
        && body.hasRemaining()
        && findReplacementEvidence(name) == null) {
      return new LostState(Records.readBytes(body, body.remaining()), lastPosition);
    }
    return null;
  }

  /** See {@link RuntimeDirectory#findHighestPosition}. */
  LogPosition findHighestPosition() {
    return RuntimeDirectory.findHighestPosition(runtimeDirectory, dataDirectory);
  }

  /**
   * Returns the last position in the mark {@code name}, or the origin unless it has {@code
   * dataPath}.
   */
  static LogPosition readPosition(FileSystem runtimeDirectory, String name, String dataPath) {
    try (FileSystem.File mark = runtimeDirectory.openFile(name)) {
      if (Records.readRange(mark, PATH_DIGEST_OFFSET, PATH_DIGEST_BYTES)
          .equals(computePathDigest(dataPath))) {
        ByteBuffer body = decodeRecord(Records.readRange(mark, 0, RECORD_BYTES));
        if (body != null && body.remaining() >= FIELD_BYTES) {
          body.position(body.position() + 2 * Long.BYTES);
          return new LogPosition(body.getLong(), body.getLong());
        }
      }
    } catch (NoSuchFileException e) {
      // Another replica's start has deleted the mark.
    } catch (IOException e) {
      logFailure(e);
    }
    return LogPosition.ORIGIN;
  }

  /**
   * Returns the evidence that the mark may omit acknowledged writes, or null. The identity file
   * must exist.
   */
  @Nullable String findCopyEvidence() throws IOException {
    String evidence = findRuntimeEvidence();
    if (evidence == null && dataDirectory.listFiles().contains(OUTDATED_FILE_NAME)) {
      return dataDirectory.getPath(OUTDATED_FILE_NAME)
          + " says that a write to the runtime directory has failed";
    }
    return evidence;
  }

  private @Nullable String findReplacementEvidence(String name) {
    for (LatestMarkFile latestMark : latestMarks) {
      String evidence = latestMark.compareMarkName(name);
      if (evidence != null) {
        return evidence;
      }
    }
    return null;
  }

  private @Nullable String findRuntimeEvidence() throws IOException {
    if (runtimeDirectory == null || unreadableMarkEvidence != null) {
      return unreadableMarkEvidence;
    }
    String name = computeName();
    String evidence = findReplacementEvidence(name);
    if (evidence != null) {
      return evidence;
    }
    try (FileSystem.File existing = runtimeDirectory.openFile(name)) {
      ByteBuffer content = Records.readRange(existing, 0, RECORD_BYTES);
      if (existing.getSize() <= RECORD_BYTES || decodeRecord(content) == null) {
        return runtimeDirectory.getPath(name) + INCOMPLETE_SUFFIX;
      }
      // A mark that refuses this write may have refused its truncation too.
      existing.write(content, 0);
      return null;
    } catch (NoSuchFileException e) {
      return null;
    } catch (IOException e) {
      return runtimeDirectory.getPath(name) + UNUSABLE_SUFFIX + e;
    }
  }

  /** Ends the report of {@link #findCopyEvidence}, unless writes of the mark fail. */
  void acknowledgeEvidence() throws IOException {
    evidenceAcknowledged = true;
    if (writer != null) {
      recordTail(writer.getTail());
    }
  }

  /**
   * Returns whether the mark belongs to another existing directory. This one is then a volume
   * snapshot that is mounted beside it.
   */
  boolean belongsToOtherDirectory() {
    if (runtimeDirectory == null) {
      return false;
    }
    try {
      String path = RuntimeDirectory.readDataPath(Path.of(runtimeDirectory.getPath(computeName())));
      return RuntimeDirectory.hasIdentityFile(path)
          && !Files.isSameFile(Path.of(path), Path.of(dataDirectory.getPath("")));
    } catch (IOException e) {
      logFailure(e);
      return false;
    }
  }

  /**
   * Replaces the identity file until {@link #startRecording} overwrites no mark that the log has
   * not reached. Without birth times, a new file can have the id, and so the mark, of a deleted
   * one.
   */
  void preserveUnreachedMarks(DirectoryRecords records) throws IOException {
    if (unreadableMarkEvidence != null) {
      // The next start would not find the unreadable mark of the replaced file.
      selectMark();
      createOutdatedFile();
      replaceIdentity(records);
    } else if (hasUnreachedMark()) {
      replaceIdentity(records);
    }
  }

  private void replaceIdentity(DirectoryRecords records) throws IOException {
    String replacedName = computeName();
    // An open file keeps its inode, so a name repeats only if the file system has constant ids.
    try (FileSystem.File _ = dataDirectory.openFile(FileKind.IDENTITY.getName())) {
      records.writeIdentity();
      if (computeName().equals(replacedName)) {
        do {
          MarkNumberFile.incrementNumber(dataDirectory);
        } while (hasUnreachedMark());
      } else if (hasUnreachedMark()) {
        replaceIdentity(records);
      }
    }
  }

  private boolean hasUnreachedMark() throws IOException {
    if (runtimeDirectory == null) {
      return false;
    }
    String name = computeName();
    if (earlierMark != null && earlierMark.name().equals(name)) {
      return !earlierMark.reached();
    }
    return hasOwnMarkFile();
  }

  boolean hasOwnMarkFile() throws IOException {
    String name = computeName();
    try {
      return runtimeDirectory != null && runtimeDirectory.listFiles().contains(name);
    } catch (IOException e) {
      logFailure(e);
      return false;
    }
  }

  /**
   * Makes every directory with another identity file a copy, and those with the file that this
   * start has replaced damaged. Call this before the replica can vote, or acknowledge as a voter.
   */
  void recordPromise() {
    latestMarks.forEach(latestMark -> latestMark.writeMarkName(markName));
    EarlierMark replaced = earlierMark;
    if (runtimeDirectory == null || replaced == null || replaced.name().equals(markName)) {
      return;
    }
    try (FileSystem.File replacedFile = runtimeDirectory.openFile(replaced.name())) {
      replacedFile.write(encodeRecord(RETIRED_TAIL, replaced.lastPosition(), null), 0);
      replacedFile.sync();
    } catch (IOException e) {
      logFailure(e);
    }
  }

  /** The first record has no metadata, as that does not yet show what this start has found. */
  void startRecording(LogWriter logWriter) throws IOException {
    selectMark();
    writeRecord(logWriter.getTail(), logWriter.getLastPosition(), null);
    writer = logWriter;
  }

  /** Directs later writes to the mark of the present identity file. */
  private void selectMark() throws IOException {
    if (runtimeDirectory != null) {
      markName = computeName();
      hasOutdatedFile = dataDirectory.listFiles().contains(OUTDATED_FILE_NAME);
    }
  }

  /**
   * Call this after the fsync of {@code tail}, and before anything reports that as durable. Its own
   * fsync serves a runtime directory on a disk.
   */
  void recordTail(LogWriter.Tail tail) throws IOException {
    latestMarks.forEach(LatestMarkFile::retryFailedWrite);
    if (writer != null) {
      writeRecord(tail, writer.getLastPosition(), writer.getMetadata());
    }
  }

  /**
   * After an error the earlier record is still a lower bound, and the next call tries again.
   *
   * @throws IOException only for an error of the data directory
   */
  private void writeRecord(
      LogWriter.Tail tail, LogPosition lastPosition, byte @Nullable [] metadata)
      throws IOException {
    if (runtimeDirectory == null) {
      return;
    }
    try {
      writeMarkFile(runtimeDirectory, encodeRecord(tail, lastPosition, metadata));
    } catch (IOException e) {
      recordFailedWrite(e);
      return;
    }
    lastWriteFailed = false;
    if (evidenceAcknowledged && hasOutdatedFile) {
      dataDirectory.deleteFile(OUTDATED_FILE_NAME);
      dataDirectory.syncDirectory();
      hasOutdatedFile = false;
    }
  }

  private ByteBuffer encodeRecord(
      LogWriter.Tail tail, LogPosition lastPosition, byte @Nullable [] metadata) {
    record.clear();
    putRecord(tail, lastPosition, metadata);
    record.position(FIELD_COPY_OFFSET);
    putRecord(tail, lastPosition, null);
    return record.flip();
  }

  private void putRecord(
      LogWriter.Tail tail, LogPosition lastPosition, byte @Nullable [] metadata) {
    int start = Records.beginRecord(record);
    record.putLong(tail.segment()).putLong(tail.offset());
    record.putLong(lastPosition.term()).putLong(lastPosition.index());
    if (metadata != null && metadata.length <= FIELD_COPY_OFFSET - record.position()) {
      record.put(metadata);
    }
    Records.endRecord(record, start);
  }

  /** Returns the body of the record in a mark's {@code content}, else that of its copy, or null. */
  private static @Nullable ByteBuffer decodeRecord(ByteBuffer content) {
    ByteBuffer body = Records.readRecord(content.duplicate());
    return body != null || content.limit() < FIELD_COPY_OFFSET
        ? body
        : Records.readRecord(content.duplicate().position(FIELD_COPY_OFFSET));
  }

  private void writeMarkFile(FileSystem directory, ByteBuffer content) throws IOException {
    if (file == null) {
      file = openOrCreateFile(directory, markName, encodeFile(content));
    }
    file.write(content, 0);
    boolean writesPath = evidenceAcknowledged && !pathWritten;
    if (writesPath) {
      byte[] path = dataDirectory.getPath("").getBytes(UTF_8);
      file.write(computePathDigest(dataDirectory.getPath("")), PATH_DIGEST_OFFSET);
      file.write(ByteBuffer.wrap(path), RECORD_BYTES);
      file.truncate((long) RECORD_BYTES + path.length);
    }
    file.sync();
    if (writesPath) {
      directory.syncDirectory();
      pathWritten = true;
    }
  }

  /** Returns the whole content of a new mark with {@code encodedRecord}. */
  private ByteBuffer encodeFile(ByteBuffer encodedRecord) {
    if (!evidenceAcknowledged) {
      return encodedRecord;
    }
    String dataPath = dataDirectory.getPath("");
    byte[] path = dataPath.getBytes(UTF_8);
    return ByteBuffer.allocate(RECORD_BYTES + path.length)
        .put(encodedRecord.duplicate())
        .position(PATH_DIGEST_OFFSET)
        .put(computePathDigest(dataPath))
        .put(path)
        .flip();
  }

  private void recordFailedWrite(IOException failure) throws IOException {
    pathWritten = false;
    FileSystem.File outdatedMark = file;
    if (outdatedMark != null) {
      try {
        outdatedMark.truncate(Math.min(outdatedMark.getSize(), RECORD_BYTES));
        outdatedMark.sync();
      } catch (IOException e) {
        failure.addSuppressed(e);
      }
    }
    if (!lastWriteFailed) {
      logFailure(failure);
    }
    lastWriteFailed = true;
    createOutdatedFile();
  }

  private void createOutdatedFile() throws IOException {
    if (!hasOutdatedFile) {
      dataDirectory.createFile(OUTDATED_FILE_NAME).close();
      dataDirectory.syncDirectory();
      hasOutdatedFile = true;
    }
  }

  @Override
  public void close() throws IOException {
    FileSystem.File openFile = file;
    file = null;
    if (openFile != null) {
      openFile.close();
    }
  }

  /**
   * A missing file appears atomically with {@code initialContent}, because an incomplete file is
   * the evidence of a failed write. If that fails, the file is created empty.
   */
  static FileSystem.File openOrCreateFile(
      FileSystem directory, String name, ByteBuffer initialContent) throws IOException {
    try {
      return directory.openFile(name);
    } catch (NoSuchFileException e) {
      try (TemporaryFile newFile = new TemporaryFile(directory, name)) {
        newFile.appendBytes(initialContent.duplicate());
        newFile.publishAs(name);
      } catch (IOException _) {
        // The caller's write repeats the attempt, and reports a lasting error.
        directory.deleteFile(name + FileKind.TEMPORARY_SUFFIX);
        if (!directory.listFiles().contains(name)) {
          return directory.createFile(name);
        }
      }
      return directory.openFile(name);
    }
  }

  static void logFailure(Exception cause) {
    LOGGER.warn(
        "the runtime directory is unusable, so a rollback of the data volume may go undetected; set"
            + " {} to a private directory on another file system: {}",
        RuntimeDirectory.VARIABLE_NAME,
        cause.toString());
  }

  private static ByteBuffer computePathDigest(String dataPath) {
    UUID digest = UUID.nameUUIDFromBytes(dataPath.getBytes(UTF_8));
    return ByteBuffer.allocate(PATH_DIGEST_BYTES)
        .putLong(digest.getMostSignificantBits())
        .putLong(digest.getLeastSignificantBits())
        .flip();
  }

  /** Without a birth time, only the path distinguishes equal inodes of two volumes. */
  private String computeName() throws IOException {
    FileId id = dataDirectory.getFileId(FileKind.IDENTITY.getName());
    String key =
        String.join(
            "\0",
            identity.clusterId(),
            identity.replicaId(),
            Long.toString(id.inode()),
            id.birthTimeNanos() == FileId.UNKNOWN_BIRTH_TIME
                ? dataDirectory.getPath("")
                : Long.toString(id.birthTimeNanos()));
    long markNumber = MarkNumberFile.readNumber(dataDirectory);
    if (markNumber > 0) {
      key += "\0" + markNumber;
    }
    return NAME_PREFIX + UUID.nameUUIDFromBytes(key.getBytes(UTF_8));
  }
}
