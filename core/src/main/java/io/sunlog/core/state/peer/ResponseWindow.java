package io.sunlog.core.state.peer;

import io.sunlog.core.model.support.Timeouts;

/** The longest response time of one peer within a sliding window. */
final class ResponseWindow {
  static final long DURATION_NANOS = 2000 * Timeouts.MILLISECOND;

  private static final int BUCKET_COUNT = 10;
  private static final long BUCKET_DURATION_NANOS = DURATION_NANOS / BUCKET_COUNT;

  private final int[] maximaMicros = new int[BUCKET_COUNT];
  private final long[] startNanos = new long[BUCKET_COUNT];
  private int newestBucket;

  void recordResponse(int responseMicros, long nowNanos) {
    if (maximaMicros[newestBucket] == 0
        || nowNanos - startNanos[newestBucket] >= BUCKET_DURATION_NANOS) {
      newestBucket = (newestBucket + 1) % BUCKET_COUNT;
      startNanos[newestBucket] = nowNanos;
      maximaMicros[newestBucket] = 0;
    }
    maximaMicros[newestBucket] = Math.max(maximaMicros[newestBucket], responseMicros);
  }

  /** Returns 0 if the window has no sample. */
  int getMaximumMicros(long nowNanos) {
    int maximumMicros = 0;
    for (int bucket = 0; bucket < BUCKET_COUNT; bucket++) {
      if (nowNanos - startNanos[bucket] < DURATION_NANOS) {
        maximumMicros = Math.max(maximumMicros, maximaMicros[bucket]);
      }
    }
    return maximumMicros;
  }
}
