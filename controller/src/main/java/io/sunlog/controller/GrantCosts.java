package io.sunlog.controller;

import io.sunlog.core.model.quorum.Membership;

/** What granting one scope would save and cost under one leader and replication quorum. */
final class GrantCosts {
  /** A new grant must save this multiple of its detours, and this much for each operation. */
  private static final double MIN_SAVING_RATIO = 1.5;

  private static final double MIN_GAIN_MS = 2;

  /** One read is no evidence of another. */
  private static final double MIN_READ_COUNT = 1.5;

  /** A gateway's first few reads of a scope predict writes that have not been seen yet. */
  private static final double PRIOR_WRITES_PER_READ = 0.25;

  private static final double MAX_PRIOR_READ_COUNT = 4;

  /** The best holder for a scope, and the gain for each of the scope's operations. */
  record Offer(int region, double gainMs) {
    static final Offer NONE = new Offer(Regions.NO_REGION, 0);
  }

  private final Regions regions;
  private final int[] holderByRegion;

  /** By holder and gateway, with a write's weight included. */
  private final double[][] readSavings;

  private final double[][] writeDetours;
  private final double[] intentLifetimes;
  private final double[] priorities;

  GrantCosts(
      Regions regions,
      int[] holderByRegion,
      double[][] readSavings,
      double[][] writeDetours,
      double[] intentLifetimes,
      double[] priorities) {
    this.priorities = priorities;
    this.regions = regions;
    this.holderByRegion = holderByRegion;
    this.readSavings = readSavings;
    this.writeDetours = writeDetours;
    this.intentLifetimes = intentLifetimes;
  }

  /** Returns the replica that gets the new grants of {@code region}, or no replica. */
  int getHolder(int region) {
    return holderByRegion[region];
  }

  /** Returns the measured gain for each operation of {@code scope} at {@code holder}. */
  double computeGain(ScopeRecord scope, int holder) {
    return (sumSavings(scope, holder) - sumDetours(scope, holder, 0))
        / Math.max(1, scope.getOperationCount());
  }

  /** Returns the best holder outside {@code excludedRegion} that justifies a new grant. */
  Offer findBestOffer(ScopeRecord scope, int excludedRegion) {
    Offer best = Offer.NONE;
    if (scope.getOperationCount() < MIN_READ_COUNT) {
      return best;
    }
    for (int region = 0; region < holderByRegion.length; region++) {
      if (region != excludedRegion
          && holderByRegion[region] != Membership.NO_REPLICA
          && regions.countReads(scope, region) >= MIN_READ_COUNT) {
        double gainMs = predictGain(scope, holderByRegion[region]);
        best = gainMs >= MIN_GAIN_MS && gainMs > best.gainMs() ? new Offer(region, gainMs) : best;
      }
    }
    return best;
  }

  private double predictGain(ScopeRecord scope, int holder) {
    double savedMs = sumSavings(scope, holder);
    double lostMs = sumDetours(scope, holder, PRIOR_WRITES_PER_READ);
    return savedMs < MIN_SAVING_RATIO * lostMs ? 0 : (savedMs - lostMs) / scope.getOperationCount();
  }

  private double sumSavings(ScopeRecord scope, int holder) {
    double savedMs = 0;
    for (int gateway = 0; gateway < readSavings.length; gateway++) {
      savedMs += scope.getReadCount(gateway) * readSavings[holder][gateway];
    }
    return savedMs
        * LatencyModel.predictLocalReadShare(scope.getWriteRate(), intentLifetimes[holder]);
  }

  /** A dominant region's priority counts for the scopes that it reads most, which are its sale. */
  private double sumDetours(ScopeRecord scope, int holder, double priorWritesPerRead) {
    double lostMs = 0;
    double prioritisedMs = 0;
    double prioritisedReadCount = 0;
    double readCount = 0;
    for (int gateway = 0; gateway < writeDetours.length; gateway++) {
      double reads = scope.getReadCount(gateway);
      double writes =
          scope.getWriteCount(gateway) + priorWritesPerRead * Math.min(reads, MAX_PRIOR_READ_COUNT);
      lostMs += writes * writeDetours[holder][gateway];
      prioritisedMs += priorities[gateway] * writes * writeDetours[holder][gateway];
      readCount += reads;
      prioritisedReadCount += priorities[gateway] > 1 ? reads : 0;
    }
    return 2 * prioritisedReadCount > readCount ? prioritisedMs : lostMs;
  }
}
