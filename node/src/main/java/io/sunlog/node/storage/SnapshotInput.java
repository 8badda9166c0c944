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

  private final SnapshotContent content;
  private final FileSystem fileSystem;
  private final SnapshotManifest manifest;
  private final long endOffset;
  private final Map<Long, FileSystem.File> openFiles = new HashMap<>();
  private final ByteBuffer buffer;
  private long offset;

  /** The end of a read that has failed. It is repeated by block, as the caller may stop early. */
  private long suspectEndOffset;

  SnapshotInput(SnapshotContent content, long startOffset, long endOffset) {
    this.content = content;
    fileSystem = content.getFileSystem();
    manifest = content.getManifest();
    this.offset = startOffset;
    this.endOffset = endOffset;
    buffer =
        ByteBuffer.allocate(SnapshotDataFile.getReadBufferBytes(endOffset - startOffset)).flip();
  }

  /** Returns the bytes that have not been consumed. */
  SnapshotContent.Range getRemainingRange() {
    long position = offset - buffer.remaining();
    return new SnapshotContent.Range(content, position, endOffset - position);
  }

  /** Continues at {@code contentOffset}. */
  void seekTo(long contentOffset) {
    offset = contentOffset;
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
    while (!buffer.hasRemaining() && offset < endOffset) {
      SnapshotManifest.Extent rest = manifest.findExtent(offset);
      boolean oneBlock = offset < suspectEndOffset;
      long maxLength =
          oneBlock
              ? SnapshotDataFile.BLOCK_CONTENT_BYTES
                  - rest.offset() % SnapshotDataFile.BLOCK_CONTENT_BYTES
              : SnapshotDataFile.BUFFER_BYTES;
      long length = Math.min(maxLength, Math.min(rest.length(), endOffset - offset));
      var extent = new SnapshotManifest.Extent(rest.fileNumber(), rest.offset(), length);
      try {
        readExtent(extent);
      } catch (IOException e) {
        buffer.limit(0);
        if (oneBlock) {
          content.recordFailure(offset, extent, e);
          throw e;
        }
        suspectEndOffset = offset + length;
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
    int length = (int) extent.length();
    data.readContent(file, fileSystem.getPath(name), extent.offset(), length, buffer);
    offset += length;
  }
}
