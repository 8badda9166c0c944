package io.sunlog.bench.workload;

/**
 * One execution of a phase. Times are nanoseconds since the clock started.
 *
 * @param index the position in the schedule
 * @param repetition the pass through the phase list, from 1
 * @param previous the phase from which the ramp starts; {@code phase} itself at index 0
 */
public record ScheduledPhase(
    int index,
    int repetition,
    Phase phase,
    Phase previous,
    long startNanos,
    long rampEndNanos,
    long endNanos) {

  /** Returns the operations per second that start in {@code region} at {@code timeNanos}. */
  public double getRegionRate(String region, long timeNanos) {
    return interpolate(previous.rate(), phase.rate(), timeNanos)
        * interpolate(previous.getRegionShare(region), phase.getRegionShare(region), timeNanos);
  }

  /** Returns an upper bound of {@link #getRegionRate} during the ramp. */
  public double getRampRateBound(String region) {
    return Math.max(previous.rate(), phase.rate())
        * Math.max(previous.getRegionShare(region), phase.getRegionShare(region));
  }

  public double getReadFraction(long timeNanos) {
    return interpolate(previous.readFraction(), phase.readFraction(), timeNanos);
  }

  private double interpolate(double from, double to, long timeNanos) {
    if (timeNanos >= rampEndNanos) {
      return to;
    }
    return from
        + (to - from) * (double) (timeNanos - startNanos) / (double) (rampEndNanos - startNanos);
  }
}
