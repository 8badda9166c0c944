package io.sunlog.inventory;

/**
 * {@link WriteLists} by key, in a hash table with linear probing. A key whose list has become empty
 * stays until the table is full and is rebuilt, so removing a write does not touch the table.
 */
final class WriteListTable {
  private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;
  private static final int MIN_CAPACITY = 16;

  private final WriteLists lists;

  /** Pairs of a key and its list. A pair whose list is {@link WriteLists#EMPTY} is unused. */
  private long[] pairs = new long[2 * MIN_CAPACITY];

  private int keyCount;

  WriteListTable(WriteLists lists) {
    this.lists = lists;
  }

  long getList(long key) {
    return pairs[findOffset(key) + 1];
  }

  void prependWrite(long key, long writeNumber, long seatBits) {
    int offset = findOffset(key);
    setList(offset, key, lists.prependWrite(pairs[offset + 1], writeNumber, seatBits));
    if (4 * keyCount > pairs.length) {
      rebuildTable();
    }
  }

  /** Removes the empty lists from a half-full table, and leaves it at most a quarter full. */
  private void rebuildTable() {
    long[] oldPairs = pairs;
    int keptLength = 0;
    for (int offset = 0; offset < oldPairs.length; offset += 2) {
      oldPairs[keptLength] = oldPairs[offset];
      oldPairs[keptLength + 1] = oldPairs[offset + 1];
      keptLength += lists.isEmpty(oldPairs[offset + 1]) ? 0 : 2;
    }
    pairs = new long[Math.max(2 * MIN_CAPACITY, 8 * Integer.highestOneBit(keptLength))];
    keyCount = 0;
    for (int offset = 0; offset < keptLength; offset += 2) {
      setList(findOffset(oldPairs[offset]), oldPairs[offset], oldPairs[offset + 1]);
    }
  }

  private void setList(int offset, long key, long list) {
    keyCount += pairs[offset + 1] == WriteLists.EMPTY ? 1 : 0;
    pairs[offset] = key;
    pairs[offset + 1] = list;
  }

  /** Returns the offset of the pair with {@code key}, or of the unused pair that would get it. */
  private int findOffset(long key) {
    int mask = pairs.length - 2;
    int offset = (int) ((key * HASH_MULTIPLIER) >>> Long.numberOfLeadingZeros(mask)) & mask;
    while (pairs[offset + 1] != WriteLists.EMPTY && pairs[offset] != key) {
      offset = (offset + 2) & mask;
    }
    return offset;
  }
}
