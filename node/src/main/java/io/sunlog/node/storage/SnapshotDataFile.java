package io.sunlog.node.storage;

import io.sunlog.core.model.log.LogPosition;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import org.jspecify.annotations.Nullable;

/**
 * An immutable file of snapshot content, in checksummed blocks, so that any range can be verified.
 *
 * <p>Blocks follow the header. Each is 1,024 bytes of content, or fewer at the end, and their
 * CRC32C, masked with a hash of the salt and the block's number.
 *
 * @param position the snapshot that wrote the file
 * @param salt enters each block's checksum, so that a block of another file is corrupt in this one
 */
record SnapshotDataFile(long number, LogPosition position, long salt, long contentBytes) {
  static final int HEADER_BYTES = FileKind.HEADER_BYTES + 3 * Long.BYTES;
  static final int BLOCK_CONTENT_BYTES = 1024;
  static final int BLOCK_BYTES = BLOCK_CONTENT_BYTES + Integer.BYTES;

  /** The content that one system call reads or writes. */
  static final int BUFFER_BYTES = 64 * BLOCK_CONTENT_BYTES;

  /** Thrown for a missing file or a wrong checksum, but not for an I/O error. */
  static final class CorruptionException extends IOException {
    private static final long serialVersionUID = 1;

    CorruptionException(String message) {
      super(message);
    }
  }

  /** Returns what the header and size of {@code file} describe, or null if they are corrupt. */
  static @Nullable SnapshotDataFile readHeader(FileSystem.File file, String path, long number)
      throws IOException {
    ByteBuffer header = FileKind.SNAPSHOT_DATA.readHeader(file, path);
    if (header == null) {
      return null;
    }
    long blockBytes = file.getSize() - HEADER_BYTES;
    SnapshotDataFile described =
        new SnapshotDataFile(
            number,
            new LogPosition(header.getLong(), header.getLong()),
            header.getLong(),
            blockBytes - Integer.BYTES * Math.ceilDiv(blockBytes, BLOCK_BYTES));
    return described.getSizeBytes() == file.getSize() ? described : null;
  }

  String getName() {
    return FileKind.SNAPSHOT_DATA.getName(number);
  }

  long getSizeBytes() {
    return HEADER_BYTES + getEncodedBytes(contentBytes);
  }

  ByteBuffer encodeHeader() {
    return FileKind.SNAPSHOT_DATA.encodeHeader(position.term(), position.index(), salt);
  }

  /** Returns the size of {@code contentBytes} with their checksums. */
  static long getEncodedBytes(long contentBytes) {
    return contentBytes + Integer.BYTES * Math.ceilDiv(contentBytes, BLOCK_CONTENT_BYTES);
  }

  /** Appends {@code content}, which starts at block {@code firstBlock}, to {@code output}. */
  void encodeBlocks(ByteBuffer content, long firstBlock, ByteBuffer output) {
    for (long block = firstBlock; content.hasRemaining(); block++) {
      int length = Math.min(BLOCK_CONTENT_BYTES, content.remaining());
      int start = content.position();
      output.put(content.slice(start, length));
      output.putInt(computeChecksum(block, content, start, length));
      content.position(start + length);
    }
  }

  /**
   * Reads and verifies the content in [{@code offset}, {@code offset + length}), and returns it in
   * {@code buffer}, which needs the capacity {@link #getReadBufferBytes}.
   */
  ByteBuffer readContent(
      FileSystem.File file, String path, long offset, int length, ByteBuffer buffer)
      throws IOException {
    long firstBlock = offset / BLOCK_CONTENT_BYTES;
    long endBlock = Math.ceilDiv(offset + length, BLOCK_CONTENT_BYTES);
    long fileOffset = HEADER_BYTES + firstBlock * BLOCK_BYTES;
    long endOffset = Math.min(HEADER_BYTES + endBlock * BLOCK_BYTES, getSizeBytes());
    file.read(buffer.clear().limit((int) (endOffset - fileOffset)), fileOffset);
    for (int index = 0; index < endBlock - firstBlock; index++) {
      int start = index * BLOCK_BYTES;
      int end = Math.min(start + BLOCK_BYTES, buffer.limit()) - Integer.BYTES;
      if (buffer.position() < end + Integer.BYTES
          || buffer.getInt(end)
              != computeChecksum(firstBlock + index, buffer, start, end - start)) {
        throw new CorruptionException(path + " is corrupt at offset " + (fileOffset + start));
      }
      buffer.put(index * BLOCK_CONTENT_BYTES, buffer, start, end - start);
    }
    int start = (int) (offset % BLOCK_CONTENT_BYTES);
    return buffer.position(start).limit(start + length);
  }

