package io.sunlog.inventory;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** The distinct layouts of an inventory's events, with reference counts. */
final class SeatLayouts {
  private static final class SharedLayout {
    final SeatLayout layout;
    int eventCount;

    SharedLayout(List<Section> sections) {
      layout = new SeatLayout(sections);
    }
  }

  private final Map<List<Section>, SharedLayout> layouts = new HashMap<>();

  SeatLayout acquireLayout(List<Section> sections) {
    SharedLayout shared = layouts.computeIfAbsent(sections, SharedLayout::new);
    shared.eventCount++;
    return shared.layout;
  }

  void releaseLayout(SeatLayout layout) {
    if (--Objects.requireNonNull(layouts.get(layout.getSections())).eventCount == 0) {
      layouts.remove(layout.getSections());
    }
  }
}
