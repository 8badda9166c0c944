package io.sunlog.core.log;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * An entry, held in the encoding that the leader gave it. The same bytes travel to every replica
 * and disk.
 *
 * <p>The layout is big-endian: index, term and log time in 8 bytes each, a kind byte, and the
 * payload. The versions of the wire and disk formats cover it.
 */
public final class LogEntry {
  public static final int MAX_ENCODED_BYTES = Payload.ClientCommand.MAX_COMMAND_BYTES + 1024;

  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
  private static final int TERM_OFFSET = 8;
  private static final int TIME_OFFSET = 16;
  private static final int PAYLOAD_OFFSET = 24;

  private final byte[] encoded;

  private LogEntry(byte[] encoded) {
    this.encoded = encoded;
  }

  public static LogEntry create(long index, long term, long logTimeMillis, Payload payload) {
    ByteBuffer buffer = ByteBuffer.allocate(PAYLOAD_OFFSET + PayloadCodec.getEncodedSize(payload));
    buffer.putLong(index).putLong(term).putLong(logTimeMillis);
    PayloadCodec.encodePayload(payload, buffer);
    return new LogEntry(buffer.array());
  }

  /**
   * Wraps, without copying, the result of {@link #getEncoded}.
   *
   * @throws IllegalArgumentException if {@code encoded} is not a well-formed entry
   */
  public static LogEntry wrap(byte[] encoded) {
    if (encoded.length <= PAYLOAD_OFFSET || encoded.length > MAX_ENCODED_BYTES) {
      throw new IllegalArgumentException("a log entry cannot have " + encoded.length + " bytes");
    }
    PayloadCodec.validatePayload(encoded, PAYLOAD_OFFSET);
    return new LogEntry(encoded);
  }

  /** Returns the entry's bytes, which the caller must not modify. */
  public byte[] getEncoded() {
    return encoded;
  }

  public long getIndex() {
    return (long) LONGS.get(encoded, 0);
  }

  public long getTerm() {
    return (long) LONGS.get(encoded, TERM_OFFSET);
  }

  public LogPosition getPosition() {
    return new LogPosition(getTerm(), getIndex());
  }

  public long getLogTimeMillis() {
    return (long) LONGS.get(encoded, TIME_OFFSET);
  }

  /** Returns whether the payload is a {@link Payload.ClientCommand}, without decoding it. */
  public boolean isClientCommand() {
    return encoded[PAYLOAD_OFFSET] == PayloadCodec.CLIENT_COMMAND;
  }

  public Payload decodePayload() {
    return PayloadCodec.decodePayload(encoded, PAYLOAD_OFFSET);
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof LogEntry entry && Arrays.equals(encoded, entry.encoded);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(encoded);
  }

  @Override
  public String toString() {
    return getTerm() + "/" + getIndex() + " " + decodePayload().getClass().getSimpleName();
  }
}
