package io.sunlog.archive;

import io.sunlog.archive.store.ObjectStore;
import io.sunlog.node.NodeConfiguration;
import io.sunlog.node.StableApi;
import io.sunlog.node.storage.ZstdLibrary;
import io.sunlog.statemachine.StateMachineFactory;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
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

  /** A search passes this many damaged segments in a row, and any number of missing ones. */
  private static final int MAX_PROBE_COUNT = 16;

  private final Archive archive;
  private final SegmentHeader header;
  private final @Nullable String headProblem;
  private final RestorePoints points;

  private ArchiveReader(Archive archive, Archive.End end) throws IOException {
    this.archive = archive;
    header = end.header();
    headProblem = end.headProblem();
    points = RestorePoints.selectBases(header, archive.listBases());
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
    return points.bases();
  }

  /** Returns what can be restored if no part is damaged, which {@link #verifyObjects} tells. */
  public List<Range> listRanges() {
    List<Range> ranges = new ArrayList<>();
    List<Timeline> timelines = header.timelines();
    for (int slot = 0; slot < timelines.size(); slot++) {
      Timeline timeline = timelines.get(slot);
      BaseId base =
          points.bases().stream()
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
      boolean isLinked = points.planReplay(timeline.forkIndex()) != null;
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

  /**
   * Returns the last index that is not later than {@code time}, or throws if the archive lacks it,
   * or a wrong clock leaves it in doubt.
   */
  public long findIndex(Instant time) throws IOException {
    return new TimeSearch(this, time).findIndex();
  }

  /**
   * Reads every object, and returns a line for each one that is missing or damaged, unless the
   * writer has pruned it meanwhile.
   */
  public List<String> verifyObjects() throws IOException {
    return new ArchiveVerifier(archive, header, headProblem).findProblems(points);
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

  boolean hasIndex(long index) {
    return points.planAttempt(index) != null;
  }

  Archive getArchive() {
    return archive;
  }

  SegmentHeader getHeader() {
    return header;
  }

  private Replayer.Plan requirePlan(long index) throws ArchiveException {
    Replayer.Plan plan = points.planAttempt(index);
    if (plan == null) {
      throw createRangeError("index " + index);
    }
    return plan;
  }

  /**
   * Finds the first segment that is not {@code isEarlier}, or the last. It passes damaged ones that
   * the result cannot be.
   */
  long findFirstLaterSegment(Predicate<SegmentHeader> isEarlier) throws IOException {
    long low = header.getFirstSegment();
    long high = header.number();
    while (low < high) {
      long middle = (low + high) >>> 1;
      SegmentHeader probed = findIntactHeader(middle, high);
      if (probed != null && isEarlier.test(probed)) {
        low = probed.number() + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** Returns the first intact header from segment {@code first} to before {@code end}, or null. */
  private @Nullable SegmentHeader findIntactHeader(long first, long end) throws IOException {
    long probeEnd = Math.min(end, first + MAX_PROBE_COUNT);
    SegmentHeader intact = probeSegments(LongStream.range(first, probeEnd).boxed().toList());
    // An emptied store lacks any number of segments. A listing can be long, so it comes last.
    return intact != null || probeEnd == end
        ? intact
        : probeSegments(archive.listSegments(probeEnd - 1, end));
  }

  private @Nullable SegmentHeader probeSegments(List<Long> numbers) throws IOException {
    SegmentHeader intact = null;
    for (int i = 0; intact == null && i < Math.min(numbers.size(), MAX_PROBE_COUNT); i++) {
      intact = archive.findHeader(numbers.get(i));
    }
    return intact;
  }

  ArchiveException createRangeError(String target) {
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
