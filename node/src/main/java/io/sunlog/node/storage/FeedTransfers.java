package io.sunlog.node.storage;

import static io.sunlog.core.model.support.Invariants.checkInvariant;
import static java.util.Objects.requireNonNull;

import io.sunlog.core.model.disk.DiskEvent;
import io.sunlog.core.model.disk.DiskRequest;
import io.sunlog.core.model.log.AppliedEntry;
import io.sunlog.core.model.log.FeedExtent;
import io.sunlog.core.model.log.FeedPageCodec;
import io.sunlog.core.model.log.FeedRecord;
import io.sunlog.core.model.log.IndexSet;
import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.message.TransferObject;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Executes {@link DiskRequest.Queue#HISTORY}: reads the feed for peers, and imports theirs. */
final class FeedTransfers implements Closeable {
  private static final String INCOMING_NAME = FileKind.FEED.getName() + "incoming";

  /** The start offset of a {@link Slice}. No record of a file starts there. */
  private static final long SLICE_OFFSET = 0;

  /**
   * A part of one record, encoded as a record for each index. A gap can start or end inside a
   * record, because e15b2a44 did not divide large ones.
   */
  private record Slice(FeedExtent extent, ByteBuffer content) {}

  private final FileSystem fileSystem;
  private final Feed feed;
  private final DetachedFeed detached;
  private @Nullable TemporaryFile incoming;
  private @Nullable Slice cachedSlice;

  FeedTransfers(FileSystem fileSystem, Feed feed, DetachedFeed detached) {
    this.fileSystem = fileSystem;
    this.feed = feed;
    this.detached = detached;
  }

  DiskEvent executeRequest(DiskRequest.HistoryRequest request) throws IOException {
    return switch (request) {
      case DiskRequest.WriteFeedChunk chunk -> {
        writeChunk(chunk);
        yield new DiskEvent.FeedChunkWritten(chunk.data().length);
      }
      case DiskRequest.ImportFeedExtent(FeedExtent extent) ->
          new DiskEvent.FeedExtentImported(extent, importExtent(extent));

      case DiskRequest.AttachFeed attach -> {
        detached.attachSegment(attach, feed);
        yield new DiskEvent.FeedAttached(detached.getUntriedIndexes());
      }
      case DiskRequest.SaveAbsentIndexes(IndexSet indexes) -> {
        AbsentIndexFile.writeIndexes(fileSystem, indexes);
        feed.setAbsentIndexes(indexes);
        yield new DiskEvent.AbsentIndexesSaved();
      }
    };
  }

  @Override
  public void close() throws IOException {
    if (incoming != null) {
      incoming.close();
      incoming = null;
    }
  }

  /** Returns null if the fetched records are not stored. */
  Message.@Nullable TransferMessage createReply(Message.Fetch fetch) throws IOException {
    return switch (fetch.object()) {
      case TransferObject.FeedGap(IndexSet.Range gap) -> {
        FeedExtent extent = findExtent(gap);
        yield extent == null ? null : new Message.Offer(new TransferObject.FeedPart(extent));
      }
      case TransferObject.FeedPart(FeedExtent extent) -> {
        byte[] data = readChunk(extent, fetch.offset(), fetch.maxBytes());
        yield data.length == 0
            ? null
            : new Message.Chunk(fetch.object(), fetch.offset(), extent.sizeBytes(), data);
      }
      case TransferObject.FeedPage(long fromIndex, int maxCount, int maxBytes) -> {
        List<AppliedEntry> records = feed.readRecords(fromIndex, maxCount, maxBytes).records();
        if (records.isEmpty()) {
          yield null;
        }
        byte[] page = FeedPageCodec.encodePage(records, TransferObject.FeedPage.MAX_BYTES);
        yield new Message.Chunk(fetch.object(), 0, page.length, page);
      }
      default -> throw new IllegalArgumentException(fetch.object() + " is no part of the feed");
    };
  }

  /** Verifies and returns the part of {@code gap} in the segment with its last index, or null. */
  private @Nullable FeedExtent findExtent(IndexSet.Range gap) throws IOException {
    FeedSegment segment = feed.findSegment(gap.last());
    if (segment == null) {
      return null;
    }
    long segmentIndex = segment.header.firstIndex();
    long firstIndex = Math.max(gap.first(), segmentIndex);
    try (FeedFile file = new FeedFile(fileSystem, segment.name)) {
      FeedSegment.Cursor cursor = segment.openCursor(file, firstIndex);
      if (cursor.verifyThrough(firstIndex - 1) < firstIndex - 1) {
        List<AppliedEntry> entries = cursor.readEntries(firstIndex, gap.last());
        if (cursor.getNextIndex() > gap.last()) {
          return createSlice(entries, segmentIndex).extent();
        }
        // The next request takes the part of this record.
        firstIndex = cursor.getNextIndex();
      }
      long startOffset = cursor.getOffset();
      if (cursor.verifyThrough(gap.last()) == gap.last()) {
        return new FeedExtent(
            new IndexSet.Range(firstIndex, gap.last()),
            feed.findTimeBoundMillis(firstIndex),
            segmentIndex,
            startOffset,
            cursor.getOffset() - startOffset);
      }
      List<AppliedEntry> entries = cursor.readEntries(cursor.getNextIndex(), gap.last());
      if (!entries.isEmpty()) {
        return createSlice(entries, segmentIndex).extent();
      }
      feed.repairSegment(segment, cursor, file.hasReadFailed());
    } catch (NoSuchFileException _) {
      feed.discardSegmentIfMissing(segment);
    }
    return null;
  }

  private Slice createSlice(List<AppliedEntry> entries, long segmentIndex) {
    List<FeedRecord> records = entries.stream().map(FeedRecord::of).toList();
    ByteBuffer output =
        ByteBuffer.allocate(records.stream().mapToInt(FeedSegment::computeRecordBytes).sum());
    records.forEach(record -> FeedSegment.encodeRecord(record, output));
    IndexSet.Range indexes =
        new IndexSet.Range(
            entries.getFirst().entry().getIndex(), entries.getLast().entry().getIndex());
    return new Slice(
        new FeedExtent(
            indexes,
            feed.findTimeBoundMillis(indexes.first()),
            segmentIndex,
            SLICE_OFFSET,
            output.capacity()),
        output.flip());
  }

  private byte[] readSliceChunk(FeedExtent extent, long offset, int maxBytes) throws IOException {
    IndexSet.Range indexes = extent.indexes();
    Slice slice = cachedSlice;
    if (slice == null || !slice.extent().indexes().equals(indexes)) {
      int count = Math.clamp(indexes.last() - indexes.first() + 1, 1, Short.MAX_VALUE);
      List<AppliedEntry> entries =
          feed.readRecords(indexes.first(), count, Integer.MAX_VALUE).records();
      if (entries.isEmpty()) {
        return new byte[0];
      }
      slice = createSlice(entries, extent.segmentIndex());
    }
    ByteBuffer content = slice.content().position(Math.clamp(offset, 0, slice.content().limit()));
    byte[] chunk = Records.readBytes(content, Math.min(maxBytes, content.remaining()));
    cachedSlice = content.hasRemaining() ? slice : null;
    return chunk;
  }

  private byte[] readChunk(FeedExtent extent, long offset, int maxBytes) throws IOException {
    if (extent.startOffset() == SLICE_OFFSET) {
      return readSliceChunk(extent, offset, maxBytes);
    }
    try (FeedFile file = new FeedFile(fileSystem, FileKind.FEED.getName(extent.segmentIndex()))) {
      int length = Math.clamp(extent.sizeBytes() - offset, 0, maxBytes);
      ByteBuffer chunk = Records.readRange(file, extent.startOffset() + offset, length);
      return Records.readBytes(chunk, chunk.remaining());
    } catch (NoSuchFileException _) {
      return new byte[0];
    }
  }

  private void writeChunk(DiskRequest.WriteFeedChunk chunk) throws IOException {
    FeedSegment.Header header = createHeader(chunk.extent());
    if (chunk.offset() == 0) {
      close();
      incoming = new TemporaryFile(fileSystem, INCOMING_NAME);
      incoming.appendBytes(header.encode());
    }
    TemporaryFile file = requireNonNull(incoming);
    checkInvariant(
        file.getSize() == header.getSizeBytes() + chunk.offset(), "a feed chunk is out of order");
    file.appendBytes(ByteBuffer.wrap(chunk.data()));
  }

  /** Returns whether the incoming file had exactly the valid records of {@code extent}. */
  private boolean importExtent(FeedExtent extent) throws IOException {
    try (TemporaryFile received = requireNonNull(incoming)) {
      incoming = null;
      FeedSegment segment = new FeedSegment(createHeader(extent), received.getSize());
      boolean valid;
      try (FeedFile file = new FeedFile(fileSystem, received.getName())) {
        FeedSegment.Cursor cursor = segment.openCursor(file, extent.indexes().first());
        long lastIndex = extent.indexes().last();
        valid =
            cursor.verifyThrough(lastIndex) == lastIndex && cursor.getOffset() == segment.sizeBytes;
        segment.lastIndex = lastIndex;
      }
      if (!valid || !feed.insertSegment(segment, received)) {
        fileSystem.deleteFile(received.getName());
      }
      return valid;
    }
  }

  private static FeedSegment.Header createHeader(FeedExtent extent) {
    IndexSet.Range indexes = extent.indexes();
    return new FeedSegment.Header(
        indexes.first(), extent.createdMillis(), 0, 0, indexes.last(), extent.sizeBytes());
  }
}
