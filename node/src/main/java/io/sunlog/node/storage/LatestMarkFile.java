package io.sunlog.node.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Names the {@link ExternalMark} that a replica last used for one data path or peer address. The
 * ids alone are no key, as two clusters on one machine can have equal ones. The file has a mark's
 * layout, with that name as its record. An I/O error is logged, and does not stop the replica.
 * After a failed write the file loses its path, as a mark does, and then matches no directory.
 */
final class LatestMarkFile {
  static final String NAME_PREFIX = "latest-mark-";
  static final String ADDRESS_NAME_PREFIX = "latest-address-mark-";

  private final FileSystem runtimeDirectory;
  private final String dataPath;
  private final String name;
  private @Nullable String unwrittenMarkName;

  private LatestMarkFile(FileSystem runtimeDirectory, String name, String dataPath) {
    this.runtimeDirectory = runtimeDirectory;
    this.name = name;
    this.dataPath = dataPath;
  }

  /** Returns the file of {@code dataPath}, and that of {@code peerAddress} unless it is null. */
  static List<LatestMarkFile> listFiles(
      FileSystem runtimeDirectory,
      StorageIdentity identity,
      String dataPath,
      @Nullable String peerAddress) {
    String pathName = computeName(NAME_PREFIX, identity, dataPath);
    List<String> names =
        peerAddress == null
            ? List.of(pathName)
            : List.of(pathName, computeName(ADDRESS_NAME_PREFIX, identity, peerAddress));
    return names.stream()
        .map(name -> new LatestMarkFile(runtimeDirectory, name, dataPath))
        .toList();
  }

  private static String computeName(String prefix, StorageIdentity identity, String location) {
    String key = String.join("\0", identity.clusterId(), identity.replicaId(), location);
    return prefix + UUID.nameUUIDFromBytes(key.getBytes(UTF_8));
  }

  /** Returns the evidence that a mark other than {@code markName} was used last, or null. */
  @Nullable String compareMarkName(String markName) {
    try (FileSystem.File file = runtimeDirectory.openFile(name)) {
      ByteBuffer body = Records.readRecord(Records.readRange(file, 0, ExternalMark.RECORD_BYTES));
      if (body != null && !body.equals(UTF_8.encode(markName))) {
        return runtimeDirectory.getPath(name)
            + " says that this replica last ran with another identity file";
      }
      if (file.getSize() <= ExternalMark.RECORD_BYTES) {
        return runtimeDirectory.getPath(name) + ExternalMark.INCOMPLETE_SUFFIX;
      }
    } catch (NoSuchFileException e) {
      // The machine has restarted, or the replica has not run on it.
    } catch (IOException e) {
      ExternalMark.logFailure(e);
    }
    return null;
  }

  void writeMarkName(String markName) {
    byte[] path = dataPath.getBytes(UTF_8);
    ByteBuffer content = ByteBuffer.allocate(ExternalMark.RECORD_BYTES + path.length);
    int start = Records.beginRecord(content);
    Records.endRecord(content.put(markName.getBytes(UTF_8)), start);
    content.position(ExternalMark.RECORD_BYTES).put(path).flip();
    try (FileSystem.File file = ExternalMark.openOrCreateFile(runtimeDirectory, name, content)) {
      file.write(content, 0);
      file.sync();
      runtimeDirectory.syncDirectory();
      unwrittenMarkName = null;
    } catch (IOException e) {
      truncatePath(e);
      if (unwrittenMarkName == null) {
        ExternalMark.logFailure(e);
      }
      unwrittenMarkName = markName;
    }
  }

  /** Repeats the last {@link #writeMarkName} if it has failed. */
  void retryFailedWrite() {
    if (unwrittenMarkName != null) {
      writeMarkName(unwrittenMarkName);
    }
  }

  private void truncatePath(IOException writeFailure) {
    try (FileSystem.File file = runtimeDirectory.openFile(name)) {
      file.truncate(Math.min(file.getSize(), ExternalMark.RECORD_BYTES));
      file.sync();
    } catch (IOException e) {
      writeFailure.addSuppressed(e);
    }
  }
}
