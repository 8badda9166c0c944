package io.sunlog.bench.workload;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One entry of a workload's phase list.
 *
 * @param rate operations per second over all regions
 * @param regionShares the share of operations that starts in each region; the values sum to 1
 * @param sales the names of the event groups on sale
 * @param announced whether the sales that it opens are announced to the controller
 * @param bursts the pattern of the busiest region's arrivals, or null if they are steady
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
    RequestMix mix,
    @Nullable Bursts bursts) {

  public double getRegionShare(String region) {
    return regionShares.getOrDefault(region, 0.0);
  }

  /** Returns null if the arrivals of {@code region} are steady. */
  public @Nullable Bursts getBursts(String region) {
    return getRegionShare(region) >= Collections.max(regionShares.values()) ? bursts : null;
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
        mix,
        bursts);
  }

  Phase withRegionShares(Map<String, Double> newShares) {
    return new Phase(
        name,
        durationSeconds,
        rampSeconds,
        rate,
        readFraction,
        newShares,
        sales,
        announced,
        mix,
        bursts);
  }
}
