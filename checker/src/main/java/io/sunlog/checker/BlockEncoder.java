package io.sunlog.checker;

import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Encodes records into uncompressed blocks. Not thread-safe. */
final class BlockEncoder<T> {
  private static final int TARGET_BLOCK_BYTES = 128 << 10;
  private static final byte[] NO_BYTES = new byte[0];

  /** Encoded records in the first {@code byteCount} bytes, with the range of their keys. */
  record Block(byte[] bytes, int byteCount, int recordCount, long minKey, long maxKey) {}

  private final RecordCodec<T> codec;
  private final Consumer<Block> blockSink;
  private byte[] bytes = NO_BYTES;
  private CodedOutputStream output = CodedOutputStream.newInstance(bytes);
  private @Nullable T previousRecord;
  private int recordCount;
  private long minKey = Long.MAX_VALUE;
  private long maxKey = Long.MIN_VALUE;

  BlockEncoder(RecordCodec<T> codec, Consumer<Block> blockSink) {
    this.codec = codec;
    this.blockSink = blockSink;
  }

  void appendRecord(T record) {
    if (codec.computeSize(record, previousRecord) > output.spaceLeft()) {
      flushBlock();
      startBlock(new byte[Math.max(codec.computeSize(record, null), TARGET_BLOCK_BYTES)]);
    }
    try {
      codec.encode(record, previousRecord, output);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot encode a record in memory", e);
    }
    long key = codec.getKey(record);
    minKey = Math.min(minKey, key);
    maxKey = Math.max(maxKey, key);
    recordCount++;
    previousRecord = record;
  }

  void flushBlock() {
    if (recordCount == 0) {
      return;
    }
    Block block = new Block(bytes, output.getTotalBytesWritten(), recordCount, minKey, maxKey);
    startBlock(NO_BYTES);
    blockSink.accept(block);
  }

  private void startBlock(byte[] buffer) {
    bytes = buffer;
    output = CodedOutputStream.newInstance(buffer);
    recordCount = 0;
    previousRecord = null;
    minKey = Long.MAX_VALUE;
    maxKey = Long.MIN_VALUE;
  }
}
