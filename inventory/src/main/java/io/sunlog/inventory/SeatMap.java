package io.sunlog.inventory;

import io.sunlog.inventory.SeatSelection.BestAvailable;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The seats of one event, and the search for the best available ones. */
final class SeatMap {
  private final SectionSeats[] sections;
  private final int[] firstSeats;
  private final Map<String, Integer> sectionIndexesByName = new HashMap<>();
  private final SectionSummaries summaries;
  private final int seatCount;

  /**
   * By section, an upper bound on the length of its free runs. A failed search lowers it and a
   * freed seat resets it, so that a search of the whole event reads only this array.
   */
  private final int[] runBounds;

  private int ownerSlotCount;

  SeatMap(List<Section> layout) {
    sections = new SectionSeats[layout.size()];
    firstSeats = new int[layout.size()];
    runBounds = new int[layout.size()];
    summaries = new SectionSummaries(layout);
    int nextSeat = 0;
    for (int i = 0; i < sections.length; i++) {
      Section section = layout.get(i);
      sections[i] = new SectionSeats(section, nextSeat);
      // Events share their section names, and one copy of each stays in the processor's cache.
      sectionIndexesByName.put(section.name().intern(), i);
      firstSeats[i] = nextSeat;
      runBounds[i] = Integer.MAX_VALUE;
      nextSeat += section.seatCount();
    }
    seatCount = nextSeat;
  }

  int getSeatCount() {
    return seatCount;
  }

  /** Returns the number of seats in the blocks that have a held or sold seat. */
  int getOwnerSlotCount() {
    return ownerSlotCount;
  }

  /** Returns the section {@code name}, or nothing. */
  List<SectionSeats> getSections(String name) {
    Integer index = sectionIndexesByName.get(name);
    return index == null ? List.of() : List.of(sections[index]);
  }

  /** Returns the sections with a seat in [{@code from}, {@code to}). */
  List<SectionSeats> getSections(int from, int to) {
    return from >= to
        ? List.of()
        : Arrays.asList(sections).subList(findSectionIndex(from), findSectionIndex(to - 1) + 1);
  }

  /** Returns 0 if {@code seat} is free, the hold id, or the negated order id. */
  long getOwner(int seat) {
    return sections[findSectionIndex(seat)].getOwner(seat);
  }

  /** Sets the value that {@link #getOwner} returns for each of the ascending {@code seats}. */
  void setOwner(int[] seats, long owner) {
    int index = -1;
    for (int seat : seats) {
      if (index < 0 || seat >= sections[index].getEndSeat()) {
        index = findSectionIndex(seat);
      }
      SectionSeats section = sections[index];
      ownerSlotCount -= section.getOwnerSlotCount();
      int previous = section.replaceOwner(seat, owner);
      ownerSlotCount += section.getOwnerSlotCount();
      summaries.addCounts(
          index,
          (owner > 0 ? 1 : 0) - (previous > 0 ? 1 : 0),
          (owner < 0 ? 1 : 0) - (previous < 0 ? 1 : 0));
      if (owner == 0) {
        runBounds[index] = Integer.MAX_VALUE;
      }
    }
  }

  /** Returns whether each of {@code seats} exists and is free. */
  boolean areAllFree(int[] seats) {
    for (int seat : seats) {
      if (seat >= seatCount || sections[findSectionIndex(seat)].getOwnerSign(seat) != 0) {
        return false;
      }
    }
    return true;
  }

  /** Returns one letter for each seat in [{@code from}, {@code to}). */
  byte[] getStates(int from, int to) {
    byte[] states = new byte[to - from];
    for (SectionSeats section : getSections(from, to)) {
      section.copyStates(from, states);
    }
    return states;
  }

  /** Returns a view that the next change of a seat modifies. */
  List<Result.SectionSummary> getSummaries() {
    return summaries;
  }

  /** Returns the lowest seats that fit, or null if none do or the section does not exist. */
  int @Nullable [] findBestAvailable(BestAvailable best) {
    int firstIndex = 0;
    int endIndex = sections.length;
    if (!best.section().isEmpty()) {
      Integer index = sectionIndexesByName.get(best.section());
      if (index == null) {
        return null;
      }
      firstIndex = index;
      endIndex = index + 1;
    }
    int runLength = best.adjacent() ? best.count() : 1;
    int[] seats = new int[best.count()];
    int foundCount = 0;
    for (int index = firstIndex; index < endIndex; index++) {
      if (runBounds[index] < runLength) {
        continue;
      }
      int start = sections[index].findFreeRun(firstSeats[index], runLength);
      if (start == SectionSeats.NOT_FOUND) {
        runBounds[index] = runLength - 1;
      }
      while (start != SectionSeats.NOT_FOUND) {
        for (int seat = start; seat < start + runLength; seat++) {
          seats[foundCount++] = seat;
        }
        if (foundCount == seats.length) {
          return seats;
        }
        start = sections[index].findFreeRun(start + runLength, runLength);
      }
    }
    return null;
  }

  private int findSectionIndex(int seat) {
    int index = Arrays.binarySearch(firstSeats, seat);
    return index >= 0 ? index : -index - 2;
  }
}
