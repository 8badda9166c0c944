package io.sunlog.inventory;

import io.sunlog.statemachine.Snapshot;
import java.io.DataInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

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

  /** No page is empty. */
  private final List<RecordPage> pages = new ArrayList<>(0);

  private int recordCount;

  /** The highest id that was added, which may have been removed since. */
  private long lastId;

  RecordTable(SnapshotPart pageKind) {
    this.pageKind = pageKind;
  }

  int getRecordCount() {
    return recordCount;
  }

  /** Adds a record whose {@code id} is higher than every other. */
  void appendRecord(long id, byte[] record) {
    if (ReservationId.compareIds(id, lastId) <= 0) {
      throw new IllegalStateException("id " + id + " is not above " + getLastId());
    }
    if (pages.isEmpty() || !pages.getLast().canAppend(id)) {
      pages.add(new RecordPage(pageKind, id));
    }
    getWritablePage(pages.size() - 1).appendRecord(id, record);
    lastId = id;
    recordCount++;
  }

  /** Adds a record whose {@code id} has been removed. */
  void reinsertRecord(long id, byte[] record) {
    int pageIndex = Math.max(0, findPageIndex(id));
    RecordPage page = pages.isEmpty() ? new RecordPage(pageKind, id) : pages.remove(pageIndex);
    pages.addAll(pageIndex, page.insertRecord(id, record));
    recordCount++;
  }

  /** Moves {@code reader} to the record {@code id}, and returns whether it exists. */
  boolean seekRecord(long id, ByteReader reader) {
    int pageIndex = findPageIndex(id);
    int slot = pageIndex < 0 ? -1 : pages.get(pageIndex).findSlot(id);
    if (slot >= 0) {
      pages.get(pageIndex).seekRecord(slot, reader);
    }
    return slot >= 0;
  }

  /** Replaces the existing record {@code id}. */
  void replaceRecord(long id, byte[] record) {
    int pageIndex = findPageIndex(id);
    RecordPage page = getWritablePage(pageIndex);
    page.replaceRecord(page.findSlot(id), record);
    if (page.isOversized()) {
      pages.remove(pageIndex);
      pages.addAll(pageIndex, page.splitPage());
    } else if (pageIndex < pages.size() - 1) {
      compactPage(pageIndex);
    }
  }

  /** Returns the lowest id above {@code afterId}, or 0 if there is none. */
  long findNextId(long afterId) {
    int pageIndex = findPageIndex(afterId);
    if (pageIndex >= 0) {
      RecordPage page = pages.get(pageIndex);
      int slot = page.findSlotAfter(afterId);
      if (slot < page.getCount()) {
        return page.getId(slot);
      }
    }
    return pageIndex + 1 < pages.size() ? pages.get(pageIndex + 1).getId(0) : 0;
  }

  /** Removes the existing record {@code id}. */
  void removeRecord(long id) {
    int pageIndex = findPageIndex(id);
    if (pages.get(pageIndex).getCount() == 1) {
      pages.remove(pageIndex);
    } else {
      RecordPage page = getWritablePage(pageIndex);
      page.removeRecord(page.findSlot(id));
      if (pageIndex < pages.size() - 1) {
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
    int pageIndex = pages.size();
    int firstSlot = -count;
    while (firstSlot < 0) {
      firstSlot += pages.get(--pageIndex).getCount();
    }
    ByteReader reader = new ByteReader();
    for (RecordPage page : pages.subList(pageIndex, pages.size())) {
      for (int slot = firstSlot; slot < page.getCount(); slot++) {
        visitor.visitRecord(page.getId(slot), page.seekRecord(slot, reader));
      }
      firstSlot = 0;
    }
  }

  /** Freezes the pages, and adds them to {@code parts}. */
  void capturePages(List<Snapshot> parts) {
    pages.forEach(RecordPage::freezeRecords);
    parts.addAll(pages);
  }

  /** Appends a page that {@link #capturePages} captured. */
  void restorePage(DataInputStream input) throws IOException {
    RecordPage page = RecordPage.readPage(pageKind, input);
    if (ReservationId.compareIds(page.getBaseId(), lastId) <= 0) {
      throw new IllegalArgumentException(
          "a page's first id " + page.getBaseId() + " is not above " + lastId);
    }
    pages.add(page);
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
    RecordPage page = pages.get(pageIndex);
    page.trimCapacity();
    if (page.isSparse()) {
      mergeWithNextPage(pageIndex);
      if (pageIndex > 0) {
        mergeWithNextPage(pageIndex - 1);
      }
    }
  }

  private void mergeWithNextPage(int pageIndex) {
    if (pages.get(pageIndex).canMerge(pages.get(pageIndex + 1))) {
      getWritablePage(pageIndex).appendPage(pages.remove(pageIndex + 1));
    }
  }

  private int findPageIndex(long id) {
    int low = 0;
    int high = pages.size() - 1;
    // Most lookups are for a recent record.
    for (int step = 1; high - step + 1 > low; step *= 2) {
      int probed = high - step + 1;
      if (ReservationId.compareIds(pages.get(probed).getBaseId(), id) <= 0) {
        low = probed + 1;
      } else {
        high = probed - 1;
      }
    }
    while (low <= high) {
      int middle = (low + high) >>> 1;
      if (ReservationId.compareIds(pages.get(middle).getBaseId(), id) <= 0) {
        low = middle + 1;
      } else {
        high = middle - 1;
      }
    }
    return high;
  }

  private RecordPage getWritablePage(int pageIndex) {
    RecordPage page = pages.get(pageIndex);
    RecordPage writable = page.getWritablePage();
    if (!writable.equals(page)) {
      pages.set(pageIndex, writable);
    }
    return writable;
  }
}
