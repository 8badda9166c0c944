package io.sunlog.node.storage;

import io.sunlog.node.storage.FileSystem.FileId;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Recognizes a data directory whose files were copied, and so may be older than what the replica
 * has acknowledged.
 *
 * <p>The file {@code file-ids} holds its own {@link FileId}, the end of the log, and the id of the
 * segment there. A copy over existing files keeps their ids, so {@code file-ids} is replaced by a
 * new file as the log grows: its old content then names another id.
 */
final class CopyDetector {
  /** The first format version whose directories have the file. */
  static final int FIRST_FORMAT_VERSION = 2;

  /** The minimum number of maintenance calls between two replacements: about 1 s. */
  private static final int REPLACEMENT_INTERVAL_CALLS = 10;

  private static final String NAME = FileKind.FILE_IDS.getName();

  private final FileSystem fileSystem;

  /** While this is set, the file stays as it is, so that the next start reports the copy too. */
  private volatile @Nullable String evidence;

  private LogWriter.@Nullable Tail recordedTail;
  private int callsUntilReplacement;

  /**
   * Inspects the directory before any repair.
   *
   * @param required whether the directory's format version has the file {@code file-ids}
   * @param tail the end of the recovered log
   */
  CopyDetector(FileSystem fileSystem, boolean required, LogWriter.Tail tail) throws IOException {
    this.fileSystem = fileSystem;
    List<String> names = fileSystem.listFiles();
    if (names.contains(NAME)) {
      evidence = compareFiles(names, tail);
    } else if (required) {
      evidence = fileSystem.getPath(NAME) + " is missing";
    }
  }

  /** Returns the end of the log in the existing file, or null if that is corrupt. */
  static LogWriter.@Nullable Tail readRecordedTail(FileSystem fileSystem) throws IOException {
    ByteBuffer fields = FileKind.FILE_IDS.readHeader(fileSystem, NAME);
    if (fields == null) {
      return null;
    }
    fields.position(fields.position() + 2 * Long.BYTES);
    return new LogWriter.Tail(fields.getLong(), fields.getLong());
  }

  /** Returns what shows that the directory is a copy, or null. */
  @Nullable String getEvidence() {
    return evidence;
  }

  /**
   * Reports a copy for {@code otherEvidence}, which the next start may not find. That start misses
   * {@code file-ids} instead.
   */
  void reportCopy(String otherEvidence) throws IOException {
    if (evidence == null) {
      evidence = otherEvidence;
      fileSystem.deleteFile(NAME);
      fileSystem.syncDirectory();
    }
  }

  /** Records the present files, unless the directory is a copy that is not yet acknowledged. */
  synchronized void recordFiles(LogWriter.Tail tail) throws IOException {
    if (evidence != null) {
      return;
    }
    FileId segmentId = fileSystem.getFileId(FileKind.LOG.getName(tail.segment()));
    try (TemporaryFile file = new TemporaryFile(fileSystem, NAME)) {
      FileId ownId = fileSystem.getFileId(file.getName());
      file.appendBytes(
          FileKind.FILE_IDS.encodeHeader(
              ownId.inode(),
              ownId.birthTimeNanos(),
              tail.segment(),
              tail.offset(),
              segmentId.inode(),
              segmentId.birthTimeNanos()));
      file.publishAs(NAME);
    }
    recordedTail = tail;
  }

  /** Ends the report of a copy, which the durable metadata now records. */
  void acknowledgeCopy(LogWriter.Tail tail) throws IOException {
    if (evidence != null) {
      evidence = null;
      recordFiles(tail);
    }
  }

  /** Replaces the file if that is due and the log has grown. Only maintenance calls this. */
  void recordFilesIfDue(LogWriter.Tail tail) throws IOException {
    callsUntilReplacement = Math.max(0, callsUntilReplacement - 1);
    if (callsUntilReplacement == 0 && !isRecorded(tail)) {
      callsUntilReplacement = REPLACEMENT_INTERVAL_CALLS;
      recordFiles(tail);
    }
  }

  synchronized boolean isRecorded(LogWriter.Tail tail) {
    return tail.equals(recordedTail);
  }

  private @Nullable String compareFiles(List<String> names, LogWriter.Tail tail)
      throws IOException {
    ByteBuffer fields = FileKind.FILE_IDS.readHeader(fileSystem, NAME);
    if (fields == null) {
      return fileSystem.getPath(NAME) + " is corrupt at offset 0";
    }
    String difference = compareFileId(NAME, new FileId(fields.getLong(), fields.getLong()));
    if (difference != null) {
      return difference;
    }
    long segment = fields.getLong();
    long offset = fields.getLong();
    if (segment > tail.segment() || (segment == tail.segment() && offset > tail.offset())) {
      return "the log ends at offset %d of segment %d, but had reached offset %d of segment %d"
          .formatted(tail.offset(), tail.segment(), offset, segment);
    }
    return FileKind.LOG.findNumbers(names).contains(segment)
        ? compareFileId(
            FileKind.LOG.getName(segment), new FileId(fields.getLong(), fields.getLong()))
        : null;
  }

  private @Nullable String compareFileId(String name, FileId expected) throws IOException {
    FileId actual = fileSystem.getFileId(name);
    return actual.matches(expected)
        ? null
        : "%s has %s, but was created with %s"
            .formatted(fileSystem.getPath(name), actual, expected);
  }
}
