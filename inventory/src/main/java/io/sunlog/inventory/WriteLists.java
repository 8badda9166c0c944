package io.sunlog.inventory;

/**
 * The links of singly linked lists of pending writes, newest first, in one ring buffer. A list is
 * identified by its first link, and later links have higher numbers. Writes are removed oldest
 * first, so a removal changes no list: a list ends at its first link that has left the ring.
 */
final class WriteLists {
  static final long EMPTY = 0;

  // Each link is a record of these fields in one array.
  private static final int NEXT_LINK = 0;
  private static final int WRITE_NUMBER = 1;
  private static final int SEAT_BITS = 2;
  private static final int FIELD_COUNT = 3;

  private int capacity = 8;
  private long[] records = new long[capacity * FIELD_COUNT];
  private long firstLink = EMPTY + 1;
  private long endLink = firstLink;

  /** Returns {@code list} with a new first link. {@code writeNumber} never decreases. */
  long prependWrite(long list, long writeNumber, long seatBits) {
    if (endLink - firstLink == capacity) {
      // With the ring in both halves, every link is at its offset for the doubled capacity.
      long[] doubled = new long[2 * records.length];
      System.arraycopy(records, 0, doubled, 0, records.length);
      System.arraycopy(records, 0, doubled, records.length, records.length);
      records = doubled;
      capacity *= 2;
    }
    int offset = getOffset(endLink);
    records[offset + NEXT_LINK] = list;
    records[offset + WRITE_NUMBER] = writeNumber;
    records[offset + SEAT_BITS] = seatBits;
    return endLink++;
  }

  /** Prepends a link that matches every seat. */
  long prependWrite(long list, long writeNumber) {
    return prependWrite(list, writeNumber, -1L);
  }

  void removeWritesBelow(long writeNumber) {
    while (firstLink < endLink && getWriteNumber(firstLink) < writeNumber) {
      firstLink++;
    }
  }

  boolean isEmpty(long list) {
    return list < firstLink;
  }

  long getNextLink(long link) {
    return records[getOffset(link) + NEXT_LINK];
  }

  long getWriteNumber(long link) {
    return records[getOffset(link) + WRITE_NUMBER];
  }

  long getSeatBits(long link) {
    return records[getOffset(link) + SEAT_BITS];
  }

  private int getOffset(long link) {
    return ((int) link & (capacity - 1)) * FIELD_COUNT;
  }
}
