package io.sunlog.controller;

import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.model.support.ReplicaSets;
import io.sunlog.core.tuning.Observation;
import io.sunlog.core.tuning.ScopeDemand;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds the open sales. A sale is all hot events with one home, which is the region that sends the
 * plurality of their writes.
 */
final class SaleTracker {
  /**
   * Sales count from the first of these rates of the largest one, until it falls below the second.
   * Below them, a quiet catalog's most popular events would be sales.
   */
  private static final double OPENING_WRITE_RATE = 300;

  private static final double CLOSING_WRITE_RATE = 150;

  /** All writes count as at least this share of the operations, so that browsing is no sale. */
  private static final double MIN_WRITE_SHARE = 0.1;

  /** An event begins to count as hot at this share of all writes, and fully at twice that. */
  private static final double MIN_HOT_SHARE = 0.01;

  /** Another region becomes an event's home with this multiple of the present home's writes. */
  private static final double NEW_HOME_RATIO = 1.25;

  /** A new home must also exceed the old one's smoothed rate, which outlasts a burst's pause. */
  private static final double HOME_TIME_CONSTANT_SECONDS = 1;

  /** After a replica's failure, its clients use other regions' gateways for at most this long. */
  private static final double DISRUPTION_SECONDS = 10;

  /** An event's home is confirmed once it has been hot there for this long. */
  private static final double CONFIRMED_HOME_SECONDS = 1;

  /**
   * What a successor inherits.
   *
   * @param disruptionSeconds for each region, the rest of the period after a failure in it
   */
  record State(
      List<HotEvents.State> events,
      List<Sale> candidates,
      int healthyReplicas,
      List<Double> disruptionSeconds) {
    boolean isCompatibleWith(int replicaCount, int regionCount) {
      return disruptionSeconds.size() == regionCount
          && candidates.stream().allMatch(sale -> sale.region() >= 0 && sale.region() < regionCount)
          && events.stream()
              .allMatch(
                  event ->
                      event.home() >= 0
                          && event.home() < regionCount
                          && event.shares().size() == replicaCount);
    }
  }

  private final Regions regions;
  private final HotEvents events;
  private final List<Double> disruptionSeconds;
  private List<Sale> candidates;
  private int healthyReplicas;
  private Demand latestDemand;

  SaleTracker(int replicaCount, Regions regions, State state, long nowNanos) {
    this.regions = regions;
    events = new HotEvents(replicaCount, state.events(), nowNanos);
    candidates = state.candidates();
    healthyReplicas = state.healthyReplicas();
    disruptionSeconds = new ArrayList<>(state.disruptionSeconds());
    latestDemand = Demand.createEmpty(replicaCount);
  }

  static State createInitialState(int regionCount) {
    return new State(
        List.of(), List.of(), ReplicaSets.EMPTY, Collections.nCopies(regionCount, 0.0));
  }

  State exportState() {
    return new State(
        events.exportState(latestDemand),
        candidates,
        healthyReplicas,
        List.copyOf(disruptionSeconds));
  }

  void recordDemand(int gateway, ScopeDemand report, long nowNanos) {
    events.recordDemand(gateway, report, latestDemand, nowNanos);
  }

  /** {@code deposedLeader} is the leader that an election has just replaced, or no replica. */
  void updateSales(
      Observation observation, Demand demand, int deposedLeader, double elapsedSeconds) {
    recordHealth(observation, deposedLeader, elapsedSeconds);
    latestDemand = demand;
    if (!observation.policy().controllerEnabled()) {
      events.clear(); // The gateways need not report now, so the shares would go stale.
    }
    double writeRate = demand.getTotalWriteRate();
    double totalRate =
        Math.max(
            writeRate, MIN_WRITE_SHARE * (writeRate + Arrays.stream(demand.readRates()).sum()));
    Sale.Load[] loads = measureLoads(demand, totalRate, elapsedSeconds);
    double minLargestRate = getSales().isEmpty() ? OPENING_WRITE_RATE : CLOSING_WRITE_RATE;
    if (Arrays.stream(loads).allMatch(load -> load.writeRate() < minLargestRate)) {
      Arrays.fill(loads, Sale.Load.NONE);
    }
    List<Sale> updated = new ArrayList<>();
    for (int region = 0; region < loads.length; region++) {
      Sale previous = findCandidate(region);
      updated.add(
          previous != null
              ? previous.advanceTime(elapsedSeconds, loads[region])
              : Sale.createNew(region, loads[region]));
    }
    boolean superseded = updated.stream().anyMatch(Sale::isNewMajority);
    candidates = updated.stream().filter(sale -> !sale.hasEnded(superseded)).toList();
  }

