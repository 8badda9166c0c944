package io.sunlog.core.model.log;

import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongUnaryOperator;
import java.util.function.Predicate;

/**
 * Immutable commands in the encoding that their gateway gave them. The same bytes go to the leader,
 * the followers and the disks. Only a {@link CommandCursor} reads beyond the header.
 *
 * <p>Numbers are unsigned LEB128 unless a size is given. A batch has these parts:
 *
 * <ol>
 *   <li>The flags {@link #SCHEDULED}, {@link #PARTIAL} and {@link #HAS_ORIGIN}.
 *   <li>The origin, if any: the gateway, its boot id (8 bytes) and the batch's number.
 *   <li>The number of commands, the number of distinct scopes, and each scope (8 bytes).
 *   <li>For each command: its position, if the batch is partial; its scope's slot, except for the
 *       first; twice its length, plus 1 if its client differs from the previous command's; its
 *       session, unless it is scheduled; and its bytes.
 * </ol>
 *
 * <p>The session of a different client starts with the issue index XOR the previous one, and the
 * random bits (8 bytes). The sequence follows, for the same client XOR the previous one, and then
 * the first unanswered sequence XOR the sequence.
 */
public final class CommandBatch {
  public static final int MAX_COMMAND_COUNT = 1024;
  public static final int MAX_SCOPE_COUNT = 128;

  /** Only a batch of one command is larger than this. */
  public static final int TARGET_BYTES = 64 << 10;

  public static final int MAX_ENCODED_BYTES = Payload.ClientCommand.MAX_COMMAND_BYTES + 512;

  /** The commands have no session identity. */
  static final int SCHEDULED = 1;

  /** Each command names its position in the batch from which this one was split. */
  static final int PARTIAL = 2;

  private static final int HAS_ORIGIN = 4;
  private static final int MAX_PREFIX_BYTES = 32;

  /** Holds the batch from {@link #startOffset} to its end. */
  private final byte[] array;

  private final int startOffset;
  private final int countOffset;
  private final int scopesOffset;
  private final int flags;
  private final BatchOrigin origin;
  private final int commandCount;
  private final int scopeCount;

  /** Parses only the header. */
  CommandBatch(byte[] array, int startOffset) {
    this.array = array;
    this.startOffset = startOffset;
    ByteInput input = new ByteInput(array, startOffset);
    flags = input.readInt("a batch's flags", 0, SCHEDULED | PARTIAL | HAS_ORIGIN);
    origin =
        (flags & HAS_ORIGIN) == 0
            ? BatchOrigin.NONE
            : new BatchOrigin(
                input.readInt("a batch's gateway", 0, Byte.MAX_VALUE),
                input.readFixedLong(),
                input.readVarLong());
    countOffset = input.getOffset();
    commandCount = input.readInt("a batch's command count", 1, MAX_COMMAND_COUNT);
    scopeCount = input.readInt("a batch's scope count", 0, Math.min(commandCount, MAX_SCOPE_COUNT));
    scopesOffset = input.skipBytes((long) scopeCount * Long.BYTES);
  }

  /** Returns a batch of one command. */
  public static CommandBatch of(BatchOrigin origin, Payload.Command command, long scope) {
    CommandBatchBuilder builder = new CommandBatchBuilder();
    builder.addCommand(command, scope);
    return builder.build(origin);
  }

  /**
   * Wraps, without copying, the batch that fills {@code array} from {@code startOffset}.
   *
   * @throws IllegalArgumentException if it is malformed
   */
  public static CommandBatch wrap(byte[] array, int startOffset) {
    CommandBatch batch = new CommandBatch(array, startOffset);
    if (batch.getSizeBytes() > MAX_ENCODED_BYTES) {
      throw new IllegalArgumentException("a batch cannot have " + batch.getSizeBytes() + " bytes");
    }
    batch.openCursor().validateCommands();
    return batch;
  }

  public BatchOrigin getOrigin() {
    return origin;
  }

  public int getCommandCount() {
    return commandCount;
  }

  /** Returns whether the state machine scheduled the commands, which then have no session. */
  public boolean isScheduled() {
    return (flags & SCHEDULED) != 0;
  }

  /**
   * Returns whether this is one of several parts that {@link #split} or {@link #sliceCommands}
   * returned.
   */
  public boolean isPartial() {
    return (flags & PARTIAL) != 0;
  }

