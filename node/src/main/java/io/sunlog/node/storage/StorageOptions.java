package io.sunlog.node.storage;

import java.time.Duration;
import java.time.InstantSource;

/**
 * The sizes of storage's files, and the retention of the change feed.
 *
 * @param logSegmentBytes the preallocated size of a log segment, which one batch may exceed
 * @param feedSegmentBytes the size after which the change feed starts a new segment
 * @param feedRetentionBytes the size above which the feed's oldest segments expire
 * @param feedRetentionAge the age after which a feed segment expires
 * @param clock gives the age of feed segments, together with their log time
 */
public record StorageOptions(
    int logSegmentBytes,
    int feedSegmentBytes,
    long feedRetentionBytes,
    Duration feedRetentionAge,
    InstantSource clock) {
  private static final int MIN_SEGMENT_BYTES = 64;

  /** Recovery holds a whole log segment in memory. */
  static final int MAX_LOG_SEGMENT_BYTES = 64 << 20;

  public static final StorageOptions DEFAULT =
      new StorageOptions(8 << 20, 16 << 20, 2L << 30, Duration.ofDays(7), InstantSource.system());

  public StorageOptions {
    checkMinimum("logSegmentBytes", logSegmentBytes, MIN_SEGMENT_BYTES);
    if (logSegmentBytes > MAX_LOG_SEGMENT_BYTES) {
      throw new IllegalArgumentException(
          "logSegmentBytes must be at most " + MAX_LOG_SEGMENT_BYTES + ", not " + logSegmentBytes);
    }
    checkMinimum("feedSegmentBytes", feedSegmentBytes, MIN_SEGMENT_BYTES);
    checkMinimum("feedRetentionBytes", feedRetentionBytes, 0);
    if (feedRetentionAge.isNegative()) {
      throw new IllegalArgumentException("feedRetentionAge is negative: " + feedRetentionAge);
    }
  }

  public StorageOptions withFeedRetention(long sizeBytes, Duration age) {
    return new StorageOptions(logSegmentBytes, feedSegmentBytes, sizeBytes, age, clock);
  }

  private static void checkMinimum(String name, long value, long minimum) {
    if (value < minimum) {
      throw new IllegalArgumentException(name + " must be at least " + minimum + ", not " + value);
    }
  }
}
