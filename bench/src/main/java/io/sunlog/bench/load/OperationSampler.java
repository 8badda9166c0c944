package io.sunlog.bench.load;

import io.sunlog.bench.workload.OperationType;
import io.sunlog.bench.workload.Phase;
import io.sunlog.bench.workload.RequestMix;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/** The distributions from which one region draws its requests during one phase. Immutable. */
final class OperationSampler {
  private static final OperationType[] TYPES = OperationType.values();

  private final List<EventSet> eventSets;
  private final boolean[] homeSales;
  private final int maxStalenessMillis;
  private final DiscreteDistribution setDistribution;
  private final DiscreteDistribution readDistribution;
  private final DiscreteDistribution writeDistribution;
  private final List<DiscreteDistribution> eventDistributions;
  private final List<DiscreteDistribution> blockDistributions;

  OperationSampler(Phase phase, String region, List<EventSet> eventSets) {
    RequestMix mix = phase.mix();
    this.eventSets = eventSets;
    this.maxStalenessMillis = mix.maxStalenessMillis();
    this.homeSales = new boolean[eventSets.size()];
    for (EventSet set : eventSets) {
      homeSales[set.index()] = isOnSale(set, phase) && set.region().equals(region);
    }
    this.setDistribution = new DiscreteDistribution(computeSetWeights(phase, region));
    this.readDistribution = createTypeDistribution(mix.readShares());
    this.writeDistribution = createTypeDistribution(mix.writeShares());
    this.eventDistributions =
        eventSets.stream()
            .map(set -> DiscreteDistribution.createZipf(set.eventIds().size(), mix.zipfExponent()))
            .toList();
    this.blockDistributions =
        eventSets.stream()
            .map(set -> DiscreteDistribution.createZipf(set.getBlockCount(), mix.zipfExponent()))
            .toList();
  }

  OperationType drawType(double readFraction, SplittableRandom random) {
    boolean read = random.nextDouble() < readFraction;
    return TYPES[(read ? readDistribution : writeDistribution).drawIndex(random)];
  }

  int getMaxStalenessMillis() {
    return maxStalenessMillis;
  }

  EventSet drawEventSet(SplittableRandom random) {
    return eventSets.get(setDistribution.drawIndex(random));
  }

  /** Gives each sale and catalog the same probability. */
  EventSet drawAnyEventSet(SplittableRandom random) {
    return eventSets.get(random.nextInt(eventSets.size()));
  }

  String drawEventId(EventSet set, SplittableRandom random) {
    return set.eventIds().get(eventDistributions.get(set.index()).drawIndex(random));
  }

  int drawBlockIndex(EventSet set, SplittableRandom random) {
    return blockDistributions.get(set.index()).drawIndex(random);
  }

  /** Returns whether {@code set} is an open sale that is at home in this sampler's region. */
  boolean isHomeSale(EventSet set) {
    return homeSales[set.index()];
  }

  private double[] computeSetWeights(Phase phase, String region) {
    RequestMix mix = phase.mix();
    List<EventSet> ownSales = eventSets.stream().filter(this::isHomeSale).toList();
    List<EventSet> sales =
        ownSales.isEmpty()
            ? eventSets.stream().filter(set -> isOnSale(set, phase)).toList()
            : ownSales;
    double saleShare = sales.isEmpty() ? 0 : ownSales.isEmpty() ? mix.otherShare() : mix.hotShare();
    List<EventSet> catalogs = eventSets.stream().filter(set -> set.saleName() == null).toList();
    int foreignCount = catalogs.size() - 1;
    double foreignShare = foreignCount == 0 ? 0 : mix.foreignShare();

    double[] weights = new double[eventSets.size()];
    for (EventSet sale : sales) {
      weights[sale.index()] = saleShare / sales.size();
    }
    for (EventSet catalog : catalogs) {
      double share =
          catalog.region().equals(region) ? 1 - foreignShare : foreignShare / foreignCount;
      weights[catalog.index()] = (1 - saleShare) * share;
    }
    return weights;
  }

  private static boolean isOnSale(EventSet set, Phase phase) {
    return set.saleName() != null && phase.sales().contains(set.saleName());
  }

  private static DiscreteDistribution createTypeDistribution(Map<OperationType, Double> shares) {
    return new DiscreteDistribution(
        Arrays.stream(TYPES).mapToDouble(type -> shares.getOrDefault(type, 0.0)).toArray());
  }
}
