package io.sunlog.core.model.log;

import java.util.Arrays;

/** Visits the commands of a {@link CommandBatch} in order, without allocating. */
public final class CommandCursor {
  private final CommandBatch batch;
  private final ByteInput input;
  private int ordinal = -1;
  private int position = -1;
  private int scopeSlot;
  private long issueIndex;
  private long randomBits;
  private long sequence;
  private long firstUnansweredSequence;
  private int commandOffset;
  private int commandLength;

  CommandCursor(CommandBatch batch, int firstCommandOffset) {
    this.batch = batch;
    input = new ByteInput(batch.getArray(), firstCommandOffset);
  }

  /** Moves to the next command, and returns whether there is one. */
  public boolean moveToNext() {
    if (ordinal + 1 == batch.getCommandCount()) {
      return false;
    }
    ordinal++;
    position =
        batch.isPartial()
            ? input.readInt(
                "a command's position", position + 1, CommandBatch.MAX_COMMAND_COUNT - 1)
            : ordinal;
    if (batch.getScopeCount() > 0) {
      scopeSlot = ordinal == 0 ? 0 : readScopeSlot();
    }
    long lengthAndFlag = input.readVarLong();
    if (!batch.isScheduled()) {
      if ((lengthAndFlag & 1) != 0) {
        issueIndex ^= input.readVarLong();
        randomBits = input.readFixedLong();
        sequence = 0;
      }
      sequence ^= input.readVarLong();
      firstUnansweredSequence = sequence ^ input.readVarLong();
    }
    commandOffset = input.skipBytes(lengthAndFlag >>> 1);
    commandLength = (int) (lengthAndFlag >>> 1);
    return true;
  }

  /**
   * Returns the number of commands before this one. Its log index is the entry's first plus that.
   */
  public int getOrdinal() {
    return ordinal;
  }

  /** Returns the command's ordinal in the batch that its gateway built, before any split. */
  public int getPosition() {
    return position;
  }

  /** Returns the command's scope, if the batch {@link CommandBatch#getScopeCount has scopes}. */
  public long getScope() {
    return batch.getScope(scopeSlot);
  }

  /** Returns {@link ClientId#issueIndex}. */
  public long getIssueIndex() {
    return issueIndex;
  }

  /** Returns {@link ClientId#randomBits}. */
  public long getRandomBits() {
    return randomBits;
  }

  public long getSequence() {
    return sequence;
  }

  public long getFirstUnansweredSequence() {
    return firstUnansweredSequence;
  }

  /** Returns the array that holds the command. The caller must not modify it. */
  public byte[] getArray() {
    return batch.getArray();
  }

  public byte[] copyCommand() {
    return Arrays.copyOfRange(getArray(), commandOffset, commandOffset + commandLength);
  }

  /** Returns a copy of the command with its session identity. */
  public Payload.Command toPayload() {
    return batch.isScheduled()
        ? new Payload.ScheduledCommand(copyCommand())
        : new Payload.ClientCommand(
            new ClientId(issueIndex, randomBits), sequence, firstUnansweredSequence, copyCommand());
  }

  /** Throws {@link IllegalArgumentException} unless the remaining commands fill the batch. */
  void validateCommands() {
    while (moveToNext()) {
      if (commandLength > Payload.ClientCommand.MAX_COMMAND_BYTES) {
        throw new IllegalArgumentException("a command cannot have " + commandLength + " bytes");
      }
    }
    input.requireEnd();
  }

  private int readScopeSlot() {
    return input.readInt("a command's scope slot", 0, batch.getScopeCount() - 1);
  }
}
