package io.sunlog.server.service;

import java.time.Duration;

/**
 * Decides whether a stream is live: whether it reaches the feed's recent end within {@link
 * #MAX_LAG}. A distance in indexes cannot, because the cost of an index has no useful bound.
 */
final class StreamLag {
  static final Duration MAX_LAG = Duration.ofSeconds(10);

  /** The feed's last index at {@link #checkpointNanos}, or -1 before the first page. */
  private long checkpointIndex = -1;

  private long checkpointNanos;
  private boolean live;

  /**
   * Records a page that ends before {@code nextIndex}, of a feed that ends at {@code lastIndex}.
   */
  void recordPage(long nextIndex, long lastIndex, long nowNanos) {
    boolean first = checkpointIndex < 0;
    boolean passed = nextIndex > checkpointIndex;
    boolean withinMaxLag = !first && nowNanos - checkpointNanos < MAX_LAG.toNanos();
    live = nextIndex > lastIndex || (withinMaxLag && (live || passed));
    if (passed) {
      checkpointIndex = lastIndex;
      checkpointNanos = nowNanos;
    }
  }

  boolean isLive() {
    return live;
  }
}
