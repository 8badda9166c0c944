package io.sunlog.statemachine;

import java.util.OptionalLong;

/** A snapshot of a state that has a {@link Pager}. */
public interface PagedSnapshot extends Snapshot {
  /**
   * Reports that this snapshot is durable as the last bytes of {@code content}, which replaces all
   * earlier {@link StoredBytes}. The writing thread calls it, before the next snapshot's capture.
   */
  void markSaved(StoredBytes content);

  /**
   * Returns the size of this snapshot, after {@link #markSaved}. Without it, {@link
   * StateMachine#getModelledBytes} decides how much of a volume is left for the sessions.
   */
  default OptionalLong getSavedBytes() {
    return OptionalLong.empty();
  }

  /**
   * Keeps this snapshot's parts in the {@link SpillFile} until the result runs, once. Otherwise
   * they are readable only until it or a later one is saved. It must precede the next capture.
   */
  default Runnable retainParts() {
    return () -> {};
  }
}
