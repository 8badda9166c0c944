package io.sunlog.node.storage;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Reads a compressed feed segment as the bytes of the file that it has replaced, its content. A
 * corrupt block reads as zeros. The file has a header, a table, the blocks of records, the key
 * index's buckets, and second copies of the table and the header. It is confined to one thread.
 *
 * <p>Each of these parts is a record:
 *
 * <ul>
 *   <li>The header has version 3. Its fields are the sizes of the content, the table, and all
 *       blocks and buckets, and the numbers of blocks and of buckets (4 bytes each); then the
 *       content's first 64 bytes, and the byte 0xFF.
 *   <li>The table has a row for each block and bucket: its first index (8 bytes), and its offset
 *       and size in the content and in the file after the table (4 bytes each). A dictionary of up
 *       to 65,535 client ids and scopes (8 bytes each) follows.
 *   <li>A block is about 32 KiB of whole feed records, as {@link FeedBlockCodec} encodes them.
 *   <li>A bucket of the {@link FeedKeyIndex} is encoded like a block of one column.
 * </ul>
 */
final class CompressedFeedFile {
  static final int FORMAT_VERSION = 3;

  /** Only a very large record makes a larger segment, which stays uncompressed. */
  static final int MAX_CONTENT_BYTES = 32 << 20;

  /** The header repeats this much of the content, so a start decompresses nothing. */
  static final int PREFIX_BYTES = FeedSegment.Header.MAX_BYTES;

  /** No UTF-8 text has this byte, so a result that ends a file cannot imitate the header's copy. */
  private static final byte END_MARKER = (byte) 0xFF;

  private static final int FIELD_BYTES = 5 * Integer.BYTES + PREFIX_BYTES + 1;
  private static final int HEADER_BYTES = FileKind.HEADER_BYTES + FIELD_BYTES;
  private static final int TABLE_ROW_BYTES = Long.BYTES + 4 * Integer.BYTES;

  /** A compressed block, and where its content is. A bucket has no index and no offset. */
  record EncodedBlock(long firstIndex, int contentOffset, int contentBytes, byte[] encoded) {}

  /** A row of the table. {@code dataOffset} counts from the end of the table's first copy. */
  record Block(
      long firstIndex, int contentOffset, int contentBytes, int dataOffset, int dataBytes) {
    long getEndOffset() {
      return (long) contentOffset + contentBytes;
    }
  }

  private record Table(List<Block> blocks, List<Block> buckets, FeedDictionary dictionary) {}

  private final FileSystem.File file;
  private final int contentBytes;
  private final int tableBytes;
  private final int dataBytes;
  private final int blockCount;
  private final int bucketCount;
  private final byte[] prefix;
  private @Nullable Table table;
  private @Nullable Block cachedBlock;
  private byte[] cachedContent = {};

  private CompressedFeedFile(FileSystem.File file, ByteBuffer fields) {
    this.file = file;
    contentBytes = fields.getInt();
    tableBytes = fields.getInt();
    dataBytes = fields.getInt();
    blockCount = fields.getInt();
    bucketCount = fields.getInt();
    prefix = Records.readBytes(fields, PREFIX_BYTES);
  }

  /** Returns null unless {@code file} is compressed, and has an intact copy of its header. */
  static @Nullable CompressedFeedFile openIfCompressed(FileSystem.File file) throws IOException {
    FileKind.Header header = readHeader(file, 0);
    if (header == null && file.getSize() > HEADER_BYTES) {
      header = readHeader(file, file.getSize() - HEADER_BYTES);
    }
    if (header == null
        || header.version() != FORMAT_VERSION
        || header.fields().remaining() != FIELD_BYTES
        || header.fields().get(header.fields().limit() - 1) != END_MARKER) {
      return null;
    }
    CompressedFeedFile compressed = new CompressedFeedFile(file, header.fields());
    return compressed.hasValidSizes() ? compressed : null;
  }

  static void writeFile(
      TemporaryFile output,
      ByteBuffer prefix,
      List<EncodedBlock> blocks,
      List<EncodedBlock> buckets,
      FeedDictionary dictionary)
      throws IOException {
    List<EncodedBlock> rows = new ArrayList<>(blocks);
    rows.addAll(buckets);
    ByteBuffer table =
        ByteBuffer.allocate(
            Records.HEADER_BYTES + rows.size() * TABLE_ROW_BYTES + dictionary.getSizeBytes());
    int start = Records.beginRecord(table);
    int dataBytes = 0;
    for (EncodedBlock row : rows) {
      table.putLong(row.firstIndex()).putInt(row.contentOffset()).putInt(row.contentBytes());
      table.putInt(dataBytes).putInt(row.encoded().length);
      dataBytes += row.encoded().length;
    }
    dictionary.writeValues(table);
    Records.endRecord(table, start);
    ByteBuffer fields = ByteBuffer.allocate(FIELD_BYTES);
    fields.putInt(blocks.getLast().contentOffset() + blocks.getLast().contentBytes());
    fields.putInt(table.capacity()).putInt(dataBytes).putInt(blocks.size()).putInt(buckets.size());
    fields.put(prefix).put(END_MARKER);
    ByteBuffer header = FileKind.FEED.encodeVersionedHeader(FORMAT_VERSION, fields.array());

    output.appendBytes(header);
    output.appendBytes(table.flip());
    for (EncodedBlock row : rows) {
      output.appendBytes(ByteBuffer.wrap(row.encoded()));
    }
    output.appendBytes(table.rewind());
    output.appendBytes(header.rewind());
  }

  int getContentBytes() {
    return contentBytes;
  }

  long getFileBytes() {
    return 2L * HEADER_BYTES + 2L * tableBytes + dataBytes;
  }

