package io.sunlog.node.storage;

import io.sunlog.core.model.disk.DiskEvent;
import io.sunlog.core.model.disk.DiskRequest;
import io.sunlog.core.model.log.FeedRecord;
import io.sunlog.core.model.log.IndexSet;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The files of {@link DiskRequest.SaveUnconfirmedFeed}. Each is a feed segment that nothing reads
 * until it becomes a {@link DetachedFeed}'s. It stays until the feed stores its indexes, or they
 * expire.
 */
final class UnconfirmedFeed {
  private static final String NAME_PREFIX = "unconfirmed-feed-";
  private static final String TEMPORARY_NAME = FileKind.FEED.getName() + "unconfirmed";

  /** A file ends at a gap, or after the record that reaches this size. */
  private static final int MAX_FILE_BYTES = 16 << 20;

  private final FileSystem fileSystem;
  private final DetachedFeed detachedFeed;
  private final Map<String, IndexSet.Range> indexesByName = new ConcurrentHashMap<>();

  UnconfirmedFeed(FileSystem fileSystem, DetachedFeed detachedFeed, List<String> names) {
    this.fileSystem = fileSystem;
    this.detachedFeed = detachedFeed;
    for (String name : names) {
      IndexSet.Range indexes = DetachedFeed.parseIndexes(NAME_PREFIX, name);
      if (indexes != null) {
        indexesByName.put(name, indexes);
      }
    }
  }

  IndexSet getIndexes() {
    return indexesByName.values().stream()
        .map(range -> IndexSet.ofRange(range.first(), range.last()))
        .reduce(IndexSet.EMPTY, IndexSet::withIndexes);
  }

  DiskEvent executeSave(DiskRequest.SaveUnconfirmedFeed save, SnapshotStore snapshots, Feed feed)
      throws IOException {
    try (DiskRequest.RecordSource source = save.source()) {
      boolean opened = save.base() == null || snapshots.readCopy(save.base(), save.reader());
      return new DiskEvent.UnconfirmedFeedSaved(
          opened ? saveRecords(source, feed) : IndexSet.EMPTY);
    }
  }

  private IndexSet saveRecords(DiskRequest.RecordSource source, Feed feed) throws IOException {
    IndexSet saved = IndexSet.EMPTY;
    FeedRecord record = source.computeNextRecord();
    while (record != null) {
      long firstIndex = record.entry().getFirstIndex();
      long lastIndex;
      try (TemporaryFile file = new TemporaryFile(fileSystem, TEMPORARY_NAME)) {
        long createdMillis = feed.findTimeBoundMillis(firstIndex);
        file.appendBytes(new FeedSegment.Header(firstIndex, createdMillis, 0, 0, 0, 0).encode());
        do {
          ByteBuffer output = ByteBuffer.allocate(FeedSegment.computeRecordBytes(record));
          FeedSegment.encodeRecord(record, output);
          file.appendBytes(output.flip());
          lastIndex = record.entry().getLastIndex();
          record = source.computeNextRecord();
        } while (record != null
            && record.entry().getPreviousIndex() == lastIndex
            && file.getSize() < MAX_FILE_BYTES);
        String name = NAME_PREFIX + firstIndex + "-" + lastIndex;
        file.publishAs(name);
        indexesByName.put(name, new IndexSet.Range(firstIndex, lastIndex));
        saved = saved.withIndexes(IndexSet.ofRange(firstIndex, lastIndex));
      }
    }
    return saved;
  }

  /** Detaches the files that have one of {@code indexes}, and returns all indexes of those. */
  IndexSet confirmFiles(IndexSet indexes) throws IOException {
    IndexSet confirmed = IndexSet.EMPTY;
    for (Map.Entry<String, IndexSet.Range> file : new TreeMap<>(indexesByName).entrySet()) {
      IndexSet.Range range = file.getValue();
      IndexSet fileIndexes = IndexSet.ofRange(range.first(), range.last());
      if (!fileIndexes.intersectWith(indexes).isEmpty()
          && indexesByName.remove(file.getKey()) != null) {
        String name = detachedFeed.findUnusedName(range);
        fileSystem.renameFile(file.getKey(), name);
        fileSystem.syncDirectory();
        detachedFeed.addSegment(name, range);
        confirmed = confirmed.withIndexes(fileIndexes);
      }
    }
    return confirmed;
  }

  /** Deletes one file whose indexes are all stored or expired, and returns whether it did. */
  boolean deleteObsoleteFile(Feed feed) throws IOException {
    for (Map.Entry<String, IndexSet.Range> file : new TreeMap<>(indexesByName).entrySet()) {
      if (DetachedFeed.isObsolete(file.getValue(), feed.getCoverage())
          && indexesByName.remove(file.getKey()) != null) {
        fileSystem.deleteFile(file.getKey());
        return true;
      }
    }
    return false;
  }
}
