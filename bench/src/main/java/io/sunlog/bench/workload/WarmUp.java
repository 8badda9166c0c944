package io.sunlog.bench.workload;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The unmeasured load that lets the JIT compilers and connections warm up before a run. */
public final class WarmUp {
  private static final double MAX_RATE = 40_000;
  private static final double READ_FRACTION = 0.8;
  private static final Workload.Catalog CATALOG = new Workload.Catalog(20, 10_000);

  private WarmUp() {}

  /**
   * Returns a workload that spreads evenly over the regions of {@code workload}, so that it draws
   * the leader to no sale. Its rate rises from 0 to the workload's peak in the first half.
   */
  public static Workload createWorkload(Workload workload, double seconds) {
    List<String> regions = workload.getRegions();
    Map<String, Double> shares = new LinkedHashMap<>();
    regions.forEach(region -> shares.put(region, 1.0 / regions.size()));
    double peakRate = workload.phases().stream().mapToDouble(Phase::rate).max().orElseThrow();
    RequestMix mix = workload.phases().getFirst().mix();
    Workload.OrderSettings orders = workload.orders();
    return new Workload(
        ~workload.seed(),
        workload.clientCount(),
        1,
        List.of(),
        CATALOG,
        new Workload.OrderSettings(
            orders.holdTtlSeconds(), orders.maxSeatsPerOrder(), orders.bestAvailableShare(), 0),
        List.of(
            new Phase("idle", 0, 0, 0, READ_FRACTION, shares, List.of(), false, mix, null),
            new Phase(
                "warm-up",
                seconds,
                seconds / 2,
                Math.min(peakRate, MAX_RATE),
                READ_FRACTION,
                shares,
                List.of(),
                false,
                mix,
                null)),
        List.of());
  }
}
