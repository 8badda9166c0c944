package io.sunlog.node.storage;

import java.util.function.LongSupplier;

/**
 * Divides a volume among the files of one replica. The snapshots come first, then the log, and the
 * change feed gets the rest. Other programs' files do not count. Any thread may use it. See
 * journal/volume-budget.md.
 *
 * @param volumeBytes returns the volume's size, or 0 if that is unknown
 * @param availableBytes returns its free space
 */
record VolumeBudget(LongSupplier volumeBytes, LongSupplier availableBytes) {
  static final VolumeBudget UNKNOWN = new VolumeBudget(() -> 0, () -> 0);

  /** The part of the volume that should stay free. */
  static final double RESERVED_SHARE = 0.05;

  /** Besides the reserve, a file system such as ext4 withholds 5%. */
  private static final double USABLE_SHARE = 1 - 2 * RESERVED_SHARE;

  /** The feed may always have this part, which borrows from the room for a further snapshot. */
  private static final double MIN_FEED_SHARE = 0.05;

  /** The longest interval between two snapshots, and the preallocated segment. */
  private static final long LOG_GROWTH_BYTES = 48 << 20;

  /** A large volume's reserve lasts for far longer than a pin takes to end. */
  private static final long MAX_PIN_RESERVE_BYTES = 1L << 30;

  /** The data files may always exceed their content by this part, which bounds their copying. */
  private static final int MIN_UNUSED_DIVISOR = 8;

  /**
   * What a replica stores besides its feed.
   *
   * @param snapshotFileBytes the files of the kept snapshots and of pins
   * @param snapshotBytes the content of the next snapshot, which a save or an install may all write
   * @param maxSpilledBytes what one entry can spill before that save
   */
  record Usage(
      long snapshotFileBytes,
      long snapshotBytes,
      long spilledBytes,
      long maxSpilledBytes,
      long logBytes) {}

  /** Returns the size limit with which the feed and its slack fit beside {@code usage}. */
  long computeFeedLimit(Usage usage) {
    long totalBytes = volumeBytes.getAsLong();
    if (totalBytes <= 0) {
      return Long.MAX_VALUE;
    }
    long roomBytes = computeRoomBytes(totalBytes, usage) - usage.logBytes();
    return Math.max(
        (long) (MIN_FEED_SHARE * totalBytes),
        roomBytes / (Feed.SIZE_SLACK_DIVISOR + 1) * Feed.SIZE_SLACK_DIVISOR);
  }

  /**
   * Returns how much log may stay for a slow follower or a transfer. It displaces records of the
   * feed only while it is smaller than the snapshot that it saves sending.
   */
  long computeLogLimit(Usage usage, long feedBytes) {
    long totalBytes = volumeBytes.getAsLong();
    if (totalBytes <= 0) {
      return Long.MAX_VALUE;
    }
    long roomBytes = Math.max(0, computeRoomBytes(totalBytes, usage));
    return Math.max(roomBytes - feedBytes, Math.min(usage.snapshotBytes(), roomBytes / 2));
  }

  /**
   * Returns by how much the next snapshot's data files may exceed its content, so that a spill and
   * a further snapshot fit beside them and the smallest feed.
   */
  long computeUnusedLimit(Usage usage) {
    long totalBytes = volumeBytes.getAsLong();
    if (totalBytes <= 0 || usage.maxSpilledBytes() == 0) {
      return Long.MAX_VALUE;
    }
    long fileBytes =
        computeRoomBytes(totalBytes, usage)
            + usage.snapshotFileBytes()
            - usage.logBytes()
            - (long) (MIN_FEED_SHARE * totalBytes);
    return Math.max(usage.snapshotBytes() / MIN_UNUSED_DIVISOR, fileBytes - usage.snapshotBytes());
  }

  /** Returns whether pins must give way. */
  boolean isNearlyFull() {
    long totalBytes = volumeBytes.getAsLong();
    long reserveBytes =
        Math.clamp((long) (RESERVED_SHARE * totalBytes), LOG_GROWTH_BYTES, MAX_PIN_RESERVE_BYTES);
    return totalBytes > 0 && availableBytes.getAsLong() < reserveBytes;
  }

  /** Returns what the present log and the feed can have together. A spill may take the reserve. */
  private static long computeRoomBytes(long totalBytes, Usage usage) {
    return (long) (USABLE_SHARE * totalBytes)
        - usage.snapshotFileBytes()
        - usage.snapshotBytes()
        - Math.max(
            usage.spilledBytes(), usage.maxSpilledBytes() - (long) (RESERVED_SHARE * totalBytes))
        - LOG_GROWTH_BYTES;
  }
}
