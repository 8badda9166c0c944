package io.sunlog.node.archive;

import java.io.IOException;
import java.io.OutputStream;
import java.util.SplittableRandom;

/**
 * Divides a stream where a rolling hash of the last 64 bytes has a rare value, so that an insertion
 * changes only the chunks around it. A chunk has about 620 KiB.
 */
final class Chunker extends OutputStream {
  private static final int MIN_CHUNK_BYTES = 128 << 10;

  /** A boundary has this many zeros at the top of the hash. */
  private static final int BOUNDARY_BITS = 19;

  /** Another table would make the next base share no chunk with the earlier ones. */
  private static final long[] BYTE_HASHES = new SplittableRandom(1).longs(256).toArray();

  /** Receives each chunk in an array that is reused afterwards. */
  @FunctionalInterface
  interface Consumer {
    void acceptChunk(byte[] bytes, int length) throws IOException;
  }

  private final Consumer consumer;
  private final byte[] buffer = new byte[ArchiveStreams.MAX_CHUNK_BYTES];
  private int usedBytes;

  Chunker(Consumer consumer) {
    this.consumer = consumer;
  }

  @Override
  public void write(int value) throws IOException {
    buffer[usedBytes++] = (byte) value;
    if (usedBytes == buffer.length) {
      emitChunk();
    }
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    for (int endOffset = offset + length; offset < endOffset; ) {
      int byteCount = Math.min(endOffset - offset, buffer.length - usedBytes);
      System.arraycopy(bytes, offset, buffer, usedBytes, byteCount);
      offset += byteCount;
      usedBytes += byteCount;
      if (usedBytes == buffer.length) {
        emitChunk();
      }
    }
  }

  /** Emits the chunks that remain at the end of the stream. */
  void finishChunks() throws IOException {
    while (usedBytes > 0) {
      emitChunk();
    }
  }

  private void emitChunk() throws IOException {
    int length = findBoundary();
    consumer.acceptChunk(buffer, length);
    usedBytes -= length;
    System.arraycopy(buffer, length, buffer, 0, usedBytes);
  }

  private int findBoundary() {
    long hash = 0;
    for (int offset = MIN_CHUNK_BYTES; offset < usedBytes; offset++) {
      hash = (hash << 1) + BYTE_HASHES[Byte.toUnsignedInt(buffer[offset])];
      if (hash >>> (Long.SIZE - BOUNDARY_BITS) == 0) {
        return offset + 1;
      }
    }
    return usedBytes;
  }
}
