package io.sunlog.core.execution.machine;

import io.sunlog.core.model.log.IndexSet;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.List;

/** Bounds and encodes {@link AppliedState#getLostIndexes}, for snapshots and backups. */
public final class LostIndexes {
  /** The count is one byte. */
  private static final int MAX_RANGE_COUNT = 255;

  private LostIndexes() {}

  /** Adds {@code first} through {@code last}, and drops the oldest range if there are too many. */
  static IndexSet addRange(IndexSet indexes, long first, long last) {
    List<IndexSet.Range> ranges = indexes.withIndexes(IndexSet.ofRange(first, last)).ranges();
    return new IndexSet(
        ranges.subList(Math.max(0, ranges.size() - MAX_RANGE_COUNT), ranges.size()));
  }

  public static void writeIndexes(IndexSet indexes, DataOutput output) throws IOException {
    output.writeByte(indexes.ranges().size());
    for (IndexSet.Range range : indexes.ranges()) {
      output.writeLong(range.first());
      output.writeLong(range.last());
    }
  }

  /** A malformed range is an {@link IllegalArgumentException}. */
  public static IndexSet readIndexes(DataInput input) throws IOException {
    IndexSet indexes = IndexSet.EMPTY;
    for (int remaining = input.readUnsignedByte(); remaining > 0; remaining--) {
      indexes = indexes.withIndexes(IndexSet.ofRange(input.readLong(), input.readLong()));
    }
    return indexes;
  }
}
