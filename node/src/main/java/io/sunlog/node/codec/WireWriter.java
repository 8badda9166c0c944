package io.sunlog.node.codec;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;

/** Appends the wire format's primitive values to a buffer. {@link WireReader} is the inverse. */
public final class WireWriter {
  private final ByteBuf output;

  public WireWriter(ByteBuf output) {
    this.output = output;
  }

  public void writeByte(int value) {
    output.writeByte(value);
  }

  public void writeBoolean(boolean value) {
    output.writeBoolean(value);
  }

  /** Writes the ordinal, so reordering an enum's constants changes the wire format. */
  @SuppressWarnings("EnumOrdinal") // A test pins the encoding.
  public void writeEnum(Enum<?> value) {
    output.writeByte(value.ordinal());
  }

  /** Writes 8 bytes, which suits random values and clock readings. */
  public void writeFixedLong(long value) {
    output.writeLong(value);
  }

  /** Writes 7 bits in each byte, the least significant first. A negative value takes 10 bytes. */
  public void writeVarLong(long value) {
    long remaining = value;
    while ((remaining & ~0x7FL) != 0) {
      output.writeByte((int) remaining | 0x80);
      remaining >>>= 7;
    }
    output.writeByte((int) remaining);
  }

  /** Writes {@code value} in zigzag form, so that a small negative value is short too. */
  public void writeSigned(long value) {
    writeVarLong((value << 1) ^ (value >> 63));
  }

  public void writeBytes(byte[] value) {
    writeVarLong(value.length);
    output.writeBytes(value);
  }

  /** As {@link #writeBytes(byte[])}, for the bytes of {@code array} from {@code startOffset}. */
  public void writeBytes(byte[] array, int startOffset) {
    writeVarLong(array.length - startOffset);
    output.writeBytes(array, startOffset, array.length - startOffset);
  }

  public void writeString(String value) {
    writeBytes(value.getBytes(UTF_8));
  }
}
