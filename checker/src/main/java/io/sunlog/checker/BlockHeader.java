package io.sunlog.checker;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.zip.CRC32C;

/**
 * The header of one compressed block of a history file.
 *
 * <p>A file is {@link #MAGIC}, a 32-bit {@link #VERSION}, the blocks, and {@link #END}. A block is
 * a header followed by one checksummed zstd frame.
 *
 * @param minKey the smallest invocation time or log index in the block
 * @param maxKey the largest invocation time or log index in the block
 */
record BlockHeader(
    int recordCount, int decompressedBytes, int compressedBytes, long minKey, long maxKey) {
  static final byte[] MAGIC = "sunlog-history\r\n".getBytes(StandardCharsets.US_ASCII);
  static final int VERSION = 2;
  static final int FILE_HEADER_BYTES = MAGIC.length + Integer.BYTES;
  static final int BYTES = 32;
  static final int MAX_BLOCK_BYTES = 64 << 20;
  static final BlockHeader END = new BlockHeader(0, 0, 0, 0, 0);

  ByteBuffer encode() {
    ByteBuffer buffer = ByteBuffer.allocate(BYTES);
    buffer.putInt(recordCount).putInt(decompressedBytes).putInt(compressedBytes);
    buffer.putLong(minKey).putLong(maxKey);
    return buffer.putInt(computeChecksum(buffer)).flip();
  }

  static BlockHeader decode(ByteBuffer buffer, Path file, long offset)
      throws HistoryFormatException {
    BlockHeader header =
        new BlockHeader(
            buffer.getInt(), buffer.getInt(), buffer.getInt(), buffer.getLong(), buffer.getLong());
    if (buffer.getInt() != computeChecksum(buffer) || !header.hasValidSizes()) {
      throw new HistoryFormatException(
          file, "is damaged: the block header at offset " + offset + " is invalid");
    }
    return header;
  }

  private boolean hasValidSizes() {
    return recordCount >= 0
        && recordCount <= decompressedBytes
        && decompressedBytes <= MAX_BLOCK_BYTES
        && compressedBytes >= 0
        && compressedBytes <= 2 * MAX_BLOCK_BYTES;
  }

  private static int computeChecksum(ByteBuffer buffer) {
    CRC32C checksum = new CRC32C();
    checksum.update(buffer.slice(0, BYTES - Integer.BYTES));
    return (int) checksum.getValue();
  }
}
