package io.sunlog.inventory;

import io.sunlog.statemachine.Snapshot;
import java.io.DataInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Byte records sorted by {@link ReservationId}, packed into copy-on-write pages. New records have
 * the highest id, so they append to the last page.
 */
final class RecordTable {
  /** Receives a record's id, and a reader at its first byte. */
  interface RecordVisitor {
    void visitRecord(long id, ByteReader reader);
  }

  private final SnapshotPart pageKind;

  // No page is empty. Most commands use only the last one, without the list's cache misses.
  private final List<RecordPage> earlierPages = new ArrayList<>(0);
  private @Nullable RecordPage lastPage;
  private int pageCount;

  private int recordCount;

  /** The highest id that was added, which may have been removed since. */
  private long lastId;

  RecordTable(SnapshotPart pageKind) {
    this.pageKind = pageKind;
  }

  int getPageCount() {
    return pageCount;
  }

  int getRecordCount() {
    return recordCount;
  }

  @Nullable RecordPage findLastPage() {
    return lastPage;
  }

  /** Adds a record whose {@code id} is higher than every other. */
  void appendRecord(long id, byte[] record) {
    appendRecord(id, record, record.length);
  }

  /** Takes only the first {@code length} bytes of {@code record}. */
  void appendRecord(long id, byte[] record, int length) {
    if (ReservationId.compareIds(id, lastId) <= 0) {
      throw new IllegalStateException("id " + id + " is not above " + getLastId());
    }
    RecordPage page = lastPage;
    if (page == null || !page.canAppend(id)) {
      page = new RecordPage(pageKind, id);
      insertPage(pageCount, page);
    } else if (page.isFrozen()) {
      page = getWritablePage(pageCount - 1);
    }
    page.appendRecord(id, record, length);
    lastId = id;
    recordCount++;
  }

  /** Adds a record whose {@code id} has been removed. */
  void reinsertRecord(long id, byte[] record) {
    int pageIndex = Math.max(0, findPageIndex(id));
    RecordPage page = pageCount == 0 ? new RecordPage(pageKind, id) : removePage(pageIndex);
    insertPages(pageIndex, page.insertRecord(id, record));
    recordCount++;
  }

  /** Moves {@code reader} to the record {@code id}, and returns whether it exists. */
  boolean seekRecord(long id, ByteReader reader) {
    int pageIndex = findPageIndex(id);
    int slot = pageIndex < 0 ? -1 : getPage(pageIndex).findSlot(id);
    if (slot >= 0) {
      getPage(pageIndex).seekRecord(slot, reader);
    }
    return slot >= 0;
  }

  /** Replaces the existing record {@code id}. */
  void replaceRecord(long id, byte[] record) {
    int pageIndex = findPageIndex(id);
    RecordPage page = getWritablePage(pageIndex);
    page.replaceRecord(page.findSlot(id), record);
    if (page.isOversized()) {
      removePage(pageIndex);
      insertPages(pageIndex, page.splitPage());
    } else if (pageIndex < pageCount - 1) {
      compactPage(pageIndex);
    }
  }

  /** Returns the lowest id above {@code afterId}, or 0 if there is none. */
  long findNextId(long afterId) {
    int pageIndex = findPageIndex(afterId);
    if (pageIndex >= 0) {
      RecordPage page = getPage(pageIndex);
      int slot = page.findSlotAfter(afterId);
      if (slot < page.getCount()) {
        return page.getId(slot);
      }
    }
    return pageIndex + 1 < pageCount ? getPage(pageIndex + 1).getId(0) : 0;
  }

  /** Returns the lowest id above {@code afterId} whose record passes {@code test}, or 0. */
  long findNextId(long afterId, Predicate<ByteReader> test) {
    ByteReader reader = new ByteReader();
    for (int index = Math.max(0, findPageIndex(afterId)); index < pageCount; index++) {
      RecordPage page = getPage(index);
      for (int slot = page.findSlotAfter(afterId); slot < page.getCount(); slot++) {
        if (test.test(page.seekRecord(slot, reader))) {
          return page.getId(slot);
        }
      }
    }
    return 0;
  }

  /** Removes the existing record {@code id}. */
  void removeRecord(long id) {
    int pageIndex = findPageIndex(id);
    if (getPage(pageIndex).getCount() == 1) {
      removePage(pageIndex);
    } else {
      RecordPage page = getWritablePage(pageIndex);
      page.removeRecord(page.findSlot(id));
      if (pageIndex < pageCount - 1) {
        compactPage(pageIndex);
      }
    }
    recordCount--;
  }

