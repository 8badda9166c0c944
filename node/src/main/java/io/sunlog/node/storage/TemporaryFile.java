package io.sunlog.node.storage;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;

/** A file that is written sequentially, and then appears under its name complete and durable. */
final class TemporaryFile implements Closeable {
  /** Bounds the data that one fsync queues in the device ahead of the log's writes. */
  static final int SYNC_INTERVAL_BYTES = 256 << 10;

  private final FileSystem fileSystem;
  private final String name;
  private final FileSystem.File file;
  private final GrowthListener growthListener;
  private long sizeBytes;
  private long syncedBytes;

  /** Creates the file {@code baseName} with the temporary suffix, and replaces an earlier one. */
  TemporaryFile(FileSystem fileSystem, String baseName) throws IOException {
    this(fileSystem, baseName, GrowthListener.NONE);
  }

  /** {@code growthListener} runs before the first write and after each periodic fsync. */
  TemporaryFile(FileSystem fileSystem, String baseName, GrowthListener growthListener)
      throws IOException {
    this.fileSystem = fileSystem;
    this.growthListener = growthListener;
    this.name = baseName + FileKind.TEMPORARY_SUFFIX;
    fileSystem.deleteFile(name);
    this.file = fileSystem.createFile(name);
  }

  /** Replaces the file {@code name} durably with one that holds {@code content}. */
  static void publishFile(FileSystem fileSystem, String name, ByteBuffer content)
      throws IOException {
    try (TemporaryFile file = new TemporaryFile(fileSystem, name)) {
      file.appendBytes(content);
      file.publishAs(name);
    }
  }

  String getName() {
    return name;
  }

  long getSize() {
    return sizeBytes;
  }

  void appendBytes(ByteBuffer bytes) throws IOException {
    if (sizeBytes == syncedBytes) {
      growthListener.handleGrowth();
    }
    int length = bytes.remaining();
    file.write(bytes, sizeBytes);
    sizeBytes += length;
    if (sizeBytes - syncedBytes >= SYNC_INTERVAL_BYTES) {
      file.sync();
      syncedBytes = sizeBytes;
    }
  }

  /** Appends the bytes of {@code source} in [{@code startOffset}, {@code endOffset}). */
  void appendRange(FileSystem.File source, long startOffset, long endOffset) throws IOException {
    for (long offset = startOffset; offset < endOffset; offset += SYNC_INTERVAL_BYTES) {
      appendBytes(
          Records.readRange(
              source, offset, (int) Math.min(SYNC_INTERVAL_BYTES, endOffset - offset)));
    }
  }

  void truncateFile(long newSizeBytes) throws IOException {
    file.truncate(newSizeBytes);
    sizeBytes = Math.min(sizeBytes, newSizeBytes);
  }

  void syncFile() throws IOException {
    file.sync();
  }

  void publishAs(String finalName) throws IOException {
    syncAndRenameFile(finalName);
    fileSystem.syncDirectory();
  }

  /** {@code finalName} is durable only after the caller's {@link FileSystem#syncDirectory}. */
  void syncAndRenameFile(String finalName) throws IOException {
    file.sync();
    fileSystem.renameFile(name, finalName);
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
