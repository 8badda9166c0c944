package io.sunlog.statemachine;

import java.io.DataInputStream;
import java.io.IOException;

/** Creates state machines. Any thread may call it. */
public interface StateMachineFactory {
  /** Returns the state of an empty log. */
  StateMachine createEmpty();

  /** Returns the state that {@link Snapshot#writeTo} wrote to {@code input}. */
  StateMachine restoreSnapshot(DataInputStream input) throws IOException;
}
