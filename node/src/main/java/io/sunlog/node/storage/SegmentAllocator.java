package io.sunlog.node.storage;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * Creates zero-filled log segments. Overwriting their blocks changes neither a file's size nor its
 * extents, so the log's fdatasync needs no commit of the file system's journal.
 */
final class SegmentAllocator implements Closeable {
  private static final int ZERO_CHUNK_BYTES = 64 << 10;

  private final FileSystem fileSystem;
  private final int segmentBytes;
  private final int fingerprint;
  private final ReentrantLock lock = new ReentrantLock();
  private volatile long lastSegment;
  private @Nullable TemporaryFile partialSegment;

  /** Segments after {@code lastSegment} must not exist. */
  SegmentAllocator(FileSystem fileSystem, int segmentBytes, int fingerprint, long lastSegment) {
    this.fileSystem = fileSystem;
    this.segmentBytes = segmentBytes;
    this.fingerprint = fingerprint;
    this.lastSegment = lastSegment;
  }

  int getSegmentBytes() {
    return segmentBytes;
  }

  /** Makes {@code segment} exist durably, and opens it. */
  FileSystem.File openSegment(long segment) throws IOException {
    fillSegment(segment, segmentBytes);
    return fileSystem.openFile(FileKind.LOG.getName(segment));
  }

  /** Fills {@code segment} up to {@code targetBytes}, and publishes it when it is complete. */
  void fillSegment(long segment, long targetBytes) throws IOException {
    if (segment <= lastSegment) {
      return;
    }
    lock.lock();
    try {
      if (segment > lastSegment) {
        fillNextSegment(segment, Math.min(targetBytes, segmentBytes));
      }
    } finally {
      lock.unlock();
    }
  }

  private void fillNextSegment(long segment, long targetBytes) throws IOException {
    String name = FileKind.LOG.getName(segment);
    TemporaryFile file = partialSegment;
    if (file == null) {
      file = new TemporaryFile(fileSystem, name);
      partialSegment = file;
      file.appendBytes(FileKind.LOG.encodeHeader(segment, segmentBytes, fingerprint));
    }
    int chunkBytes = Math.clamp(targetBytes - file.getSize(), 0, ZERO_CHUNK_BYTES);
    ByteBuffer zeros = ByteBuffer.allocate(chunkBytes);
    while (file.getSize() < targetBytes) {
      file.appendBytes(
          zeros.clear().limit((int) Math.min(chunkBytes, targetBytes - file.getSize())));
    }
    if (file.getSize() >= segmentBytes) {
      file.publishAs(name);
      partialSegment = null;
      file.close();
      lastSegment = segment;
    }
  }

  @Override
  public void close() throws IOException {
    if (partialSegment != null) {
      partialSegment.close();
    }
  }
}
