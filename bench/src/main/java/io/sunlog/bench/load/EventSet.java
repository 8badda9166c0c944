package io.sunlog.bench.load;

import io.sunlog.bench.workload.EventLayout;
import io.sunlog.bench.workload.Workload;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The events of one sale or of one region's catalog.
 *
 * @param index the position among the workload's event sets
 * @param saleName the event group's name, or null for a catalog
 * @param maxSeatsPerBuyer the limit across all of the events, or 0 for none
 */
record EventSet(
    int index,
    @Nullable String saleName,
    String region,
    List<String> eventIds,
    int seatCount,
    EventLayout layout,
    int maxSeatsPerBuyer) {

  /** Returns the sales and then the catalogs of {@code workload}, with prefixed event ids. */
  static List<EventSet> createAll(Workload workload, String idPrefix) {
    List<EventSet> sets = new ArrayList<>();
    for (Workload.EventGroup group : workload.eventGroups()) {
      List<String> ids = createIds(idPrefix + group.name(), group.eventCount());
      sets.add(
          new EventSet(
              sets.size(),
              group.name(),
              group.region(),
              ids,
              group.seatCount(),
              group.layout(),
              group.maxSeatsPerBuyer()));
    }
    Workload.Catalog catalog = workload.catalog();
    for (String region : workload.getRegions()) {
      List<String> ids = createIds(idPrefix + "catalog." + region, catalog.eventsPerRegion());
      sets.add(
          new EventSet(
              sets.size(), null, region, ids, catalog.seatCount(), EventLayout.UNIFORM, 0));
    }
    return List.copyOf(sets);
  }

  private static List<String> createIds(String name, int count) {
    return IntStream.range(0, count).mapToObj(number -> name + "-" + number).toList();
  }

  int getBlockCount() {
    return Math.ceilDiv(seatCount, Workload.BLOCK_SEAT_COUNT);
  }
}
