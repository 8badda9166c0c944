package io.sunlog.core.execution.session;

import io.sunlog.core.model.log.ClientId;
import java.util.Arrays;

/**
 * Gives each client id a slot, and orders the slots by their last use. It consists of primitive
 * arrays, because every replica looks up one id for each write, and a lookup in a linked hash map
 * takes six cache misses.
 */
final class SessionIndex {
  static final int NO_SLOT = -1;

  private static final int INITIAL_BUCKET_COUNT = 32;

  /**
   * Beyond this size, the buckets grow once more, to {@link #FINAL_BUCKET_COUNT}. Rehashing the ids
   * of a sale's opening would stall its writes for 10 ms and more.
   */
  private static final int MAX_DOUBLED_BUCKET_COUNT = 1 << 16;

  private static final int FINAL_BUCKET_COUNT = 1 << 21;
  private static final int PREFETCHED_LINK_COUNT = 2;
  private static final int PAGE_BITS = 10;
  private static final int PAGE_SLOTS = 1 << PAGE_BITS;
  private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

  // Each slot is a record of these fields in a page. Free slots are linked by NEXT_IN_BUCKET.
  private static final int ISSUE_INDEX = 0;
  private static final int RANDOM_BITS = 1;
  private static final int NEXT_IN_BUCKET = 2;
  private static final int OLDER = 3;
  private static final int NEWER = 4;
  private static final int FIELD_COUNT = 5;

  private long[][] pages = new long[1][];
  private int[] buckets = createBuckets(INITIAL_BUCKET_COUNT);
  private int size;
  private int oldestSlot = NO_SLOT;
  private int newestSlot = NO_SLOT;
  private int freeSlot = NO_SLOT;

  int getSize() {
    return size;
  }

  /** Returns the slot of {@code id} and makes it the newest, or returns {@link #NO_SLOT}. */
  int useId(ClientId id) {
    int slot = buckets[getBucket(id)];
    while (slot != NO_SLOT
        && (getField(slot, RANDOM_BITS) != id.randomBits()
            || getField(slot, ISSUE_INDEX) != id.issueIndex())) {
      slot = getLink(slot, NEXT_IN_BUCKET);
    }
    if (slot != NO_SLOT) {
      useSlot(slot);
    }
    return slot;
  }

  /** Makes {@code slot} the newest. */
  void useSlot(int slot) {
    removeFromOrder(slot);
    appendToOrder(slot);
  }

  int getBucket(ClientId id) {
    return getBucket(id.issueIndex(), id.randomBits());
  }

  /**
   * Replaces the {@code count} buckets in {@code slots} with the probable slots of the ids that
   * have {@code randomBits}. It reads the records that their use changes, and returns an arbitrary
   * value.
   */
  long prefetchRecords(int[] slots, long[] randomBits, int count) {
    for (int i = 0; i < count; i++) {
      slots[i] = Math.max(0, buckets[slots[i]]);
    }
    for (int step = 0; step < PREFETCHED_LINK_COUNT; step++) {
      for (int i = 0; i < count; i++) {
        int slot = slots[i];
        // A branch on the loaded bits would be mispredicted, and discard the following loads.
        int mismatch = Long.signum(getField(slot, RANDOM_BITS) ^ randomBits[i]) & 1;
        slots[i] = slot + mismatch * (Math.max(0, getLink(slot, NEXT_IN_BUCKET)) - slot);
      }
    }
    long sum = 0;
    for (int i = 0; i < count; i++) {
      sum +=
          getField(Math.max(0, getLink(slots[i], OLDER)), NEWER)
              + getField(Math.max(0, getLink(slots[i], NEWER)), OLDER)
              + getField(slots[i], ISSUE_INDEX);
    }
    return sum;
  }

  /** Adds the absent {@code id} as the newest. Its slot is a freed one, or the next unused one. */
  int addId(ClientId id) {
    int slot = freeSlot == NO_SLOT ? size : freeSlot;
    if (freeSlot != NO_SLOT) {
      freeSlot = getLink(freeSlot, NEXT_IN_BUCKET);
    } else {
      addSlot();
    }
    size++;
    setField(slot, ISSUE_INDEX, id.issueIndex());
    setField(slot, RANDOM_BITS, id.randomBits());
    addToBucket(slot);
    appendToOrder(slot);
    return slot;
  }

  /** Removes the least recently used id, which must exist, and returns its slot. */
  int removeOldest() {
    int slot = oldestSlot;
    removeFromOrder(slot);
    int bucket = getBucket(slot);
    int next = getLink(slot, NEXT_IN_BUCKET);
    if (buckets[bucket] == slot) {
      buckets[bucket] = next;
    } else {
      int previous = buckets[bucket];
      while (getLink(previous, NEXT_IN_BUCKET) != slot) {
        previous = getLink(previous, NEXT_IN_BUCKET);
      }
      setField(previous, NEXT_IN_BUCKET, next);
    }
    setField(slot, NEXT_IN_BUCKET, freeSlot);
    freeSlot = slot;
    size--;
    return slot;
  }

  /** Provides the slot {@link #size}. All lower ones are in use. */
  private void addSlot() {
    if (size % PAGE_SLOTS == 0) {
      if (size / PAGE_SLOTS == pages.length) {
        pages = Arrays.copyOf(pages, 2 * pages.length);
      }
      pages[size / PAGE_SLOTS] = new long[PAGE_SLOTS * FIELD_COUNT];
    }
    if (2 * size == buckets.length && buckets.length < FINAL_BUCKET_COUNT) {
      buckets =
          createBuckets(
              buckets.length < MAX_DOUBLED_BUCKET_COUNT ? 2 * buckets.length : FINAL_BUCKET_COUNT);
      for (int used = 0; used < size; used++) {
        addToBucket(used);
      }
    }
  }

  private static int[] createBuckets(int bucketCount) {
    int[] empty = new int[bucketCount];
    Arrays.fill(empty, NO_SLOT);
    return empty;
  }

  private void addToBucket(int slot) {
    int bucket = getBucket(slot);
    setField(slot, NEXT_IN_BUCKET, buckets[bucket]);
    buckets[bucket] = slot;
  }

  private void appendToOrder(int slot) {
    linkSlots(newestSlot, slot);
    linkSlots(slot, NO_SLOT);
  }

  private void removeFromOrder(int slot) {
    linkSlots(getLink(slot, OLDER), getLink(slot, NEWER));
  }

  private void linkSlots(int older, int newer) {
    if (older == NO_SLOT) {
      oldestSlot = newer;
    } else {
      setField(older, NEWER, newer);
    }
    if (newer == NO_SLOT) {
      newestSlot = older;
    } else {
      setField(newer, OLDER, older);
    }
  }

  private int getBucket(int slot) {
    return getBucket(getField(slot, ISSUE_INDEX), getField(slot, RANDOM_BITS));
  }

  private int getBucket(long issueIndex, long randomBits) {
    long hash = (issueIndex * HASH_MULTIPLIER + randomBits) * HASH_MULTIPLIER;
    return (int) (hash >>> (Long.SIZE - Integer.numberOfTrailingZeros(buckets.length)));
  }

  private int getLink(int slot, int field) {
    return (int) getField(slot, field);
  }

  private long getField(int slot, int field) {
    return pages[slot >>> PAGE_BITS][(slot & (PAGE_SLOTS - 1)) * FIELD_COUNT + field];
  }

  private void setField(int slot, int field, long value) {
    pages[slot >>> PAGE_BITS][(slot & (PAGE_SLOTS - 1)) * FIELD_COUNT + field] = value;
  }
}
