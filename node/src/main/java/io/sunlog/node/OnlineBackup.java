package io.sunlog.node;

import io.sunlog.core.model.quorum.Membership;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.concurrent.CompletionException;
import java.util.concurrent.locks.LockSupport;

/** A backup from a running replica. A replica can write only one at a time. */
public final class OnlineBackup {
  private static final int FEED_PAGE_RECORDS = 10_000;
  private static final int FEED_PAGE_BYTES = 256 << 10;
  private static final Duration FEED_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration FEED_POLL_INTERVAL = Duration.ofMillis(10);

  private OnlineBackup() {}

  /**
   * Writes the state of {@code node}, and its feed from {@code feedFromIndex} on. Returns the
   * state's index.
   *
   * @throws CompletionException if {@link SunlogNode#captureBackup} fails
   */
  public static long writeBackup(
      SunlogNode node, Membership membership, long feedFromIndex, OutputStream output)
      throws IOException {
    try {
      node.pinFeed(feedFromIndex);
      BackupWriter writer = BackupWriter.startFile(node.captureBackup().join(), output);
      writer.writeFeed(
          membership,
          index -> readFeedPage(node, index),
          feedFromIndex > 0 ? feedFromIndex : node.getFirstFeedIndex());
      writer.finishFile();
      return writer.getLastIndex();
    } finally {
      node.pinFeed(Long.MAX_VALUE);
    }
  }

  /** Reads one page, after the feed, which is written behind the state, has reached it. */
  private static FeedPage readFeedPage(SunlogNode node, long fromIndex) throws IOException {
    node.pinFeed(fromIndex);
    long deadlineNanos = System.nanoTime() + FEED_TIMEOUT.toNanos();
    while (node.getLastFeedIndex() < fromIndex && System.nanoTime() - deadlineNanos < 0) {
      LockSupport.parkNanos(FEED_POLL_INTERVAL.toNanos());
    }
    return node.readFeed(fromIndex, FEED_PAGE_RECORDS, FEED_PAGE_BYTES);
  }
}
