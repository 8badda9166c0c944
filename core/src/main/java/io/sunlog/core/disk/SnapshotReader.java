package io.sunlog.core.disk;

import io.sunlog.statemachine.Snapshot;
import java.io.DataInputStream;
import java.io.IOException;

/** Consumes what a {@link Snapshot} wrote. It may run on any thread. */
@FunctionalInterface
public interface SnapshotReader {
  void readFrom(DataInputStream input) throws IOException;
}
