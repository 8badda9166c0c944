package io.sunlog.api;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.MessageLite;
import com.google.protobuf.UnsafeByteOperations;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/**
 * Writes protobuf fields into a growing array, and omits default values. Unlike {@link
 * CodedOutputStream} it needs no nested message's size in advance, and so no message object.
 */
public final class ProtoOutput {
  private static final int MAX_VARINT_BYTES = 10;

  private byte[] array;
  private int size;

  public ProtoOutput(int initialCapacity) {
    array = new byte[initialCapacity];
  }

  public byte[] getArray() {
    return array;
  }

  public int getSize() {
    return size;
  }

  public void writeNumber(int field, long value) {
    if (value != 0) {
      writePresentNumber(field, value);
    }
  }

  /** Writes 0 too, as an optional field and an element of a repeated field need. */
  public void writePresentNumber(int field, long value) {
    ensureCapacity(2 * MAX_VARINT_BYTES);
    size = putVarint(putVarint(size, field << 3 | WireFormat.WIRETYPE_VARINT), value);
  }

  /** Writes 0 too. */
  public void writePresentDouble(int field, double value) {
    ensureCapacity(MAX_VARINT_BYTES + Double.BYTES);
    size = putVarint(size, field << 3 | WireFormat.WIRETYPE_FIXED64);
    ByteBuffer.wrap(array).order(ByteOrder.LITTLE_ENDIAN).putDouble(size, value);
    size += Double.BYTES;
  }

  /** Writes an empty value too. */
  public void writePresentBytes(int field, byte[] source, int offset, int length) {
    ensureCapacity(2 * MAX_VARINT_BYTES + length);
    size = putVarint(putVarint(size, (field << 3) | WireFormat.WIRETYPE_LENGTH_DELIMITED), length);
    System.arraycopy(source, offset, array, size, length);
    size += length;
  }

  public void writeBytes(int field, byte[] value) {
    writeBytes(field, value, 0, value.length);
  }

  public void writeBytes(int field, byte[] source, int offset, int length) {
    if (length > 0) {
      writePresentBytes(field, source, offset, length);
    }
  }

  public void writePackedNumbers(int field, int[] values) {
    int start = startMessage(field);
    ensureCapacity(values.length * MAX_VARINT_BYTES);
    for (int value : values) {
      size = putVarint(size, value);
    }
    endMessage(start);
  }

  /** Writes the text of the ASCII {@code prefix} followed by the positive {@code id}. */
  public void writePrefixedId(int field, char prefix, long id) {
    int start = startMessage(field);
    int length = 1;
    for (long rest = id; rest > 0; rest /= 10) {
      length++;
    }
    ensureCapacity(length);
    size += length;
    int offset = size;
    for (long rest = id; rest > 0; rest /= 10) {
      array[--offset] = (byte) ('0' + rest % 10);
    }
    array[start] = (byte) prefix;
    endMessage(start);
  }

  public void writeText(int field, String value) {
    writeBytes(field, value.getBytes(StandardCharsets.UTF_8));
  }

  /** Adds the fields of {@code message} to the open message. */
  public void writeFields(MessageLite message) {
    int length = message.getSerializedSize();
    ensureCapacity(length);
    try {
      message.writeTo(CodedOutputStream.newInstance(array, size, length));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    size += length;
  }

  /** Adds the fields of the encoded {@code message} to the open message. */
  public void writeFields(byte[] message) {
    ensureCapacity(message.length);
    System.arraycopy(message, 0, array, size, message.length);
    size += message.length;
  }

  /** Opens a nested message, and returns the argument for {@link #endMessage}. */
  public int startMessage(int field) {
    ensureCapacity(2 * MAX_VARINT_BYTES);
    size = putVarint(size, field << 3 | WireFormat.WIRETYPE_LENGTH_DELIMITED) + 1;
    return size;
  }

  /** Writes the message's length, and moves its fields if that needs more than one byte. */
  public void endMessage(int startOffset) {
    int length = size - startOffset;
    int extraBytes = CodedOutputStream.computeUInt32SizeNoTag(length) - 1;
    if (extraBytes > 0) {
      ensureCapacity(extraBytes);
      System.arraycopy(array, startOffset, array, startOffset + extraBytes, length);
      size += extraBytes;
    }
    putVarint(startOffset - 1, length);
  }

  /** Returns the message without a copy, so nothing may be written afterwards. */
  public ByteString finishMessage() {
    return UnsafeByteOperations.unsafeWrap(array, 0, size);
  }

  /** Returns the offset after {@code value}. */
  private int putVarint(int startOffset, long value) {
    int offset = startOffset;
    long remaining = value;
    for (; (remaining & ~0x7FL) != 0; remaining >>>= 7) {
      array[offset++] = (byte) (remaining | 0x80);
    }
    array[offset] = (byte) remaining;
    return offset + 1;
  }

  private void ensureCapacity(int addedBytes) {
    if (addedBytes > array.length - size) {
      array = Arrays.copyOf(array, Math.max(2 * array.length, size + addedBytes));
    }
  }
}
