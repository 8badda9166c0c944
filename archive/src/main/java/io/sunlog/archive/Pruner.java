package io.sunlog.archive;

import io.sunlog.archive.BaseManifest.ChunkId;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Deletes what no restore within the retention needs. A segment announces the archive's new start
 * before the first deletion, and the next call completes an interrupted one.
 */
record Pruner(Archive archive, SegmentWriter writer) {
  /** Keeps the last base from before {@code retention}, and everything after it. */
  void pruneArchive(Duration retention) throws IOException {
    SegmentHeader header = Objects.requireNonNull(writer.findDurableHeader());
    long cutoffMillis = header.completeMillis() - retention.toMillis();
    List<BaseId> bases = archive.listBases();
    List<BaseId> oldBases =
        bases.stream()
            .takeWhile(base -> base.wallTimeMillis() <= cutoffMillis)
            .filter(
                base ->
                    header.timelines().stream().anyMatch(each -> each.containsIndex(base.index())))
            .toList();
    if (oldBases.isEmpty()) {
      return;
    }
    BaseId first = oldBases.getLast();
    List<String> unusedChunkKeys =
        listUnusedChunks(bases.subList(bases.indexOf(first), bases.size()));
    long firstSegment =
        writer
            .changeTimelines(
                timelines ->
                    timelines.stream()
                        .filter(each -> each.lastIndex() >= first.index())
                        .map(
                            each ->
                                each.containsIndex(first.index()) ? each.dropBefore(first) : each)
                        .toList())
            .timelines()
            .getFirst()
            .firstSegment();
    deleteObjects(bases.subList(0, bases.indexOf(first)).stream().map(BaseId::getKey));
    deleteObjects(archive.listSegments(0, firstSegment).stream().map(Archive::getSegmentKey));
    deleteObjects(unusedChunkKeys.stream());
  }

  /** Throws if the oldest of {@code keptBases} is incomplete, so that an earlier one is needed. */
  private List<String> listUnusedChunks(List<BaseId> keptBases) throws IOException {
    Set<ChunkId> chunks = new HashSet<>(archive.listChunks());
    for (ChunkId chunk : archive.readManifest(keptBases.getFirst()).chunks()) {
      if (!chunks.contains(chunk)) {
        throw new ArchiveException(archive.store().getLocation(chunk.getKey()) + " is missing");
      }
    }
    for (BaseId base : keptBases) {
      archive.readManifest(base).chunks().forEach(chunks::remove);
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
