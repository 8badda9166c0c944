package io.sunlog.checker;

import com.google.protobuf.CodedOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.function.Consumer;

/** Encodes records into uncompressed blocks. Not thread-safe. */
final class BlockEncoder<T> {
  private static final int TARGET_BLOCK_BYTES = 128 << 10;

  /** Encoded records, with the range of their keys. */
  record Block(byte[] bytes, int recordCount, long minKey, long maxKey) {}

  private final RecordCodec<T> codec;
  private final Consumer<Block> blockSink;
  private final ByteArrayOutputStream bytes = new ByteArrayOutputStream();
  private CodedOutputStream output = CodedOutputStream.newInstance(bytes);
  private int recordCount;
  private long minKey = Long.MAX_VALUE;
  private long maxKey = Long.MIN_VALUE;

  BlockEncoder(RecordCodec<T> codec, Consumer<Block> blockSink) {
    this.codec = codec;
    this.blockSink = blockSink;
  }

  void appendRecord(T record) {
    try {
      codec.encode(record, output);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot encode a record in memory", e);
    }
    long key = codec.getKey(record);
    minKey = Math.min(minKey, key);
    maxKey = Math.max(maxKey, key);
    recordCount++;
    if (output.getTotalBytesWritten() >= TARGET_BLOCK_BYTES) {
      flushBlock();
    }
  }

  void flushBlock() {
    if (recordCount == 0) {
      return;
    }
    try {
      output.flush();
    } catch (IOException e) {
      throw new UncheckedIOException("cannot encode a block in memory", e);
    }
    Block block = new Block(bytes.toByteArray(), recordCount, minKey, maxKey);
    bytes.reset();
    output = CodedOutputStream.newInstance(bytes);
    recordCount = 0;
    minKey = Long.MAX_VALUE;
    maxKey = Long.MIN_VALUE;
    blockSink.accept(block);
  }
}
