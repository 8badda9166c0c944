package io.sunlog.node.storage;

import io.sunlog.core.model.log.Epoch;
import java.io.IOException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;

/** Stores a copy of the metadata's epoch that outlasts the loss of the log segments. */
final class EpochFile {
  private static final String NAME = FileKind.EPOCH.getName();

  private final FileSystem fileSystem;
  private Epoch storedEpoch;

  EpochFile(FileSystem fileSystem, Epoch storedEpoch) {
    this.fileSystem = fileSystem;
    this.storedEpoch = storedEpoch;
  }

  /** Returns {@link Epoch#NONE} if the file is missing, unreadable or corrupt. */
  static Epoch readEpoch(FileSystem fileSystem) throws IOException {
    try {
      ByteBuffer fields = FileKind.EPOCH.readOptionalHeader(fileSystem);
      return fields == null ? Epoch.NONE : Epoch.readFrom(fields);
    } catch (FileKind.VersionException | BufferUnderflowException | IllegalArgumentException _) {
      return Epoch.NONE;
    }
  }

  void recordEpoch(Epoch epoch) throws IOException {
    if (epoch.isNone() || epoch.equals(storedEpoch)) {
      return;
    }
    TemporaryFile.publishFile(fileSystem, NAME, FileKind.EPOCH.encodeHeader(epoch.toBytes()));
    storedEpoch = epoch;
  }
}
