package io.sunlog.inventory.benchmark;

import io.sunlog.inventory.Command;
import io.sunlog.inventory.Section;
import java.util.ArrayList;
import java.util.List;

/** Events as the load generator makes them: sections of 1,000 seats, each one row. */
final class SampleEvents {
  private static final int SECTION_SEATS = 1000;

  private SampleEvents() {}

  static String getSectionName(int seat) {
    return "s" + seat / SECTION_SEATS;
  }

  static Command.CreateEvent defineEvent(String eventId, int seatCount) {
    List<Section> sections = new ArrayList<>();
    for (int first = 0; first < seatCount; first += SECTION_SEATS) {
      sections.add(
          new Section(getSectionName(first), Math.min(SECTION_SEATS, seatCount - first), 0));
    }
    return new Command.CreateEvent(eventId, sections, 0, true);
  }
}