  /** Returns the buffer size for reads of up to {@code length} bytes of content. */
  static int getReadBufferBytes(long length) {
    return (int) (Math.min(length, BUFFER_BYTES) / BLOCK_CONTENT_BYTES + 2) * BLOCK_BYTES;
  }

  /** Verifies the header, the size, and the content in [{@code from}, {@code to}). */
  void verifyContent(FileSystem fileSystem, long from, long to) throws IOException {
    String path = fileSystem.getPath(getName());
    try (FileSystem.File file = fileSystem.openFile(getName())) {
      if (!equals(readHeader(file, path, number))) {
        throw new CorruptionException(path + " is corrupt at offset 0, or has the wrong size");
      }
      ByteBuffer buffer = ByteBuffer.allocate(getReadBufferBytes(to - from));
      for (long offset = from; offset < to; offset += BUFFER_BYTES) {
        readContent(file, path, offset, (int) Math.min(BUFFER_BYTES, to - offset), buffer);
      }
    } catch (NoSuchFileException _) {
      throw new CorruptionException(path + " is missing");
    }
  }

  /** Returns whether {@code bytes} are block number {@code block}, with its checksum. */
  boolean isValidBlock(long block, ByteBuffer bytes) {
    int length = bytes.limit() - Integer.BYTES;
    return length > 0 && bytes.getInt(length) == computeChecksum(block, bytes, 0, length);
  }

  private int computeChecksum(long block, ByteBuffer bytes, int start, int length) {
    return Records.computeChecksum(bytes, start, length)
        ^ Long.hashCode((salt + block) * 0x9E3779B97F4A7C15L);
  }

  /** Writes a new file. It starts with a small buffer: simulated snapshots are tiny and many. */
  static final class Output extends OutputStream {
    private final TemporaryFile file;
    private final SnapshotDataFile emptyFile;
    private ByteBuffer content = ByteBuffer.allocate(BLOCK_CONTENT_BYTES);
    private ByteBuffer encoded = ByteBuffer.allocate(BLOCK_BYTES);
    private long writtenBytes;

    Output(TemporaryFile file, long number, LogPosition position, long salt) throws IOException {
      this.file = file;
      emptyFile = new SnapshotDataFile(number, position, salt, 0);
      file.appendBytes(emptyFile.encodeHeader());
    }

    long getContentBytes() {
      return writtenBytes + content.position();
    }

    @Override
    public void write(int value) throws IOException {
      if (!content.hasRemaining()) {
        writeFullBuffer();
      }
      content.put((byte) value);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
      while (length > content.remaining()) {
        int byteCount = content.remaining();
        content.put(bytes, offset, byteCount);
        offset += byteCount;
        length -= byteCount;
        writeFullBuffer();
      }
      content.put(bytes, offset, length);
    }

    /** Makes the file durable under its name. */
    SnapshotDataFile publishFile() throws IOException {
      writeBuffer();
      file.publishAs(emptyFile.getName());
      return new SnapshotDataFile(
          emptyFile.number(), emptyFile.position(), emptyFile.salt(), writtenBytes);
    }

    private void writeFullBuffer() throws IOException {
      writeBuffer();
      if (content.capacity() < BUFFER_BYTES) {
        content = ByteBuffer.allocate(2 * content.capacity());
        encoded = ByteBuffer.allocate(2 * encoded.capacity());
      }
    }

    private void writeBuffer() throws IOException {
      emptyFile.encodeBlocks(content.flip(), writtenBytes / BLOCK_CONTENT_BYTES, encoded.clear());
      file.appendBytes(encoded.flip());
      writtenBytes += content.limit();
      content.clear();
    }
  }
}
