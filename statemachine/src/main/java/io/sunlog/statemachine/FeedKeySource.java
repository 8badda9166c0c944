package io.sunlog.statemachine;

import java.util.List;

/**
 * Names the keys under which the change feed indexes each command. A {@link StateMachineFactory}
 * may implement it. Any thread may call it.
 */
public interface FeedKeySource {
  /**
   * Returns the keys of {@code command}, computed without state. It must not throw, whatever the
   * bytes. The index is stored, so a later version must not add a key to an existing command.
   */
  List<String> listFeedKeys(byte[] command);
}
