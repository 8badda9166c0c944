package io.sunlog.bench.workload;

import java.util.List;
import java.util.Map;

/**
 * One entry of a workload's phase list.
 *
 * @param rate operations per second over all regions
 * @param regionShares the share of operations that starts in each region; the values sum to 1
 * @param sales the names of the event groups on sale
 * @param announced whether the sales that it opens are announced to the controller
 */
public record Phase(
    String name,
    double durationSeconds,
    double rampSeconds,
    double rate,
    double readFraction,
    Map<String, Double> regionShares,
    List<String> sales,
    boolean announced,
    RequestMix mix) {

  public double getRegionShare(String region) {
    return regionShares.getOrDefault(region, 0.0);
  }

  Phase applyScales(double timeScale, double rateScale) {
    return new Phase(
        name,
        durationSeconds * timeScale,
        rampSeconds * timeScale,
        rate * rateScale,
        readFraction,
        regionShares,
        sales,
        announced,
        mix);
  }

  Phase withRegionShares(Map<String, Double> newShares) {
    return new Phase(
        name, durationSeconds, rampSeconds, rate, readFraction, newShares, sales, announced, mix);
  }
}
