package io.sunlog.core.state.durable;

import static io.sunlog.core.model.support.Invariants.checkInvariant;

import io.sunlog.core.model.log.LogEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A ring buffer of the log's last entries, which also counts their bytes. */
final class EntryCache {
  private @Nullable LogEntry[] entries = new LogEntry[16];

  /** The first index of each entry, so that a search reads no entry. */
  private long[] firstIndexes = new long[16];

  /** For each entry, the total size of the entries that were added before it. */
  private long[] startOffsets = new long[16];

  private int firstSlot;
  private int entryCount;
  private long lastIndex;
  private long endOffset;

  EntryCache(long lastIndex) {
    this.lastIndex = lastIndex;
  }

  long getFirstIndex() {
    return entryCount == 0 ? lastIndex + 1 : firstIndexes[firstSlot];
  }

  long getLastIndex() {
    return lastIndex;
  }

  /** Returns the entry that contains {@code index}. */
  LogEntry getEntry(long index) {
    return Objects.requireNonNull(entries[getSlot(findOrdinal(index))]);
  }

  /** Returns the first index of the entry that contains {@code index}, or would be added there. */
  long findEntryStart(long index) {
    return index == lastIndex + 1 ? index : firstIndexes[getSlot(findOrdinal(index))];
  }

  /**
   * Returns the entries from {@code fromIndex} to {@code throughIndex}, until they reach {@code
   * maxBytes}.
   */
  List<LogEntry> getEntries(long fromIndex, long throughIndex, long maxBytes) {
    checkEntryStart(fromIndex);
    List<LogEntry> selected = new ArrayList<>();
    long sizeBytes = 0;
    for (int ordinal = fromIndex > lastIndex ? entryCount : findOrdinal(fromIndex);
        ordinal < entryCount
            && firstIndexes[getSlot(ordinal)] <= throughIndex
            && sizeBytes < maxBytes;
        ordinal++) {
      selected.add(Objects.requireNonNull(entries[getSlot(ordinal)]));
      sizeBytes += selected.getLast().getEncoded().length;
    }
    return selected;
  }

  /** Returns the size of the cached entries that end after {@code index}. */
  long getBytesAfter(long index) {
    long fromIndex = Math.max(index + 1, getFirstIndex());
    return fromIndex > lastIndex ? 0 : endOffset - startOffsets[getSlot(findOrdinal(fromIndex))];
  }

  void addEntry(LogEntry entry) {
    if (entryCount == entries.length) {
      doubleCapacity();
    }
    int slot = getSlot(entryCount++);
    entries[slot] = entry;
    firstIndexes[slot] = lastIndex + 1;
    startOffsets[slot] = endOffset;
    lastIndex += entry.getIndexCount();
    endOffset += entry.getEncoded().length;
  }

  void removeFirst() {
    entries[firstSlot] = null;
    firstSlot = getSlot(1);
    entryCount--;
  }

  void removeFrom(long fromIndex) {
    checkEntryStart(fromIndex);
    while (lastIndex >= fromIndex) {
      int slot = getSlot(--entryCount);
      lastIndex = firstIndexes[slot] - 1;
      endOffset = startOffsets[slot];
      entries[slot] = null;
    }
  }

  void checkEntryStart(long index) {
    long startIndex = findEntryStart(index);
    checkInvariant(
        startIndex == index, "index %d is inside the entry that starts at %d", index, startIndex);
  }

  /** Returns the number of cached entries before the one that contains {@code index}. */
  private int findOrdinal(long index) {
    checkInvariant(
        index >= getFirstIndex() && index <= lastIndex,
        "index %d is outside the cache, which ends at %d",
        index,
        lastIndex);
    // Each entry has at least one index, which narrows a search near either end.
    int low = (int) Math.max(0, entryCount - 1 - (lastIndex - index));
    int high = (int) Math.min(entryCount - 1L, index - getFirstIndex());
    while (low < high) {
      int middle = (low + high + 1) >>> 1;
      if (firstIndexes[getSlot(middle)] <= index) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return low;
  }

  private int getSlot(int ordinal) {
    return (firstSlot + ordinal) & (entries.length - 1);
  }

  private void doubleCapacity() {
    @Nullable LogEntry[] newEntries = new LogEntry[entries.length * 2];
    long[] newIndexes = new long[newEntries.length];
    long[] newOffsets = new long[newEntries.length];
    for (int ordinal = 0; ordinal < entryCount; ordinal++) {
      newEntries[ordinal] = entries[getSlot(ordinal)];
      newIndexes[ordinal] = firstIndexes[getSlot(ordinal)];
      newOffsets[ordinal] = startOffsets[getSlot(ordinal)];
    }
    entries = newEntries;
    firstIndexes = newIndexes;
    startOffsets = newOffsets;
    firstSlot = 0;
  }
}
