package io.sunlog.baselines.jraft;

import io.sunlog.core.model.log.ClientId;
import io.sunlog.core.model.log.Payload.ClientCommand;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * The content of one SOFAJRaft log entry.
 *
 * @param timeMillis the leader's wall clock when it appended the entry
 * @param commands client writes, and expiries, which have the sequence 0
 */
record CommandBatch(long timeMillis, List<ClientCommand> commands) {
  private static final byte VERSION = 1;
  private static final int TIME_OFFSET = 1;
  private static final int HEADER_BYTES = TIME_OFFSET + Long.BYTES;
  private static final int COMMAND_HEADER_BYTES = 4 * Long.BYTES + Integer.BYTES;

  static ClientCommand wrapExpiry(byte[] command) {
    return new ClientCommand(new ClientId(0, 0), 0, 0, command);
  }

  static boolean isExpiry(ClientCommand command) {
    return command.sequence() == 0;
  }

  /** Encodes an entry whose time the leader still has to set. */
  static byte[] encodeCommands(List<ClientCommand> commands) {
    int byteCount = HEADER_BYTES;
    for (ClientCommand command : commands) {
      byteCount += COMMAND_HEADER_BYTES + command.command().length;
    }
    byte[] encoded = new byte[byteCount];
    ByteBuffer buffer = ByteBuffer.wrap(encoded).put(VERSION).putLong(0);
    for (ClientCommand command : commands) {
      buffer
          .putLong(command.clientId().issueIndex())
          .putLong(command.clientId().randomBits())
          .putLong(command.sequence())
          .putLong(command.firstUnansweredSequence())
          .putInt(command.command().length)
          .put(command.command());
    }
    return encoded;
  }

  static ByteBuffer setTime(byte[] encoded, long timeMillis) {
    return ByteBuffer.wrap(encoded).putLong(TIME_OFFSET, timeMillis);
  }

  static CommandBatch decodeEntry(ByteBuffer entry) {
    ByteBuffer buffer = entry.duplicate();
    byte version = buffer.get();
    if (version != VERSION) {
      throw new IllegalStateException("an entry has version " + version + ", not " + VERSION);
    }
    long timeMillis = buffer.getLong();
    List<ClientCommand> commands = new ArrayList<>();
    while (buffer.hasRemaining()) {
      ClientId clientId = new ClientId(buffer.getLong(), buffer.getLong());
      long sequence = buffer.getLong();
      long firstUnansweredSequence = buffer.getLong();
      byte[] command = new byte[buffer.getInt()];
      buffer.get(command);
      commands.add(new ClientCommand(clientId, sequence, firstUnansweredSequence, command));
    }
    return new CommandBatch(timeMillis, commands);
  }
}
