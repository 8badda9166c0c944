package io.sunlog.controller;

import io.sunlog.core.model.log.Grant;
import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.tuning.GrantRequest;
import io.sunlog.core.tuning.OpenGrant;
import io.sunlog.core.tuning.Plan;
import io.sunlog.core.tuning.ScopeDemand;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** Spreads requests over events as the shipped workloads do, and keeps the open grants. */
final class SimulatedScopes {
  private static final int SALE_EVENT_COUNT = 24;

  /** The share of the requests of a region without a sale that go to the open sales. */
  double otherSaleShare = 0.3;

  private final Membership membership;
  private final Regions regions;
  private final SplittableRandom random;
  private final double[] catalogDistribution;
  private double[] saleDistribution = createZipfDistribution(SALE_EVENT_COUNT);
  private final Map<Long, Integer> holders = new HashMap<>();
  private final List<OpenGrant> grants = new ArrayList<>();
  private final Set<Long> everGranted = new HashSet<>();
  private List<Integer> saleRegions = List.of();
  private long lastIndex;
  private int revocationCount;

  SimulatedScopes(Membership membership, int catalogSize, SplittableRandom random) {
    this.membership = membership;
    this.random = random;
    regions = new Regions(membership);
    catalogDistribution = createZipfDistribution(catalogSize);
  }

  /** Concentrates each sale on its first {@code eventCount} events. */
  void limitSales(int eventCount) {
    saleDistribution = createZipfDistribution(eventCount);
  }

  void openSales(String... regionNames) {
    saleRegions = Arrays.stream(regionNames).map(this::findRegion).toList();
  }

  ScopeDemand drawReport(int gateway, int operationCount, double readShare) {
    Map<Long, int[]> counts = new LinkedHashMap<>();
    for (int operation = 0; operation < operationCount; operation++) {
      int kind = random.nextDouble() < readShare ? 0 : 1;
      counts.computeIfAbsent(drawScope(regions.getRegionOf(gateway)), _ -> new int[2])[kind]++;
    }
    return new ScopeDemand(
        counts.keySet().stream().mapToLong(Long::longValue).toArray(),
        counts.values().stream().mapToInt(pair -> pair[0]).toArray(),
        counts.values().stream().mapToInt(pair -> pair[1]).toArray());
  }

  /** A revocation completes at the next plan. Throws if the plan breaks a limit of the core. */
  void followPlan(Plan plan) {
    for (OpenGrant grant : grants) {
      if (grant.revoking()) {
        Arrays.stream(grant.scopes()).forEach(holders::remove);
      }
    }
    grants.removeIf(OpenGrant::revoking);
    revocationCount += plan.revokedGrants().size();
    grants.replaceAll(
        grant ->
            new OpenGrant(
                grant.index(),
                grant.holder(),
                grant.witnesses(),
                grant.scopes(),
                plan.revokedGrants().contains(grant.index())));
    for (GrantRequest request : plan.newGrants()) {
      for (long scope : request.scopes()) {
        everGranted.add(scope);
        if (holders.put(scope, request.holder()) != null) {
          throw new AssertionError("scope " + scope + " is granted twice");
        }
      }
      grants.add(
          new OpenGrant(
              ++lastIndex, request.holder(), request.witnesses(), request.scopes(), false));
      if (grants.size() > Grant.MAX_OPEN_COUNT || request.scopes().length > Grant.MAX_SCOPE_COUNT) {
        throw new AssertionError(
            "grant " + grants.size() + " has " + request.scopes().length + " scopes");
      }
    }
  }

  List<OpenGrant> listGrants() {
    return List.copyOf(grants);
  }

  int getRevocationCount() {
    return revocationCount;
  }

  /** Returns the share of a region's catalog requests that go to scopes which it holds. */
  double getHeldCatalogShare(String regionName) {
    int region = findRegion(regionName);
    double share = 0;
    for (int rank = 0; rank < catalogDistribution.length; rank++) {
      Integer holder = holders.get(getScope(region, false, rank));
      if (holder != null && regions.getRegionOf(holder) == region) {
        share += catalogDistribution[rank] - (rank == 0 ? 0 : catalogDistribution[rank - 1]);
      }
    }
    return share;
  }

  /** Returns the holder's region for each granted event of a region's sale. */
  List<String> listSaleHolders(String regionName) {
    return IntStream.range(0, SALE_EVENT_COUNT)
        .mapToObj(rank -> holders.get(getScope(findRegion(regionName), true, rank)))
        .filter(Objects::nonNull)
        .map(membership::getRegion)
        .toList();
  }

  boolean hasEverGrantedSale(String regionName) {
    return IntStream.range(0, SALE_EVENT_COUNT)
        .anyMatch(rank -> everGranted.contains(getScope(findRegion(regionName), true, rank)));
  }

  private long drawScope(int region) {
    boolean hot = saleRegions.contains(region);
    if (!saleRegions.isEmpty() && random.nextDouble() < (hot ? 0.9 : otherSaleShare)) {
      int seller = hot ? region : saleRegions.get(random.nextInt(saleRegions.size()));
      return getScope(seller, true, drawRank(saleDistribution));
    }
    int offset = random.nextDouble() < 0.1 ? random.nextInt(1, regions.getCount()) : 0;
    return getScope((region + offset) % regions.getCount(), false, drawRank(catalogDistribution));
  }

  private int drawRank(double[] distribution) {
    int position = Arrays.binarySearch(distribution, random.nextDouble());
    return position < 0 ? -position - 1 : position;
  }

  private int findRegion(String name) {
    return regions.getRegionOf(Integer.numberOfTrailingZeros(membership.findReplicas(name)));
  }

  private static long getScope(int region, boolean sale, int rank) {
    return (2L * region + (sale ? 2 : 1)) * 1_000_000 + rank;
  }

  private static double[] createZipfDistribution(int count) {
    double[] sums =
        IntStream.rangeClosed(1, count).mapToDouble(rank -> Math.pow(rank, -0.99)).toArray();
    Arrays.parallelPrefix(sums, Double::sum);
    return Arrays.stream(sums).map(sum -> sum / sums[count - 1]).toArray();
  }
}
