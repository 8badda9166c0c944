package io.sunlog.node.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.sunlog.core.model.log.LogId;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** The small files that describe a data directory: its owner, and any damage found in it. */
final class DirectoryRecords {
  private static final int MAX_TEXT_CHARS = 4000;
  private static final char SEPARATOR = '\0';

  private final FileSystem fileSystem;
  private final StorageIdentity identity;

  DirectoryRecords(FileSystem fileSystem, StorageIdentity identity) {
    this.fileSystem = fileSystem;
    this.identity = identity;
  }

  /** Returns the owner that the existing identity file names, or null if the file is corrupt. */
  static @Nullable StorageIdentity readIdentity(FileSystem fileSystem) throws IOException {
    String stored = readText(fileSystem, FileKind.IDENTITY);
    String[] fields = stored == null ? new String[0] : stored.split(String.valueOf(SEPARATOR), -1);
    try {
      return switch (fields.length) {
        case 2 -> new StorageIdentity(fields[0], fields[1]);
        case 3 -> new StorageIdentity(fields[0], fields[1], LogId.parseId(fields[2]));
        default -> null;
      };
    } catch (IllegalArgumentException _) {
      return null;
    }
  }

  StorageIdentity getIdentity() {
    return identity;
  }

  /** Returns a checksum of the owner's names. Log segments carry it, in case the file is lost. */
  int computeFingerprint() {
    byte[] bytes = encodeNames().getBytes(UTF_8);
    return Records.computeChecksum(ByteBuffer.wrap(bytes), 0, bytes.length);
  }

  /** Returns whether the existing identity file is intact, and throws if it names another owner. */
  boolean verifyIdentity() throws IOException {
    StorageIdentity stored = readIdentity(fileSystem);
    if (stored == null || stored.equals(identity)) {
      return stored != null;
    }
    if (stored.clusterId().equals(identity.clusterId())
        && stored.replicaId().equals(identity.replicaId())) {
      if (!stored.hasConfiguredLogId()) {
        return true;
      }
      throw new IOException(
          ("data directory %s has %s, but this replica has %s: it holds another log with the same"
                  + " cluster_id. Correct log_id, or move the directory away")
              .formatted(fileSystem.getPath(""), describeLogId(stored), describeLogId(identity)));
    }
    throw new IOException(
        ("data directory %s has cluster_id \"%s\" and replica_id \"%s\", but this replica has"
                + " cluster_id \"%s\" and replica_id \"%s\"")
            .formatted(
                fileSystem.getPath(""),
                stored.clusterId(),
                stored.replicaId(),
                identity.clusterId(),
                identity.replicaId()));
  }

  /** Returns whether the directory has no log id, and so takes the configured one. */
  boolean lacksLogId() throws IOException {
    return !identity.equals(readIdentity(fileSystem));
  }

  /** Returns the format version of the existing identity file, or 0 if the file is corrupt. */
  static int readIdentityVersion(FileSystem fileSystem) throws IOException {
    String name = FileKind.IDENTITY.getName();
    try (FileSystem.File file = fileSystem.openFile(name)) {
      FileKind.Header header =
          FileKind.IDENTITY.readVersionedHeader(file, fileSystem.getPath(name));
      return header == null ? 0 : header.version();
    }
  }

  /** Writes the present format version, by which earlier releases refuse the directory. */
  void writeIdentity() throws IOException {
    writeText(FileKind.IDENTITY, encodeIdentity());
  }

  /** Returns the description in the existing damage file. */
  static String readDamage(FileSystem fileSystem) throws IOException {
    String damage = readText(fileSystem, FileKind.DAMAGE);
    return damage != null
        ? damage
        : fileSystem.getPath(FileKind.DAMAGE.getName()) + " is corrupt at offset 0";
  }

  void writeDamage(String damage) throws IOException {
    writeText(FileKind.DAMAGE, damage.substring(0, Math.min(damage.length(), MAX_TEXT_CHARS)));
  }

  /** Creates the file whose existence says that damage has cost entries. It is never deleted. */
  void writeLostEntries() throws IOException {
    writeText(FileKind.LOST_ENTRIES, "");
  }

  void deleteDamage() throws IOException {
    fileSystem.deleteFile(FileKind.DAMAGE.getName());
    fileSystem.syncDirectory();
  }

  private static String describeLogId(StorageIdentity owner) {
    return owner.hasConfiguredLogId() ? "log_id " + owner.logId() : "no log_id";
  }

  private String encodeIdentity() {
    return encodeNames()
        + (identity.hasConfiguredLogId() ? SEPARATOR + identity.logId().toString() : "");
  }

  private String encodeNames() {
    return identity.clusterId() + SEPARATOR + identity.replicaId();
  }

  private static @Nullable String readText(FileSystem fileSystem, FileKind kind)
      throws IOException {
    ByteBuffer fields = kind.readHeader(fileSystem, kind.getName());
    return fields == null ? null : UTF_8.decode(fields).toString();
  }

  private void writeText(FileKind kind, String text) throws IOException {
    TemporaryFile.publishFile(fileSystem, kind.getName(), kind.encodeHeader(text.getBytes(UTF_8)));
  }
}
