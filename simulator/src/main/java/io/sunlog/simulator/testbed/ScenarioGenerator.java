package io.sunlog.simulator.testbed;

import io.sunlog.core.model.quorum.Membership;
import io.sunlog.simulator.testbed.Scenario.Fault;
import io.sunlog.simulator.testbed.Scenario.Kind;
import io.sunlog.simulator.testbed.Scenario.Phase;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** Draws one {@link Scenario} from a seed. */
final class ScenarioGenerator {
  private final SplittableRandom random;
  private final Kind kind;
  private final int replicaCount;
  private final int regionCount;
  private final boolean closedLoop;
  private final double peakRate;
  private final List<Phase> phases = new ArrayList<>();

  private ScenarioGenerator(long seed) {
    random = new SplittableRandom(seed);
    List<Kind> kinds = List.of(Kind.values());
    kind = kinds.get(Math.floorMod(seed, kinds.size()));
    replicaCount = new int[] {5, 7, 9, 9}[random.nextInt(4)];
    regionCount = random.nextInt(3, Math.min(replicaCount, 6) + 1);
    closedLoop = kind != Kind.LOW_RATE && random.nextDouble() < 0.15;
    peakRate =
        kind == Kind.LOW_RATE
            ? drawLogUniform(50, 500)
            : closedLoop ? drawLogUniform(200, 3000) : drawLogUniform(1000, 100_000);
  }

  static Scenario generateScenario(long seed) {
    return new ScenarioGenerator(seed).buildScenario();
  }

  private Scenario buildScenario() {
    int[] regions =
        IntStream.range(0, replicaCount)
            .map(replica -> replica < regionCount ? replica : random.nextInt(regionCount))
            .toArray();
    var membership =
        new Membership(
            IntStream.range(0, replicaCount)
                .mapToObj(index -> new Membership.Member("n" + index, "r" + regions[index]))
                .toList());
    switch (kind) {
      case SALES, LOW_RATE -> addSales();
      case OVERLAPPING_SALES -> addOverlappingSales();
      case FALSE_SPIKES -> addSpikes();
      case NEAR_TIE -> addNearTie();
      case IDLE_PERIODS -> addIdlePeriods();
      case OSCILLATION -> addOscillation();
    }
    int firstLeader = random.nextInt(replicaCount);
    return new Scenario(
        kind,
        membership,
        regions,
        drawRoundTrips(regions),
        new Scenario.Conflicts(
            drawLogUniform(150, 1500), drawLogUniform(0.003, 0.03), random.nextDouble(0.3, 0.7)),
        closedLoop,
        firstLeader,
        List.copyOf(phases),
        kind == Kind.NEAR_TIE ? List.of() : drawFaults(firstLeader));
  }

  /** Places regions on a plane, a third of them near another, with detours of up to 20%. */
  private double[][] drawRoundTrips(int[] regions) {
    double[][] points = new double[regionCount][];
    double[][] regionMs = new double[regionCount][regionCount];
    for (int region = 0; region < regionCount; region++) {
      points[region] =
          region > 0 && random.nextInt(3) == 0
              ? Arrays.stream(points[region - 1]).map(x -> x + random.nextDouble(-25, 25)).toArray()
              : new double[] {random.nextDouble(240), random.nextDouble(120)};
      regionMs[region][region] = random.nextDouble(0.3, 2);
      for (int other = 0; other < region; other++) {
        double distance =
            StrictMath.hypot(
                points[region][0] - points[other][0], points[region][1] - points[other][1]);
        regionMs[region][other] = 5 + distance * random.nextDouble(1, 1.2);
        regionMs[other][region] = regionMs[region][other];
      }
    }
    double[][] roundTrips = new double[replicaCount][replicaCount];
    for (int source = 0; source < replicaCount; source++) {
      for (int target = 0; target < replicaCount; target++) {
        roundTrips[source][target] =
            source == target ? 0 : regionMs[regions[source]][regions[target]];
      }
    }
    return roundTrips;
  }

  /** A flaky replica first fails in the warm-up, as no controller could foresee a first failure. */
  private List<Fault> drawFaults(int firstLeader) {
    int stepCount = phases.stream().mapToInt(Phase::stepCount).sum();
    List<Fault> faults = new ArrayList<>();
    if (random.nextDouble() < 0.25) {
      int start = random.nextInt(stepCount);
      boolean slowDisk = random.nextBoolean();
      double extraMs = random.nextDouble(30, 200);
      faults.add(
          new Fault(
              random.nextInt(replicaCount),
              start,
              start + drawSteps(30, 200),
              false,
              slowDisk ? 0 : extraMs,
              slowDisk ? extraMs : 0));
    }
    if (random.nextDouble() < 0.25) {
      int replica = (firstLeader + random.nextInt(1, replicaCount)) % replicaCount;
      for (int start = 8; start < stepCount; start += drawSteps(8, 20)) {
        faults.add(new Fault(replica, start, start + drawSteps(1, 4), true, 0, 0));
      }
    }
    return List.copyOf(faults);
  }

