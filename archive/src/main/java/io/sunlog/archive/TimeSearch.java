package io.sunlog.archive;

import io.sunlog.archive.Archive.Segment;
import io.sunlog.core.model.log.AppliedEntry;
import io.sunlog.core.model.log.LogEntry;
import io.sunlog.core.model.log.Payload;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One search for the index of a time. It goes by the entries' wall times, which are the leaders'.
 * Two other clocks expose one that has jumped: log time, which never gains on real time, and the
 * segments' {@link SegmentHeader#completeMillis}.
 */
final class TimeSearch {
  /** Clocks that differ by less count as equal. */
  static final long TOLERANCE_MILLIS = 5000;

  private static final long NO_INDEX = -1;

  private final ArchiveReader reader;
  private final Archive archive;
  private final SegmentHeader header;
  private final ArchiveFeed feed;
  private final Instant time;
  private long timeMillis;

  /** The last entry with a credible wall time up to {@link #time}, if one was read. */
  private @Nullable LogEntry anchor;

  /** The first entry after {@link #anchor} that is later than {@link #time}. */
  private @Nullable LogEntry next;

  /** The last index to which a recovery has moved an entry, which keeps its earlier time. */
  private long lastMovedIndex;

  /** Whether the clock has stepped back after {@link #anchor}, and later forward by as much. */
  private boolean isStepUndone;

  TimeSearch(ArchiveReader reader, Instant time) {
    this.reader = reader;
    this.time = time;
    archive = reader.getArchive();
    header = reader.getHeader();
    feed = new ArchiveFeed(reader);
  }

  long findIndex() throws IOException {
    long index = searchIndex();
    if (index != NO_INDEX) {
      verifyOnlyOccurrence(index);
      return index;
    }
    // The clocks of the listed times can differ from the leader's.
    for (ArchiveReader.Range range : reader.listRanges()) {
      if (time.equals(range.lastTime()) || time.equals(range.firstTime())) {
        return time.equals(range.lastTime()) ? range.lastIndex() : range.firstIndex();
      }
    }
    throw createRangeError();
  }

  private long searchIndex() throws IOException {
    long maxMillis = Math.max(header.getLastEntryMillis(), header.completeMillis());
    if (time.isBefore(Instant.EPOCH) || time.isAfter(Instant.ofEpochMilli(maxMillis))) {
      return NO_INDEX;
    }
    timeMillis = time.toEpochMilli();
    if (timeMillis >= header.getLastEntryMillis()) {
      anchor = findEarlierEntry(header.getLastIndex());
      excludeSlowEntries(header.getLastEntryMillis());
    } else if (!findNextEntry()
        || (next == null && timeMillis > Math.max(header.completeMillis(), getAnchorMillis()))) {
      return NO_INDEX;
    }
    LogEntry later = next;
    long index = later == null ? header.getLastIndex() : findIndexBefore(later);
    if (later != null && !reader.hasIndex(index)) {
      return NO_INDEX;
    }
    if (later != null
        && ((mayBeEarlier(later) && isAheadOfArchive(later))
            || (!isStepUndone && isProvablyEarlier(later)))) {
      throw createClockError(later.getIndex(), "ahead of");
    }
    if (isAfterCheckpoint(index)) {
      throw createClockError(index, "behind");
    }
    return later == null ? index : includeMovedEntries(index, later);
  }

  /** Throws if a credible clock may have shown {@link #time} before the one of {@code index}. */
  private void verifyOnlyOccurrence(long index) throws IOException {
    for (ClockStep step : listSteps(index)) {
      if (!isStepUndone && step.containsTime(timeMillis) && step.index() < index) {
        LogEntry previous = findEntry(step.index());
        if (previous == null
            || previous.getIndex() != step.index()
            || agreesWithOwnCheckpoint(previous)) {
          throw new ArchiveException(
              "%s cannot restore the time %s: the clocks stepped back, and may have shown it twice; name an index to restore"
                  .formatted(archive.store().getLocation(""), time));
        }
      }
    }
  }

