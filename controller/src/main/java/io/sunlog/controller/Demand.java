package io.sunlog.controller;

import io.sunlog.controller.Explanation.RegionDemand;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The offered load at one observation.
 *
 * @param readRates reads per second, by gateway
 * @param writeRates writes per second, by gateway
 * @param scales the factor by which each gateway's rates are corrected for closed-loop clients
 * @param arrivalCount the operations first reported in this observation, or 0 while much of the
 *     demand is missing because its gateways have just failed
 * @param conflictsPerPendingWrite the expected conflicts between a read and an uncommitted write
 * @param measuredLatencyMs the measured weighted mean latency, or null if nothing was answered
 */
record Demand(
    double[] readRates,
    double[] writeRates,
    double[] scales,
    long arrivalCount,
    boolean closedLoop,
    double conflictsPerPendingWrite,
    @Nullable Double measuredLatencyMs) {
  /** The number of reads that one write is worth in a weighted mean. */
  static final double WRITE_WEIGHT = 4;

  static Demand createEmpty(int replicaCount) {
    return new Demand(
        new double[replicaCount],
        new double[replicaCount],
        new double[replicaCount],
        0,
        false,
        0,
        null);
  }

  double getTotalWriteRate() {
    double total = 0;
    for (double rate : writeRates) {
      total += rate;
    }
    return total;
  }

  List<RegionDemand> describeRegions(Regions regions) {
    double[] reads = regions.sumByRegion(readRates);
    double[] writes = regions.sumByRegion(writeRates);
    return IntStream.range(0, regions.getCount())
        .mapToObj(index -> new RegionDemand(regions.getName(index), reads[index], writes[index]))
        .toList();
  }
}
