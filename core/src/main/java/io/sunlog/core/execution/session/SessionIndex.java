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
  private static final int PAGE_BITS = 10;
  private static final int PAGE_SLOTS = 1 << PAGE_BITS;
  private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

  // Each slot has these fields in a page of ids.
  private static final int ISSUE_INDEX = 0;
  private static final int RANDOM_BITS = 1;
  private static final int ID_FIELD_COUNT = 2;

  // Each slot has these links. Free slots are linked by NEXT_IN_BUCKET.
  private static final int NEXT_IN_BUCKET = 0;
  private static final int OLDER = 1;
  private static final int NEWER = 2;
  private static final int LINK_COUNT = 3;

  private long[][] pages = new long[1][];
  private int[] links = new int[LINK_COUNT * INITIAL_BUCKET_COUNT];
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
   * have {@code randomBits}. It reads the memory that their use changes, and returns an arbitrary
   * value.
   */
  long prefetchRecords(int[] slots, long[] randomBits, int count) {
    int[] heads = buckets;
    for (int i = 0; i < count; i++) {
      slots[i] = Math.max(0, heads[slots[i]]);
    }
    long sum = prefetchSlots(slots, count);
    int[] others = new int[2 * count];
    int otherCount = 0;
    for (int i = 0; i < count; i++) {
      if (getField(slots[i], RANDOM_BITS) != randomBits[i]) {
        slots[i] = Math.max(0, getLink(slots[i], NEXT_IN_BUCKET));
        others[otherCount++] = slots[i];
      }
    }
    sum += prefetchSlots(others, otherCount);
    for (int i = 0; i < count; i++) {
      others[2 * i] = LINK_COUNT * Math.max(0, getLink(slots[i], OLDER)) + NEWER;
      others[2 * i + 1] = LINK_COUNT * Math.max(0, getLink(slots[i], NEWER)) + OLDER;
    }
    int[] allLinks = links;
    for (int offset : others) {
      sum += allLinks[offset];
    }
    return sum;
  }

  private long prefetchSlots(int[] slots, int count) {
    long[][] allPages = pages;
    int[] allLinks = links;
    long sum = 0;
    for (int i = 0; i < count; i++) {
      int slot = slots[i];
      sum +=
          allPages[slot >>> PAGE_BITS][(slot & (PAGE_SLOTS - 1)) * ID_FIELD_COUNT]
              + allLinks[LINK_COUNT * slot + OLDER];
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
      setLink(previous, NEXT_IN_BUCKET, next);
    }
    setLink(slot, NEXT_IN_BUCKET, freeSlot);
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
      pages[size / PAGE_SLOTS] = new long[PAGE_SLOTS * ID_FIELD_COUNT];
    }
    if (LINK_COUNT * size == links.length) {
      links = Arrays.copyOf(links, LINK_COUNT * (size + size / 2));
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
    setLink(slot, NEXT_IN_BUCKET, buckets[bucket]);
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
      setLink(older, NEWER, newer);
    }
    if (newer == NO_SLOT) {
      newestSlot = older;
    } else {
      setLink(newer, OLDER, older);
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
    return links[LINK_COUNT * slot + field];
  }

  private void setLink(int slot, int field, int target) {
    links[LINK_COUNT * slot + field] = target;
  }

  private long getField(int slot, int field) {
    return pages[slot >>> PAGE_BITS][(slot & (PAGE_SLOTS - 1)) * ID_FIELD_COUNT + field];
  }

  private void setField(int slot, int field, long value) {
    pages[slot >>> PAGE_BITS][(slot & (PAGE_SLOTS - 1)) * ID_FIELD_COUNT + field] = value;
  }
}
