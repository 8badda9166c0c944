package io.sunlog.node.storage;

import io.sunlog.core.disk.DiskRequest;
import io.sunlog.core.disk.SnapshotDescriptor;
import io.sunlog.core.disk.SnapshotReader;
import io.sunlog.core.log.LogPosition;
import io.sunlog.statemachine.Snapshot;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import org.jspecify.annotations.Nullable;

/** The snapshot files. Only {@link #readChunk} may run concurrently with the other methods. */
final class SnapshotStore implements Closeable {
  private static final String INCOMING_NAME = FileKind.SNAPSHOT.getName() + "incoming";

  private final FileSystem fileSystem;
  private @Nullable TemporaryFile incoming;

  SnapshotStore(FileSystem fileSystem) {
    this.fileSystem = fileSystem;
  }

  /** Returns the descriptor of the snapshot at {@code index}, or null if the file is corrupt. */
  @Nullable SnapshotDescriptor verifySnapshot(long index) throws IOException {
    SnapshotDescriptor snapshot = verifyFile(FileKind.SNAPSHOT.getName(index));
    return snapshot != null && snapshot.position().index() == index ? snapshot : null;
  }

  String describeCorruption(long index) {
    return fileSystem.getPath(FileKind.SNAPSHOT.getName(index))
        + " is corrupt: the checksum of the bytes from offset 0 to the end does not match";
  }

  void readContent(SnapshotDescriptor snapshot, SnapshotReader reader) throws IOException {
    String name = getName(snapshot.position());
    try (FileSystem.File file = fileSystem.openFile(name)) {
      SnapshotFile.readContent(file, fileSystem.getPath(name), reader);
    }
  }

  SnapshotDescriptor saveSnapshot(LogPosition position, Snapshot content) throws IOException {
    try (TemporaryFile file = new TemporaryFile(fileSystem, getName(position))) {
      SnapshotFile.writeSnapshot(file, position, content);
      file.publishAs(getName(position));
      return new SnapshotDescriptor(position, file.getSize());
    }
  }

  byte[] readChunk(DiskRequest.ReadSnapshotChunk request) throws IOException {
    SnapshotDescriptor snapshot = request.snapshot();
    String name = getName(snapshot.position());
    try (FileSystem.File file = fileSystem.openFile(name)) {
      if (file.getSize() != snapshot.sizeBytes()) {
        return new byte[0]; // Another file for the same position has replaced the snapshot.
      }
      // Otherwise a follower would reject and request a corrupt snapshot without end.
      if (request.offset() == 0
          && SnapshotFile.verifySnapshot(file, fileSystem.getPath(name)) == null) {
        throw new IOException(describeCorruption(snapshot.position().index()));
      }
      int length = Math.clamp(snapshot.sizeBytes() - request.offset(), 0, request.maxBytes());
      return Records.readRange(file, request.offset(), length).array();
    } catch (NoSuchFileException _) {
      return new byte[0];
    }
  }

  /** Ignores a chunk that does not continue the file; {@link #installSnapshot} then fails. */
  void writeChunk(long offset, byte[] data) throws IOException {
    if (offset == 0) {
      close();
      incoming = new TemporaryFile(fileSystem, INCOMING_NAME);
    }
    if (incoming != null && incoming.getSize() == offset) {
      incoming.appendBytes(ByteBuffer.wrap(data));
    }
  }

  /** Returns whether the incoming file was {@code expected}, and has been published and read. */
  boolean installSnapshot(SnapshotDescriptor expected, SnapshotReader reader) throws IOException {
    if (incoming == null) {
      return false;
    }
    try (TemporaryFile file = incoming) {
      incoming = null;
      if (!expected.equals(verifyFile(file.getName()))) {
        fileSystem.deleteFile(file.getName());
        return false;
      }
      file.publishAs(getName(expected.position()));
    }
    readContent(expected, reader);
    return true;
  }

  void deleteSnapshots(long beforeIndex) throws IOException {
    for (long index : FileKind.SNAPSHOT.findNumbers(fileSystem.listFiles())) {
      if (index < beforeIndex) {
        fileSystem.deleteFile(FileKind.SNAPSHOT.getName(index));
      }
    }
  }

  private @Nullable SnapshotDescriptor verifyFile(String name) throws IOException {
    try (FileSystem.File file = fileSystem.openFile(name)) {
      return SnapshotFile.verifySnapshot(file, fileSystem.getPath(name));
    }
  }

  private static String getName(LogPosition position) {
    return FileKind.SNAPSHOT.getName(position.index());
  }

  @Override
  public void close() throws IOException {
    if (incoming != null) {
      incoming.close();
    }
  }
}
