package io.sunlog.node.storage;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The files of one data directory, which has no subdirectories. Several threads may use it at once.
 *
 * <p>A power loss may keep any subset of the blocks written since a file's last {@link File#sync},
 * and of the creations, renames and deletions since the last {@link #syncDirectory}.
 */
public interface FileSystem {
  /** An open file, which stays usable after it is renamed or deleted. */
  interface File extends Closeable {
    long getSize() throws IOException;

    /** Fills {@code target} from {@code position}. It stays partly empty if the file ends first. */
    void read(ByteBuffer target, long position) throws IOException;

    /** Writes the remaining bytes of {@code source} at {@code position}. */
    void write(ByteBuffer source, long position) throws IOException;

    void truncate(long sizeBytes) throws IOException;

    /** Makes the content and the size durable, as {@code fdatasync} does. */
    void sync() throws IOException;
  }

  /**
   * What distinguishes a file from its copies. Writes and renames do not change it.
   *
   * @param birthTimeNanos since 1970, or {@link #UNKNOWN_BIRTH_TIME}
   */
  record FileId(long inode, long birthTimeNanos) {
    public static final long UNKNOWN_BIRTH_TIME = 0;

    /** Returns whether both can be ids of one file. */
    public boolean matches(FileId other) {
      return inode == other.inode
          && (birthTimeNanos == other.birthTimeNanos
              || birthTimeNanos == UNKNOWN_BIRTH_TIME
              || other.birthTimeNanos == UNKNOWN_BIRTH_TIME);
    }

    @Override
    public String toString() {
      return "inode " + inode + " and birth time " + Instant.EPOCH.plusNanos(birthTimeNanos);
    }
  }

  /** Returns the path of the file {@code name}, for messages. The empty name is the directory. */
  String getPath(String name);

  /** Excludes other users of the directory until the result is closed, or throws. */
  Closeable lockDirectory() throws IOException;

  /**
   * Locks the file {@code name}, which it creates, until the result is closed. Returns null if
   * another holds that lock.
   */
  @Nullable Closeable tryLockFile(String name) throws IOException;

  /** Returns the names of the files, sorted. */
  List<String> listFiles() throws IOException;

  /** Creates an empty file, which must not exist. */
  File createFile(String name) throws IOException;

  /** Opens a file, or throws {@link java.nio.file.NoSuchFileException}. */
  File openFile(String name) throws IOException;

  /** Returns the size of a file, if possible also of one that cannot be opened. */
  default long readFileSize(String name) throws IOException {
    try (File file = openFile(name)) {
      return file.getSize();
    }
  }

  /** Returns the id of a file, or throws {@link java.nio.file.NoSuchFileException}. */
  FileId getFileId(String name) throws IOException;

  /** Renames a file atomically, and replaces {@code target} if it exists. */
  void renameFile(String source, String target) throws IOException;

  /** Deletes a file if it exists. */
  void deleteFile(String name) throws IOException;

  void syncDirectory() throws IOException;

  /** Returns whether the volume is known to have almost no usable space. */
  default boolean isVolumeFull() {
    return false;
  }
}
