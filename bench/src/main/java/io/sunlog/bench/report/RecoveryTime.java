package io.sunlog.bench.report;

import io.sunlog.bench.report.Report.Second;
import io.sunlog.bench.statistics.Latency;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntToDoubleFunction;
import org.jspecify.annotations.Nullable;

/** The time from a fault until a per-second p99 is normal again. */
final class RecoveryTime {
  private static final double NORMAL_FACTOR = 1.25;
  private static final double NORMAL_MARGIN_MILLIS = 5;
  private static final int NORMAL_SECOND_COUNT = 3;

  private RecoveryTime() {}

  /**
   * Returns the time until the first of three normal seconds, or null if none starts before {@code
   * limitSeconds}. The reference is the lower quartile of the second's phase, which stays valid if
   * faults disturb most of the phase.
   */
  static @Nullable Double computeSeconds(
      List<Second> seconds,
      Function<Second, Latency> selector,
      double faultSeconds,
      double limitSeconds) {
    return computeSeconds(
        seconds,
        selector,
        phaseIndex -> computeLowerQuartileMillis(seconds, selector, phaseIndex),
        faultSeconds,
        limitSeconds);
  }

  /** As above, with the reference that {@code getReferenceMillis} returns for a phase index. */
  static @Nullable Double computeSeconds(
      List<Second> seconds,
      Function<Second, Latency> selector,
      IntToDoubleFunction getReferenceMillis,
      double faultSeconds,
      double limitSeconds) {
    List<Second> later =
        seconds.stream()
            .filter(second -> second.atS() + second.durationS() > faultSeconds)
            .toList();
    int normalCount = 0;
    for (int index = 0; index < later.size(); index++) {
      Second second = later.get(index);
      boolean normal =
          selector.apply(second).p99Ms()
              <= getReferenceMillis.applyAsDouble(second.phaseIndex()) * NORMAL_FACTOR
                  + NORMAL_MARGIN_MILLIS;
      normalCount = normal ? normalCount + 1 : 0;
      if (normalCount == NORMAL_SECOND_COUNT) {
        double startSeconds = later.get(index + 1 - NORMAL_SECOND_COUNT).atS();
        return startSeconds < limitSeconds
            ? Math.round(Math.max(0, startSeconds - faultSeconds) * 1e3) / 1e3
            : null;
      }
    }
    return null;
  }

  private static double computeLowerQuartileMillis(
      List<Second> seconds, Function<Second, Latency> selector, int phaseIndex) {
    double[] sorted =
        seconds.stream()
            .filter(second -> second.phaseIndex() == phaseIndex)
            .mapToDouble(second -> selector.apply(second).p99Ms())
            .sorted()
            .toArray();
    return sorted[sorted.length / 4];
  }
}
