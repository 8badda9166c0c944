package io.sunlog.archive;

import io.sunlog.archive.BaseManifest.ChunkId;
import io.sunlog.archive.store.StoreFullException;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes what no restore within the retention needs. A segment announces the archive's new start
 * before the first deletion, or after the last if the store is full, and the next call completes an
 * interrupted one. It reads no wall clock.
 */
record Pruner(Archive archive, SegmentWriter writer) {
  private static final Logger LOGGER = LoggerFactory.getLogger(Pruner.class);

  /** Keeps the last sufficient base from before {@code retention}, and everything after it. */
  void pruneArchive(Duration retention) throws IOException {
    int generation = writer.getGeneration();
    SegmentHeader header = Objects.requireNonNull(writer.findDurableHeader());
    List<BaseId> bases = archive.listBases();
    RestorePoints points = RestorePoints.selectBases(header, bases);
    BaseId first = findFirstBase(points, header.uptimeMillis() - retention.toMillis());
    if (first == null) {
      return;
    }
    List<String> unusedChunkKeys =
        listUnusedChunks(bases.subList(bases.indexOf(first), bases.size()));
    long lastSegment =
        header.getLastSegment(Objects.requireNonNull(header.findTimeline(first.index())));
    // A recovery since the choice of the base may need an earlier one.
    UnaryOperator<List<Timeline>> change =
        timelines ->
            timelines.size() > header.timelines().size()
                ? timelines
                : dropBefore(first, lastSegment, timelines);
    Timeline start;
    boolean announced = true;
    try {
      start = writer.changeTimelines(generation, change).timelines().getFirst();
    } catch (StoreFullException _) {
      start = writer.changeTimelinesInMemory(generation, change).getFirst();
      announced = false;
    }
    if (!first.equals(start.firstBase()) || start.firstIndex() != first.index()) {
      return;
    }
    long firstSegment = start.firstSegment();
    deleteObjects(bases.subList(0, bases.indexOf(first)).stream().map(BaseId::getKey));
    deleteObjects(archive.listHeadKeys(firstSegment).stream());
    deleteObjects(archive.listSegments(0, firstSegment).stream().map(Archive::getSegmentKey));
    deleteObjects(unusedChunkKeys.stream());
    if (!announced) {
      var _ = writer.changeTimelines(generation, UnaryOperator.identity());
    }
  }

  private static List<Timeline> dropBefore(
      BaseId first, long lastSegment, List<Timeline> timelines) {
    return timelines.stream()
        .filter(each -> each.lastIndex() >= first.index())
        .map(each -> each.containsIndex(first.index()) ? each.dropBefore(first, lastSegment) : each)
        .toList();
  }

  /** Returns the last intact base, up to {@code maxUptimeMillis}, that needs no earlier one. */
  private @Nullable BaseId findFirstBase(RestorePoints points, long maxUptimeMillis)
      throws IOException {
    for (BaseId base : points.bases().reversed()) {
      try {
        BaseManifest manifest = archive.readManifest(base);
        if (manifest.uptimeMillis() <= maxUptimeMillis && !isForkedBefore(base, points)) {
          ParallelTasks.runAll(manifest.chunks().iterator(), archive::readChunk);
          return base;
        }
      } catch (ArchiveException e) {
        LOGGER.warn("{}; pruning keeps the bases before index {}", e.getMessage(), base.index());
      }
    }
    return null;
  }

  /** Returns whether a later recovery continues a restorable index before {@code base}. */
  private static boolean isForkedBefore(BaseId base, RestorePoints points) {
    return points.header().timelines().stream()
        .anyMatch(
            each ->
                each.firstIndex() > base.index()
                    && each.forkIndex() < base.index()
                    && points.planReplay(each.forkIndex()) != null);
  }

  private List<String> listUnusedChunks(List<BaseId> keptBases) throws IOException {
    Set<ChunkId> chunks = new HashSet<>(archive.listChunks());
    for (BaseId base : keptBases) {
      try {
        archive.readManifest(base).chunks().forEach(chunks::remove);
      } catch (ArchiveException damaged) {
        // It may use any chunk, and an operator may have an intact copy of it.
        return List.of();
      }
    }
    return chunks.stream()
        .filter(chunk -> chunk.segment() <= keptBases.getLast().segment())
        .map(ChunkId::getKey)
        .toList();
  }

  private void deleteObjects(Stream<String> keys) throws IOException {
    ParallelTasks.runAll(keys.iterator(), archive.store()::deleteObject);
  }
}
