package io.sunlog.core.model.disk;

import io.sunlog.core.model.log.LogEntry;
import io.sunlog.statemachine.Snapshot;
import io.sunlog.statemachine.StoredBytes;
import java.io.DataInputStream;
import java.io.IOException;
import java.util.List;
import java.util.function.Supplier;

/** Consumes what a {@link Snapshot} wrote. It may run on any thread. */
@FunctionalInterface
public interface SnapshotReader {
  void readFrom(DataInputStream input) throws IOException;

  /** Storage calls this form. {@code remainder} returns the unconsumed bytes of {@code input}. */
  default void readFrom(DataInputStream input, Supplier<StoredBytes> remainder) throws IOException {
    readFrom(input);
  }

  /** Returns whether the state stays on disk, and so is verified as it is read. */
  default boolean isPaged() {
    return false;
  }

  /**
   * Throws if the stored {@code entries} after the snapshot forbid a start. It precedes any repair.
   */
  default void validateEntries(List<LogEntry> entries) throws IOException {}

  /** Returns the parts of the state that was just read, for the next snapshot to share. */
  default List<Snapshot> getRestoredParts() {
    return List.of();
  }
}
