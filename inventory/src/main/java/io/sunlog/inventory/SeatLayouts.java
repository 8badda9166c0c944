package io.sunlog.inventory;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/** The distinct layouts of an inventory's resident events, with reference counts. */
final class SeatLayouts {
  private static final class SharedLayout {
    final SeatLayout layout;
    int eventCount;

    SharedLayout(SeatPlan plan) {
      layout = new SeatLayout(plan);
    }
  }

  private final Map<SeatPlan, SharedLayout> layouts = new HashMap<>();

  synchronized SeatLayout acquireLayout(SeatPlan plan) {
    SharedLayout shared = layouts.computeIfAbsent(plan, SharedLayout::new);
    shared.eventCount++;
    return shared.layout;
  }

  synchronized void releaseLayout(SeatLayout layout) {
    if (--Objects.requireNonNull(layouts.get(layout.getPlan())).eventCount == 0) {
      layouts.remove(layout.getPlan());
    }
  }
}
