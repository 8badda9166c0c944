package io.sunlog.inventory;

import io.sunlog.statemachine.Snapshot;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The ids of an event's most recently expired holds, in a copy-on-write ring. */
final class ExpiredHolds {
  private static final int CAPACITY = Limits.REMEMBERED_EXPIRIES;
  private static final long[] NO_IDS = {};

  private long[] ids = NO_IDS;
  private long totalCount;

  /** The captured part, which shares {@link #ids}, or null after a change. */
  private @Nullable Snapshot part;

  void addId(long id) {
    int slot = (int) (totalCount++ % CAPACITY);
    if (slot == ids.length) {
      ids = Arrays.copyOf(ids, Math.clamp(2L * slot, 8, CAPACITY));
    } else if (part != null) {
      ids = ids.clone();
    }
    part = null;
    ids[slot] = id;
  }

  int getCount() {
    return (int) Math.min(totalCount, CAPACITY);
  }

  boolean containsId(long id) {
    int count = getCount();
    for (int slot = 0; slot < count; slot++) {
      if (ids[slot] == id) {
        return true;
      }
    }
    return false;
  }

  /** Adds the ids, if there are any, to {@code parts}. */
  void captureIds(List<Snapshot> parts) {
    if (totalCount == 0) {
      return;
    }
    if (part == null) {
      long[] capturedIds = ids;
      long capturedCount = totalCount;
      part =
          SizedPart.createPart(
              (long) Long.BYTES * ids.length,
              output ->
                  SnapshotPart.EXPIRED_HOLDS.writePart(
                      output, encodeIds(capturedIds, capturedCount)));
    }
    parts.add(part);
  }

  void restoreIds(byte[] body) {
    for (long id : new ByteReader().moveTo(body, 0).readIds()) {
      addId(id);
    }
  }

  /** Encodes the ids from the oldest to the newest. */
  private static byte[] encodeIds(long[] ring, long totalCount) {
    long[] ordered = new long[(int) Math.min(totalCount, CAPACITY)];
    Arrays.setAll(ordered, index -> ring[(int) ((totalCount - ordered.length + index) % CAPACITY)]);
    return new ByteWriter().writeIds(ordered).toByteArray();
  }
}
