package io.sunlog.core.model.support;

import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The smallest of the values that the replicas report, and the first {@code replica} that has it.
 *
 * @param allReported false if a replica's value is unknown, and so may be smaller
 */
public record ReportedMinimum(int replica, long value, boolean allReported) {
  public static final long NOT_REPORTED = -1;

  /** The value of a replica that does not limit the result. */
  public static final long UNLIMITED = Long.MAX_VALUE;

  /** Returns null if each value is {@link #NOT_REPORTED} or {@link #UNLIMITED}. */
  public static @Nullable ReportedMinimum findMinimum(int replicaCount, IntToLongFunction values) {
    int smallest = 0;
    long minValue = UNLIMITED;
    boolean allReported = true;
    for (int replica = 0; replica < replicaCount; replica++) {
      long value = values.applyAsLong(replica);
      if (value == NOT_REPORTED) {
        allReported = false;
      } else if (value < minValue) {
        smallest = replica;
        minValue = value;
      }
    }
    return minValue == UNLIMITED ? null : new ReportedMinimum(smallest, minValue, allReported);
  }
}
