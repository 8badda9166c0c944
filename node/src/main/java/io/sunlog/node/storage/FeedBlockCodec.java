package io.sunlog.node.storage;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Compresses the blocks of one feed file with Zstandard. A block is a record whose body has the
 * content's checksum, the number of columns, and each column's size, compressed size and frame. A
 * single column is the content itself.
 */
final class FeedBlockCodec implements AutoCloseable {
  /** Level 3 saves another 1% for 10 to 20% more time (journal/feed-compression.md). */
  private static final int LEVEL = 1;

  /** A larger block is mostly one large command or result, and gains nothing from columns. */
  private static final int MAX_SPLIT_BYTES = 192 << 10;

  private static final int COLUMN_HEADER_BYTES = 2 * Integer.BYTES;

  private final ZstdCompressCtx compressor = new ZstdCompressCtx().setLevel(LEVEL);
  private final FeedDictionary dictionary;
  private final ByteCursor[] columns;
  private final byte[] joinedContent;
  private byte[] output = {};

  FeedBlockCodec(FeedDictionary dictionary, int maxContentBytes) {
    this.dictionary = dictionary;
    joinedContent = new byte[Math.min(maxContentBytes, MAX_SPLIT_BYTES)];
    columns =
        Stream.generate(() -> new ByteCursor(new byte[joinedContent.length], 0))
            .limit(FeedColumns.COLUMN_COUNT)
            .toArray(ByteCursor[]::new);
  }

  /**
   * Returns the block for the feed records in the first {@code length} bytes of {@code records}.
   */
  byte[] encodeRecords(byte[] records, int length) {
    return length <= joinedContent.length && splitRecords(records, length)
        ? encodeColumns(records, length, columns)
        : encodeBytes(records, length);
  }

  /** Returns the block for the first {@code length} bytes of {@code content}. */
  byte[] encodeBytes(byte[] content, int length) {
    return encodeColumns(content, length, new ByteCursor(content, length));
  }

  /** Returns whether the columns join to the same bytes, which those of version 1 do not. */
  private boolean splitRecords(byte[] records, int length) {
    ByteCursor[] readers = new ByteCursor[columns.length];
    for (int column = 0; column < columns.length; column++) {
      columns[column].position = 0;
      readers[column] = new ByteCursor(columns[column].array, 0);
    }
    try {
      FeedColumns.splitRecords(records, length, columns, dictionary);
      FeedColumns.joinColumns(joinedContent, length, readers, dictionary);
    } catch (IndexOutOfBoundsException | IllegalArgumentException _) {
      return false;
    }
    return Arrays.equals(records, 0, length, joinedContent, 0, length)
        && Arrays.stream(columns).mapToLong(column -> column.position).sum() <= length;
  }

  private byte[] encodeColumns(byte[] content, int length, ByteCursor... sources) {
    long maxBytes = Records.HEADER_BYTES + Integer.BYTES + 1;
    for (ByteCursor source : sources) {
      maxBytes += COLUMN_HEADER_BYTES + Zstd.compressBound(source.position);
    }
    if (maxBytes > output.length) {
      output = new byte[Math.toIntExact(maxBytes)];
    }
    ByteBuffer block = ByteBuffer.wrap(output);
    int start = Records.beginRecord(block);
    block.putInt(Records.computeChecksum(ByteBuffer.wrap(content), 0, length));
    block.put((byte) sources.length);
    for (ByteCursor source : sources) {
      int offset = block.position() + COLUMN_HEADER_BYTES;
      int frameBytes =
          compressor.compressByteArray(
              output, offset, block.limit() - offset, source.array, 0, source.position);
      block.putInt(source.position).putInt(frameBytes).position(offset + frameBytes);
    }
    Records.endRecord(block, start);
    return Arrays.copyOf(output, block.position());
  }

  /** Returns the {@code length} bytes of content in {@code block}, or null if it is corrupt. */
  static byte @Nullable [] decodeBlock(ByteBuffer block, int length, FeedDictionary dictionary)
      throws IOException {
    ZstdLibrary.loadLibrary();
    ByteBuffer body = Records.readRecord(block);
    if (body == null || body.remaining() <= Integer.BYTES) {
      return null;
    }
    int checksum = body.getInt();
    byte[] content = new byte[length];
    try {
      if (body.get() == 1) {
        decompressColumns(body, 1, content);
      } else {
        ByteCursor[] columns = decompressColumns(body, FeedColumns.COLUMN_COUNT, new byte[length]);
        FeedColumns.joinColumns(content, length, columns, dictionary);
      }
    } catch (ZstdException | IndexOutOfBoundsException | IllegalArgumentException _) {
      return null;
    }
    return Records.computeChecksum(ByteBuffer.wrap(content), 0, length) == checksum
        ? content
        : null;
  }

  private static ByteCursor[] decompressColumns(ByteBuffer body, int columnCount, byte[] target) {
    ByteCursor[] columns = new ByteCursor[columnCount];
    int targetOffset = 0;
    try (ZstdDecompressCtx decompressor = new ZstdDecompressCtx()) {
      for (int column = 0; column < columnCount; column++) {
        int columnBytes = body.getInt(body.position());
        int frameBytes = body.getInt(body.position() + Integer.BYTES);
        ByteBuffer frame = body.slice(body.position() + COLUMN_HEADER_BYTES, frameBytes);
        body.position(body.position() + COLUMN_HEADER_BYTES + frameBytes);
        columns[column] = new ByteCursor(target, targetOffset);
        targetOffset +=
            decompressor.decompressByteArray(
                target, targetOffset, columnBytes, frame.array(), frame.arrayOffset(), frameBytes);
      }
    }
    return columns;
  }

  @Override
  public void close() {
    compressor.close();
  }
}
