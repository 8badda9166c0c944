package io.sunlog.statemachine;

import java.io.DataInputStream;
import java.io.IOException;

/** Creates state machines that have a {@link Pager}, and whose state may exceed the heap. */
public interface PagedStateMachineFactory extends StateMachineFactory {
  /** Like {@link #restoreSnapshot}, but leaves the units in {@code content}. */
  StateMachine openSnapshot(StoredBytes content) throws IOException;

  /**
   * Opens {@code content} unless what is never evicted exceeds {@code maxIndexBytes}.
   *
   * @throws IndexTooLargeException before it has allocated more than that
   */
  default StateMachine openSnapshot(StoredBytes content, long maxIndexBytes) throws IOException {
    return openSnapshot(content);
  }

  /** Reads {@code input} and throws as {@link #restoreSnapshot} does, in bounded memory. */
  void verifySnapshot(DataInputStream input) throws IOException;
}
