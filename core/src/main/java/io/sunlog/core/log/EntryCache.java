package io.sunlog.core.log;

import static io.sunlog.core.support.Invariants.checkInvariant;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A ring buffer of the log's last entries, which also counts their bytes. */
final class EntryCache {
  private @Nullable LogEntry[] entries = new LogEntry[16];

  /** For each entry, the total size of the entries that were added before it. */
  private long[] startOffsets = new long[16];

  private long firstIndex;
  private long lastIndex;
  private long endOffset;

  EntryCache(long lastIndex) {
    this.firstIndex = lastIndex + 1;
    this.lastIndex = lastIndex;
  }

  long getFirstIndex() {
    return firstIndex;
  }

  long getLastIndex() {
    return lastIndex;
  }

  LogEntry getEntry(long index) {
    checkInvariant(
        index >= firstIndex && index <= lastIndex,
        "index %d is outside the cache, which ends at %d",
        index,
        lastIndex);
    return Objects.requireNonNull(entries[getSlot(index)]);
  }

  /** Returns the size of the cached entries after {@code index}. */
  long getBytesAfter(long index) {
    long fromIndex = Math.max(index + 1, firstIndex);
    return fromIndex > lastIndex ? 0 : endOffset - startOffsets[getSlot(fromIndex)];
  }

  void addEntry(LogEntry entry) {
    if (lastIndex - firstIndex + 1 == entries.length) {
      doubleCapacity();
    }
    lastIndex++;
    entries[getSlot(lastIndex)] = entry;
    startOffsets[getSlot(lastIndex)] = endOffset;
    endOffset += entry.getEncoded().length;
  }

  void removeFirst() {
    entries[getSlot(firstIndex++)] = null;
  }

  void removeFrom(long fromIndex) {
    for (; lastIndex >= fromIndex; lastIndex--) {
      endOffset = startOffsets[getSlot(lastIndex)];
      entries[getSlot(lastIndex)] = null;
    }
  }

  private int getSlot(long index) {
    return (int) (index & (entries.length - 1));
  }

  private void doubleCapacity() {
    @Nullable LogEntry[] newEntries = new LogEntry[entries.length * 2];
    long[] newOffsets = new long[newEntries.length];
    for (long index = firstIndex; index <= lastIndex; index++) {
      int slot = (int) (index & (newEntries.length - 1));
      newEntries[slot] = entries[getSlot(index)];
      newOffsets[slot] = startOffsets[getSlot(index)];
    }
    entries = newEntries;
    startOffsets = newOffsets;
  }
}
