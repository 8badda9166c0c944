package io.sunlog.node.storage;

import java.time.Duration;

/**
 * One replica's limits, beyond which the change feed's oldest records expire. The cluster deletes a
 * record once it has expired on all replicas.
 *
 * @param maxBytes a fixed size limit, or {@link Long#MAX_VALUE}
 * @param volumeShare the size limit as a fraction of the data directory's volume
 */
public record FeedRetention(long maxBytes, double volumeShare, Duration age) {
  public static final FeedRetention DEFAULT =
      new FeedRetention(Long.MAX_VALUE, 0.5, Duration.ofDays(7));

  public FeedRetention {
    if (maxBytes <= 0) {
      throw new IllegalArgumentException("the feed's maxBytes must be positive, not " + maxBytes);
    }
    if (!(volumeShare > 0 && volumeShare <= 1)) {
      throw new IllegalArgumentException(
          "the feed's volumeShare must be above 0 and at most 1, not " + volumeShare);
    }
    if (!age.isPositive()) {
      throw new IllegalArgumentException("the feed's age must be positive, not " + age);
    }
  }

  /** Returns the retention of each of {@code replicaCount} replicas that share one volume. */
  public FeedRetention divideVolume(int replicaCount) {
    return new FeedRetention(maxBytes, volumeShare / replicaCount, age);
  }
}
