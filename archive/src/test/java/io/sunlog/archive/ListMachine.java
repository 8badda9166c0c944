package io.sunlog.archive;

import io.sunlog.statemachine.Snapshot;
import io.sunlog.statemachine.StateMachine;
import io.sunlog.statemachine.StateMachineFactory;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** Prepends each command to a list, and answers with the list's size plus {@code resultOffset}. */
record ListMachine(List<byte[]> commands, int resultOffset) implements StateMachine {
  static final Factory FACTORY = new Factory("list", 0);

  record Factory(String name, int resultOffset) implements StateMachineFactory {
    @Override
    public ListMachine createEmpty() {
      return new ListMachine(new ArrayList<>(), resultOffset);
    }

    @Override
    public StateMachine restoreSnapshot(DataInputStream input) throws IOException {
      ListMachine machine = createEmpty();
      for (int remaining = input.readInt(); remaining > 0; remaining--) {
        machine.commands.add(input.readNBytes(input.readInt()));
      }
      return machine;
    }

    @Override
    public String getStateMachineName() {
      return name;
    }
  }

  @Override
  public byte[] apply(long index, long logTimeMillis, byte[] command) {
    commands.addFirst(command.clone());
    return executeQuery(command);
  }

  @Override
  public byte[] executeQuery(byte[] query) {
    return ByteBuffer.allocate(Integer.BYTES).putInt(commands.size() + resultOffset).array();
  }

  @Override
  public Snapshot captureSnapshot() {
    List<byte[]> captured = List.copyOf(commands);
    return output -> {
      output.writeInt(captured.size());
      for (byte[] command : captured) {
        output.writeInt(command.length);
        output.write(command);
      }
    };
  }
}
