package io.sunlog.node.storage;

import io.sunlog.core.model.log.AppliedEntry;
import io.sunlog.core.model.log.CommandBatch;
import io.sunlog.core.model.log.CommandCursor;
import io.sunlog.core.model.log.FeedRecord;
import io.sunlog.core.model.log.LogEntry;
import io.sunlog.statemachine.FeedKeySource;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.ObjLongConsumer;

/**
 * Finds the records with one key in one feed segment. It reads the whole segment unless that has an
 * intact key index. It stops at a corrupt record, which an ordinary read then repairs.
 */
final class FeedKeyScanner {
  private final FeedKeySource keySource;
  private final String key;
  private final int maxCount;
  private final List<AppliedEntry> matches = new ArrayList<>();
  private long remainingBytes;
  private long nextIndex;

  FeedKeyScanner(FeedKeySource keySource, String key, long fromIndex, int maxCount, int maxBytes) {
    this.keySource = keySource;
    this.key = key;
    this.maxCount = maxCount;
    remainingBytes = Math.max(1, maxBytes);
    nextIndex = fromIndex;
  }

  /** Passes each key of each command in {@code entry} to {@code visitor}, with its log index. */
  static void visitKeys(LogEntry entry, FeedKeySource keySource, ObjLongConsumer<String> visitor) {
    CommandBatch batch = entry.getBatch();
    if (batch == null) {
      return;
    }
    for (CommandCursor cursor = batch.openCursor(); cursor.moveToNext(); ) {
      List<String> keys = keySource.listFeedKeys(cursor.copyCommand());
      for (int slot = 0; slot < keys.size(); slot++) {
        visitor.accept(keys.get(slot), entry.getFirstIndex() + cursor.getOrdinal());
      }
    }
  }

  FeedMatches scanSegment(FeedSegment segment, FeedFile file) throws IOException {
    long firstIndex = segment.header.firstIndex();
    long lastIndex = segment.lastIndex;
    int groupCount = Math.toIntExact((lastIndex - firstIndex) / FeedKeyIndex.GROUP_SIZE + 1);
    CompressedFeedFile compressed = file.getCompressed();
    BitSet groups = compressed == null ? null : compressed.findGroups(key, groupCount);
    FeedSegment.Cursor cursor = null;
    long endOffset = 0;
    while (!isFull()) {
      if (groups != null) {
        int group = groups.nextSetBit((int) ((nextIndex - firstIndex) / FeedKeyIndex.GROUP_SIZE));
        long groupIndex = firstIndex + (long) group * FeedKeyIndex.GROUP_SIZE;
        nextIndex = Math.max(nextIndex, group < 0 ? lastIndex + 1 : groupIndex);
      }
      if (nextIndex > lastIndex) {
        break;
      }
      // A cursor that ends with its block does not decompress the next one ahead.
      CompressedFeedFile.Block block = compressed == null ? null : compressed.findBlock(nextIndex);
      long blockEnd = block == null ? segment.sizeBytes : block.getEndOffset();
      if (cursor == null || blockEnd != endOffset) {
        endOffset = blockEnd;
        cursor = segment.openCursor(file, nextIndex, endOffset);
      }
      cursor.verifyThrough(nextIndex - 1);
      FeedRecord record = cursor.readRecord();
      if (record == null || !addMatches(record)) {
        break;
      }
    }
    return new FeedMatches(matches, nextIndex);
  }

  /** Returns false if {@code record} is malformed. */
  private boolean addMatches(FeedRecord record) {
    long firstIndex = record.entry().getFirstIndex();
    BitSet ordinals = new BitSet();
    visitKeys(
        record.entry(),
        keySource,
        (other, index) -> {
          if (index >= nextIndex && other.equals(key)) {
            ordinals.set((int) (index - firstIndex));
          }
        });
    if (!ordinals.isEmpty()) {
      List<AppliedEntry> entries;
      try {
        entries =
            record.expandCommands(
                firstIndex + ordinals.nextSetBit(0), firstIndex + ordinals.length() - 1);
      } catch (IllegalArgumentException _) {
        return false;
      }
      for (AppliedEntry entry : entries) {
        nextIndex = entry.entry().getIndex();
        if (isFull()) {
          return true;
        }
        if (ordinals.get((int) (nextIndex - firstIndex))) {
          matches.add(entry);
          remainingBytes -= FeedSegment.computePageBytes(entry);
        }
      }
    }
    nextIndex = record.entry().getLastIndex() + 1;
    return true;
  }

  private boolean isFull() {
    return matches.size() >= maxCount || remainingBytes <= 0;
  }
}
