package io.sunlog.bench.load;

import io.sunlog.bench.workload.Bursts;
import io.sunlog.bench.workload.Schedule;
import io.sunlog.bench.workload.ScheduledPhase;
import java.util.SplittableRandom;
import java.util.function.DoubleUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Poisson arrivals of one region during one phase. The varying rate of the ramp is produced by
 * thinning: candidates arrive at an upper bound of the rate, and each is accepted with the ratio of
 * the present rate to that bound.
 */
final class ArrivalProcess {
  static final long END = -1;

  private final ScheduledPhase phase;
  private final String region;
  private final DoubleUnaryOperator fractionByRate;
  private final SplittableRandom random;
  private final double rampRateBound;
  private final double steadyRate;
  private final @Nullable Bursts bursts;
  private long timeNanos;

  /**
   * Creates a process that produces a fraction, which depends on their rate, of the region's
   * arrivals.
   */
  ArrivalProcess(
      ScheduledPhase phase,
      String region,
      DoubleUnaryOperator fractionByRate,
      SplittableRandom random) {
    this.phase = phase;
    this.region = region;
    this.fractionByRate = fractionByRate;
    this.random = random;
    this.rampRateBound = phase.getRampRateBound(region);
    this.steadyRate = phase.getRegionRate(region, phase.endNanos());
    this.bursts = phase.phase().getBursts(region);
    this.timeNanos = phase.startNanos();
  }

  /** Returns the time of the next arrival, or {@link #END} after the phase's last. */
  long drawArrivalNanos() {
    long steadyNanos = drawSteadyArrivalNanos();
    return bursts == null || steadyNanos == END
        ? steadyNanos
        : phase.startNanos() + bursts.moveIntoBurst(steadyNanos - phase.startNanos());
  }

  private long drawSteadyArrivalNanos() {
    while (advanceTime(rampRateBound, phase.rampEndNanos())) {
      if (random.nextDouble() * rampRateBound < phase.getRegionRate(region, timeNanos)) {
        return timeNanos;
      }
    }
    return advanceTime(steadyRate, phase.endNanos()) ? timeNanos : END;
  }

  /** Advances by an exponential interval; stops at {@code limitNanos} and returns false there. */
  private boolean advanceTime(double rate, long limitNanos) {
    if (timeNanos >= limitNanos) {
      return false;
    }
    double ownRate = rate * fractionByRate.applyAsDouble(rate);
    double intervalNanos =
        ownRate > 0
            ? Math.rint(random.nextExponential() * Schedule.NANOS_PER_SECOND / ownRate)
            : Double.POSITIVE_INFINITY;
    if (intervalNanos >= (double) (limitNanos - timeNanos)) {
      timeNanos = limitNanos;
      return false;
    }
    timeNanos += (long) intervalNanos;
    return true;
  }
}
