package io.sunlog.archive;

import io.sunlog.archive.Archive.Segment;
import io.sunlog.archive.BaseManifest.ChunkId;
import io.sunlog.archive.store.ObjectStore;
import io.sunlog.core.model.log.AppliedEntry;
import io.sunlog.core.model.log.LogEntry;
import io.sunlog.core.model.log.Payload;
import io.sunlog.node.NodeConfiguration;
import io.sunlog.node.StableApi;
import io.sunlog.node.storage.ZstdLibrary;
import io.sunlog.statemachine.StateMachineFactory;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Lists, verifies and restores an archive, as it was when it was opened. It changes nothing in it.
 */
@StableApi
public final class ArchiveReader {
  /**
   * Consecutive indexes, each of which can be restored.
   *
   * @param lostAfterIndex if a recovery has lost the range's later entries, the last one that it
   *     kept
   */
  public record Range(
      long firstIndex,
      Instant firstTime,
      long lastIndex,
      Instant lastTime,
      @Nullable Long lostAfterIndex) {}

  /**
   * The result of a restore.
   *
   * @param entryTime the wall time of the entry at {@code index}, or of the base there
   * @param startIndex the index after which the new log starts
   */
  public record Restored(long index, Instant entryTime, long replayedEntryCount, long startIndex) {}

  /** A search by time passes this many damaged segments in a row. */
  private static final int MAX_PROBE_COUNT = 16;

  private final Archive archive;
  private final SegmentHeader header;
  private final @Nullable String headProblem;
  private final List<BaseId> bases;

  private ArchiveReader(Archive archive, Archive.End end) throws IOException {
    this.archive = archive;
    header = end.header();
    headProblem = end.headProblem();
    // A first base that the listing lacks is reported as missing when it is read.
    bases =
        Stream.concat(
                archive.listBases().stream(),
                header.timelines().stream().map(Timeline::firstBase).filter(Objects::nonNull))
            .distinct()
            .filter(base -> findTimeline(base.index()) != null)
            .sorted(Comparator.comparingLong(BaseId::segment))
            .toList();
  }

  /** Reads the description of the archive in {@code store}, which the caller closes. */
  public static ArchiveReader open(ObjectStore store) throws IOException {
    ZstdLibrary.loadLibrary();
    Archive archive = new Archive(store);
    Archive.End end = archive.findEnd();
    if (end == null) {
      throw new ArchiveException(store.getLocation("") + " has no archive");
    }
    return new ArchiveReader(archive, end);
  }

  public String getClusterId() {
    return header.origin().clusterId();
  }

  /** Returns why the loss of the last segments would go unnoticed, if it would. */
  public Optional<String> findHeadProblem() {
    return Optional.ofNullable(headProblem);
  }

  /** Returns the bases, oldest first. */
  public List<BaseId> getBases() {
    return bases;
  }

  /** Returns what can be restored if no part is damaged, which {@link #verifyObjects} tells. */
  public List<Range> listRanges() {
    List<Range> ranges = new ArrayList<>();
    List<Timeline> timelines = header.timelines();
    for (int slot = 0; slot < timelines.size(); slot++) {
      Timeline timeline = timelines.get(slot);
      BaseId base =
          bases.stream()
              .filter(each -> timeline.containsIndex(each.index()))
              .findFirst()
              .orElse(null);
      boolean isLast = slot + 1 == timelines.size();
      long lastMillis = Math.max(timeline.lastEntryMillis(), isLast ? header.completeMillis() : 0);
      Long lostAfterIndex =
          timelines.stream()
              .skip(slot + 1)
              .map(Timeline::forkIndex)
              .filter(index -> index != Timeline.NO_FORK && index < timeline.lastIndex())
              .min(Long::compare)
              .orElse(null);
      boolean isLinked = planReplay(timeline.forkIndex()) != null;
      if (isLinked || base != null) {
        long firstMillis =
            base == null || isLinked ? timeline.firstEntryMillis() : base.wallTimeMillis();
        ranges.add(
            new Range(
                base == null || isLinked ? timeline.firstIndex() : base.index(),
                Instant.ofEpochMilli(firstMillis),
                timeline.lastIndex(),
                Instant.ofEpochMilli(Math.max(firstMillis, lastMillis)),
                lostAfterIndex));
      }
    }
    return ranges;
  }

