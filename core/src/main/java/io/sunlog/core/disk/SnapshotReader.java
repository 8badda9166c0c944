package io.sunlog.core.disk;

import io.sunlog.statemachine.Snapshot;
import java.io.DataInputStream;
import java.io.IOException;
import java.util.List;

/** Consumes what a {@link Snapshot} wrote. It may run on any thread. */
@FunctionalInterface
public interface SnapshotReader {
  void readFrom(DataInputStream input) throws IOException;

  /** Returns the parts of the state that was just read, for the next snapshot to share. */
  default List<Snapshot> getRestoredParts() {
    return List.of();
  }
}