  /** Format 1 has neither steps nor an uptime, and its segments precede all others. */
  private List<ClockStep> listSteps(long index) throws IOException {
    List<ClockStep> steps = new ArrayList<>(header.clockSteps());
    SegmentHeader first = archive.findHeader(header.getFirstSegment());
    if (first == null || first.uptimeMillis() == 0) {
      var scan = new ClockStepScan(archive, header.getFirstSegment(), this::findEntry, timeMillis);
      steps.addAll(scan.listSteps(findSegment(index)));
    }
    return steps;
  }

  /** Sets {@link #next}, and returns false if the archive starts after {@link #time}. */
  private boolean findNextEntry() throws IOException {
    Segment segment =
        archive.readSegment(
            reader.findFirstLaterSegment(each -> each.getLastEntryMillis() <= timeMillis));
    // The search also ends at the first segment, whose predecessors may be too late as well.
    long highestMillis = segment.header().previousEntryMillis();
    for (AppliedEntry record : segment.records()) {
      if (highestMillis <= timeMillis && next == null) {
        long entryMillis = record.entry().getWallTimeMillis();
        next = entryMillis > timeMillis ? record.entry() : null;
        highestMillis = next == null ? Math.max(highestMillis, entryMillis) : highestMillis;
      }
    }
    LogEntry first = next;
    anchor =
        findEarlierEntry(
            first == null ? header.timelines().getFirst().firstIndex() : findIndexBefore(first));
    if (first != null && excludeSlowEntries(highestMillis)) {
      return true;
    }
    boolean isAhead = first == null || isAheadOfArchive(first);
    if (first != null && !mayBeEarlier(first)) {
      if (!isAhead) {
        return true;
      }
      if (!hasJumpedAhead(first) && agreesWithOwnCheckpoint(first)) {
        throw createStepError(first);
      }
    }
    // This skips the segments that were complete before the time, and that a scan would read.
    long number =
        reader.findFirstLaterSegment(
            each -> each.completeMillis() <= timeMillis - TOLERANCE_MILLIS);
    SegmentHeader complete = archive.findHeader(number - 1);
    LogEntry last = complete == null ? null : findEarlierEntry(complete.getLastIndex());
    if (last != null
        && (first == null || last.getIndex() > first.getIndex())
        && (isAhead || (anchor != null && !isBehindAnchor(last)))) {
      anchor = last;
    }
    if (anchor == null) {
      return first != null;
    }
    scanEntries(anchor);
    return true;
  }

  /**
   * Returns true, after a scan, if the clock of {@link #anchor} has stepped back from {@code
   * highestMillis}, which was credible. Log time then dates the entries after the step.
   */
  private boolean excludeSlowEntries(long highestMillis) throws IOException {
    if (anchor == null || anchor.getWallTimeMillis() >= highestMillis - TOLERANCE_MILLIS) {
      return false;
    }
    long number = reader.findFirstLaterSegment(each -> each.getLastEntryMillis() < highestMillis);
    for (AppliedEntry record : archive.readSegment(number).records().reversed()) {
      if (record.entry().getWallTimeMillis() == highestMillis) {
        return scanAfterStep(record.entry(), anchor);
      }
    }
    return false;
  }

  /** Returns false if {@code slow} has the right clock, and {@code previous} had a fast one. */
  private boolean scanAfterStep(LogEntry previous, LogEntry slow) throws IOException {
    boolean isAhead = isAheadOfArchive(previous);
    if (isAhead
        && (!agreesWithOwnCheckpoint(previous)
            || extrapolateMillis(previous, slow) <= timeMillis)) {
      return false;
    }
    isStepUndone =
        next != null
            && Math.abs(next.getWallTimeMillis() - extrapolateMillis(previous, next))
                <= TOLERANCE_MILLIS;
    if (isAhead && !isStepUndone) {
      throw createStepError(previous);
    }
    scanEntries(previous);
    return true;
  }

  /** Sets {@link #anchor} and {@link #next} from {@code start} and the entries after it. */
  private void scanEntries(LogEntry start) throws IOException {
    anchor = start;
    next = null;
    var _ = feed.readAvailableRecords(start.getIndex(), record -> visitEntry(record.entry()));
  }