  /**
   * Returns the number of distinct scopes. It is 0 if they are unknown, which they are only in an
   * entry of data directory version 1.
   */
  public int getScopeCount() {
    return scopeCount;
  }

  public long getScope(int slot) {
    return (long)
        ByteOutput.LONGS.get(
            array, scopesOffset + Long.BYTES * Objects.checkIndex(slot, scopeCount));
  }

  /** Returns the array that ends with this batch. The caller must not modify it. */
  public byte[] getArray() {
    return array;
  }

  public int getStartOffset() {
    return startOffset;
  }

  public int getSizeBytes() {
    return array.length - startOffset;
  }

  /** Returns a cursor before the first command. */
  public CommandCursor openCursor() {
    return new CommandCursor(this, scopesOffset + scopeCount * Long.BYTES);
  }

  /** Returns a copy with {@code newOrigin}. */
  public CommandBatch withOrigin(BatchOrigin newOrigin) {
    ByteOutput prefix = new ByteOutput(MAX_PREFIX_BYTES);
    writePrefix(flags & ~HAS_ORIGIN, newOrigin, prefix);
    ByteOutput suffix = new ByteOutput(array.length - countOffset);
    suffix.writeBytes(array, countOffset, array.length - countOffset);
    return new CommandBatch(prefix.concatenate(suffix), 0);
  }

  /**
   * Returns one batch for each value that {@code groupOfScope} has for these scopes. The parts keep
   * the origin, and each command keeps its {@link CommandCursor#getPosition position}.
   */
  public List<CommandBatch> split(LongUnaryOperator groupOfScope) {
    Map<Long, CommandBatchBuilder> builders = new LinkedHashMap<>();
    for (CommandCursor cursor = openCursor(); cursor.moveToNext(); ) {
      builders
          .computeIfAbsent(
              groupOfScope.applyAsLong(cursor.getScope()), _ -> new CommandBatchBuilder())
          .addSplitCommand(cursor);
    }
    return builders.size() == 1
        ? List.of(this)
        : builders.values().stream().map(builder -> builder.build(origin)).toList();
  }

  /** Returns the part with the commands from {@code fromOrdinal} to before {@code toOrdinal}. */
  public CommandBatch sliceCommands(int fromOrdinal, int toOrdinal) {
    if (fromOrdinal == 0 && toOrdinal == commandCount) {
      return this;
    }
    return selectCommands(
            cursor -> cursor.getOrdinal() >= fromOrdinal && cursor.getOrdinal() < toOrdinal)
        .build(origin);
  }

  private CommandBatchBuilder selectCommands(Predicate<CommandCursor> isSelected) {
    CommandBatchBuilder builder = new CommandBatchBuilder();
    for (CommandCursor cursor = openCursor(); cursor.moveToNext(); ) {
      if (isSelected.test(cursor)) {
        builder.addSplitCommand(cursor);
      }
    }
    return builder;
  }

  /** Returns whether {@code other} equals this batch, or is a part that was split from it. */
  public boolean containsBatch(CommandBatch other) {
    if (!other.isPartial()) {
      return equals(other);
    }
    BitSet positions = new BitSet();
    for (CommandCursor cursor = other.openCursor(); cursor.moveToNext(); ) {
      positions.set(cursor.getPosition());
    }
    CommandBatchBuilder part = selectCommands(cursor -> positions.get(cursor.getPosition()));
    return !part.isEmpty() && part.build(origin).equals(other);
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof CommandBatch batch
        && Arrays.equals(
            array, startOffset, array.length, batch.array, batch.startOffset, batch.array.length);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(Arrays.copyOfRange(array, startOffset, array.length));
  }

  @Override
  public String toString() {
    return "CommandBatch[gateway=%d, number=%d, commandCount=%d]"
        .formatted(origin.gateway(), origin.number(), commandCount);
  }

  /** Writes the fields before the command count. */
  static void writePrefix(int flags, BatchOrigin origin, ByteOutput output) {
    output.writeByte(flags | (origin.hasGateway() ? HAS_ORIGIN : 0));
    if (origin.hasGateway()) {
      output.writeByte(origin.gateway());
      output.writeFixedLong(origin.bootId());
      output.writeVarLong(origin.number());
    }
  }
}
