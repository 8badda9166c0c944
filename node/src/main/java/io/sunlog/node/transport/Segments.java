package io.sunlog.node.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.sunlog.node.codec.WireReader;

/** A segment is a frame whose body is an 8-byte offset in a link's stream, and the bytes there. */
final class Segments {
  private static final int HEADER_BYTES = Frames.HEADER_BYTES + Long.BYTES;
  private static final int MAX_PAYLOAD_BYTES = 64 << 10;
  static final int MAX_BODY_BYTES = Long.BYTES + MAX_PAYLOAD_BYTES;

  private Segments() {}

  /** Consumes {@code bytes}, which start at {@code startOffset}, and returns their segments. */
  static ByteBuf encodeSegments(ByteBufAllocator allocator, long startOffset, ByteBuf bytes) {
    int segmentCount = Math.ceilDiv(bytes.readableBytes(), MAX_PAYLOAD_BYTES);
    ByteBuf output = allocator.ioBuffer(bytes.readableBytes() + segmentCount * HEADER_BYTES);
    for (long offset = startOffset; bytes.isReadable(); offset += MAX_PAYLOAD_BYTES) {
      int headerIndex = Frames.beginFrame(output);
      output
          .writeLong(offset)
          .writeBytes(bytes, Math.min(bytes.readableBytes(), MAX_PAYLOAD_BYTES));
      Frames.endFrame(output, headerIndex);
    }
    return output;
  }

  /** Consumes the offset of a segment's {@code body}, which leaves its payload. */
  static long readOffset(ByteBuf body) {
    return new WireReader(body).readFixedLong("offset");
  }
}