  /** Returns the index of the last entry, or throws if later ones may have been lost. */
  public long getLastIndex() throws ArchiveException {
    if (headProblem != null) {
      throw new ArchiveException(
          "%s, so the archive may have reached beyond index %d; name an index to restore"
              .formatted(headProblem, header.getLastIndex()));
    }
    return header.getLastIndex();
  }

  /** Returns the index before the first entry that is later than {@code time}. */
  public long findIndex(Instant time) throws IOException {
    if (!time.isBefore(Instant.ofEpochMilli(header.getLastEntryMillis()))) {
      if (time.isAfter(Instant.ofEpochMilli(header.completeMillis()))) {
        throw createRangeError("the time " + time);
      }
      return header.getLastIndex();
    }
    long timeMillis = time.isBefore(Instant.EPOCH) ? -1 : time.toEpochMilli();
    Segment segment =
        archive.readSegment(findFirstLaterSegment(each -> each.getLastEntryMillis() <= timeMillis));
    List<AppliedEntry> records = segment.records();
    for (int slot = 0; slot < records.size(); slot++) {
      if (records.get(slot).entry().getWallTimeMillis() > timeMillis) {
        long index =
            slot > 0
                ? records.get(slot - 1).entry().getIndex()
                : findIndexBefore(records.get(slot));
        // The search also ends at the first segment, whose predecessors may be too late as well.
        if (planReplay(index) != null && segment.header().previousEntryMillis() <= timeMillis) {
          return includeMovedEntries(index, records.get(slot).entry(), time);
        }
        break;
      }
    }
    throw createRangeError("the time " + time);
  }

  /** Reads every object, and returns a line for each one that is missing or damaged. */
  public List<String> verifyObjects() throws IOException {
    Set<String> problems = new ConcurrentSkipListSet<>();
    if (headProblem != null) {
      problems.add(headProblem);
    }
    long expected = header.timelines().getFirst().firstSegment();
    List<Long> numbers = archive.listSegments(expected - 1, header.number() + 1);
    for (long number : Stream.concat(numbers.stream(), Stream.of(header.number() + 1)).toList()) {
      if (number > expected) {
        String location = archive.store().getLocation(Archive.getSegmentKey(expected));
        long laterCount = number - expected - 1;
        problems.add(
            location + " is missing" + (laterCount > 0 ? ", as are the next " + laterCount : ""));
      }
      expected = number + 1;
    }
    verifyEach(numbers.stream(), archive::readSegment, problems);
    Set<ChunkId> chunks = new LinkedHashSet<>();
    for (BaseId base : bases) {
      verifyEach(Stream.of(base), id -> chunks.addAll(archive.readManifest(id).chunks()), problems);
    }
    verifyEach(chunks.stream(), archive::readChunk, problems);
    return List.copyOf(problems);
  }

  /**
   * Writes the state at {@code index} into the empty data directory of one replica of a new
   * cluster. Start all replicas afterwards, the others on empty directories. After a failure no
   * replica starts on the directory, and the restore can be repeated.
   *
   * @throws IOException also if a part is missing or damaged, the archive belongs to another state
   *     machine, the directory is not empty, or the cluster id is that of the archive
   */
  public Restored restoreIndex(
      long index, NodeConfiguration configuration, StateMachineFactory factory) throws IOException {
    return new Replayer(archive, header, requirePlan(index), factory, configuration).restoreState();
  }

  /** Throws unless {@code index} is in one of the {@link #listRanges ranges}. */
  public void verifyIndex(long index) throws ArchiveException {
    var _ = requirePlan(index);
  }

  Archive getArchive() {
    return archive;
  }

  SegmentHeader getHeader() {
    return header;
  }

  private Replayer.Plan requirePlan(long index) throws ArchiveException {
    Replayer.Plan plan = planReplay(index);
    if (plan == null) {
      throw createRangeError("index " + index);
    }
    return plan;
  }

  /** Returns null if no base precedes {@code index} in its history. */
  private Replayer.@Nullable Plan planReplay(long index) {
    List<Replayer.Step> steps = new ArrayList<>();
    for (Timeline timeline = findTimeline(index);
        timeline != null;
        timeline = findTimeline(index)) {
      long lastSegment = header.getLastSegment(timeline);
      for (BaseId base : bases.reversed()) {
        if (timeline.firstIndex() <= base.index() && base.index() <= index) {
          steps.addFirst(
              new Replayer.Step(
                  Math.max(base.segment(), timeline.firstSegment()), lastSegment, index));
          return new Replayer.Plan(base, steps);
        }
      }
      steps.addFirst(new Replayer.Step(timeline.firstSegment(), lastSegment, index));
      index = timeline.forkIndex();
    }
    return null;
  }

