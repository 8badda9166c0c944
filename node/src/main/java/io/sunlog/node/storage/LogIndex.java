package io.sunlog.node.storage;

import static io.sunlog.core.model.support.Invariants.checkInvariant;

import io.sunlog.core.model.log.LogEntry;
import io.sunlog.core.model.log.LogPosition;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The log's positions, and the sparse locations of its entries. Recovery and the writer feed it the
 * same records. Its lock is never held during I/O.
 */
final class LogIndex {
  private static final int LOCATION_INTERVAL_BYTES = 32 << 10;

  /** From {@code offset}, a segment's entry records are consecutive up to {@code lastIndex}. */
  record Extent(long segment, long offset, long lastIndex) {}

  private record Location(long segment, long offset) {}

  private final NavigableMap<Long, Location> locations = new TreeMap<>();
  private final NavigableMap<Long, Long> termsByFirstIndex = new TreeMap<>();

  /** For each needed segment, the log's base if the segments before it were deleted. */
  private final NavigableMap<Long, LogPosition> segmentBases = new TreeMap<>();

  private LogPosition base = LogPosition.ORIGIN;
  private long lastTerm;
  private long lastIndex;

  /** The offset from which the next entry gets a location. */
  private long nextLocationOffset;

  synchronized LogPosition getBase() {
    return base;
  }

  synchronized LogPosition getLastPosition() {
    return new LogPosition(lastTerm, lastIndex);
  }

  /** Returns the position of an index between the base and the last entry. */
  synchronized LogPosition getPosition(long index) {
    checkInvariant(
        index >= base.index() && index <= lastIndex,
        "index %d is outside the stored log, which ends at %d",
        index,
        lastIndex);
    Map.Entry<Long, Long> start = termsByFirstIndex.floorEntry(index);
    return start == null || index == base.index() ? base : new LogPosition(start.getValue(), index);
  }

  /** Returns whether {@code position} is the base or an entry. */
  synchronized boolean containsPosition(LogPosition position) {
    return position.index() >= base.index()
        && position.index() <= lastIndex
        && getPosition(position.index()).equals(position);
  }

  synchronized List<LogPosition> getTermStarts() {
    List<LogPosition> starts = new ArrayList<>();
    termsByFirstIndex.forEach((index, term) -> starts.add(new LogPosition(term, index)));
    return starts;
  }

  /** Returns the first segment that is needed, or 0 before the first checkpoint. */
  synchronized long getFirstSegment() {
    return segmentBases.isEmpty() ? 0 : segmentBases.firstKey();
  }

  /** Returns the extent that holds {@code index}, or null if the log does not. */
  synchronized @Nullable Extent findExtent(long index) {
    Map.Entry<Long, Location> start = locations.floorEntry(index);
    if (start == null || index > lastIndex) {
      return null;
    }
    Long nextIndex = locations.higherKey(index);
    Location location = start.getValue();
    return new Extent(
        location.segment(), location.offset(), nextIndex == null ? lastIndex : nextIndex - 1);
  }

  synchronized void startSegment(long segment, LogPosition checkpoint) {
    if (segmentBases.isEmpty()) {
      resetLog(segment, checkpoint);
    }
    segmentBases.put(segment, checkpoint);
    nextLocationOffset = 0;
  }

  synchronized void addEntry(LogEntry entry, long segment, long offset) {
    long index = entry.getFirstIndex();
    checkInvariant(index == lastIndex + 1, "entry %d does not follow entry %d", index, lastIndex);
    if (entry.getTerm() != lastTerm || lastIndex == base.index()) {
      termsByFirstIndex.put(index, entry.getTerm());
    }
    if (offset >= nextLocationOffset) {
      locations.put(index, new Location(segment, offset));
      nextLocationOffset = offset + LOCATION_INTERVAL_BYTES;
    }
    lastTerm = entry.getTerm();
    lastIndex = entry.getLastIndex();
  }

  /** In recovery {@code last} may precede the base, because earlier segments were deleted. */
  synchronized void truncateAfter(LogPosition last) {
    locations.tailMap(last.index(), false).clear();
    termsByFirstIndex.tailMap(last.index(), false).clear();
    segmentBases.replaceAll((_, position) -> position.index() > last.index() ? last : position);
    if (base.index() > last.index()) {
      base = last;
    }
    lastTerm = last.term();
    lastIndex = last.index();
    nextLocationOffset = 0;
  }

  synchronized void resetLog(long segment, LogPosition position) {
    locations.clear();
    termsByFirstIndex.clear();
    segmentBases.clear();
    segmentBases.put(segment, position);
    base = position;
    truncateAfter(position);
  }

  /** Drops the leading segments that hold no entry after {@code throughIndex}. */
  synchronized void compactLog(long throughIndex) {
    for (var entry : segmentBases.reversed().entrySet()) {
      if (entry.getValue().index() <= throughIndex) {
        advanceBase(entry.getKey(), entry.getValue());
        return;
      }
    }
  }

  private void advanceBase(long segment, LogPosition position) {
    long firstIndex = position.index() + 1;
    if (firstIndex <= lastIndex) {
      termsByFirstIndex.put(firstIndex, getPosition(firstIndex).term());
    }
    termsByFirstIndex.headMap(firstIndex).clear();
    locations.headMap(firstIndex).clear();
    segmentBases.headMap(segment).clear();
    base = position;
  }
}
