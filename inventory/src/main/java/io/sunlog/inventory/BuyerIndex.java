package io.sunlog.inventory;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** A sorted set of (buyer hash, reservation id) pairs, in pages of primitive arrays. */
final class BuyerIndex {
  /** Returned when no id follows. Real ids are positive. */
  static final long NO_ID = 0;

  private static final int MAX_PAGE_PAIRS = 128;

  /** No page is empty. */
  private final List<Page> pages = new ArrayList<>(0);

  private static final class Page {
    int[] hashes;
    long[] ids;
    int count;

    Page(int[] hashes, long[] ids) {
      this.hashes = hashes;
      this.ids = ids;
      this.count = ids.length;
    }

    boolean isAbove(int slot, int hash, long id) {
      return hashes[slot] != hash
          ? hashes[slot] > hash
          : ReservationId.compareIds(ids[slot], id) > 0;
    }

    int findSlotAbove(int hash, long id) {
      int low = 0;
      int high = count;
      while (low < high) {
        int middle = (low + high) >>> 1;
        if (isAbove(middle, hash, id)) {
          high = middle;
        } else {
          low = middle + 1;
        }
      }
      return low;
    }

    /** Moves the pairs from {@code fromSlot} on by {@code distance} slots. */
    void movePairs(int fromSlot, int distance) {
      System.arraycopy(hashes, fromSlot, hashes, fromSlot + distance, count - fromSlot);
      System.arraycopy(ids, fromSlot, ids, fromSlot + distance, count - fromSlot);
      count += distance;
    }

    /** Reallocates with a small reserve, since a large index has millions of pairs. */
    void resizeArrays() {
      hashes = Arrays.copyOf(hashes, count + 2 + count / 4);
      ids = Arrays.copyOf(ids, hashes.length);
    }
  }

  /** Fills this empty index with the pairs ({@code hashes[i]}, {@code ids[i]}); ids ascend. */
  void loadPairs(int[] hashes, long[] ids) {
    long[] keys = new long[ids.length];
    Arrays.setAll(keys, index -> (long) hashes[index] << Integer.SIZE | index);
    Arrays.sort(keys);
    for (int start = 0; start < keys.length; start += MAX_PAGE_PAIRS - 1) {
      int count = Math.min(MAX_PAGE_PAIRS - 1, keys.length - start);
      Page page = new Page(new int[count], new long[count]);
      for (int slot = 0; slot < count; slot++) {
        page.hashes[slot] = (int) (keys[start + slot] >> Integer.SIZE);
        page.ids[slot] = ids[(int) keys[start + slot]];
      }
      pages.add(page);
    }
  }

  void addPair(int hash, long id) {
    if (pages.isEmpty()) {
      pages.add(new Page(new int[] {hash}, new long[] {id}));
      return;
    }
    int pageIndex = findPageIndex(hash, id);
    Page page = pages.get(pageIndex);
    if (page.count == page.ids.length) {
      page.resizeArrays();
    }
    int slot = page.findSlotAbove(hash, id);
    page.movePairs(slot, 1);
    page.hashes[slot] = hash;
    page.ids[slot] = id;
    if (page.count == MAX_PAGE_PAIRS) {
      page.count /= 2;
      pages.add(
          pageIndex + 1,
          new Page(
              Arrays.copyOfRange(page.hashes, page.count, MAX_PAGE_PAIRS),
              Arrays.copyOfRange(page.ids, page.count, MAX_PAGE_PAIRS)));
      page.resizeArrays();
    }
  }

  /** Removes an existing pair. */
  void removePair(int hash, long id) {
    int pageIndex = findPageIndex(hash, id);
    Page page = pages.get(pageIndex);
    int nextSlot = page.findSlotAbove(hash, id);
    if (nextSlot == 0 || page.ids[nextSlot - 1] != id) {
      throw new IllegalStateException("reservation " + id + " is not in the buyer index");
    }
    page.movePairs(nextSlot, -1);
    if (page.count == 0) {
      pages.remove(pageIndex);
    } else if (page.ids.length > page.count + 4 + page.count / 2) {
      page.resizeArrays();
    }
  }

  /** Returns the lowest id above {@code afterId} that is paired with {@code hash}, or NO_ID. */
  long findNextId(int hash, long afterId) {
    for (int pageIndex = findPageIndex(hash, afterId); pageIndex < pages.size(); pageIndex++) {
      Page page = pages.get(pageIndex);
      int slot = page.findSlotAbove(hash, afterId);
      if (slot < page.count) {
        return page.hashes[slot] == hash ? page.ids[slot] : NO_ID;
      }
    }
    return NO_ID;
  }

  /** Returns whether at most {@code maxCount} ids of {@code hash} are in (afterId, throughId]. */
  boolean hasAtMostIds(int maxCount, int hash, long afterId, long throughId) {
    int lastPageIndex = findPageIndex(hash, throughId);
    int count = 0;
    for (int pageIndex = findPageIndex(hash, afterId);
        pageIndex <= lastPageIndex && count <= maxCount;
        pageIndex++) {
      Page page = pages.get(pageIndex);
      count += page.findSlotAbove(hash, throughId) - page.findSlotAbove(hash, afterId);
    }
    return count <= maxCount;
  }

  /** Returns the last page whose first pair is not above the given one, or 0. */
  private int findPageIndex(int hash, long id) {
    int low = 0;
    int high = pages.size() - 1;
    while (low < high) {
      int middle = (low + high + 1) >>> 1;
      if (pages.get(middle).isAbove(0, hash, id)) {
        high = middle - 1;
      } else {
        low = middle;
      }
    }
    return low;
  }
}
