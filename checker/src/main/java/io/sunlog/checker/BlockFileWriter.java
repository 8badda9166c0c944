package io.sunlog.checker;

import com.github.luben.zstd.ZstdCompressCtx;
import com.google.protobuf.CodedOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** Encodes records into the compressed blocks of one new file. Not thread-safe. */
final class BlockFileWriter<T> implements Closeable {
  private static final int TARGET_BLOCK_BYTES = 256 << 10;

  private final FileChannel channel;
  private final RecordCodec<T> codec;
  private final ZstdCompressCtx compressor = new ZstdCompressCtx().setLevel(1).setChecksum(true);
  private final OpenBlock regularBlock = new OpenBlock();
  private final OpenBlock outlierBlock = new OpenBlock();

  BlockFileWriter(Path file, RecordCodec<T> codec) throws IOException {
    this.codec = codec;
    channel = FileChannel.open(file, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE);
    ByteBuffer header = ByteBuffer.allocate(BlockHeader.FILE_HEADER_BYTES);
    writeFully(header.put(BlockHeader.MAGIC).putInt(BlockHeader.VERSION).flip());
  }

  void append(T record) throws IOException {
    (codec.isOutlier(record) ? outlierBlock : regularBlock).append(record);
  }

  /** Writes the remaining records and the end marker. Without it the file reads as truncated. */
  void finish() throws IOException {
    regularBlock.flush();
    outlierBlock.flush();
    writeFully(BlockHeader.END.encode());
  }

  @Override
  public void close() throws IOException {
    compressor.close();
    channel.close();
  }

  private void writeFully(ByteBuffer buffer) throws IOException {
    while (buffer.hasRemaining()) {
      channel.write(buffer);
    }
  }

  private final class OpenBlock {
    private final ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    private CodedOutputStream output = CodedOutputStream.newInstance(bytes);
    private int recordCount;
    private long minKey = Long.MAX_VALUE;
    private long maxKey = Long.MIN_VALUE;

    void append(T record) throws IOException {
      codec.encode(record, output);
      long key = codec.getKey(record);
      minKey = Math.min(minKey, key);
      maxKey = Math.max(maxKey, key);
      recordCount++;
      if (output.getTotalBytesWritten() >= TARGET_BLOCK_BYTES) {
        flush();
      }
    }

    void flush() throws IOException {
      if (recordCount == 0) {
        return;
      }
      output.flush();
      if (bytes.size() > BlockHeader.MAX_BLOCK_BYTES) {
        throw new IOException(
            "a block of " + bytes.size() + " bytes exceeds " + BlockHeader.MAX_BLOCK_BYTES);
      }
      byte[] frame = compressor.compress(bytes.toByteArray());
      writeFully(new BlockHeader(recordCount, bytes.size(), frame.length, minKey, maxKey).encode());
      writeFully(ByteBuffer.wrap(frame));
      bytes.reset();
      output = CodedOutputStream.newInstance(bytes);
      recordCount = 0;
      minKey = Long.MAX_VALUE;
      maxKey = Long.MIN_VALUE;
    }
  }
}
