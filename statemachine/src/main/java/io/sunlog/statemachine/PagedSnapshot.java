package io.sunlog.statemachine;

/** A snapshot of a state that has a {@link Pager}. */
public interface PagedSnapshot extends Snapshot {
  /**
   * Reports that this snapshot is durable as the last bytes of {@code content}, which replaces all
   * earlier {@link StoredBytes}. The writing thread calls it, before the next snapshot's capture.
   */
  void markSaved(StoredBytes content);
}
