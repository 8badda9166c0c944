package io.sunlog.node.storage;

import static io.sunlog.core.model.support.Invariants.checkInvariant;

import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The content of a file of the change feed, which has the same offsets whether or not the file is
 * compressed. Damaged parts read as zeros, so their records are corrupt, and are fetched from a
 * peer.
 */
final class FeedFile implements FileSystem.File {
  private final LenientFile file;
  private boolean formatKnown;
  private @Nullable CompressedFeedFile compressed;

  FeedFile(FileSystem fileSystem, String name) throws IOException {
    file = new LenientFile(fileSystem, name);
  }

  boolean hasReadFailed() {
    return file.hasReadFailed();
  }

  /** Returns null unless the file is compressed. */
  @Nullable CompressedFeedFile getCompressed() throws IOException {
    if (!formatKnown) {
      compressed = CompressedFeedFile.openIfCompressed(file);
      formatKnown = true;
    }
    return compressed;
  }

  /** Returns the size on disk of a compressed file, or 0. */
  long getCompressedBytes() throws IOException {
    CompressedFeedFile content = getCompressed();
    return content == null ? 0 : content.getFileBytes();
  }

  @Override
  public void read(ByteBuffer target, long position) throws IOException {
    CompressedFeedFile content = getCompressed();
    if (content == null) {
      file.read(target, position);
    } else {
      content.readContent(target, position);
    }
  }

  @Override
  public long getSize() throws IOException {
    CompressedFeedFile content = getCompressed();
    return content == null ? file.getSize() : content.getContentBytes();
  }

  @Override
  public void write(ByteBuffer source, long position) {
    throw new UnsupportedOperationException("the feed appends through its own descriptor");
  }

  @Override
  public void truncate(long sizeBytes) throws IOException {
    if (getCompressed() == null) {
      file.truncate(sizeBytes);
    } else {
      checkInvariant(sizeBytes == getSize(), "a compressed feed file cannot be truncated");
    }
  }

  @Override
  public void sync() throws IOException {
    file.sync();
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
