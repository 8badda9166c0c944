package io.sunlog.node.storage;

import io.sunlog.core.model.log.IndexSet;
import java.io.IOException;
import java.time.Duration;
import java.time.InstantSource;
import org.jspecify.annotations.Nullable;

/**
 * Reads the whole change feed after a start and then daily, so that a corrupt or deleted segment
 * becomes a gap even if no client reads it.
 */
final class FeedScrubber {
  private static final int STEP_BYTES = 128 << 10;
  private static final long PASS_INTERVAL_MILLIS = Duration.ofDays(1).toMillis();

  private final Feed feed;
  private final InstantSource clock;
  private IndexSet unverified;
  private long passStartMillis;
  private @Nullable FeedSegment lastSegment;

  FeedScrubber(Feed feed, InstantSource clock) {
    this.feed = feed;
    this.clock = clock;
    unverified = feed.getCoverage().stored();
    passStartMillis = clock.millis();
  }

  void verifyNextRecords() throws IOException {
    unverified = unverified.intersectWith(feed.getCoverage().stored());
    if (!unverified.isEmpty()) {
      long fromIndex = unverified.ranges().getFirst().first();
      FeedSegment segment = feed.findSegment(fromIndex);
      if (segment != null && !segment.equals(lastSegment)) {
        // No read of records finds damage to the key index, or to one of two copies.
        segment.compressionChecked = false;
        lastSegment = segment;
      }
      int count = feed.readRecords(fromIndex, Integer.MAX_VALUE, STEP_BYTES).records().size();
      unverified = unverified.withoutIndexes(IndexSet.ofRange(fromIndex, fromIndex + count - 1));
    } else if (Math.abs(clock.millis() - passStartMillis) >= PASS_INTERVAL_MILLIS) {
      unverified = feed.getCoverage().stored();
      passStartMillis = clock.millis();
      lastSegment = null;
    }
  }
}
