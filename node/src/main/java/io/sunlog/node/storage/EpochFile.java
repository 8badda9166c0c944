package io.sunlog.node.storage;

import io.sunlog.core.log.Epoch;
import java.io.IOException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;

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
    try (FeedFile file = new FeedFile(fileSystem, NAME)) {
      ByteBuffer fields = FileKind.EPOCH.readHeader(file, fileSystem.getPath(NAME));
      return fields == null ? Epoch.NONE : Epoch.readFrom(fields);
    } catch (NoSuchFileException
        | FileKind.VersionException
        | BufferUnderflowException
        | IllegalArgumentException _) {
      return Epoch.NONE;
    }
  }

  void recordEpoch(Epoch epoch) throws IOException {
    if (epoch.isNone() || epoch.equals(storedEpoch)) {
      return;
    }
    try (TemporaryFile file = new TemporaryFile(fileSystem, NAME)) {
      file.appendBytes(FileKind.EPOCH.encodeHeader(epoch.toBytes()));
      file.publishAs(NAME);
    }
    storedEpoch = epoch;
  }
}
