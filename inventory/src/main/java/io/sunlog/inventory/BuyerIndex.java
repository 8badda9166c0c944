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
    /** Hashes at even offsets, each followed by its id. */
    long[] pairs;

    int count;

    Page(long[] pairs) {
      this.pairs = pairs;
      this.count = pairs.length / 2;
    }

    boolean isAbove(int slot, long hash, long id) {
      return pairs[2 * slot] != hash ? pairs[2 * slot] > hash : pairs[2 * slot + 1] > id;
    }

    int findSlotAbove(long hash, long id) {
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

    /** Reallocates with a small reserve, since a large index has millions of pairs. */
    void resize() {
      pairs = Arrays.copyOf(pairs, 2 * (count + 2 + count / 4));
    }
  }

  void addPair(long hash, long id) {
    if (pages.isEmpty()) {
      pages.add(new Page(new long[] {hash, id}));
      return;
    }
    int pageIndex = findPageIndex(hash, id);
    Page page = pages.get(pageIndex);
    if (2 * page.count == page.pairs.length) {
      page.resize();
    }
    int offset = 2 * page.findSlotAbove(hash, id);
    System.arraycopy(page.pairs, offset, page.pairs, offset + 2, 2 * page.count - offset);
    page.pairs[offset] = hash;
    page.pairs[offset + 1] = id;
    page.count++;
    if (page.count == MAX_PAGE_PAIRS) {
      page.count /= 2;
      pages.add(
          pageIndex + 1,
          new Page(Arrays.copyOfRange(page.pairs, 2 * page.count, 2 * MAX_PAGE_PAIRS)));
      page.resize();
    }
  }

  /** Removes an existing pair. */
  void removePair(long hash, long id) {
    int pageIndex = findPageIndex(hash, id);
    Page page = pages.get(pageIndex);
    int offset = 2 * (page.findSlotAbove(hash, id) - 1);
    if (offset < 0 || page.pairs[offset + 1] != id) {
      throw new IllegalStateException("reservation " + id + " is not in the buyer index");
    }
    page.count--;
    System.arraycopy(page.pairs, offset + 2, page.pairs, offset, 2 * page.count - offset);
    if (page.count == 0) {
      pages.remove(pageIndex);
    } else if (8 * page.count < page.pairs.length) {
      page.resize();
    }
  }

  /** Returns the lowest id above {@code afterId} that is paired with {@code hash}, or NO_ID. */
  long findNextId(long hash, long afterId) {
    for (int pageIndex = findPageIndex(hash, afterId); pageIndex < pages.size(); pageIndex++) {
      Page page = pages.get(pageIndex);
      int slot = page.findSlotAbove(hash, afterId);
      if (slot < page.count) {
        return page.pairs[2 * slot] == hash ? page.pairs[2 * slot + 1] : NO_ID;
      }
    }
    return NO_ID;
  }

  /** Returns the last page whose first pair is not above the given one, or 0. */
  private int findPageIndex(long hash, long id) {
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