  /** Returns the open sales. */
  List<Sale> getSales() {
    return candidates.stream().filter(Sale::open).toList();
  }

  boolean hasSale(int region) {
    return getSales().stream().anyMatch(sale -> sale.region() == region);
  }

  /** Returns whether a sale may be about to open or to close, which would make a move obsolete. */
  boolean hasUndecidedSale() {
    boolean changing = getSales().stream().anyMatch(Sale::isNew);
    return candidates.stream().anyMatch(sale -> sale.isUndecided(changing));
  }

  /**
   * Returns whether the only open sale is new and credible. After a failure, retries and displaced
   * clients can look the same.
   */
  boolean hasOpeningSale() {
    List<Sale> sales = getSales();
    return sales.size() == 1
        && sales.getFirst().isNewAndCredible()
        && disruptionSeconds.stream().allMatch(seconds -> seconds == 0);
  }

  /** Returns whether {@code region} has the only open sale, whose buyers may be displaced. */
  boolean hasDisruptedLoneSale(int region) {
    return getSales().size() == 1 && hasSale(region) && isDisrupted(region);
  }

  /** Returns whether a replica of {@code region} has failed recently, and another is healthy. */
  private boolean isDisrupted(int region) {
    return disruptionSeconds.get(region) > 0
        && (regions.getReplicas(region) & healthyReplicas) != ReplicaSets.EMPTY;
  }

  /** Updates each event's home, and returns the load of each region's hot events. */
  private Sale.Load[] measureLoads(Demand demand, double totalRate, double elapsedSeconds) {
    var loads = new Sale.Load[regions.getCount()];
    Arrays.fill(loads, Sale.Load.NONE);
    double minHotRate = MIN_HOT_SHARE * totalRate;
    for (HotEvents.Event event : events.advanceTime(elapsedSeconds)) {
      double[] rates = regions.sumByRegion(events.computeWriteRates(event, demand));
      double rate = Arrays.stream(rates).sum();
      double countedRate = rate > minHotRate ? rate * Math.min(1, rate / minHotRate - 1) : 0;
      event.recordState(countedRate > 0, elapsedSeconds);
      if (countedRate > 0) {
        updateHome(event, rates, elapsedSeconds);
        loads[event.home] =
            loads[event.home].addEvent(countedRate, countedRate / totalRate, event.hotSeconds);
      }
    }
    return loads;
  }

  private void recordHealth(Observation observation, int deposedLeader, double elapsedSeconds) {
    int healthy = Constraints.findHealthyReplicas(observation);
    int failed =
        (healthyReplicas & ~healthy)
            | (deposedLeader == Membership.NO_REPLICA ? 0 : ReplicaSets.of(deposedLeader));
    healthyReplicas = healthy;
    for (int region = 0; region < disruptionSeconds.size(); region++) {
      disruptionSeconds.set(
          region,
          (regions.getReplicas(region) & failed) != ReplicaSets.EMPTY
              ? DISRUPTION_SECONDS
              : Math.max(0, disruptionSeconds.get(region) - elapsedSeconds));
    }
  }

  /** Buyers that fail over to another region's gateway do not take their event's home along. */
  private void updateHome(HotEvents.Event event, double[] ratesByRegion, double elapsedSeconds) {
    int busiest = 0;
    for (int region = 1; region < ratesByRegion.length; region++) {
      busiest = ratesByRegion[region] > ratesByRegion[busiest] ? region : busiest;
    }
    if (event.home == Regions.NO_REGION
        || (ratesByRegion[busiest]
                > NEW_HOME_RATIO * Math.max(event.homeRate, ratesByRegion[event.home])
            && !(event.homeSeconds >= CONFIRMED_HOME_SECONDS && isDisrupted(event.home)))) {
      event.home = busiest;
      event.homeRate = 0;
      event.homeSeconds = 0;
    }
    event.homeSeconds = Math.min(event.hotSeconds, event.homeSeconds + elapsedSeconds);
    event.homeRate =
        Smoothing.smoothValue(
            event.homeRate, ratesByRegion[event.home], elapsedSeconds, HOME_TIME_CONSTANT_SECONDS);
  }

  private @Nullable Sale findCandidate(int region) {
    return candidates.stream().filter(sale -> sale.region() == region).findFirst().orElse(null);
  }
}
