package io.sunlog.node.storage;

import java.nio.ByteBuffer;

/** The buffer in which one thread encodes one write after another. */
final class WriteBuffer {
  private static final int MAX_RETAINED_BYTES = 1 << 20;

  private ByteBuffer retained = ByteBuffer.allocate(0);

  /** Returns a buffer of {@code sizeBytes} with arbitrary content, valid until the next call. */
  ByteBuffer acquireBuffer(int sizeBytes) {
    if (sizeBytes > MAX_RETAINED_BYTES) {
      return ByteBuffer.allocate(sizeBytes);
    }
    if (sizeBytes > retained.capacity()) {
      retained = ByteBuffer.allocate(Math.min(2 * sizeBytes, MAX_RETAINED_BYTES));
    }
    return retained.clear().limit(sizeBytes);
  }
}
