package io.sunlog.core.model.log;

import static io.sunlog.core.model.support.Invariants.checkInvariant;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * An entry, held in the encoding that the leader gave it. The same bytes travel to every replica
 * and disk.
 *
 * <p>An entry holds either a {@link CommandBatch}, with one index for each command, or one {@link
 * Payload}, which has one index unless it is {@link Payload.Padding}. A command as a payload occurs
 * only in data directory version 1, and as a result of {@link #expandCommands}.
 *
 * <p>The layout is big-endian: first index, term and log time in 8 bytes each, an optional wall
 * time, an optional intent, a kind byte, and the payload. A wall time is the byte 0xFE and 8 bytes.
 * An intent is the byte 0xFF, its grant's index and its number (8 bytes each). The versions of the
 * wire and disk formats cover it.
 */
public final class LogEntry {
  public static final int MAX_ENCODED_BYTES = Payload.ClientCommand.MAX_COMMAND_BYTES + 1024;

  /** The size of the first index, the term and the log time. */
  public static final int HEADER_BYTES = 24;

  /** The wall time of an entry that has none. */
  public static final long NO_WALL_TIME = 0;

  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
  private static final int TERM_OFFSET = 8;
  private static final int TIME_OFFSET = 16;

  private static final int INTENT_BYTES = 1 + 2 * Long.BYTES;

  /** Differs from every kind byte. */
  private static final byte INTENT_MARKER = -1;

  private static final byte WALL_TIME_MARKER = -2;
  private static final int WALL_TIME_BYTES = 1 + Long.BYTES;

  private final byte[] encoded;
  private final int indexCount;

  private LogEntry(byte[] encoded, int indexCount) {
    this.encoded = encoded;
    this.indexCount = indexCount;
  }

  public static LogEntry create(long index, long term, long logTimeMillis, Payload payload) {
    return create(index, term, logTimeMillis, payload, null);
  }

  /** Creates an entry for a command that was registered as {@code intent}, if that is not null. */
  public static LogEntry create(
      long index, long term, long logTimeMillis, Payload payload, @Nullable IntentId intent) {
    byte[] encoded =
        allocateEntry(index, term, logTimeMillis, intent, PayloadCodec.getEncodedSize(payload));
    PayloadCodec.encodePayload(
        payload, ByteBuffer.wrap(encoded).position(getPayloadOffset(encoded)));
    return new LogEntry(encoded, payload instanceof Payload.Padding(int count) ? count : 1);
  }

  /** Creates an entry for a batch that was registered as {@code intent}, if that is not null. */
  public static LogEntry create(
      long firstIndex,
      long term,
      long logTimeMillis,
      CommandBatch batch,
      @Nullable IntentId intent) {
    byte[] encoded =
        allocateEntry(firstIndex, term, logTimeMillis, intent, 1 + batch.getSizeBytes());
    int offset = getPayloadOffset(encoded);
    encoded[offset] = PayloadCodec.COMMAND_BATCH;
    System.arraycopy(
        batch.getArray(), batch.getStartOffset(), encoded, offset + 1, batch.getSizeBytes());
    return new LogEntry(encoded, batch.getCommandCount());
  }

  /**
   * Wraps, without copying, the result of {@link #getEncoded}.
   *
   * @throws IllegalArgumentException if {@code encoded} is not a well-formed entry
   */
  public static LogEntry wrap(byte[] encoded) {
    if (encoded.length <= HEADER_BYTES
        || encoded.length <= getIntentOffset(encoded)
        || encoded.length <= getPayloadOffset(encoded)
        || encoded.length > MAX_ENCODED_BYTES) {
      throw new IllegalArgumentException("a log entry cannot have " + encoded.length + " bytes");
    }
    int offset = getPayloadOffset(encoded);
    if (encoded[offset] == PayloadCodec.COMMAND_BATCH) {
      return new LogEntry(encoded, CommandBatch.wrap(encoded, offset + 1).getCommandCount());
    }
    if (encoded[offset] == PayloadCodec.PADDING) {
      return new LogEntry(
          encoded, ((Payload.Padding) PayloadCodec.decodePayload(encoded, offset)).indexCount());
    }
    PayloadCodec.validatePayload(encoded, offset);
    return new LogEntry(encoded, 1);
  }

  /** Returns the entry's bytes, which the caller must not modify. */
  public byte[] getEncoded() {
    return encoded;
  }

  /** Returns the index of an entry that has only one. */
  public long getIndex() {
    checkInvariant(indexCount == 1, "entry %d has %d indexes", getFirstIndex(), indexCount);
    return getFirstIndex();
  }

  public long getFirstIndex() {
    return (long) LONGS.get(encoded, 0);
  }

  public long getLastIndex() {
    return getFirstIndex() + indexCount - 1;
  }

  public int getIndexCount() {
    return indexCount;
  }

  public boolean isPadding() {
    return getKind() == PayloadCodec.PADDING;
  }

  /** Returns the index of the preceding entry. Only a recovery skips indexes. */
  public long getPreviousIndex() {
    return getKind() == PayloadCodec.RECOVERY
        ? ((Payload.Recovery) decodePayload()).lastKeptIndex()
        : getFirstIndex() - 1;
  }

  public long getTerm() {
    return (long) LONGS.get(encoded, TERM_OFFSET);
  }

  /** Returns the term and the last index. */
  public LogPosition getPosition() {
    return new LogPosition(getTerm(), getLastIndex());
  }

  public long getLogTimeMillis() {
    return (long) LONGS.get(encoded, TIME_OFFSET);
  }

  /**
   * Returns the leader's wall clock in milliseconds since the Unix epoch, or {@link #NO_WALL_TIME}.
   * It is for information only. In the log only some entries have one; see {@link WallClockOffset}.
   */
  public long getWallTimeMillis() {
    return encoded[HEADER_BYTES] == WALL_TIME_MARKER
        ? (long) LONGS.get(encoded, HEADER_BYTES + 1)
        : NO_WALL_TIME;
  }

  /** Like {@link #getWallTimeMillis}, for the unverified entry at {@code start}. */
  public static long peekWallTimeMillis(ByteBuffer bytes, int start) {
    int markerOffset = start + HEADER_BYTES;
    return markerOffset + WALL_TIME_BYTES <= bytes.limit()
            && bytes.get(markerOffset) == WALL_TIME_MARKER
        ? bytes.getLong(markerOffset + 1)
        : NO_WALL_TIME;
  }

  /** Returns this entry with {@code wallTimeMillis}, which may be {@link #NO_WALL_TIME}. */
  public LogEntry withWallTime(long wallTimeMillis) {
    if (wallTimeMillis == getWallTimeMillis()) {
      return this;
    }
    int intentOffset = getIntentOffset(encoded);
    int remainingBytes = encoded.length - intentOffset;
    boolean hasWallTime = wallTimeMillis != NO_WALL_TIME;
    ByteBuffer copy =
        ByteBuffer.allocate(HEADER_BYTES + (hasWallTime ? WALL_TIME_BYTES : 0) + remainingBytes);
    copy.put(encoded, 0, HEADER_BYTES);
    if (hasWallTime) {
      copy.put(WALL_TIME_MARKER).putLong(wallTimeMillis);
    }
    return new LogEntry(copy.put(encoded, intentOffset, remainingBytes).array(), indexCount);
  }

  /** Returns this entry at another {@code index} and {@code term}, without decoding its payload. */
  public LogEntry withPosition(long index, long term) {
    byte[] copy = encoded.clone();
    LONGS.set(copy, 0, index);
    LONGS.set(copy, TERM_OFFSET, term);
    return new LogEntry(copy, indexCount);
  }

  /** Returns whether this entry holds one or more commands of clients, without decoding it. */
  public boolean isClientCommand() {
    return isBatch()
        ? (encoded[getPayloadOffset(encoded) + 1] & CommandBatch.SCHEDULED) == 0
        : getKind() == PayloadCodec.CLIENT_COMMAND;
  }

  /** Returns whether the state machine executes this entry, without decoding it. */
  public boolean hasCommands() {
    return isBatch()
        || getKind() == PayloadCodec.CLIENT_COMMAND
        || getKind() == PayloadCodec.SCHEDULED_COMMAND;
  }

  /**
   * Returns the commands, or null for an entry of the protocol. A command that is stored as a
   * payload becomes a batch without origin and scopes.
   */
  public @Nullable CommandBatch getBatch() {
    if (isBatch()) {
      return new CommandBatch(encoded, getPayloadOffset(encoded) + 1);
    }
    if (!hasCommands()) {
      return null;
    }
    CommandBatchBuilder builder = new CommandBatchBuilder();
    builder.writeCommand((Payload.Command) decodePayload());
    return builder.build(BatchOrigin.NONE);
  }

  /**
   * Returns an entry with a {@link Payload} for each index: the form that readers of the log see.
   */
  public List<LogEntry> expandCommands() {
    return expandCommands(getFirstIndex(), getLastIndex());
  }

  /**
   * As {@link #expandCommands()}, for the indexes from {@code fromIndex} to {@code throughIndex}.
   */
  public List<LogEntry> expandCommands(long fromIndex, long throughIndex) {
    if (getKind() == PayloadCodec.PADDING) {
      LogEntry single =
          create(getFirstIndex(), getTerm(), getLogTimeMillis(), new Payload.Padding(1))
              .withWallTime(getWallTimeMillis());
      return LongStream.rangeClosed(
              Math.max(fromIndex, getFirstIndex()), Math.min(throughIndex, getLastIndex()))
          .mapToObj(index -> single.withPosition(index, getTerm()))
          .toList();
    }
    if (!isBatch()) {
      return getIndex() >= fromIndex && getIndex() <= throughIndex ? List.of(this) : List.of();
    }
    List<LogEntry> entries = new ArrayList<>();
    IntentId intent = getIntent();
    CommandCursor cursor = new CommandBatch(encoded, getPayloadOffset(encoded) + 1).openCursor();
    for (long index = getFirstIndex(); index <= throughIndex && cursor.moveToNext(); index++) {
      if (index >= fromIndex) {
        IntentId commandIntent =
            intent == null
                ? null
                : new IntentId(intent.grant(), intent.number() - (getLastIndex() - index));
        entries.add(
            create(index, getTerm(), getLogTimeMillis(), cursor.toPayload(), commandIntent)
                .withWallTime(getWallTimeMillis()));
      }
    }
    return entries;
  }

  /**
   * Returns an entry with this one's commands from {@code fromOrdinal} to before {@code toOrdinal}.
   * Their {@link #expandCommands expanded form} is unchanged.
   */
  public LogEntry sliceCommands(int fromOrdinal, int toOrdinal) {
    if (fromOrdinal == 0 && toOrdinal == indexCount) {
      return this;
    }
    IntentId intent = getIntent();
    return create(
            getFirstIndex() + fromOrdinal,
            getTerm(),
            getLogTimeMillis(),
            Objects.requireNonNull(getBatch()).sliceCommands(fromOrdinal, toOrdinal),
            intent == null
                ? null
                : new IntentId(intent.grant(), intent.number() - (indexCount - toOrdinal)))
        .withWallTime(getWallTimeMillis());
  }

  /** Returns the intent under which a lease holder registered this entry's commands, or null. */
  public @Nullable IntentId getIntent() {
    int offset = getIntentOffset(encoded);
    return encoded[offset] != INTENT_MARKER
        ? null
        : new IntentId(
            new LogPosition(getTerm(), (long) LONGS.get(encoded, offset + 1)),
            (long) LONGS.get(encoded, offset + 1 + Long.BYTES));
  }

  /** Decodes an entry that is not a batch. */
  public Payload decodePayload() {
    checkInvariant(!isBatch(), "entry %d is a batch of %d commands", getFirstIndex(), indexCount);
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
    return getTerm()
        + "/"
        + getFirstIndex()
        + " "
        + (isBatch() ? getBatch() : decodePayload().getClass().getSimpleName());
  }

  private boolean isBatch() {
    return getKind() == PayloadCodec.COMMAND_BATCH;
  }

  private byte getKind() {
    return encoded[getPayloadOffset(encoded)];
  }

  /** Returns an array with the header, and {@code payloadBytes} unwritten bytes after it. */
  private static byte[] allocateEntry(
      long firstIndex, long term, long logTimeMillis, @Nullable IntentId intent, int payloadBytes) {
    ByteBuffer buffer =
        ByteBuffer.allocate(HEADER_BYTES + (intent == null ? 0 : INTENT_BYTES) + payloadBytes);
    buffer.putLong(firstIndex).putLong(term).putLong(logTimeMillis);
    if (intent != null) {
      buffer.put(INTENT_MARKER).putLong(intent.grant().index()).putLong(intent.number());
    }
    return buffer.array();
  }

  private static int getPayloadOffset(byte[] encoded) {
    int offset = getIntentOffset(encoded);
    return offset + (encoded[offset] == INTENT_MARKER ? INTENT_BYTES : 0);
  }

  private static int getIntentOffset(byte[] encoded) {
    return HEADER_BYTES + (encoded[HEADER_BYTES] == WALL_TIME_MARKER ? WALL_TIME_BYTES : 0);
  }
}
