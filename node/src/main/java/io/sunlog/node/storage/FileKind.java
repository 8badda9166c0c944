package io.sunlog.node.storage;

import io.sunlog.core.model.support.Versions;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Names the files of one kind, and encodes the header record with which each of them starts.
 *
 * <p>The header's body is a 4-byte magic number, a 4-byte format version, and the kind's fields. A
 * number has 8 bytes, big-endian, unless a size is given. Text is UTF-8.
 */
enum FileKind {
  /** The cluster id, the replica id and, if configured, the log id, separated by zero bytes. */
  IDENTITY("identity", 0x534c4944, 0, Versions.DATA_DIRECTORY_FORMAT),
  /** A description. */
  DAMAGE("damage", 0x534c444d, 0, 2),
  /** No fields. */
  LOST_ENTRIES("lost-entries", 0x534c4c45, 0, 3),
  /** Its inode and birth time in ns; the last segment's number, end offset, inode, birth time. */
  FILE_IDS("file-ids", 0x534c4649, 6, 2),
  /** The first and the last index of each range. */
  ABSENT_INDEXES("absent-indexes", 0x534c4149, 0, 2),
  /** The first feed index that version 3 had not deleted. A start reads and deletes the file. */
  RETAINED_INDEX("retained-index", 0x534c5249, 1, 3),
  /** The id, the term, the number of ancestors (1 byte) and their ids. */
  EPOCH("epoch", 0x534c4550, 2, 4),
  /** The name. */
  STATE_MACHINE("state-machine", 0x534c534d, 0, 3),
  /** The ids of all replicas, separated by zero bytes. */
  REPLICA_ORDER("replica-order", 0x534c524f, 0, 5),
  /** The number of entries. One record for each entry follows the header. */
  DISCARDED("discarded-", 0x534c4445, 1, 3),
  /** The number, the preallocated size and the identity's CRC32C. See {@link LogFormat}. */
  LOG("log-", 0x534c4c47, 3, 2),
  /** The term and the index. See {@link SnapshotManifest}. */
  SNAPSHOT("snapshot-", 0x534c534e, 2, 2),
  /** The term and the index of its snapshot, and the salt. See {@link SnapshotDataFile}. */
  SNAPSHOT_DATA("snapshot-data-", 0x534c5344, 3, 2),
  /**
   * The first index, the creation time in ms, and the previous segment's first index and size. A
   * fetched segment adds its last index and the size of its records. See {@link FeedSegment}.
   */
  FEED("feed-", 0x534c4644, 4, 2);

  /** The highest version that is read. Each kind is written in the lowest that describes it. */
  static final int FORMAT_VERSION = Versions.DATA_DIRECTORY_FORMAT;

  /** Files are read from this version on. One directory can hold files of several versions. */
  static final int MIN_FORMAT_VERSION = 1;

  /** The size of a header without its fields. */
  static final int HEADER_BYTES = Records.HEADER_BYTES + 2 * Integer.BYTES;

  /** Marks a file that is not yet published. Recovery deletes such files. */
  static final String TEMPORARY_SUFFIX = ".tmp";

  private static final int NUMBER_DIGITS = 19;
  static final int MAX_HEADER_BYTES = 16 << 10;

  private final String prefix;
  private final int magic;
  private final int longFieldCount;
  private final int writtenVersion;

  FileKind(String prefix, int magic, int longFieldCount, int writtenVersion) {
    this.writtenVersion = writtenVersion;
    this.prefix = prefix;
    this.magic = magic;
    this.longFieldCount = longFieldCount;
  }

  /** Thrown for an intact header that this release cannot read. */
  static final class VersionException extends IOException {
    private static final long serialVersionUID = 1;

    VersionException(String path, int version) {
      super(
          "%s has format version %d; expected version %d to %d"
              .formatted(path, version, MIN_FORMAT_VERSION, FORMAT_VERSION));
    }
  }

  /** An intact header. */
  record Header(int version, ByteBuffer fields) {}

  /** Returns the name of a kind's only file. */
  String getName() {
    return prefix;
  }

  String getName(long number) {
    String digits = Long.toString(number);
    return prefix + "0".repeat(NUMBER_DIGITS - digits.length()) + digits;
  }

  /** Returns the numbers of this kind's files among the sorted {@code names}, ascending. */
  List<Long> findNumbers(List<String> names) {
    List<Long> numbers = new ArrayList<>();
    for (String name : names) {
      if (name.length() == prefix.length() + NUMBER_DIGITS
          && name.startsWith(prefix)
          && name.charAt(prefix.length()) != '9'
          && name.chars().skip(prefix.length()).allMatch(digit -> digit >= '0' && digit <= '9')) {
        numbers.add(Long.parseLong(name.substring(prefix.length())));
      }
    }
    return numbers;
  }

  boolean isTemporaryFile(String name) {
    return name.startsWith(prefix) && name.endsWith(TEMPORARY_SUFFIX);
  }

  ByteBuffer encodeHeader(long... fields) {
    ByteBuffer bytes = ByteBuffer.allocate(fields.length * Long.BYTES);
    bytes.asLongBuffer().put(fields);
    return encodeHeader(bytes.array());
  }

  ByteBuffer encodeHeader(byte[] fields) {
    return encodeVersionedHeader(writtenVersion, fields);
  }

  ByteBuffer encodeVersionedHeader(int version, byte[] fields) {
    ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES + fields.length);
    int start = Records.beginRecord(header);
    header.putInt(magic).putInt(version).put(fields);
    Records.endRecord(header, start);
    return header.flip();
  }

  /** As {@link #readHeader(FileSystem.File, String)}, for the existing file {@code name}. */
  @Nullable ByteBuffer readHeader(FileSystem fileSystem, String name) throws IOException {
    try (FileSystem.File file = fileSystem.openFile(name)) {
      return readHeader(file, fileSystem.getPath(name));
    }
  }

  /** Returns the fields in a kind's only file, or null if it is missing, unreadable or corrupt. */
  @Nullable ByteBuffer readOptionalHeader(FileSystem fileSystem) throws IOException {
    try (LenientFile file = new LenientFile(fileSystem, prefix)) {
      return readHeader(file, fileSystem.getPath(prefix));
    } catch (NoSuchFileException _) {
      return null;
    }
  }

  /** Returns the fields of the header of {@code file}, or null if the header is corrupt. */
  @Nullable ByteBuffer readHeader(FileSystem.File file, String path) throws IOException {
    Header header = readVersionedHeader(file, path);
    return header == null ? null : header.fields();
  }

  /** Returns the header of {@code file}, or null if it is corrupt. */
  @Nullable Header readVersionedHeader(FileSystem.File file, String path) throws IOException {
    int maxBytes = this == FEED ? FeedSegment.Header.MAX_BYTES : MAX_HEADER_BYTES;
    Header header =
        parseHeader(Records.readRange(file, 0, (int) Math.min(file.getSize(), maxBytes)));
    if (header == null) {
      return null;
    }
    if (header.version() < MIN_FORMAT_VERSION || header.version() > FORMAT_VERSION) {
      throw new VersionException(path, header.version());
    }
    return header.fields().remaining() >= longFieldCount * Long.BYTES ? header : null;
  }

  /** Returns the header of any version and size that starts {@code bytes}, or null. */
  @Nullable Header parseHeader(ByteBuffer bytes) {
    ByteBuffer body = Records.readRecord(bytes);
    return body == null || body.remaining() < 2 * Integer.BYTES || body.getInt() != magic
        ? null
        : new Header(body.getInt(), body);
  }
}