  boolean hasKeyIndex() {
    return bucketCount > 0;
  }

  /** Returns whether both headers, both tables and the key index are intact. */
  boolean isMetadataIntact() throws IOException {
    if (readHeader(file, 0) == null
        || readHeader(file, getFileBytes() - HEADER_BYTES) == null
        || readTable(HEADER_BYTES) == null
        || readTable(getDataOffset() + dataBytes) == null) {
      return false;
    }
    for (Block bucket : getTable().buckets()) {
      if (decodeBlock(bucket) == null) {
        return false;
      }
    }
    return true;
  }

  /** As {@link FileSystem.File#read}, for the content. */
  void readContent(ByteBuffer target, long position) throws IOException {
    int endOffset = Math.clamp(position + target.remaining(), 0, contentBytes);
    for (int offset = Math.clamp(position, 0, endOffset); offset < endOffset; ) {
      byte[] source = prefix;
      int sourceOffset = 0;
      if (offset >= PREFIX_BYTES) {
        Block block = findBlock(Block::contentOffset, offset);
        sourceOffset = block == null ? offset : block.contentOffset();
        source = block == null ? new byte[endOffset - offset] : readBlock(block);
      }
      int length = Math.min(endOffset, sourceOffset + source.length) - offset;
      target.put(source, offset - sourceOffset, length);
      offset += length;
    }
  }

  /** Returns the last block that starts at or before the log index {@code index}, or null. */
  @Nullable Block findBlock(long index) throws IOException {
    return findBlock(Block::firstIndex, index);
  }

  /** As {@link FeedKeyIndex#findGroups}. Returns null if the index is missing or corrupt. */
  @Nullable BitSet findGroups(String key, int groupCount) throws IOException {
    List<Block> buckets = getTable().buckets();
    byte[] bucket =
        buckets.isEmpty()
            ? null
            : decodeBlock(buckets.get(FeedKeyIndex.selectBucket(key, buckets.size())));
    try {
      return bucket == null ? null : FeedKeyIndex.findGroups(key, bucket, groupCount);
    } catch (IndexOutOfBoundsException _) {
      return null;
    }
  }

  private @Nullable Block findBlock(ToLongFunction<Block> getStart, long value) throws IOException {
    List<Block> blocks = getTable().blocks();
    int low = -1;
    for (int high = blocks.size(); high - low > 1; ) {
      int middle = (low + high) / 2;
      if (getStart.applyAsLong(blocks.get(middle)) <= value) {
        low = middle;
      } else {
        high = middle;
      }
    }
    return low < 0 ? null : blocks.get(low);
  }

  private byte[] readBlock(Block block) throws IOException {
    if (!block.equals(cachedBlock)) {
      byte[] content = decodeBlock(block);
      cachedContent = content == null ? new byte[block.contentBytes()] : content;
      cachedBlock = block;
    }
    return cachedContent;
  }

  private byte @Nullable [] decodeBlock(Block block) throws IOException {
    return FeedBlockCodec.decodeBlock(
        Records.readRange(file, getDataOffset() + block.dataOffset(), block.dataBytes()),
        block.contentBytes(),
        getTable().dictionary());
  }

  /** Returns an intact copy of the table, or else an empty table. */
  private Table getTable() throws IOException {
    if (table == null) {
      table = readTable(HEADER_BYTES);
    }
    if (table == null) {
      table = readTable(getDataOffset() + dataBytes);
    }
    if (table == null) {
      table = new Table(List.of(), List.of(), new FeedDictionary(0));
    }
    return table;
  }

  private @Nullable Table readTable(long offset) throws IOException {
    ByteBuffer body = Records.readRecord(Records.readRange(file, offset, tableBytes));
    if (body == null || body.remaining() < ((long) blockCount + bucketCount) * TABLE_ROW_BYTES) {
      return null;
    }
    List<Block> rows = new ArrayList<>();
    for (int row = 0; row < blockCount + bucketCount; row++) {
      rows.add(
          new Block(body.getLong(), body.getInt(), body.getInt(), body.getInt(), body.getInt()));
    }
    List<Block> blocks = rows.subList(0, blockCount);
    return rows.stream().allMatch(this::hasValidSizes) && coversContent(blocks)
        ? new Table(blocks, rows.subList(blockCount, rows.size()), new FeedDictionary(body))
        : null;
  }

  private boolean coversContent(List<Block> blocks) {
    long endOffset = Math.clamp(blocks.getFirst().contentOffset(), 0, PREFIX_BYTES);
    for (Block block : blocks) {
      if (block.contentOffset() != endOffset) {
        return false;
      }
      endOffset = block.getEndOffset();
    }
    return endOffset == contentBytes;
  }

  private boolean hasValidSizes() {
    return contentBytes >= PREFIX_BYTES
        && isValidSize(contentBytes)
        && isValidSize(tableBytes)
        && dataBytes >= 0
        && blockCount > 0
        && bucketCount >= 0;
  }

  private boolean hasValidSizes(Block block) {
    return isValidSize(block.contentBytes())
        && block.dataOffset() >= 0
        && isValidSize(block.dataBytes() >> 1);
  }

  private static boolean isValidSize(int sizeBytes) {
    return sizeBytes >= 0 && sizeBytes <= MAX_CONTENT_BYTES;
  }

  private long getDataOffset() {
    return (long) HEADER_BYTES + tableBytes;
  }

  private static FileKind.@Nullable Header readHeader(FileSystem.File file, long offset)
      throws IOException {
    return FileKind.FEED.parseHeader(Records.readRange(file, offset, HEADER_BYTES));
  }
}
