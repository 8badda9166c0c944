package io.sunlog.bench.workload;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** The validated content of a workload file, with phase inheritance resolved. */
public record Workload(
    long seed,
    int clientCount,
    int repeatCount,
    List<EventGroup> eventGroups,
    Catalog catalog,
    OrderSettings orders,
    List<Phase> phases,
    List<Fault> faults) {

  /** The number of seats in a section; an event's last section may be smaller. */
  public static final int SECTION_SEAT_COUNT = 1000;

  /** The number of seats in a block, the unit of skew and of range reads. */
  public static final int BLOCK_SEAT_COUNT = 100;

  /**
   * Events that go on sale together and are at home in {@code region}.
   *
   * @param maxSeatsPerBuyer the limit across all of the events, or 0 for none
   */
  public record EventGroup(
      String name,
      String region,
      int eventCount,
      int seatCount,
      EventLayout layout,
      int maxSeatsPerBuyer) {}

  /** The events of each region that belong to no sale. */
  public record Catalog(int eventsPerRegion, int seatCount) {}

  /** The shape of holds, and the share of seats sold before the clock starts. */
  public record OrderSettings(
      int holdTtlSeconds, int maxSeatsPerOrder, double bestAvailableShare, double presoldShare) {}

  /** Returns the regions that phases and then event groups name, in order of first mention. */
  public List<String> getRegions() {
    Set<String> regions = new LinkedHashSet<>();
    phases.forEach(phase -> regions.addAll(phase.regionShares().keySet()));
    eventGroups.forEach(group -> regions.add(group.region()));
    return List.copyOf(regions);
  }

  /** Returns whether a phase has a share of {@code type} among its writes. */
  public boolean hasWrites(OperationType type) {
    return phases.stream().anyMatch(phase -> phase.mix().writeShares().containsKey(type));
  }

  /** Returns the groups that are on sale during {@code phase}. */
  public List<EventGroup> getOpenSales(Phase phase) {
    return eventGroups.stream().filter(group -> phase.sales().contains(group.name())).toList();
  }

  public Workload withSeed(long newSeed) {
    return new Workload(
        newSeed, clientCount, repeatCount, eventGroups, catalog, orders, phases, faults);
  }

  /** Multiplies phase and fault times by {@code timeScale} and rates by {@code rateScale}. */
  public Workload applyScales(double timeScale, double rateScale) {
    return new Workload(
        seed,
        clientCount,
        repeatCount,
        eventGroups,
        catalog,
        orders,
        phases.stream().map(phase -> phase.applyScales(timeScale, rateScale)).toList(),
        faults.stream().map(fault -> fault.applyTimeScale(timeScale)).toList());
  }
}
