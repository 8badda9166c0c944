package io.sunlog.node.storage;

import io.sunlog.core.log.FeedCoverage;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;

/** Stores {@link FeedCoverage#retainedIndex}. The previous release ignores the file. */
final class RetainedIndexFile {
  private static final String NAME = FileKind.RETAINED_INDEX.getName();

  private RetainedIndexFile() {}

  static void writeIndex(FileSystem fileSystem, long index) throws IOException {
    replaceFile(fileSystem, index);
    fileSystem.syncDirectory();
  }

  /**
   * Returns false if the file could not be replaced, as on a full disk. A retry is safe, because it
   * writes a new file.
   *
   * @throws IOException if the fsync of the directory fails, which no retry can repair
   */
  static boolean tryWriteIndex(FileSystem fileSystem, long index) throws IOException {
    try {
      replaceFile(fileSystem, index);
    } catch (IOException _) {
      return false;
    }
    fileSystem.syncDirectory();
    return true;
  }

  private static void replaceFile(FileSystem fileSystem, long index) throws IOException {
    try (TemporaryFile file = new TemporaryFile(fileSystem, NAME)) {
      file.appendBytes(FileKind.RETAINED_INDEX.encodeHeader(index));
      file.syncAndRenameFile(NAME);
    }
  }

  /** Returns 1 if the file is missing, unreadable or corrupt. */
  static long readIndex(FileSystem fileSystem) throws IOException {
    try (FeedFile file = new FeedFile(fileSystem, NAME)) {
      ByteBuffer fields = FileKind.RETAINED_INDEX.readHeader(file, fileSystem.getPath(NAME));
      return fields == null ? 1 : Math.max(1, fields.getLong());
    } catch (NoSuchFileException | FileKind.VersionException _) {
      return 1;
    }
  }
}
