package io.sunlog.core.read;

import io.sunlog.core.execution.EchoStateMachine;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Counts the commands of each scope. A command or query is one byte, its scope, and the global
 * query returns the sum. A counter is negative while a command changes it.
 */
class ScopedCounters extends EchoStateMachine {
  static final int MAX_SCOPE = 5;

  private final long[] counts = new long[MAX_SCOPE + 1];

  static byte[] encodeScope(int scope) {
    return new byte[] {(byte) scope};
  }

  static long decodeCount(byte[] result) {
    return ByteBuffer.wrap(result).getLong();
  }

  @Override
  public boolean supportsConcurrentQueries() {
    return true;
  }

  @Override
  public long getCommandScope(byte[] command) {
    return command[0];
  }

  @Override
  public long getQueryScope(byte[] query) {
    return query[0];
  }

  @Override
  public byte[] apply(long index, long logTimeMillis, byte[] command) {
    long count = counts[command[0]];
    counts[command[0]] = Integer.MIN_VALUE;
    interruptCommand();
    counts[command[0]] = count + 1;
    return command;
  }

  @Override
  public byte[] executeQuery(byte[] query) {
    long count = query[0] == GLOBAL_SCOPE ? Arrays.stream(counts).sum() : counts[query[0]];
    return ByteBuffer.allocate(Long.BYTES).putLong(count).array();
  }

  /** Runs in the middle of each command. */
  void interruptCommand() {}
}
