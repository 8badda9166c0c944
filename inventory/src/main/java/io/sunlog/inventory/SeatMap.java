package io.sunlog.inventory;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The seats of one event, and the search for the best available ones. */
final class SeatMap {
  private final SectionSeats[] sections;
  private final int[] firstSeats;
  private final Map<ByteSlice, SectionSeats> sectionsByName = new HashMap<>();
  private final int seatCount;

  SeatMap(List<Section> layout) {
    sections = new SectionSeats[layout.size()];
    firstSeats = new int[layout.size()];
    int nextSeat = 0;
    for (int i = 0; i < sections.length; i++) {
      Section section = layout.get(i);
      sections[i] = new SectionSeats(section, nextSeat);
      sectionsByName.put(ByteSlice.encodeText(section.name()), sections[i]);
      firstSeats[i] = nextSeat;
      nextSeat += section.seatCount();
    }
    seatCount = nextSeat;
  }

  int getSeatCount() {
    return seatCount;
  }

  @Nullable SectionSeats findSection(ByteSlice name) {
    return sectionsByName.get(name);
  }

  /** Returns 0 if {@code seat} is free, the hold id, or the negated order id. */
  long getOwner(int seat) {
    return sections[findSectionIndex(seat)].getOwner(seat);
  }

  /** Sets the value that {@link #getOwner} returns for each of {@code seats}. */
  void setOwner(int[] seats, long owner) {
    for (int seat : seats) {
      sections[findSectionIndex(seat)].setOwner(seat, owner);
    }
  }

  /** Returns whether a seat in the non-empty range [{@code from}, {@code to}) is free. */
  boolean hasFreeSeat(int from, int to) {
    for (int i = findSectionIndex(from); i < sections.length && firstSeats[i] < to; i++) {
      if (sections[i].hasFreeSeat(from, to)) {
        return true;
      }
    }
    return false;
  }

  /** Returns one letter for each seat in [{@code from}, {@code to}). */
  byte[] getStates(int from, int to) {
    byte[] states = new byte[to - from];
    int seat = from;
    for (int i = findSectionIndex(from); seat < to; i++) {
      for (int end = Math.min(to, sections[i].getEndSeat()); seat < end; seat++) {
        long owner = sections[i].getOwner(seat);
        states[seat - from] = (byte) (owner == 0 ? 'f' : owner > 0 ? 'h' : 's');
      }
    }
    return states;
  }

  List<Result.SectionSummary> summarizeSections() {
    return Arrays.stream(sections).map(SectionSeats::getSummary).toList();
  }

  /** Returns the lowest seats that fit, in {@code section} or in any, or null if none do. */
  int @Nullable [] findBestAvailable(@Nullable SectionSeats section, int count, boolean adjacent) {
    SectionSeats[] candidates = section == null ? sections : new SectionSeats[] {section};
    return adjacent ? findAdjacentSeats(candidates, count) : findLowestSeats(candidates, count);
  }

  private static int @Nullable [] findAdjacentSeats(SectionSeats[] candidates, int count) {
    for (SectionSeats section : candidates) {
      int start = section.findFreeRun(section.getFirstSeat(), count);
      if (start != SectionSeats.NOT_FOUND) {
        return IntStream.range(start, start + count).toArray();
      }
    }
    return null;
  }

  private static int @Nullable [] findLowestSeats(SectionSeats[] candidates, int count) {
    int[] seats = new int[count];
    int foundCount = 0;
    for (SectionSeats section : candidates) {
      int seat = section.findFreeRun(section.getFirstSeat(), 1);
      while (seat != SectionSeats.NOT_FOUND) {
        seats[foundCount++] = seat;
        if (foundCount == count) {
          return seats;
        }
        seat = section.findFreeRun(seat + 1, 1);
      }
    }
    return null;
  }

  private int findSectionIndex(int seat) {
    int index = Arrays.binarySearch(firstSeats, seat);
    return index >= 0 ? index : -index - 2;
  }
}
