package io.sunlog.node.storage;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/** Reads and verifies a range of a snapshot's content from its data files. */
final class SnapshotInput extends InputStream {
  /** A snapshot has up to 513 files, more than the descriptors that are reserved for storage. */
  private static final int MAX_OPEN_FILES = 16;

  private final FileSystem fileSystem;
  private final SnapshotManifest manifest;
  private final long endOffset;
  private final Map<Long, FileSystem.File> openFiles = new HashMap<>();
  private final ByteBuffer buffer;
  private long offset;
  private boolean readFailed;

  SnapshotInput(
      FileSystem fileSystem, SnapshotManifest manifest, long startOffset, long endOffset) {
    this.fileSystem = fileSystem;
    this.manifest = manifest;
    this.offset = startOffset;
    this.endOffset = endOffset;
    buffer =
        ByteBuffer.allocate(SnapshotDataFile.getReadBufferBytes(endOffset - startOffset)).flip();
  }

  /** Distinguishes an error of a file from an error of the parser that reads this stream. */
  boolean hasReadFailed() {
    return readFailed;
  }

  /** Continues at the first byte of the snapshot's content. */
  void rewindInput() {
    offset = 0;
    buffer.limit(0);
  }

  @Override
  public int read() throws IOException {
    return fillBuffer() ? Byte.toUnsignedInt(buffer.get()) : -1;
  }

  @Override
  public int read(byte[] bytes, int start, int length) throws IOException {
    if (length > 0 && !fillBuffer()) {
      return -1;
    }
    int byteCount = Math.min(length, buffer.remaining());
    buffer.get(bytes, start, byteCount);
    return byteCount;
  }

  @Override
  public int available() {
    return Math.clamp(endOffset - offset + buffer.remaining(), 0, Integer.MAX_VALUE);
  }

  @Override
  public void close() throws IOException {
    for (FileSystem.File file : openFiles.values()) {
      file.close();
    }
    openFiles.clear();
  }

  /** Returns false at the end of the range. */
  private boolean fillBuffer() throws IOException {
    if (!buffer.hasRemaining() && offset < endOffset) {
      try {
        readExtent(manifest.findExtent(offset));
      } catch (IOException e) {
        readFailed = true;
        throw e;
      }
    }
    return buffer.hasRemaining();
  }

  private void readExtent(SnapshotManifest.Extent extent) throws IOException {
    SnapshotDataFile data = Objects.requireNonNull(manifest.getFiles().get(extent.fileNumber()));
    String name = data.getName();
    FileSystem.File file = openFiles.get(data.number());
    if (file == null) {
      if (openFiles.size() == MAX_OPEN_FILES) {
        close();
      }
      file = fileSystem.openFile(name);
      openFiles.put(data.number(), file);
    }
    int length =
        (int)
            Math.min(SnapshotDataFile.BUFFER_BYTES, Math.min(extent.length(), endOffset - offset));
    data.readContent(file, fileSystem.getPath(name), extent.offset(), length, buffer);
    offset += length;
  }
}
