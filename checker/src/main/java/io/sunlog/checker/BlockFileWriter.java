package io.sunlog.checker;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** Compresses blocks into one new file. Not thread-safe. */
final class BlockFileWriter implements Closeable {
  private final FileChannel channel;
  private final ZstdCompressCtx compressor = new ZstdCompressCtx().setLevel(1).setChecksum(true);
  private byte[] frame = new byte[0];

  BlockFileWriter(Path file) throws IOException {
    channel = FileChannel.open(file, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE);
    ByteBuffer header = ByteBuffer.allocate(BlockHeader.FILE_HEADER_BYTES);
    writeFully(header.put(BlockHeader.MAGIC).putInt(BlockHeader.VERSION).flip());
  }

  void writeBlock(BlockEncoder.Block block) throws IOException {
    int sizeBytes = block.byteCount();
    if (sizeBytes > BlockHeader.MAX_BLOCK_BYTES) {
      throw new IOException(
          "a block of " + sizeBytes + " bytes exceeds " + BlockHeader.MAX_BLOCK_BYTES);
    }
    int maxFrameBytes = (int) Zstd.compressBound(sizeBytes);
    if (frame.length < maxFrameBytes) {
      frame = new byte[maxFrameBytes];
    }
    int frameBytes =
        compressor.compressByteArray(frame, 0, frame.length, block.bytes(), 0, sizeBytes);
    writeFully(
        new BlockHeader(block.recordCount(), sizeBytes, frameBytes, block.minKey(), block.maxKey())
            .encode());
    writeFully(ByteBuffer.wrap(frame, 0, frameBytes));
  }

  /** Writes the end marker. Without it the file reads as truncated. */
  void finish() throws IOException {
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
}