  private @Nullable Timeline findTimeline(long index) {
    return header.timelines().stream()
        .filter(each -> each.containsIndex(index))
        .findFirst()
        .orElse(null);
  }

  /** Returns the index of the entry that the cluster had before {@code record}. */
  private long findIndexBefore(AppliedEntry record) {
    long previousIndex = record.entry().getPreviousIndex();
    // Until a recovery, the cluster also had the entries that the recovery lost.
    return header.timelines().stream()
        .map(Timeline::lastIndex)
        .filter(index -> previousIndex <= index && index < record.entry().getIndex())
        .max(Long::compare)
        .orElse(previousIndex);
  }

  /**
   * Returns {@code index}, unless {@code next} is a recovery that has moved entries from before
   * {@code time}, which continue {@code index}. They may have been acknowledged.
   */
  private long includeMovedEntries(long index, LogEntry next, Instant time) throws IOException {
    if (next.hasCommands()
        || !(next.decodePayload() instanceof Payload.Recovery recovery)
        || !recovery.isMoved(index + 1)) {
      return index;
    }
    long movedIndex = next.getIndex() + (index - recovery.lastKeptIndex());
    long lastMovedIndex = next.getIndex() + recovery.movedCount();
    if (index > recovery.lastKeptIndex() && !isSameEntry(index, movedIndex)) {
      // A later leader had replaced the moved entries.
      return index;
    }
    AtomicLong result = new AtomicLong(index);
    new ArchiveFeed(this)
        .readRecords(
            movedIndex + 1,
            record -> {
              LogEntry entry = record.entry();
              boolean included =
                  entry.getIndex() <= lastMovedIndex
                      && entry.getWallTimeMillis() <= time.toEpochMilli();
              if (included) {
                result.set(entry.getIndex());
              }
              return included;
            });
    if (header.getLastIndex() < lastMovedIndex
        && header.getLastIndex() <= Math.max(movedIndex, result.get())) {
      throw createRangeError("the time " + time);
    }
    return result.get();
  }

  /** A move changes an entry's position, but not its log time or its result. */
  private boolean isSameEntry(long index, long movedIndex) throws IOException {
    List<AppliedEntry> records = new ArrayList<>();
    for (long each : List.of(index, movedIndex)) {
      new ArchiveFeed(this).readRecords(each, record -> !records.add(record));
    }
    return records.size() == 2
        && records.getFirst().entry().getLogTimeMillis()
            == records.getLast().entry().getLogTimeMillis()
        && Arrays.equals(records.getFirst().result(), records.getLast().result());
  }

  /**
   * Finds the first segment that is not {@code isEarlier}, or the last. It passes damaged ones that
   * the result cannot be.
   */
  long findFirstLaterSegment(Predicate<SegmentHeader> isEarlier) throws IOException {
    long low = header.timelines().getFirst().firstSegment();
    long high = header.number();
    while (low < high) {
      long middle = (low + high) >>> 1;
      long probe = middle;
      SegmentHeader probed = null;
      for (; probed == null && probe < Math.min(high, middle + MAX_PROBE_COUNT); probe++) {
        probed = findHeader(probe);
      }
      if (probed != null && isEarlier.test(probed)) {
        low = probe;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private @Nullable SegmentHeader findHeader(long number) throws IOException {
    try {
      return archive.readSegment(number).header();
    } catch (ArchiveException missingOrDamaged) {
      return null;
    }
  }

  private static <T> void verifyEach(
      Stream<T> ids, ParallelTasks.Action<T> reader, Set<String> problems) throws IOException {
    ParallelTasks.runAll(
        ids.iterator(),
        id -> {
          try {
            reader.runAction(id);
          } catch (ArchiveException e) {
            problems.add(String.valueOf(e.getMessage()));
          }
        });
  }

  private ArchiveException createRangeError(String target) {
    String ranges =
        listRanges().stream()
            .map(
                range ->
                    "%d (%s) to %d (%s)"
                        .formatted(
                            range.firstIndex, range.firstTime, range.lastIndex, range.lastTime))
            .collect(Collectors.joining(", "));
    return new ArchiveException(
        "%s cannot restore %s; it has %s%s"
            .formatted(
                archive.store().getLocation(""),
                target,
                ranges.isEmpty() ? "no complete base yet" : "the indexes " + ranges,
                headProblem == null ? "" : "; " + headProblem));
  }
}
