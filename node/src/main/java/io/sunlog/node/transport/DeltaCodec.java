package io.sunlog.node.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.sunlog.node.codec.WireReader;
import io.sunlog.node.codec.WireWriter;
import java.util.HashMap;
import java.util.Map;

/**
 * Encodes each message of one stream as its difference from the previous message with the same
 * first byte, which is its type. Consecutive heartbeats differ in few bytes. Each end of a stream
 * has an instance, and both must see the same messages in the same order.
 *
 * <p>A delta is the type, followed by runs: the number of bytes that equal the previous message's
 * at the same offset, the number of other bytes, and those bytes.
 */
final class DeltaCodec {
  /** Fewer equal bytes cost less to repeat than a run's two counts. */
  private static final int MIN_EQUAL_BYTES = 3;

  private static final byte[] NO_MESSAGE = {};

  private final Map<Byte, byte[]> previousMessages = new HashMap<>();

  /** Returns the delta of {@code message}. Call {@link #recordMessage} if it is sent. */
  ByteBuf encodeDelta(byte[] message) {
    byte[] previous = previousMessages.getOrDefault(message[0], NO_MESSAGE);
    ByteBuf delta = Unpooled.buffer(message.length);
    WireWriter writer = new WireWriter(delta);
    writer.writeByte(message[0]);
    for (int offset = 0; offset < message.length; ) {
      int start = offset + countEqualBytes(message, previous, offset);
      int end = start;
      while (end < message.length && countEqualBytes(message, previous, end) < MIN_EQUAL_BYTES) {
        end++;
      }
      writer.writeVarLong(start - offset);
      writer.writeVarLong(end - start);
      delta.writeBytes(message, start, end - start);
      offset = end;
    }
    return delta;
  }

  /** Makes {@code message} the base of the next delta of its type. */
  void recordMessage(byte[] message) {
    previousMessages.put(message[0], message);
  }

  /**
   * Consumes {@code delta}, and returns its message.
   *
   * @throws io.sunlog.node.codec.MalformedMessageException if a run exceeds its source or the size
   *     limit
   */
  ByteBuf decodeDelta(ByteBuf delta) {
    WireReader reader = new WireReader(delta);
    byte type = (byte) reader.readByte("type");
    byte[] previous = previousMessages.getOrDefault(type, NO_MESSAGE);
    ByteBuf message = Unpooled.buffer(previous.length);
    while (delta.isReadable()) {
      int offset = Math.min(message.writerIndex(), previous.length);
      message.writeBytes(
          previous, offset, reader.readInt("equalByteCount", 0, previous.length - offset));
      int remainingBytes = MessageFrames.MAX_BODY_BYTES - message.writerIndex();
      message.writeBytes(reader.readBytes("changedBytes", remainingBytes));
    }
    previousMessages.put(type, ByteBufUtil.getBytes(message));
    return message;
  }

  private static int countEqualBytes(byte[] first, byte[] second, int offset) {
    int end = offset;
    while (end < first.length && end < second.length && first[end] == second[end]) {
      end++;
    }
    return end - offset;
  }
}
