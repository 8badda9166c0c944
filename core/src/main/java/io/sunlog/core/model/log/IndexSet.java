package io.sunlog.core.model.log;

import io.sunlog.core.model.support.Wire;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;

/**
 * An immutable set of log indexes.
 *
 * @param ranges ascending, and neither overlapping nor adjacent
 */
public record IndexSet(List<Range> ranges) {
  public static final IndexSet EMPTY = new IndexSet(List.of());

  /** The indexes from {@code first} through {@code last}; at least one. */
  public record Range(@Wire.Range(min = 1) long first, @Wire.Range(min = 1) long last) {
    public Range {
      if (first < 1 || last < first || last == Long.MAX_VALUE) {
        throw new IllegalArgumentException("invalid index range " + first + " to " + last);
      }
    }

    @Override
    public String toString() {
      return first + " to " + last;
    }
  }

  public IndexSet {
    ranges = List.copyOf(ranges);
    for (int slot = 1; slot < ranges.size(); slot++) {
      if (ranges.get(slot).first() <= ranges.get(slot - 1).last() + 1) {
        throw new IllegalArgumentException(
            "index range " + ranges.get(slot) + " cannot follow " + ranges.get(slot - 1));
      }
    }
  }

  /** Returns the indexes from {@code first} through {@code last}; none if {@code last} is lower. */
  public static IndexSet ofRange(long first, long last) {
    return last < first ? EMPTY : new IndexSet(List.of(new Range(first, last)));
  }

  public boolean isEmpty() {
    return ranges.isEmpty();
  }

  public boolean containsIndex(long index) {
    return findNextExcluded(index) != index;
  }

  public long countIndexes() {
    return ranges.stream().mapToLong(range -> range.last() - range.first() + 1).sum();
  }

  /** Returns the least index from {@code index} on that is not in this set. */
  public long findNextExcluded(long index) {
    for (Range range : ranges) {
      if (range.first() <= index && index <= range.last()) {
        return range.last() + 1;
      }
    }
    return index;
  }

  /** Returns the union with {@code other}. */
  public IndexSet withIndexes(IndexSet other) {
    List<Range> sorted = new ArrayList<>(ranges);
    sorted.addAll(other.ranges);
    sorted.sort(Comparator.comparingLong(Range::first));
    List<Range> merged = new ArrayList<>();
    for (Range range : sorted) {
      if (merged.isEmpty() || range.first() > merged.getLast().last() + 1) {
        merged.add(range);
      } else if (range.last() > merged.getLast().last()) {
        merged.add(new Range(merged.removeLast().first(), range.last()));
      }
    }
    return new IndexSet(merged);
  }

  /** Returns the indexes of this set that are not in {@code other}. */
  public IndexSet withoutIndexes(IndexSet other) {
    if (isEmpty() || other.isEmpty()) {
      return this;
    }
    List<Range> remaining = new ArrayList<>();
    for (Range range : ranges) {
      long first = range.first();
      for (Range removed : other.ranges) {
        if (removed.last() >= first && removed.first() <= range.last()) {
          if (removed.first() > first) {
            remaining.add(new Range(first, removed.first() - 1));
          }
          first = removed.last() + 1;
        }
      }
      if (first <= range.last()) {
        remaining.add(new Range(first, range.last()));
      }
    }
    return new IndexSet(remaining);
  }

  public IndexSet intersectWith(IndexSet other) {
    return withoutIndexes(withoutIndexes(other));
  }

  @Override
  public String toString() {
    return isEmpty()
        ? "none"
        : ranges.stream().map(Range::toString).collect(Collectors.joining(", "));
  }
}
