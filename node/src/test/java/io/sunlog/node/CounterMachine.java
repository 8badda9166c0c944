package io.sunlog.node;

import io.sunlog.statemachine.Snapshot;
import io.sunlog.statemachine.StateMachine;
import io.sunlog.statemachine.StateMachineFactory;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;

/** A counter. A command adds its 8-byte value, and any other command is a failure. */
final class CounterMachine implements StateMachine {
  static final StateMachineFactory FACTORY = createFactory(() -> {});

  private final Runnable beforeCommand;
  private long total;

  private CounterMachine(long total, Runnable beforeCommand) {
    this.total = total;
    this.beforeCommand = beforeCommand;
  }

  static StateMachineFactory createFactory(Runnable beforeCommand) {
    return new StateMachineFactory() {
      @Override
      public StateMachine createEmpty() {
        return new CounterMachine(0, beforeCommand);
      }

      @Override
      public StateMachine restoreSnapshot(DataInputStream input) throws IOException {
        return new CounterMachine(input.readLong(), beforeCommand);
      }
    };
  }

  static byte[] encodeValue(long value) {
    return ByteBuffer.allocate(Long.BYTES).putLong(value).array();
  }

  static long decodeValue(byte[] bytes) {
    if (bytes.length != Long.BYTES) {
      throw new IllegalStateException("a counter value cannot have " + bytes.length + " bytes");
    }
    return ByteBuffer.wrap(bytes).getLong();
  }

  @Override
  public byte[] apply(long index, long logTimeMillis, byte[] command) {
    beforeCommand.run();
    total += decodeValue(command);
    return encodeValue(total);
  }

  @Override
  public byte[] executeQuery(byte[] query) {
    return encodeValue(total);
  }

  @Override
  public Snapshot captureSnapshot() {
    long capturedTotal = total;
    return output -> output.writeLong(capturedTotal);
  }
}
