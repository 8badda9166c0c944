package io.sunlog.node.storage;

import io.sunlog.core.model.log.FeedRecord;
import io.sunlog.node.storage.CompressedFeedFile.EncodedBlock;
import io.sunlog.statemachine.FeedKeySource;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes the compressed and indexed copy of a finished feed segment. Any thread may use it. */
final class FeedCompressor {
  private static final Logger LOGGER = LoggerFactory.getLogger(FeedCompressor.class);

  /** A read by key decompresses one block for each entry of a rare key. */
  private static final int TARGET_BLOCK_BYTES = 32 << 10;

  /** The headers and tables would outweigh the gain in a smaller segment. */
  private static final int MIN_CONTENT_BYTES = 2 << 10;

  private final FileSystem fileSystem;
  private volatile @Nullable FeedKeySource keySource;
  private volatile boolean libraryMissing;

  FeedCompressor(FileSystem fileSystem) {
    this.fileSystem = fileSystem;
  }

  /** Without a {@code keySource}, files get no key index. */
  void setKeySource(FeedKeySource keySource) {
    this.keySource = keySource;
  }

  /**
   * Returns an unpublished copy of the file {@code name}, which has the records of {@code segment}.
   * Returns null if the file should stay as it is, or has a corrupt record.
   *
   * @param blockListener runs after each block
   */
  @Nullable TemporaryFile compressFile(String name, FeedSegment segment, Runnable blockListener)
      throws IOException {
    long contentBytes = segment.sizeBytes;
    if (contentBytes < MIN_CONTENT_BYTES
        || contentBytes > CompressedFeedFile.MAX_CONTENT_BYTES
        || !loadLibrary()) {
      return null;
    }
    try (FeedFile file = new FeedFile(fileSystem, name)) {
      CompressedFeedFile current = file.getCompressed();
      if (current != null
          && (current.hasKeyIndex() || keySource == null)
          && current.isMetadataIntact()) {
        return null;
      }
      return writeCopy(file, name, segment.header, (int) contentBytes, blockListener);
    }
  }

  private @Nullable TemporaryFile writeCopy(
      FeedFile file,
      String name,
      FeedSegment.Header header,
      int contentBytes,
      Runnable blockListener)
      throws IOException {
    // The stored bytes keep the header's format version.
    ByteBuffer prefix = Records.readRange(file, 0, CompressedFeedFile.PREFIX_BYTES);
    FileKind.Header storedHeader = FileKind.FEED.parseHeader(prefix.duplicate());
    if (storedHeader == null) {
      return null;
    }
    FeedKeySource keys = keySource;
    FeedKeyIndex keyIndex = new FeedKeyIndex(contentBytes);
    FeedDictionary dictionary = new FeedDictionary(contentBytes);
    List<EncodedBlock> blocks = new ArrayList<>();
    List<EncodedBlock> buckets = new ArrayList<>();
    FeedSegment.Cursor cursor =
        new FeedSegment(header, contentBytes).openCursor(file, header.firstIndex());
    ByteBuffer records = ByteBuffer.allocate(Math.min(contentBytes, 2 * TARGET_BLOCK_BYTES));
    try (FeedBlockCodec codec = new FeedBlockCodec(dictionary, contentBytes)) {
      while (cursor.getOffset() < contentBytes) {
        long firstIndex = cursor.getNextIndex();
        int startOffset = (int) cursor.getOffset();
        records.clear();
        while (records.position() < TARGET_BLOCK_BYTES && cursor.getOffset() < contentBytes) {
          ByteBuffer stored = cursor.peekRecord();
          FeedRecord record = cursor.readRecord();
          if (stored == null || record == null) {
            return null;
          }
          if (stored.remaining() > records.remaining()) {
            records =
                ByteBuffer.allocate(records.position() + stored.remaining()).put(records.flip());
          }
          records.put(stored);
          if (keys != null) {
            FeedKeyScanner.visitKeys(
                record.entry(),
                keys,
                (key, index) -> keyIndex.addKey(key, index - header.firstIndex()));
          }
        }
        byte[] encoded = codec.encodeRecords(records.array(), records.position());
        blocks.add(new EncodedBlock(firstIndex, startOffset, records.position(), encoded));
        blockListener.run();
      }
      for (ByteCursor bucket : keys == null ? new ByteCursor[0] : keyIndex.getBuckets()) {
        byte[] encoded = codec.encodeBytes(bucket.array, bucket.position);
        buckets.add(new EncodedBlock(0, 0, bucket.position, encoded));
      }
    }
    TemporaryFile copy = new TemporaryFile(fileSystem, name + "-compressed");
    try {
      CompressedFeedFile.writeFile(copy, prefix, blocks, buckets, dictionary);
      return copy;
    } catch (IOException e) {
      copy.close();
      throw e;
    }
  }

  private boolean loadLibrary() {
    if (!libraryMissing) {
      try {
        ZstdLibrary.loadLibrary();
      } catch (IOException e) {
        libraryMissing = true;
        LOGGER.warn("The change feed stays uncompressed: {}", e.getMessage());
      }
    }
    return !libraryMissing;
  }
}
