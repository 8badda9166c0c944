package io.sunlog.inventory;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongConsumer;

/**
 * Byte records sorted by id, packed into copy-on-write pages. New records have the highest id, so
 * they append to the last page. A record costs 12 bytes beyond its content, and no object.
 */
final class RecordTable {
  private static final int MAX_PAGE_RECORDS = 128;
  private static final int TARGET_PAGE_BYTES = 8192;
  private static final int MAX_RECORD_BYTES = 1 << 16;

  private final List<Page> pages = new ArrayList<>(0);

  /** Pages of an earlier generation may belong to an {@link Image}, and are never modified. */
  private long generation;

  /** The records at one instant. Any thread may write it. */
  static final class Image {
    private final Page[] pages;

    private Image(Page[] pages) {
      this.pages = pages;
    }

    void writeTo(DataOutputStream output) throws IOException {
      output.writeInt(Arrays.stream(pages).mapToInt(page -> page.count).sum());
      for (Page page : pages) {
        for (int slot = 0; slot < page.count; slot++) {
          int length = page.offsets[slot + 1] - page.offsets[slot];
          output.writeLong(page.ids[slot]);
          output.writeInt(length);
          output.write(page.data, page.offsets[slot], length);
        }
      }
    }
  }

  private static final class Page {
    final long generation;

    /** No id of this page is lower, and every id of the previous page is. */
    final long lowerBound;

    int count;
    long[] ids = {};
    int[] offsets = {0};
    byte[] data = {};

    Page(long generation, long lowerBound) {
      this.generation = generation;
      this.lowerBound = lowerBound;
    }

    int getByteCount() {
      return offsets[count];
    }

    int findSlot(long id) {
      return Arrays.binarySearch(ids, 0, count, id);
    }

    /** Copies the arrays, with the given capacities. */
    void reallocate(int recordCapacity, int byteCapacity) {
      ids = Arrays.copyOf(ids, recordCapacity);
      offsets = Arrays.copyOf(offsets, recordCapacity + 1);
      data = Arrays.copyOf(data, byteCapacity);
    }

    void replaceBytes(int slot, byte[] record) {
      int growth = record.length - (offsets[slot + 1] - offsets[slot]);
      if (getByteCount() + growth > data.length) {
        data = Arrays.copyOf(data, Math.max(2 * data.length, getByteCount() + growth));
      }
      int end = offsets[slot + 1];
      System.arraycopy(data, end, data, end + growth, getByteCount() - end);
      System.arraycopy(record, 0, data, offsets[slot], record.length);
      for (int next = slot + 1; next <= count; next++) {
        offsets[next] += growth;
      }
    }
  }

  /** Adds a record whose {@code id} is higher than every other. */
  void appendRecord(long id, byte[] record) {
    Page last = pages.isEmpty() ? null : pages.getLast();
    if (last != null && id <= last.ids[last.count - 1]) {
      throw new IllegalStateException("id " + id + " is not above " + last.ids[last.count - 1]);
    }
    if (last == null
        || last.count == MAX_PAGE_RECORDS
        || last.getByteCount() >= TARGET_PAGE_BYTES) {
      if (last != null && last.generation == generation) {
        last.reallocate(last.count, last.getByteCount());
      }
      pages.add(new Page(generation, id));
    }
    Page page = getWritablePage(pages.size() - 1);
    if (page.count == page.ids.length) {
      page.reallocate(Math.clamp(2L * page.count, 4, MAX_PAGE_RECORDS), page.data.length);
    }
    page.ids[page.count] = id;
    page.offsets[page.count + 1] = page.getByteCount();
    page.count++;
    page.replaceBytes(page.count - 1, record);
  }

  /** Moves {@code reader} to the record {@code id}, and returns whether it exists. */
  boolean seekRecord(long id, ByteReader reader) {
    int pageIndex = findPageIndex(id);
    if (pageIndex < 0) {
      return false;
    }
    Page page = pages.get(pageIndex);
    int slot = page.findSlot(id);
    if (slot < 0) {
      return false;
    }
    reader.moveTo(page.data, page.offsets[slot]);
    return true;
  }

  /** Replaces the existing record {@code id}. */
  void replaceRecord(long id, byte[] record) {
    Page page = getWritablePage(findPageIndex(id));
    page.replaceBytes(page.findSlot(id), record);
  }

  /** Removes the existing record {@code id}. */
  void removeRecord(long id) {
    int pageIndex = findPageIndex(id);
    Page page = getWritablePage(pageIndex);
    int slot = page.findSlot(id);
    page.replaceBytes(slot, new byte[0]);
    page.count--;
    System.arraycopy(page.ids, slot + 1, page.ids, slot, page.count - slot);
    System.arraycopy(page.offsets, slot + 1, page.offsets, slot, page.count - slot + 1);
    if (page.count == 0) {
      pages.remove(pageIndex);
    } else if (4 * page.count < page.ids.length) {
      page.reallocate(page.count, page.getByteCount());
    }
  }

  void forEachId(LongConsumer action) {
    for (Page page : pages) {
      for (int slot = 0; slot < page.count; slot++) {
        action.accept(page.ids[slot]);
      }
    }
  }

  /** Captures the records, in time proportional to the number of pages. */
  Image captureImage() {
    generation++;
    return new Image(pages.toArray(new Page[0]));
  }

  /** Appends the records that {@link Image#writeTo} wrote. */
  void restoreImage(DataInputStream input) throws IOException {
    for (int remaining = input.readInt(); remaining > 0; remaining--) {
      long id = input.readLong();
      int length = input.readInt();
      Limits.checkRange("a record's length", length, 0, MAX_RECORD_BYTES);
      byte[] record = new byte[length];
      input.readFully(record);
      appendRecord(id, record);
    }
  }

  private int findPageIndex(long id) {
    int low = 0;
    int high = pages.size() - 1;
    while (low <= high) {
      int middle = (low + high) >>> 1;
      if (pages.get(middle).lowerBound <= id) {
        low = middle + 1;
      } else {
        high = middle - 1;
      }
    }
    return high;
  }

  private Page getWritablePage(int pageIndex) {
    Page page = pages.get(pageIndex);
    if (page.generation == generation) {
      return page;
    }
    Page copy = new Page(generation, page.lowerBound);
    copy.count = page.count;
    copy.ids = page.ids.clone();
    copy.offsets = page.offsets.clone();
    copy.data = page.data.clone();
    pages.set(pageIndex, copy);
    return copy;
  }
}
