package io.sunlog.node.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;

/** Contiguous bytes on the heap. The memory of a burst is released once it has been consumed. */
final class ByteQueue {
  private static final int MAX_RETAINED_BYTES = 1 << 20;

  private ByteBuf bytes = Unpooled.buffer();

  /** Returns the content. Reading from it consumes it. */
  ByteBuf getBytes() {
    return bytes;
  }

  /** Copies the readable bytes of {@code source} without consuming them. */
  void appendBytes(ByteBuf source) {
    bytes.writeBytes(source, source.readerIndex(), source.readableBytes());
  }

  /** Reclaims consumed space, which invalidates all views of the content. */
  void discardReadBytes() {
    if (!bytes.isReadable() && bytes.capacity() > MAX_RETAINED_BYTES) {
      bytes = Unpooled.buffer();
    } else {
      bytes.discardSomeReadBytes();
    }
  }
}
