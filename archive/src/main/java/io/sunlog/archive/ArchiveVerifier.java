package io.sunlog.archive;

import io.sunlog.archive.BaseManifest.ChunkId;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads every object that {@code header} needs, while a writer may prune some of them. */
record ArchiveVerifier(Archive archive, SegmentHeader header, @Nullable String headProblem) {
  private record Gap(long firstSegment, long lastSegment) {}

  /** Returns a sorted line for each object that is missing or damaged, and is still needed. */
  List<String> findProblems(RestorePoints points) throws IOException {
    List<Long> numbers = archive.listSegments(header.getFirstSegment() - 1, header.number() + 1);
    Map<Long, String> segmentProblems =
        Archive.findProblems(numbers.stream(), archive::readSegment);
    // The last base that uses a chunk is the last to be pruned.
    Map<ChunkId, BaseId> lastUsers = new ConcurrentHashMap<>();
    Map<BaseId, String> baseProblems =
        Archive.findProblems(
            points.includeFirstBases().bases().stream(),
            base -> {
              for (ChunkId chunk : archive.readManifest(base).chunks()) {
                lastUsers.merge(chunk, base, (a, b) -> a.segment() > b.segment() ? a : b);
              }
            });
    Map<ChunkId, String> chunkProblems =
        Archive.findProblems(lastUsers.keySet().stream(), archive::readChunk);

    // A pruning announces the new start before it deletes anything.
    Archive.End end = archive.findEnd();
    SegmentHeader latest =
        end == null || end.header().number() < header.number() ? header : end.header();
    segmentProblems.keySet().removeIf(number -> number < latest.getFirstSegment());
    baseProblems.keySet().removeIf(base -> !RestorePoints.isKept(base, latest));
    chunkProblems.keySet().removeIf(chunk -> isPruned(lastUsers.get(chunk), latest));
    Set<String> problems = new TreeSet<>(segmentProblems.values());
    problems.addAll(baseProblems.values());
    problems.addAll(chunkProblems.values());
    if (headProblem != null) {
      problems.add(headProblem);
    }
    for (Gap gap : findGaps(numbers)) {
      long first = Math.max(gap.firstSegment, latest.getFirstSegment());
      if (first <= gap.lastSegment) {
        problems.add(
            archive.createAbsence(Archive.getSegmentKey(first)).getMessage()
                + (first < gap.lastSegment
                    ? ", as are the next " + (gap.lastSegment - first)
                    : ""));
      }
    }
    return List.copyOf(problems);
  }

  private static boolean isPruned(@Nullable BaseId base, SegmentHeader latest) {
    return base != null && !RestorePoints.isKept(base, latest);
  }

  private List<Gap> findGaps(List<Long> numbers) {
    List<Gap> gaps = new ArrayList<>();
    long expected = header.getFirstSegment();
    for (long number : Stream.concat(numbers.stream(), Stream.of(header.number() + 1)).toList()) {
      if (number > expected) {
        gaps.add(new Gap(expected, number - 1));
      }
      expected = number + 1;
    }
    return gaps;
  }
}
