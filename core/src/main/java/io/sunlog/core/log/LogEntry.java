package io.sunlog.core.log;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * An entry, held in the encoding that the leader gave it. The same bytes travel to every replica
 * and disk.
 *
 * <p>The layout is big-endian: index, term and log time in 8 bytes each, an optional intent, a kind
 * byte, and the payload. An intent is a marker byte, its grant's index and its number. The versions
 * of the wire and disk formats cover it.
 */
public final class LogEntry {
  public static final int MAX_ENCODED_BYTES = Payload.ClientCommand.MAX_COMMAND_BYTES + 1024;

  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
  private static final int TERM_OFFSET = 8;
  private static final int TIME_OFFSET = 16;
  private static final int HEADER_BYTES = 24;
  private static final int INTENT_BYTES = 1 + 2 * Long.BYTES;

  /** Differs from every kind byte. */
  private static final byte INTENT_MARKER = -1;

  private final byte[] encoded;

  private LogEntry(byte[] encoded) {
    this.encoded = encoded;
  }

  public static LogEntry create(long index, long term, long logTimeMillis, Payload payload) {
    return create(index, term, logTimeMillis, payload, null);
  }

  /** Creates an entry for a command that was registered as {@code intent}, if that is not null. */
  public static LogEntry create(
      long index, long term, long logTimeMillis, Payload payload, @Nullable IntentId intent) {
    ByteBuffer buffer =
        ByteBuffer.allocate(
            HEADER_BYTES
                + (intent == null ? 0 : INTENT_BYTES)
                + PayloadCodec.getEncodedSize(payload));
    buffer.putLong(index).putLong(term).putLong(logTimeMillis);
    if (intent != null) {
      buffer.put(INTENT_MARKER).putLong(intent.grant().index()).putLong(intent.number());
    }
    PayloadCodec.encodePayload(payload, buffer);
    return new LogEntry(buffer.array());
  }

  /**
   * Wraps, without copying, the result of {@link #getEncoded}.
   *
   * @throws IllegalArgumentException if {@code encoded} is not a well-formed entry
   */
  public static LogEntry wrap(byte[] encoded) {
    if (encoded.length <= HEADER_BYTES
        || encoded.length <= getPayloadOffset(encoded)
        || encoded.length > MAX_ENCODED_BYTES) {
      throw new IllegalArgumentException("a log entry cannot have " + encoded.length + " bytes");
    }
    PayloadCodec.validatePayload(encoded, getPayloadOffset(encoded));
    return new LogEntry(encoded);
  }

  /** Returns the entry's bytes, which the caller must not modify. */
  public byte[] getEncoded() {
    return encoded;
  }

  public long getIndex() {
    return (long) LONGS.get(encoded, 0);
  }

  /** Returns the index of the preceding entry. Only a recovery skips indexes. */
  public long getPreviousIndex() {
    return encoded[getPayloadOffset(encoded)] == PayloadCodec.RECOVERY
        ? ((Payload.Recovery) decodePayload()).lastKeptIndex()
        : getIndex() - 1;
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
    return encoded[getPayloadOffset(encoded)] == PayloadCodec.CLIENT_COMMAND;
  }

  /** Returns the intent under which a lease holder registered this entry's command, or null. */
  public @Nullable IntentId getIntent() {
    return encoded[HEADER_BYTES] != INTENT_MARKER
        ? null
        : new IntentId(
            new LogPosition(getTerm(), (long) LONGS.get(encoded, HEADER_BYTES + 1)),
            (long) LONGS.get(encoded, HEADER_BYTES + 1 + Long.BYTES));
  }

  public Payload decodePayload() {
    return PayloadCodec.decodePayload(encoded, getPayloadOffset(encoded));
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

  private static int getPayloadOffset(byte[] encoded) {
    return HEADER_BYTES + (encoded[HEADER_BYTES] == INTENT_MARKER ? INTENT_BYTES : 0);
  }
}
