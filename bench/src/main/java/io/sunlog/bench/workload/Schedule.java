package io.sunlog.bench.workload;

import java.util.ArrayList;
import java.util.List;

/** The phases of a workload laid out in time, with repetitions expanded. */
public record Schedule(List<ScheduledPhase> phases) {
  public static final long NANOS_PER_SECOND = 1_000_000_000L;

  /** The longest run that a workload may describe: one day. */
  public static final int MAX_DURATION_SECONDS = 86_400;

  public static Schedule create(Workload workload) {
    double totalSeconds =
        workload.repeatCount()
            * workload.phases().stream().mapToDouble(Phase::durationSeconds).sum();
    if (totalSeconds > MAX_DURATION_SECONDS) {
      throw new IllegalArgumentException(
          "the phases last %.0f s in total; the limit is %d s"
              .formatted(totalSeconds, MAX_DURATION_SECONDS));
    }
    List<ScheduledPhase> scheduled = new ArrayList<>();
    long startNanos = 0;
    for (int repetition = 1; repetition <= workload.repeatCount(); repetition++) {
      for (Phase phase : workload.phases()) {
        Phase previous = scheduled.isEmpty() ? phase : scheduled.getLast().phase();
        long rampEndNanos = scheduled.isEmpty() ? 0 : startNanos + toNanos(phase.rampSeconds());
        long endNanos = startNanos + Math.max(1, toNanos(phase.durationSeconds()));
        scheduled.add(
            new ScheduledPhase(
                scheduled.size(), repetition, phase, previous, startNanos, rampEndNanos, endNanos));
        startNanos = endNanos;
      }
    }
    return new Schedule(List.copyOf(scheduled));
  }

  public static long toNanos(double seconds) {
    return Math.round(seconds * NANOS_PER_SECOND);
  }

  /** Converts to seconds, rounded to the millisecond. */
  public static double toSeconds(long nanos) {
    return Math.round(nanos / 1e6) / 1e3;
  }

  public long getEndNanos() {
    return phases.getLast().endNanos();
  }

  /** Returns the highest operations per second that start in {@code region} after a ramp. */
  public double getPeakRate(String region) {
    return phases.stream()
        .mapToDouble(phase -> phase.getRegionRate(region, phase.endNanos()))
        .max()
        .orElse(0);
  }
}
