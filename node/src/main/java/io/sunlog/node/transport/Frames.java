package io.sunlog.node.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.sunlog.node.codec.MalformedMessageException;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The framing of a connection: a 4-byte length, the body's 4-byte CRC32C, and the body. A frame
 * with an empty body is a keepalive.
 */
final class Frames {
  static final int HEADER_BYTES = 2 * Integer.BYTES;

  private Frames() {}

  static ByteBuf createKeepalive() {
    return Unpooled.wrappedBuffer(new byte[HEADER_BYTES]);
  }

  /** Reserves a header, and returns its index for {@link #endFrame}. */
  static int beginFrame(ByteBuf output) {
    int headerIndex = output.writerIndex();
    output.writeLong(0);
    return headerIndex;
  }

  /** Fills in the header at {@code headerIndex} for the bytes that were written after it. */
  static void endFrame(ByteBuf output, int headerIndex) {
    int bodyIndex = headerIndex + HEADER_BYTES;
    int length = output.writerIndex() - bodyIndex;
    output.setInt(headerIndex, length);
    output.setInt(headerIndex + Integer.BYTES, computeChecksum(output, bodyIndex, length));
  }

  /**
   * Consumes a frame and returns a view of its body, or returns null if the frame is incomplete.
   *
   * @throws MalformedMessageException if the length or the checksum is invalid
   */
  static @Nullable ByteBuf readFrame(ByteBuf input, int maxBodyBytes) {
    if (!input.isReadable(HEADER_BYTES)) {
      return null;
    }
    int headerIndex = input.readerIndex();
    long length = input.getUnsignedInt(headerIndex);
    if (length > maxBodyBytes) {
      throw new MalformedMessageException(
          "a frame of " + length + " bytes exceeds the limit of " + maxBodyBytes);
    }
    if (input.readableBytes() - HEADER_BYTES < length) {
      return null;
    }
    int expected = input.getInt(headerIndex + Integer.BYTES);
    int actual = computeChecksum(input, headerIndex + HEADER_BYTES, (int) length);
    if (actual != expected) {
      throw new MalformedMessageException(
          "a frame's checksum is %08x, but its header says %08x".formatted(actual, expected));
    }
    return input.skipBytes(HEADER_BYTES).readSlice((int) length);
  }

  private static int computeChecksum(ByteBuf buffer, int index, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(buffer.nioBuffer(index, length));
    return (int) checksum.getValue();
  }
}