  /** Returns whether a later entry can be from before {@link #time}. */
  private boolean visitEntry(LogEntry entry) {
    boolean isMoved = entry.getIndex() <= lastMovedIndex;
    if (!entry.hasCommands() && entry.decodePayload() instanceof Payload.Recovery recovery) {
      lastMovedIndex = entry.getIndex() + recovery.movedCount();
    }
    if (entry.getWallTimeMillis() > timeMillis
        || (!isMoved && isBehindAnchor(entry) && computeMinMillis(entry) > timeMillis)) {
      next = next == null ? entry : next;
      return mayBeEarlier(entry);
    }
    if (!isMoved && !isBehindAnchor(entry)) {
      anchor = entry;
      next = null;
    }
    return true;
  }

  /** Returns whether only a jump of the wall clock puts {@code entry} after {@link #time}. */
  private boolean mayBeEarlier(LogEntry entry) {
    return computeMinMillis(entry) <= timeMillis && hasJumpedAhead(entry);
  }

  private boolean hasJumpedAhead(LogEntry entry) {
    return entry.getWallTimeMillis() > computeMinMillis(entry) + TOLERANCE_MILLIS;
  }

  private boolean isBehindAnchor(LogEntry entry) {
    return entry.getWallTimeMillis() < computeMinMillis(entry) - TOLERANCE_MILLIS;
  }

  /** Returns the earliest time of {@code entry} that log time allows, or 0 without an anchor. */
  private long computeMinMillis(LogEntry entry) {
    return anchor == null ? 0 : extrapolateMillis(anchor, entry);
  }

  static long extrapolateMillis(LogEntry start, LogEntry entry) {
    return start.getWallTimeMillis() + entry.getLogTimeMillis() - start.getLogTimeMillis();
  }

  private long getAnchorMillis() {
    return anchor == null ? 0 : anchor.getWallTimeMillis();
  }

  /** Returns whether a checkpoint that followed {@code entry} has an earlier time. */
  private boolean isAheadOfArchive(LogEntry entry) throws IOException {
    SegmentHeader later = findNextCheckpoint(entry);
    return later != null
        && Math.min(later.completeMillis(), header.completeMillis())
            < entry.getWallTimeMillis() - TOLERANCE_MILLIS;
  }

  /**
   * Returns whether the archive's clock had reached the time of {@code entry} with its segment. A
   * later checkpoint that is earlier has then stepped back, which need not be a correction.
   */
  private boolean agreesWithOwnCheckpoint(LogEntry entry) throws IOException {
    long number = findSegment(entry.getIndex());
    SegmentHeader before = archive.findHeader(number - 1);
    SegmentHeader own = archive.findHeader(number);
    if (own == null) {
      return false;
    }
    long expectedMillis =
        before == null ? 0 : before.completeMillis() + own.uptimeMillis() - before.uptimeMillis();
    return Math.max(own.completeMillis(), expectedMillis)
        >= entry.getWallTimeMillis() - TOLERANCE_MILLIS;
  }

  /**
   * Returns whether log time, counted back from the next checkpoint, puts {@code entry} before
   * {@link #time}, by both that checkpoint's clock and the leader's.
   */
  private boolean isProvablyEarlier(LogEntry entry) throws IOException {
    SegmentHeader later = findNextCheckpoint(entry);
    SegmentHeader end = later == null ? header : later;
    LogEntry last = findEntry(end.getLastIndex());
    return last != null
        && Math.max(end.completeMillis(), last.getWallTimeMillis())
                - (last.getLogTimeMillis() - entry.getLogTimeMillis())
            < timeMillis - TOLERANCE_MILLIS;
  }

  /** Returns the first header whose checkpoint was surely taken after {@code entry}, if any. */
  private @Nullable SegmentHeader findNextCheckpoint(LogEntry entry) throws IOException {
    SegmentHeader own = archive.findHeader(findSegment(entry.getIndex()));
    if (own == null) {
      return null;
    }
    Predicate<SegmentHeader> isEarlier =
        each -> each.number() <= own.number() || each.completeMillis() == own.completeMillis();
    SegmentHeader later = archive.findHeader(reader.findFirstLaterSegment(isEarlier));
    return later == null || isEarlier.test(later) ? null : later;
  }

