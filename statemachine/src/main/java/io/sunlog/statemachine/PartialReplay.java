package io.sunlog.statemachine;

import java.util.Optional;

/**
 * Executes commands on a temporary state although some of its units are damaged. It tracks what the
 * commands without a result may have changed. One thread makes all calls.
 */
public interface PartialReplay {
  /**
   * Returns exactly what {@link StateMachine#apply} returns on an intact state, or nothing if that
   * may depend on a damaged unit, or on an earlier command without a result.
   */
  Optional<byte[]> applyCommand(long index, long logTimeMillis, byte[] command);

  /** Records that an intact state may or may not have executed {@code command} at this point. */
  void skipCommand(byte[] command);
}
