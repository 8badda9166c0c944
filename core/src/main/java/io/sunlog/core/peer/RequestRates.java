package io.sunlog.core.peer;

import io.sunlog.core.tuning.GatewayLoad;
import java.util.Arrays;
import java.util.function.IntPredicate;

/** The rates at which requests reach each gateway, from its last two heartbeats. */
public final class RequestRates {
  private static final double NANOS_PER_SECOND = 1e9;

  private final IntPredicate isReporting;
  private final GatewayLoad[] loads;
  private final double[] readsPerSecond;
  private final double[] writesPerSecond;

  /** A gateway counts as having no requests while {@code isReporting} is false for it. */
  RequestRates(int replicaCount, IntPredicate isReporting) {
    this.isReporting = isReporting;
    loads = new GatewayLoad[replicaCount];
    Arrays.fill(loads, GatewayLoad.NONE);
    readsPerSecond = new double[replicaCount];
    writesPerSecond = new double[replicaCount];
  }

  /** The first load of a start of {@code gateway} gives an arbitrary rate that is not negative. */
  public void recordLoad(int gateway, GatewayLoad load) {
    GatewayLoad earlier = loads[gateway];
    long elapsedNanos = load.sampleNanos() - earlier.sampleNanos();
    if (elapsedNanos != 0) {
      readsPerSecond[gateway] = computeRate(load.readCount() - earlier.readCount(), elapsedNanos);
      writesPerSecond[gateway] =
          computeRate(load.writeCount() - earlier.writeCount(), elapsedNanos);
      loads[gateway] = load;
    }
  }

  public double getWritesPerSecond(int gateway) {
    return isReporting.test(gateway) ? writesPerSecond[gateway] : 0;
  }

  /** Returns the larger of the shares of all writes and of all reads that reach {@code gateway}. */
  public double computeShare(int gateway) {
    return Math.max(computeShare(gateway, writesPerSecond), computeShare(gateway, readsPerSecond));
  }

  private double computeShare(int gateway, double[] rates) {
    double total = 0;
    for (int replica = 0; replica < rates.length; replica++) {
      total += isReporting.test(replica) ? rates[replica] : 0;
    }
    return total == 0 || !isReporting.test(gateway) ? 0 : rates[gateway] / total;
  }

  /**
   * Returns the time in which {@code requestCount} requests reach {@code gateway}, or {@link
   * Long#MAX_VALUE} if it reported none.
   */
  public long estimateArrivalNanos(int gateway, int requestCount) {
    return (long)
        (requestCount * NANOS_PER_SECOND / (readsPerSecond[gateway] + writesPerSecond[gateway]));
  }

  private static double computeRate(long count, long elapsedNanos) {
    return Math.max(0, count * NANOS_PER_SECOND / elapsedNanos);
  }
}
