package io.sunlog.core.execution;

import io.sunlog.statemachine.Snapshot;
import io.sunlog.statemachine.StateMachine;
import io.sunlog.statemachine.StateMachineFactory;
import java.io.DataInputStream;

/** Has no state, puts everything into one scope, and answers each request with its own bytes. */
public class EchoStateMachine implements StateMachine, StateMachineFactory {
  @Override
  public long getCommandScope(byte[] command) {
    return 1;
  }

  @Override
  public long getQueryScope(byte[] query) {
    return 1;
  }

  @Override
  public byte[] apply(long index, long logTimeMillis, byte[] command) {
    return command;
  }

  @Override
  public byte[] executeQuery(byte[] query) {
    return query;
  }

  @Override
  public Snapshot captureSnapshot() {
    return _ -> {};
  }

  @Override
  public StateMachine createEmpty() {
    return this;
  }

  @Override
  public StateMachine restoreSnapshot(DataInputStream input) {
    return this;
  }
}
