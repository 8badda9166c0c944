package io.sunlog.core.state.peer;

import io.sunlog.core.model.support.ReplicaSets;
import io.sunlog.core.tuning.GatewayLoad;
import java.util.Arrays;
import java.util.function.IntPredicate;

/** The rates at which requests reach each gateway, from its last two heartbeats. */
public final class RequestRates {
  private static final double NANOS_PER_SECOND = 1e9;

  /** Up to this rate of all gateways, the load lengthens no interval. */
  private static final double MAX_UNPACED_RATE = 100_000;

  /** The growth of the load interval for each further request a second. */
  private static final double LOAD_INTERVAL_NANOS_PER_RATE = 10;

  private static final long MAX_LOAD_INTERVAL_NANOS = 4_000_000;

  /** A gateway with this share of the requests has the cluster's load interval. */
  private static final double MEAN_SHARE = 0.2;

  private static final int ITERATIONS_PER_LOAD_INTERVAL = 5;

  /** The same for a replica that no commit waits for. See journal/peripheral-replicas.md. */
  private static final int MIN_ITERATIONS_PER_LOAD_INTERVAL = 2;

  /** Each of the six gateways of three overlapping sales has a larger share. */
  private static final double MAX_SMALL_SHARE = 0.125;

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
  void recordLoad(int gateway, GatewayLoad load) {
    GatewayLoad earlier = loads[gateway];
    long elapsedNanos = load.sampleNanos() - earlier.sampleNanos();
    if (elapsedNanos != 0) {
      readsPerSecond[gateway] = computeRate(load.readCount() - earlier.readCount(), elapsedNanos);
      writesPerSecond[gateway] =
          computeRate(load.writeCount() - earlier.writeCount(), elapsedNanos);
      loads[gateway] = load;
    }
  }

  /** Returns the larger of the shares of all writes and of all reads that reach {@code gateway}. */
  public double computeShare(int gateway) {
    return Math.max(computeShare(gateway, writesPerSecond), computeShare(gateway, readsPerSecond));
  }

  /** Returns the largest share of all writes that reaches a member of the set {@code gateways}. */
  public double computeMaxShare(int gateways) {
    double maxRate = 0;
    for (int gateway = 0; gateway < loads.length; gateway++) {
      if (ReplicaSets.contains(gateways, gateway) && isReporting.test(gateway)) {
        maxRate = Math.max(maxRate, writesPerSecond[gateway]);
      }
    }
    return maxRate == 0 ? 0 : maxRate / sumRates(writesPerSecond);
  }

  /**
   * Returns the time by which a busy cluster lengthens its batches. Their wake-ups would otherwise
   * take the processors that its requests need. See journal/surge.md.
   */
  public long computeLoadIntervalNanos() {
    double excessRate = sumRates(readsPerSecond) + sumRates(writesPerSecond) - MAX_UNPACED_RATE;
    return Math.clamp(
        (long) (excessRate * LOAD_INTERVAL_NANOS_PER_RATE), 0, MAX_LOAD_INTERVAL_NANOS);
  }

  /** Returns half of the load interval for a busy {@code gateway}, and up to twice for others. */
  public long computeLoadIntervalNanos(int gateway) {
    return (long)
        (computeLoadIntervalNanos() * Math.clamp(MEAN_SHARE / computeShare(gateway), 0.5, 2));
  }

  /**
   * Returns the time for which input collects at {@code gateway} instead of waking it. No commit
   * gets slower if its acknowledgements are {@code slackNanos} late.
   */
  public long computeIterationIntervalNanos(int gateway, long slackNanos) {
    long loadNanos = computeLoadIntervalNanos(gateway);
    return Math.clamp(
        slackNanos,
        loadNanos / ITERATIONS_PER_LOAD_INTERVAL,
        loadNanos / MIN_ITERATIONS_PER_LOAD_INTERVAL);
  }

  public boolean hasSmallShare(int gateway) {
    return computeShare(gateway) < MAX_SMALL_SHARE;
  }

  private double computeShare(int gateway, double[] rates) {
    double total = sumRates(rates);
    return total == 0 || !isReporting.test(gateway) ? 0 : rates[gateway] / total;
  }

  private double sumRates(double[] rates) {
    double total = 0;
    for (int replica = 0; replica < rates.length; replica++) {
      total += isReporting.test(replica) ? rates[replica] : 0;
    }
    return total;
  }

  private static double computeRate(long count, long elapsedNanos) {
    return Math.max(0, count * NANOS_PER_SECOND / elapsedNanos);
  }
}
