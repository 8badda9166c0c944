package io.sunlog.archive;

import io.sunlog.archive.Archive.Segment;
import io.sunlog.core.model.log.AppliedEntry;
import io.sunlog.core.model.log.LogEntry;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds the {@link ClockStep}s that contain one time from the entries, since format 1 does not list
 * them. It goes backward, and skips the segments in which no clock can have reached that time.
 */
final class ClockStepScan {
  /** Reads the entry at an index, or returns null if that is unreadable. */
  interface EntrySource {
    @Nullable LogEntry findEntry(long index) throws IOException;
  }

  /** {@code lastEntry} is of an earlier segment if this one is empty. */
  private record Boundary(Segment segment, LogEntry lastEntry) {}

  private final Archive archive;
  private final long firstSegment;
  private final EntrySource entries;
  private final long timeMillis;

  /** Listed only once a segment is unreadable. */
  private @Nullable List<Long> storedNumbers;

  ClockStepScan(Archive archive, long firstSegment, EntrySource entries, long timeMillis) {
    this.archive = archive;
    this.firstSegment = firstSegment;
    this.entries = entries;
    this.timeMillis = timeMillis;
  }

  /** Returns the steps in the readable segments through {@code lastSegment}. */
  List<ClockStep> listSteps(long lastSegment) throws IOException {
    List<ClockStep> steps = new ArrayList<>();
    Boundary end = findLastBoundary(lastSegment);
    long stride = 1;
    while (end != null) {
      long number = end.segment().header().number();
      stride = Math.min(stride, Math.max(1, number - firstSegment));
      Boundary start = readBoundary(number - stride);
      if (start != null && excludesTime(start, end)) {
        end = start;
        stride *= 2;
      } else if (stride > 1) {
        stride /= 2;
      } else {
        steps = addSteps(steps, start == null ? null : start.lastEntry(), end.segment());
        end = start == null ? findLastBoundary(number - 1) : start;
      }
    }
    return steps;
  }

  /** A step ends at an entry's wall time plus the log time until the next entry. */
  private boolean excludesTime(Boundary start, Boundary end) {
    SegmentHeader header = end.segment().header();
    long elapsedMillis = end.lastEntry().getLogTimeMillis() - start.lastEntry().getLogTimeMillis();
    return start.lastEntry().getIndex() == end.lastEntry().getIndex()
        || (header.timelines().getLast().firstSegment() <= start.segment().header().number()
            && header.getLastEntryMillis() + elapsedMillis <= timeMillis);
  }

  private List<ClockStep> addSteps(
      List<ClockStep> steps, @Nullable LogEntry previous, Segment segment) {
    for (AppliedEntry record : segment.records()) {
      LogEntry entry = record.entry();
      if (previous != null) {
        long endMillis = TimeSearch.extrapolateMillis(previous, entry);
        var step = new ClockStep(previous.getIndex(), previous.getWallTimeMillis(), endMillis);
        if (step.containsTime(timeMillis)) {
          steps = step.addIfBehind(steps, entry.getWallTimeMillis());
        }
      }
      previous = entry;
    }
    return steps;
  }

  private @Nullable Boundary findLastBoundary(long maxNumber) throws IOException {
    Boundary boundary = readBoundary(maxNumber);
    if (boundary != null || maxNumber <= firstSegment) {
      return boundary;
    }
    if (storedNumbers == null) {
      storedNumbers = archive.listSegments(firstSegment - 1, maxNumber);
    }
    for (long number : storedNumbers.reversed()) {
      boundary = number < maxNumber ? readBoundary(number) : null;
      if (boundary != null) {
        break;
      }
    }
    return boundary;
  }

  private @Nullable Boundary readBoundary(long number) throws IOException {
    if (number < firstSegment) {
      return null;
    }
    Segment segment;
    try {
      segment = archive.readSegment(number);
    } catch (ArchiveException missingOrDamaged) {
      return null;
    }
    long lastIndex = segment.header().getLastIndex();
    LogEntry last =
        segment.records().isEmpty()
            ? entries.findEntry(lastIndex)
            : segment.records().getLast().entry();
    return last == null || last.getIndex() != lastIndex ? null : new Boundary(segment, last);
  }
}
