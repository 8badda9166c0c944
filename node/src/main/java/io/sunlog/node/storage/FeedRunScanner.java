package io.sunlog.node.storage;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds the runs of intact, consecutive records after a corruption in a file of the change feed.
 *
 * <p>A command's data can look like a run. So one that ends before the file does counts only if its
 * indexes fit between those of all other runs, and it is not inside a corrupt record's entry.
 */
final class FeedRunScanner {
  /**
   * What follows a corruption.
   *
   * @param innerRuns those that end at another corruption, ascending
   * @param suffix the run that ends with the file, or null
   */
  record Runs(List<FeedSegment> innerRuns, @Nullable FeedSegment suffix) {
    List<FeedSegment> listRuns() {
      List<FeedSegment> runs = new ArrayList<>(innerRuns);
      if (suffix != null) {
        runs.add(suffix);
      }
      return runs;
    }
  }

  private FeedRunScanner() {}

  /**
   * Scans the file {@code name} from the corruption at {@code fromOffset}. That is in the header if
   * {@code fromOffset} is 0. {@code nextIndex} is the first index after {@code fromOffset}.
   */
  static Runs findRuns(FileSystem.File file, String name, long fromOffset, long nextIndex)
      throws IOException {
    ByteBuffer bytes =
        Records.readRange(
            file, fromOffset, Math.clamp(file.getSize() - fromOffset, 0, Integer.MAX_VALUE));
    long minIndex = fromOffset == 0 ? nextIndex : nextIndex + 1;
    List<FeedSegment> candidates = new ArrayList<>();
    long entryEnd = FeedSegment.findEntryEnd(bytes, 0, nextIndex);
    int start = 0;
    while (start <= bytes.limit() - FeedSegment.MIN_RECORD_BYTES) {
      long firstIndex = FeedSegment.peekFirstIndex(bytes, start);
      long endIndex = firstIndex;
      int end = start;
      // Each index takes at least one byte.
      if (firstIndex >= minIndex && firstIndex - minIndex <= start) {
        ByteBuffer body = Records.readRecord(bytes.position(start));
        while (body != null && FeedSegment.readIndexCount(body, endIndex) > 0) {
          endIndex += FeedSegment.readIndexCount(body, endIndex);
          end = bytes.position();
          body = Records.readRecord(bytes);
        }
      }
      if (end == bytes.limit() || (end > start && start >= entryEnd)) {
        FeedSegment run =
            new FeedSegment(
                new FeedSegment.Header(firstIndex, 0, 0, 0, 0, 0),
                name,
                fromOffset + start,
                fromOffset + end);
        run.lastIndex = endIndex - 1;
        if (end == bytes.limit()) {
          return new Runs(selectOrderedRuns(candidates, firstIndex), run);
        }
        candidates.add(run);
        entryEnd = FeedSegment.findEntryEnd(bytes, end, endIndex);
      }
      start = Math.max(start + 1, end);
    }
    return new Runs(selectOrderedRuns(candidates, Long.MAX_VALUE), null);
  }

  /** Returns the {@code runs} that leave at least one index for the corruption on either side. */
  private static List<FeedSegment> selectOrderedRuns(List<FeedSegment> runs, long suffixIndex) {
    long[] laterIndexes = new long[runs.size()];
    long laterIndex = suffixIndex;
    for (int slot = runs.size() - 1; slot >= 0; slot--) {
      laterIndexes[slot] = laterIndex;
      laterIndex = Math.min(laterIndex, runs.get(slot).header.firstIndex());
    }
    List<FeedSegment> ordered = new ArrayList<>();
    long earlierIndex = Long.MIN_VALUE;
    for (int slot = 0; slot < runs.size(); slot++) {
      FeedSegment run = runs.get(slot);
      if (earlierIndex + 1 < run.header.firstIndex() && run.lastIndex + 1 < laterIndexes[slot]) {
        ordered.add(run);
      }
      earlierIndex = Math.max(earlierIndex, run.lastIndex);
    }
    return ordered;
  }
}