  /** Visits the records by ascending id. */
  void visitRecords(RecordVisitor visitor) {
    visitLastRecords(recordCount, visitor);
  }

  /** Visits the {@code count} records with the highest ids, by ascending id. */
  void visitLastRecords(int count, RecordVisitor visitor) {
    int pageIndex = pageCount;
    int firstSlot = -count;
    while (firstSlot < 0) {
      firstSlot += getPage(--pageIndex).getCount();
    }
    ByteReader reader = new ByteReader();
    for (; pageIndex < pageCount; pageIndex++) {
      RecordPage page = getPage(pageIndex);
      for (int slot = firstSlot; slot < page.getCount(); slot++) {
        visitor.visitRecord(page.getId(slot), page.seekRecord(slot, reader));
      }
      firstSlot = 0;
    }
  }

  /** Freezes the pages, and adds them to {@code parts}. */
  void capturePages(List<Snapshot> parts) {
    for (int pageIndex = 0; pageIndex < pageCount; pageIndex++) {
      RecordPage page = getPage(pageIndex);
      page.freezeRecords();
      parts.add(page);
    }
  }

  /** Appends a page that {@link #capturePages} captured. */
  void restorePage(DataInputStream input) throws IOException {
    RecordPage page = RecordPage.readPage(pageKind, input);
    if (ReservationId.compareIds(page.getBaseId(), lastId) <= 0) {
      throw new IllegalArgumentException(
          "a page's first id " + page.getBaseId() + " is not above " + lastId);
    }
    insertPage(pageCount, page);
    lastId = page.getId(page.getCount() - 1);
    recordCount += page.getCount();
  }

  long getLastId() {
    return lastId;
  }

  /**
   * Keeps a page's heap close to its records' {@link MemoryModel modelled} size after a removal.
   */
  private void compactPage(int pageIndex) {
    RecordPage page = getPage(pageIndex);
    page.trimCapacity();
    if (page.isSparse()) {
      mergeWithNextPage(pageIndex);
      if (pageIndex > 0) {
        mergeWithNextPage(pageIndex - 1);
      }
    }
  }

  private void mergeWithNextPage(int pageIndex) {
    if (getPage(pageIndex).canMerge(getPage(pageIndex + 1))) {
      getWritablePage(pageIndex).appendPage(removePage(pageIndex + 1));
    }
  }

  private int findPageIndex(long id) {
    if (lastPage == null || ReservationId.compareIds(lastPage.getBaseId(), id) <= 0) {
      return pageCount - 1;
    }
    int low = 0;
    int high = pageCount - 2;
    // Most lookups are for a recent record.
    for (int step = 1; high - step + 1 > low; step *= 2) {
      int probed = high - step + 1;
      if (ReservationId.compareIds(getPage(probed).getBaseId(), id) <= 0) {
        low = probed + 1;
      } else {
        high = probed - 1;
      }
    }
    while (low <= high) {
      int middle = (low + high) >>> 1;
      if (ReservationId.compareIds(getPage(middle).getBaseId(), id) <= 0) {
        low = middle + 1;
      } else {
        high = middle - 1;
      }
    }
    return high;
  }

  private RecordPage getWritablePage(int pageIndex) {
    RecordPage page = getPage(pageIndex);
    if (page.isFrozen()) {
      page = page.copyPage();
      if (pageIndex == pageCount - 1) {
        lastPage = page;
      } else {
        earlierPages.set(pageIndex, page);
      }
    }
    return page;
  }

  RecordPage getPage(int pageIndex) {
    return pageIndex == pageCount - 1
        ? Objects.requireNonNull(lastPage)
        : earlierPages.get(pageIndex);
  }

  private void insertPages(int pageIndex, List<RecordPage> pages) {
    pages.reversed().forEach(page -> insertPage(pageIndex, page));
  }

  private void insertPage(int pageIndex, RecordPage page) {
    if (pageIndex < pageCount) {
      earlierPages.add(pageIndex, page);
    } else {
      if (lastPage != null) {
        earlierPages.add(lastPage);
      }
      lastPage = page;
    }
    pageCount++;
  }

  private RecordPage removePage(int pageIndex) {
    RecordPage removed = getPage(pageIndex);
    if (pageIndex < --pageCount) {
      earlierPages.remove(pageIndex);
    } else {
      lastPage = pageCount == 0 ? null : earlierPages.removeLast();
    }
    return removed;
  }
}
