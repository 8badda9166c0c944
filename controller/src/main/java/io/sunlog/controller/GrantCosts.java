package io.sunlog.controller;

import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.tuning.OpenGrant;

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

  /** Up to this many reads a second, a region has too few writes to share any log entry. */
  private static final double MAX_UNBATCHED_READ_RATE = 500;

  /** The region that should hold a scope, and the gain for each of the scope's operations. */
  record Offer(int region, double gainMs) {
    static final Offer NONE = new Offer(Regions.NO_REGION, 0);
  }

  private final Regions regions;
  private final Holders holders;
  private final int leader;

  /** By holder and gateway, with a write's weight included. */
  private final double[][] readSavings;

  private final double[][] writeDetours;
  private final double[] intentLifetimes;
  private final double[] priorities;

  /** Each region's reads per second, of all scopes. */
  private final double[] readRates;

  GrantCosts(
      Regions regions,
      Holders holders,
      int leader,
      double[][] readSavings,
      double[][] writeDetours,
      double[] intentLifetimes,
      double[] priorities,
      double[] readRates) {
    this.readRates = readRates;
    this.priorities = priorities;
    this.regions = regions;
    this.holders = holders;
    this.leader = leader;
    this.readSavings = readSavings;
    this.writeDetours = writeDetours;
    this.intentLifetimes = intentLifetimes;
  }

  Holders getHolders() {
    return holders;
  }

  /**
   * Returns the factor by which the load of {@code region} raises the cost of one more grant. Each
   * grant's writes form entries of their own, which every replica stores and applies.
   */
  double computeLoadFactor(int region) {
    return Math.max(1, readRates[region] / MAX_UNBATCHED_READ_RATE);
  }

  /** Returns whether a grant has lost its use, or a new one would serve its reads much sooner. */
  boolean isObsolete(OpenGrant grant) {
    return regions.getRegionOf(grant.holder()) == regions.getRegionOf(leader)
        || holders.hasNearerWitnesses(grant.holder(), grant.witnesses());
  }

  /** Returns the measured gain for each operation of {@code scope} at {@code holder}. */
  double computeGain(ScopeRecord scope, int holder) {
    return (sumSavings(scope, holder) - sumDetours(scope, holder, 0))
        / Math.max(1, scope.getOperationCount());
  }

  /**
   * Returns the region with the most reads of {@code scope}, each weighted by the scope's share of
   * that region's reads, or none if it has not been read. Unweighted, closed-loop clients near the
   * leader would outnumber every distant region in that region's own scopes.
   */
  int findMainReader(ScopeRecord scope) {
    int mainReader = Regions.NO_REGION;
    double highestScore = 0;
    for (int region = 0; region < readRates.length; region++) {
      double count = regions.countReads(scope, region);
      double score = count * count / Math.max(1, readRates[region]);
      if (score > highestScore) {
        mainReader = region;
        highestScore = score;
      }
    }
    return mainReader;
  }

  /** Returns the region of the replica that gets the new grants of {@code region}, or none. */
  int getHolderRegion(int region) {
    return region == Regions.NO_REGION || holders.getHolder(region) == Membership.NO_REPLICA
        ? Regions.NO_REGION
        : regions.getRegionOf(holders.getHolder(region));
  }

  /**
   * Returns the offer of the main reader of {@code scope}, if it justifies a new grant. No other
   * region gets one, because the main reader's writes can begin at any time.
   */
  Offer findOffer(ScopeRecord scope) {
    int region = findMainReader(scope);
    int holderRegion = getHolderRegion(region);
    if (holderRegion == Regions.NO_REGION
        || holderRegion == regions.getRegionOf(leader)
        || regions.countReads(scope, region) < MIN_READ_COUNT) {
      return Offer.NONE;
    }
    double gainMs = predictGain(scope, holders.getHolder(region));
    return gainMs >= MIN_GAIN_MS ? new Offer(region, gainMs) : Offer.NONE;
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
