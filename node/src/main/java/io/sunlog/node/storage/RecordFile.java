package io.sunlog.node.storage;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import org.jspecify.annotations.Nullable;

/** A file whose records are overwritten at fixed offsets. The first write opens or creates it. */
abstract class RecordFile implements Closeable {
  final FileSystem fileSystem;
  private final String name;
  private final ByteBuffer record;
  private FileSystem.@Nullable File file;

  RecordFile(FileSystem fileSystem, String name, int maxRecordBytes) {
    this.fileSystem = fileSystem;
    this.name = name;
    record = ByteBuffer.allocate(maxRecordBytes);
  }

  /** Returns the body of the record at {@code offset}, or null unless it is readable and intact. */
  static @Nullable ByteBuffer readBody(
      FileSystem fileSystem, String name, int offset, int recordBytes) {
    try (FileSystem.File existing = fileSystem.openFile(name)) {
      ByteBuffer body = Records.readRecord(Records.readRange(existing, offset, recordBytes));
      return body != null && body.remaining() == recordBytes - Records.HEADER_BYTES ? body : null;
    } catch (IOException _) {
      return null;
    }
  }

  /** Returns the buffer that takes the body for the next {@link #writeRecord}. */
  final ByteBuffer beginRecord() {
    return record.clear().position(Records.HEADER_BYTES);
  }

  final void writeRecord(long offset) throws IOException {
    Records.endRecord(record, 0);
    openFile().write(record.flip(), offset);
  }

  final boolean isOpen() {
    return file != null;
  }

  final FileSystem.File openFile() throws IOException {
    if (file == null) {
      try {
        file = fileSystem.openFile(name);
      } catch (NoSuchFileException _) {
        file = fileSystem.createFile(name);
      }
    }
    return file;
  }

  @Override
  public final void close() throws IOException {
    if (file != null) {
      file.close();
    }
  }
}
