package io.sunlog.statemachine;

import java.io.DataInputStream;
import java.io.IOException;

/** Creates state machines. Any thread may call it. */
public interface StateMachineFactory {
  /**
   * The name of a factory that has none. Its data is accepted by the factories of the same class,
   * or enclosing class if they are anonymous, and by any factory with a name.
   */
  String DEFAULT_NAME = "unnamed";

  /** Returns a new instance with the state of an empty log. A replica keeps one for its scopes. */
  StateMachine createEmpty();

  /**
   * Returns the state that {@link Snapshot#writeTo} wrote to {@code input}. It must read all of
   * that, or the replica stops.
   */
  StateMachine restoreSnapshot(DataInputStream input) throws IOException;

  /**
   * Returns the name that data directories and backups record. A factory with another name refuses
   * them, so never change it. It has 1 to 64 letters, digits, '.', '_' or '-', and the prefix
   * "sunlog-" is reserved.
   */
  default String getStateMachineName() {
    return DEFAULT_NAME;
  }

  /**
   * Returns false if this state machine's clients cannot have sent {@code command}. A data
   * directory or backup that records no name is refused if it has such a command.
   */
  default boolean recognizesCommand(byte[] command) {
    return true;
  }
}
