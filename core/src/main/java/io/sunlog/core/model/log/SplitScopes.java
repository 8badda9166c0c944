package io.sunlog.core.model.log;

import io.sunlog.statemachine.StateMachine;
import java.util.List;

/** Finds the scopes to which {@link StateMachine#splitCommand} narrows a global command. */
public final class SplitScopes {
  private SplitScopes() {}

  /** Returns the scope of each part of {@code command}, or none if it can affect every scope. */
  public static long[] listScopes(StateMachine stateMachine, byte[] command) {
    List<byte[]> parts = stateMachine.splitCommand(command);
    long[] scopes = new long[parts.size()];
    for (int index = 0; index < scopes.length; index++) {
      scopes[index] = stateMachine.getCommandScope(parts.get(index));
      if (scopes[index] == StateMachine.GLOBAL_SCOPE) {
        return new long[0];
      }
    }
    return scopes;
  }
}