  private void addSales() {
    phases.add(
        createBackgroundPhase(drawSteps(20, 60), 0.2 * peakRate, random.nextDouble(0.7, 0.95)));
    int region = random.nextInt(regionCount);
    for (int sale = 0; sale < 3; sale++) {
      phases.add(createSale(drawSteps(60, 240), drawSteps(0, 3), region));
      region = drawOtherRegion(region);
    }
  }

  private void addOverlappingSales() {
    int first = random.nextInt(regionCount);
    int second = drawOtherRegion(first);
    phases.add(createSale(drawSteps(60, 180), 0, first));
    double share = random.nextDouble(0.2, 0.65);
    phases.add(createTwoSales(drawSteps(60, 240), first, share, second, 0.85 - share));
    phases.add(createSale(drawSteps(60, 180), drawSteps(0, 3), second));
  }

  private void addSpikes() {
    int region = random.nextInt(regionCount);
    Phase sale = createSale(0, 0, region);
    double rate = sale.rate() * random.nextDouble(0.1, 1);
    for (int spike = 0; spike < 8; spike++) {
      phases.add(
          new Phase(
              drawSteps(20, 60),
              0,
              rate,
              sale.readShare(),
              sale.regionShares(),
              sale.saleRegions()));
      if (spike < 7) {
        phases.add(createSale(drawSteps(0.2, 1), 0, drawOtherRegion(region)));
      }
    }
  }

  private void addNearTie() {
    int first = random.nextInt(regionCount);
    int second = drawOtherRegion(first);
    double half = random.nextDouble(0.4, 0.5);
    for (int swing = 0; swing < 20; swing++) {
      double offset = half * random.nextDouble(-0.1, 0.1);
      phases.add(createTwoSales(drawSteps(5, 25), first, half + offset, second, half - offset));
    }
  }

  private void addIdlePeriods() {
    for (int round = 0; round < 2; round++) {
      double readShare = random.nextBoolean() ? 1 : random.nextDouble(0.98, 1);
      phases.add(
          createBackgroundPhase(
              drawSteps(60, 180), peakRate * random.nextDouble(0.05, 0.8), readShare));
      phases.add(createSale(drawSteps(60, 180), drawSteps(0, 3), random.nextInt(regionCount)));
    }
  }

  private void addOscillation() {
    int first = random.nextInt(regionCount);
    int second = drawOtherRegion(first);
    phases.add(createSale(drawSteps(30, 60), 0, first));
    Phase there = createSale(drawSteps(2, 12), 0, second);
    Phase back = createSale(drawSteps(2, 12), 0, first);
    for (int steps = drawSteps(60, 120); steps > 0; steps -= there.stepCount() + back.stepCount()) {
      phases.add(there);
      phases.add(back);
    }
    phases.add(createSale(drawSteps(60, 180), 0, random.nextInt(regionCount)));
  }

  private Phase createBackgroundPhase(int stepCount, double rate, double readShare) {
    double[] weights = random.doubles(regionCount, 0.3, 1).toArray();
    double total = Arrays.stream(weights).sum();
    double[] shares = Arrays.stream(weights).map(weight -> weight / total).toArray();
    return new Phase(stepCount, drawSteps(0, 3), rate, readShare, shares, 0);
  }

  private Phase createSale(int stepCount, int rampStepCount, int region) {
    double share = random.nextDouble(0.65, 0.95);
    double[] shares = new double[regionCount];
    Arrays.fill(shares, (1 - share) / (regionCount - 1));
    shares[region] = share;
    double rate = peakRate * random.nextDouble(0.7, 1);
    return new Phase(
        stepCount, rampStepCount, rate, random.nextDouble(0.6, 0.95), shares, 1 << region);
  }

  private Phase createTwoSales(
      int stepCount, int first, double firstShare, int second, double secondShare) {
    double[] shares = new double[regionCount];
    Arrays.fill(shares, (1 - firstShare - secondShare) / (regionCount - 2));
    shares[first] = firstShare;
    shares[second] = secondShare;
    return new Phase(
        stepCount, drawSteps(0, 3), peakRate, 0.8, shares, (1 << first) | (1 << second));
  }

  private int drawOtherRegion(int region) {
    return (region + random.nextInt(1, regionCount)) % regionCount;
  }

  private int drawSteps(double minSeconds, double maxSeconds) {
    return (int) Math.round(random.nextDouble(minSeconds, maxSeconds) / Scenario.STEP_SECONDS);
  }

  private double drawLogUniform(double min, double max) {
    return min * StrictMath.pow(max / min, random.nextDouble());
  }
}
