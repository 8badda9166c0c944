package io.sunlog.node.storage;

import io.sunlog.core.disk.SnapshotDescriptor;
import io.sunlog.core.disk.SnapshotReader;
import io.sunlog.core.log.LogPosition;
import io.sunlog.statemachine.Snapshot;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** The layout of a snapshot: a file header with its position, the content, and a CRC32C of both. */
final class SnapshotFile {
  private static final int CONTENT_OFFSET = FileKind.HEADER_BYTES + 2 * Long.BYTES;
  private static final int INITIAL_BUFFER_BYTES = 512;
  private static final int MAX_BUFFER_BYTES = 64 << 10;

  private SnapshotFile() {}

  static void writeSnapshot(TemporaryFile file, LogPosition position, Snapshot content)
      throws IOException {
    ContentOutput output = new ContentOutput(file);
    output.write(FileKind.SNAPSHOT.encodeHeader(position.term(), position.index()).array());
    content.writeTo(new DataOutputStream(output));
    output.writeBuffer();
    file.appendBytes(
        ByteBuffer.allocate(Integer.BYTES).putInt(0, (int) output.checksum.getValue()));
  }

  /** Reads all of {@code file}, and returns its descriptor, or null if it is corrupt. */
  static @Nullable SnapshotDescriptor verifySnapshot(FileSystem.File file, String path)
      throws IOException {
    long checksumOffset = file.getSize() - Integer.BYTES;
    ByteBuffer header = FileKind.SNAPSHOT.readHeader(file, path);
    if (header == null || checksumOffset < CONTENT_OFFSET) {
      return null;
    }
    CRC32C checksum = new CRC32C();
    RangeInput input = new RangeInput(file, 0, checksumOffset);
    while (input.fillBuffer()) {
      checksum.update(input.buffer);
    }
    if (Records.readRange(file, checksumOffset, Integer.BYTES).getInt()
        != (int) checksum.getValue()) {
      return null;
    }
    return new SnapshotDescriptor(
        new LogPosition(header.getLong(), header.getLong()), file.getSize());
  }

  /** Passes the content of the verified {@code file} to {@code reader}. */
  static void readContent(FileSystem.File file, String path, SnapshotReader reader)
      throws IOException {
    RangeInput input = new RangeInput(file, CONTENT_OFFSET, file.getSize() - Integer.BYTES);
    try {
      reader.readFrom(new DataInputStream(input));
    } catch (IOException | RuntimeException e) {
      if (input.readFailed) {
        throw e;
      }
      throw new IOException(path + " has content that cannot be restored: " + e, e);
    }
  }

  /** Buffers without a lock, and starts small because simulated snapshots are tiny and many. */
  private static final class ContentOutput extends OutputStream {
    private final TemporaryFile file;
    private final CRC32C checksum = new CRC32C();
    private ByteBuffer buffer = ByteBuffer.allocate(INITIAL_BUFFER_BYTES);

    ContentOutput(TemporaryFile file) {
      this.file = file;
    }

    @Override
    public void write(int value) throws IOException {
      if (!buffer.hasRemaining()) {
        writeBuffer();
      }
      buffer.put((byte) value);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
      while (length > buffer.remaining()) {
        int byteCount = buffer.remaining();
        buffer.put(bytes, offset, byteCount);
        offset += byteCount;
        length -= byteCount;
        writeBuffer();
      }
      buffer.put(bytes, offset, length);
    }

    void writeBuffer() throws IOException {
      checksum.update(buffer.array(), 0, buffer.position());
      boolean grows = !buffer.hasRemaining() && buffer.capacity() < MAX_BUFFER_BYTES;
      file.appendBytes(buffer.flip());
      buffer = grows ? ByteBuffer.allocate(2 * buffer.capacity()) : buffer.clear();
    }
  }

  private static final class RangeInput extends InputStream {
    private final FileSystem.File file;
    private final long endOffset;
    private final ByteBuffer buffer;
    private long offset;

    /** Distinguishes an error of the file from an error of the parser that reads it. */
    private boolean readFailed;

    RangeInput(FileSystem.File file, long startOffset, long endOffset) {
      this.file = file;
      this.offset = startOffset;
      this.endOffset = endOffset;
      this.buffer =
          ByteBuffer.allocate((int) Math.min(MAX_BUFFER_BYTES, endOffset - startOffset)).flip();
    }

    /** Returns false at the end of the range. */
    boolean fillBuffer() throws IOException {
      if (!buffer.hasRemaining()) {
        try {
          file.read(
              buffer.clear().limit((int) Math.min(buffer.capacity(), endOffset - offset)), offset);
        } catch (IOException e) {
          readFailed = true;
          throw e;
        }
        offset += buffer.flip().remaining();
      }
      return buffer.hasRemaining();
    }

    @Override
    public int read() throws IOException {
      return fillBuffer() ? Byte.toUnsignedInt(buffer.get()) : -1;
    }

    @Override
    public int read(byte[] bytes, int start, int length) throws IOException {
      if (length > 0 && !fillBuffer()) {
        return -1;
      }
      int byteCount = Math.min(length, buffer.remaining());
      buffer.get(bytes, start, byteCount);
      return byteCount;
    }
  }
}
