package io.sunlog.server.http;

import com.google.protobuf.WireFormat;
import io.sunlog.api.v1.Response;
import io.sunlog.server.http.MessageSchema.Field;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;

/**
 * Reads the fields of an encoded protobuf message in any order, which CodedInputStream cannot. It
 * is only for messages that this process has encoded, and does not validate them. It skips unknown
 * fields.
 */
final class MessageView {
  /** The offset of a field that the message omits. Reading it gives the default value. */
  static final int ABSENT = 0;

  final MessageSchema schema;
  final byte[] bytes;
  private final int endOffset;

  /** For each field, the offset after its tag: the first if it is repeated, otherwise the last. */
  private final int[] valueOffsets;

  private MessageView(MessageSchema schema, byte[] bytes, int startOffset, int endOffset) {
    this.schema = schema;
    this.bytes = bytes;
    this.endOffset = endOffset;
    valueOffsets = new int[schema.fields.length];
    for (int offset = startOffset; offset < endOffset; ) {
      int tag = (int) decodeVarint(offset);
      Field field = schema.findField(WireFormat.getTagFieldNumber(tag));
      offset = skipVarint(offset);
      if (field != null && (!field.repeated || valueOffsets[field.index] == ABSENT)) {
        valueOffsets[field.index] = offset;
      }
      offset = skipValue(tag, offset);
    }
  }

  static MessageView createResponseView(byte[] bytes, int size) {
    return new MessageView(MessageSchema.RESPONSE, bytes, 0, size);
  }

  static MessageView createResponseView(Response response) {
    return createResponseView(response.toByteArray(), response.getSerializedSize());
  }

  /** Returns the offset of the value of {@code field}, or of its first element. */
  int findValue(Field field) {
    return valueOffsets[field.index];
  }

  /** Returns the offset of the length-delimited element after the one at {@code elementOffset}. */
  int findNextElement(Field field, int elementOffset) {
    for (int offset = getContentEnd(elementOffset); offset < endOffset; ) {
      int tag = (int) decodeVarint(offset);
      offset = skipVarint(offset);
      if (WireFormat.getTagFieldNumber(tag) == field.number) {
        return offset;
      }
      offset = skipValue(tag, offset);
    }
    return ABSENT;
  }

  long getNumber(int fieldNumber) {
    return readNumber(findValue(schema.getField(fieldNumber)));
  }

  String getText(int fieldNumber) {
    int offset = findValue(schema.getField(fieldNumber));
    return offset == ABSENT
        ? ""
        : new String(bytes, getContentStart(offset), readLength(offset), StandardCharsets.UTF_8);
  }

  long readNumber(int offset) {
    return offset == ABSENT ? 0 : decodeVarint(offset);
  }

  double readDouble(int offset) {
    return offset == ABSENT
        ? 0
        : ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).getDouble(offset);
  }

  int readLength(int offset) {
    return (int) readNumber(offset);
  }

  MessageView readMessage(Field field, int offset) {
    return new MessageView(
        field.getMessageSchema(), bytes, getContentStart(offset), getContentEnd(offset));
  }

  /** Returns the offset after the length of the value at {@code offset}. */
  int getContentStart(int offset) {
    return offset == ABSENT ? ABSENT : skipVarint(offset);
  }

  int getContentEnd(int offset) {
    return getContentStart(offset) + readLength(offset);
  }

  int skipVarint(int startOffset) {
    int offset = startOffset;
    while (bytes[offset] < 0) {
      offset++;
    }
    return offset + 1;
  }

  private int skipValue(int tag, int offset) {
    return switch (WireFormat.getTagWireType(tag)) {
      case WireFormat.WIRETYPE_VARINT -> skipVarint(offset);
      case WireFormat.WIRETYPE_FIXED32 -> offset + Integer.BYTES;
      case WireFormat.WIRETYPE_FIXED64 -> offset + Long.BYTES;
      case WireFormat.WIRETYPE_LENGTH_DELIMITED -> getContentEnd(offset);
      default -> throw new IllegalStateException("the API has no field with the tag " + tag);
    };
  }

  private long decodeVarint(int startOffset) {
    long value = bytes[startOffset] & 0x7F;
    for (int count = 1; bytes[startOffset + count - 1] < 0; count++) {
      value |= (bytes[startOffset + count] & 0x7FL) << (7 * count);
    }
    return value;
  }
}
