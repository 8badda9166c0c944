package io.sunlog.node.transport;

import io.netty.buffer.ByteBuf;
import io.sunlog.node.codec.MalformedMessageException;
import org.jspecify.annotations.Nullable;

/**
 * The framing of messages in a link's stream: a 3-byte length and the body. The checksums of the
 * {@link Segments} cover both.
 */
final class MessageFrames {
  static final int HEADER_BYTES = 3;
  static final int MAX_BODY_BYTES = 4 << 20;

  private MessageFrames() {}

  /** Appends a frame to {@code output}, without consuming {@code body}. */
  static void writeFrame(ByteBuf body, ByteBuf output) {
    int length = body.readableBytes();
    output.writeMedium(length).writeBytes(body, body.readerIndex(), length);
  }

  /**
   * Consumes a frame and returns a view of its body, or returns null if the frame is incomplete.
   *
   * @throws MalformedMessageException if the length exceeds {@link #MAX_BODY_BYTES}
   */
  static @Nullable ByteBuf readFrame(ByteBuf input) {
    if (!input.isReadable(HEADER_BYTES)) {
      return null;
    }
    int length = input.getUnsignedMedium(input.readerIndex());
    if (length > MAX_BODY_BYTES) {
      throw new MalformedMessageException(
          "a message of " + length + " bytes exceeds the limit of " + MAX_BODY_BYTES);
    }
    return input.isReadable(HEADER_BYTES + length)
        ? input.skipBytes(HEADER_BYTES).readSlice(length)
        : null;
  }
}
