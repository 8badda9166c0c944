package io.sunlog.bench.workload;

import io.sunlog.api.v1.CreateEventRequest;
import io.sunlog.api.v1.CreateHoldRequest;
import io.sunlog.api.v1.Section;
import java.util.List;

/** The seat map of a workload's events, and what their best-available holds ask for. */
public enum EventLayout {
  /** Sections of one row. A hold asks for adjacent seats in a section. */
  UNIFORM,
  /** One section for the whole event. A hold asks for any seats. */
  GENERAL_ADMISSION,
  /**
   * Sections with uneven rows, aisles and a price tier. A hold asks for adjacent seats in a tier.
   */
  MAPPED;

  private static final List<String> TIERS = List.of("P1", "P2", "P3");

  /** The lengths sum to {@link Workload#SECTION_SEAT_COUNT}. */
  private static final List<Integer> ROW_LENGTHS =
      List.of(40, 60, 60, 80, 80, 80, 100, 100, 100, 100, 100, 100);

  private static final int SEAT_COUNT_BEFORE_AISLES = 200;

  /** Returns the name of the section of {@code seat}, in an event that has several. */
  public static String getSectionName(int seat) {
    return "s" + seat / Workload.SECTION_SEAT_COUNT;
  }

  /** Returns the category of {@code seat} in a {@link #MAPPED} event. */
  public static String getTier(int seat) {
    return TIERS.get(seat / Workload.SECTION_SEAT_COUNT % TIERS.size());
  }

  /** Returns the definition of an event with {@code seatCount} seats, without its id. */
  public CreateEventRequest.Builder defineEvent(int seatCount) {
    CreateEventRequest.Builder event = CreateEventRequest.newBuilder();
    int sectionSeatCount = this == GENERAL_ADMISSION ? seatCount : Workload.SECTION_SEAT_COUNT;
    for (int first = 0; first < seatCount; first += sectionSeatCount) {
      Section.Builder section =
          event
              .addSectionsBuilder()
              .setName(getSectionName(first))
              .setSeats(Math.min(sectionSeatCount, seatCount - first));
      if (this == MAPPED) {
        addRows(section.setCategory(getTier(first)));
      }
    }
    if (this == MAPPED) {
      TIERS.forEach(tier -> event.addCategoriesBuilder().setName(tier));
    }
    return event;
  }

  /** Makes {@code hold} ask for the best {@code count} seats of the same kind as {@code seat}. */
  public CreateHoldRequest.Builder selectBestSeats(
      CreateHoldRequest.Builder hold, int count, int seat) {
    hold.setCount(count);
    return switch (this) {
      case UNIFORM -> hold.setSection(getSectionName(seat));
      case GENERAL_ADMISSION -> hold.setAdjacent(false);
      case MAPPED -> hold.setCategory(getTier(seat));
    };
  }

  private static void addRows(Section.Builder section) {
    for (int first = 0; first < section.getSeats(); ) {
      int length = Math.min(ROW_LENGTHS.get(section.getRowsCount()), section.getSeats() - first);
      var row = section.addRowsBuilder().setName("r" + first).setSeats(length);
      if (first > SEAT_COUNT_BEFORE_AISLES && length > 1) {
        row.addAislesAfter(length / 2);
      }
      first += length;
    }
  }
}
