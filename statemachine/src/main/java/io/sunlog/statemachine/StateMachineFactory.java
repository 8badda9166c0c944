package io.sunlog.statemachine;

import java.io.DataInputStream;
import java.io.IOException;

/** Creates state machines. Any thread may call it. */
public interface StateMachineFactory {
  /** Returns a new instance with the state of an empty log. A replica keeps one for its scopes. */
  StateMachine createEmpty();

  /**
   * Returns the state that {@link Snapshot#writeTo} wrote to {@code input}. It must read all of
   * that, or the replica stops.
   */
  StateMachine restoreSnapshot(DataInputStream input) throws IOException;
}
