package io.sunlog.inventory;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.Arrays;

/** The ids of an event's most recently expired holds, in a copy-on-write ring. */
final class ExpiredHolds {
  private static final int CAPACITY = Limits.REMEMBERED_EXPIRIES;

  private long[] ids = {};
  private long totalCount;
  private boolean shared;

  /** The ids at one instant. Any thread may write it. */
  record Image(long[] ids, long totalCount) {
    void writeTo(DataOutputStream output) throws IOException {
      int count = (int) Math.min(totalCount, CAPACITY);
      output.writeInt(count);
      for (long position = totalCount - count; position < totalCount; position++) {
        output.writeLong(ids[(int) (position % CAPACITY)]);
      }
    }
  }

  void addId(long id) {
    int slot = (int) (totalCount++ % CAPACITY);
    if (slot == ids.length) {
      ids = Arrays.copyOf(ids, Math.clamp(2L * slot, 8, CAPACITY));
    } else if (shared) {
      ids = ids.clone();
    }
    shared = false;
    ids[slot] = id;
  }

  boolean containsId(long id) {
    int count = (int) Math.min(totalCount, CAPACITY);
    for (int slot = 0; slot < count; slot++) {
      if (ids[slot] == id) {
        return true;
      }
    }
    return false;
  }

  Image captureImage() {
    shared = true;
    return new Image(ids, totalCount);
  }

  void restoreImage(DataInputStream input) throws IOException {
    for (int remaining = input.readInt(); remaining > 0; remaining--) {
      addId(input.readLong());
    }
  }
}