  /** Returns whether the archive was complete beyond {@link #time} without {@code index}. */
  private boolean isAfterCheckpoint(long index) throws IOException {
    long number = findSegment(index);
    SegmentHeader before = archive.findHeader(number - 1);
    SegmentHeader own = archive.findHeader(number);
    return before != null
        && own != null
        && before.getLastIndex() < index
        && Math.min(before.completeMillis(), own.completeMillis()) > timeMillis + TOLERANCE_MILLIS;
  }

  /** Like {@link #findEntry}, but returns no entry with a wall time after {@link #time}. */
  private @Nullable LogEntry findEarlierEntry(long index) throws IOException {
    LogEntry entry = findEntry(index);
    return entry == null || entry.getWallTimeMillis() > timeMillis ? null : entry;
  }

  /** Returns the first entry from {@code index} on, if it is readable. */
  private @Nullable LogEntry findEntry(long index) throws IOException {
    List<AppliedEntry> records = new ArrayList<>();
    try {
      var _ = feed.readAvailableRecords(index, record -> !records.add(record));
    } catch (ArchiveException missingOrDamaged) {
      return null;
    }
    return records.isEmpty() ? null : records.getFirst().entry();
  }

  private long findSegment(long index) throws IOException {
    return reader.findFirstLaterSegment(each -> each.getLastIndex() < index);
  }

  /** Returns the index of the entry that the cluster had before {@code entry}. */
  private long findIndexBefore(LogEntry entry) {
    long previousIndex = entry.getPreviousIndex();
    // Until a recovery, the cluster also had the entries that the recovery lost.
    return header.timelines().stream()
        .map(Timeline::lastIndex)
        .filter(index -> previousIndex <= index && index < entry.getIndex())
        .max(Long::compare)
        .orElse(previousIndex);
  }

  /**
   * Returns {@code index}, unless {@code next} is a recovery that has moved entries from before
   * {@code time}, which continue {@code index}. They may have been acknowledged.
   */
  private long includeMovedEntries(long index, LogEntry next) throws IOException {
    if (next.hasCommands()
        || !(next.decodePayload() instanceof Payload.Recovery recovery)
        || !recovery.isMoved(index + 1)) {
      return index;
    }
    long movedIndex = next.getIndex() + (index - recovery.lastKeptIndex());
    long lastIndex = next.getIndex() + recovery.movedCount();
    if (index > recovery.lastKeptIndex() && !isSameEntry(index, movedIndex)) {
      // A later leader had replaced the moved entries.
      return index;
    }
    AtomicLong result = new AtomicLong(index);
    feed.readRecords(
        movedIndex + 1,
        record -> {
          LogEntry entry = record.entry();
          boolean included =
              entry.getIndex() <= lastIndex && entry.getWallTimeMillis() <= timeMillis;
          if (included) {
            result.set(entry.getIndex());
          }
          return included;
        });
    if (header.getLastIndex() < lastIndex
        && header.getLastIndex() <= Math.max(movedIndex, result.get())) {
      throw createRangeError();
    }
    return result.get();
  }

  /** A move changes an entry's position, but not its log time or its result. */
  private boolean isSameEntry(long index, long movedIndex) throws IOException {
    List<AppliedEntry> records = new ArrayList<>();
    for (long each : List.of(index, movedIndex)) {
      feed.readRecords(each, record -> !records.add(record));
    }
    return records.size() == 2
        && records.getFirst().entry().getLogTimeMillis()
            == records.getLast().entry().getLogTimeMillis()
        && Arrays.equals(records.getFirst().result(), records.getLast().result());
  }

  private ArchiveException createRangeError() {
    return reader.createRangeError("the time " + time);
  }

  private ArchiveException createStepError(LogEntry entry) {
    return new ArchiveException(
        ("%s cannot restore the time %s: after index %d the leader's clock and the archive's"
                + " stepped back; name an index to restore")
            .formatted(archive.store().getLocation(""), time, entry.getIndex()));
  }

  private ArchiveException createClockError(long index, String relation) {
    return new ArchiveException(
        ("%s cannot restore the time %s: at index %d the leader's clock was %s the archive's;"
                + " name an index to restore")
            .formatted(archive.store().getLocation(""), time, index, relation));
  }
}
