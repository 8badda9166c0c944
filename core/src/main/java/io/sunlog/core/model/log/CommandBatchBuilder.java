package io.sunlog.core.model.log;

import static io.sunlog.core.model.support.Invariants.checkInvariant;

import java.util.Arrays;

/** Encodes commands into a {@link CommandBatch}. It is reusable, and confined to one thread. */
public final class CommandBatchBuilder {
  private final ByteOutput header = new ByteOutput(64);
  private final ByteOutput body = new ByteOutput(128);
  private long[] scopes = new long[2];
  private int scopeCount;
  private int commandCount;
  private int flags;

  // The identity of the previous command, to which the next one's is relative.
  private long issueIndex;
  private long randomBits;
  private long sequence;

  public boolean isEmpty() {
    return commandCount == 0;
  }

  public int getCommandCount() {
    return commandCount;
  }

  /** Returns the size of the encoded commands, without the header. */
  public int getSizeBytes() {
    return body.getSize();
  }

  /** Returns whether a command of {@code commandLength} bytes and any scope may be added. */
  public boolean hasCapacityFor(int commandLength) {
    return isEmpty()
        || (commandCount < CommandBatch.MAX_COMMAND_COUNT
            && scopeCount < CommandBatch.MAX_SCOPE_COUNT
            && commandLength <= CommandBatch.TARGET_BYTES - body.getSize());
  }

  /** Adds {@code command}, and returns its position. A batch has commands of one kind. */
  public int addCommand(Payload.Command command, long scope) {
    checkCapacity(command.command().length);
    writeScope(scope);
    return writeCommand(command);
  }

  /** Returns the batch of the added commands, and empties this builder. */
  public CommandBatch build(BatchOrigin origin) {
    checkInvariant(!isEmpty(), "a batch has no command");
    CommandBatch.writePrefix(flags, origin, header);
    header.writeVarLong(commandCount);
    header.writeVarLong(scopeCount);
    for (int slot = 0; slot < scopeCount; slot++) {
      header.writeFixedLong(scopes[slot]);
    }
    CommandBatch batch = new CommandBatch(header.concatenate(body), 0);
    header.clear(CommandBatch.TARGET_BYTES);
    body.clear(2 * CommandBatch.TARGET_BYTES);
    scopeCount = 0;
    commandCount = 0;
    flags = 0;
    issueIndex = 0;
    randomBits = 0;
    sequence = 0;
    return batch;
  }

  void addSplitCommand(CommandCursor cursor) {
    flags |= CommandBatch.PARTIAL;
    body.writeVarLong(cursor.getPosition());
    writeScope(cursor.getScope());
    writeCommand(cursor.toPayload());
  }

  /** Writes the fields of {@code command} that follow its scope slot, and returns its position. */
  int writeCommand(Payload.Command command) {
    int length = command.command().length;
    if (command instanceof Payload.ClientCommand client) {
      writeClientHeader(
          client.clientId(), client.sequence(), client.firstUnansweredSequence(), length);
    } else {
      checkInvariant(isEmpty() || isScheduled(), "a scheduled command follows a client's");
      flags |= CommandBatch.SCHEDULED;
      body.writeVarLong((long) length << 1);
    }
    body.writeBytes(command.command(), 0, length);
    return commandCount++;
  }

  private void checkCapacity(int commandLength) {
    checkInvariant(
        hasCapacityFor(commandLength) && commandLength <= Payload.ClientCommand.MAX_COMMAND_BYTES,
        "a command of %d bytes exceeds the capacity of a batch of %d commands",
        commandLength,
        commandCount);
  }

  private boolean isScheduled() {
    return (flags & CommandBatch.SCHEDULED) != 0;
  }

  private void writeScope(long scope) {
    int slot = 0;
    while (slot < scopeCount && scopes[slot] != scope) {
      slot++;
    }
    if (slot == scopeCount) {
      if (slot == scopes.length) {
        scopes = Arrays.copyOf(scopes, 2 * slot);
      }
      scopes[scopeCount++] = scope;
    }
    if (!isEmpty()) {
      body.writeVarLong(slot);
    }
  }

  private void writeClientHeader(
      ClientId clientId, long newSequence, long firstUnansweredSequence, int length) {
    checkInvariant(!isScheduled(), "a client's command follows a scheduled one");
    boolean clientChanged =
        clientId.issueIndex() != issueIndex || clientId.randomBits() != randomBits;
    body.writeVarLong((long) length << 1 | (clientChanged ? 1 : 0));
    if (clientChanged) {
      body.writeVarLong(clientId.issueIndex() ^ issueIndex);
      body.writeFixedLong(clientId.randomBits());
      issueIndex = clientId.issueIndex();
      randomBits = clientId.randomBits();
      sequence = 0;
    }
    body.writeVarLong(newSequence ^ sequence);
    body.writeVarLong(newSequence ^ firstUnansweredSequence);
    sequence = newSequence;
  }
}
