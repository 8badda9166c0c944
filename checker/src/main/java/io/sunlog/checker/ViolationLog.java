package io.sunlog.checker;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** Counts every violation, and formats only the first ones. */
final class ViolationLog {
  final Map<Violation.Kind, Long> counts = new EnumMap<>(Violation.Kind.class);
  final List<Violation> firstViolations = new ArrayList<>();
  private final int maxReported;

  ViolationLog(int maxReported) {
    this.maxReported = maxReported;
  }

  void report(Violation.Kind kind, Supplier<String> message) {
    counts.merge(kind, 1L, Long::sum);
    if (firstViolations.size() < maxReported) {
      firstViolations.add(new Violation(kind, message.get()));
    }
  }
}
