package io.sunlog.checker;

import io.sunlog.api.v1.Section;
import io.sunlog.api.v1.SectionSummary;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The sections and seat states of one event in the model. */
final class SeatMap {
  static final byte FREE = 'f';
  static final byte HELD = 'h';
  static final byte SOLD = 's';
  static final int ANY_SECTION = -1;
  private static final int BLOCK_SEAT_COUNT = 1024;

  private final List<Section> sections;

  /** The first seat of each section, then the seat count. */
  private final int[] firstSeats;

  private final byte[] states;
  private final long[] bookingIndexes;
  private final BitSet takenSeats = new BitSet();
  private final int[] sectionHeldCounts;
  private final int[] sectionSoldCounts;
  private final @Nullable SectionSummary[] cachedSummaries;
  private int heldCount;
  private int soldCount;

  /** The number of taken seats in each block that has any, by the block's first seat. */
  private final Map<Integer, Integer> takenCountsByBlock = new HashMap<>();

  private int usedBlockSeatCount;

  SeatMap(List<Section> sections) {
    this.sections = sections;
    firstSeats = new int[sections.size() + 1];
    for (int i = 0; i < sections.size(); i++) {
      firstSeats[i + 1] = firstSeats[i] + sections.get(i).getSeats();
    }
    states = new byte[firstSeats[sections.size()]];
    Arrays.fill(states, FREE);
    bookingIndexes = new long[states.length];
    sectionHeldCounts = new int[sections.size()];
    sectionSoldCounts = new int[sections.size()];
    cachedSummaries = new SectionSummary[sections.size()];
  }

  int getSeatCount() {
    return states.length;
  }

  int getHeldCount() {
    return heldCount;
  }

  int getSoldCount() {
    return soldCount;
  }

  boolean hasSeat(int seat) {
    return seat >= 0 && seat < states.length;
  }

  byte getState(int seat) {
    return states[seat];
  }

  /** Returns the log index of the hold or order that has {@code seat}. */
  long getBookingIndex(int seat) {
    return bookingIndexes[seat];
  }

  String formatStates(int from, int count) {
    return new String(
        states, from, Math.min(count, states.length - from), StandardCharsets.ISO_8859_1);
  }

  void setState(int seat, byte state, long bookingIndex) {
    int searchResult = Arrays.binarySearch(firstSeats, seat);
    int section = searchResult >= 0 ? searchResult : -searchResult - 2;
    addToCounts(section, states[seat], -1);
    addToCounts(section, state, 1);
    if ((state == FREE) != (states[seat] == FREE)) {
      addToBlock(section, seat, state == FREE ? -1 : 1);
    }
    states[seat] = state;
    bookingIndexes[seat] = bookingIndex;
    takenSeats.set(seat, state != FREE);
    cachedSummaries[section] = null;
  }

  /** Returns the size of the blocks that have a held or sold seat. */
  int getUsedBlockSeatCount() {
    return usedBlockSeatCount;
  }

  private void addToBlock(int section, int seat, int delta) {
    int blockStart = seat - (seat - firstSeats[section]) % BLOCK_SEAT_COUNT;
    int takenCount = takenCountsByBlock.merge(blockStart, delta, Integer::sum);
    if (takenCount == 0 || takenCount == delta) {
      usedBlockSeatCount +=
          delta * Math.min(BLOCK_SEAT_COUNT, firstSeats[section + 1] - blockStart);
    }
  }

  private void addToCounts(int section, byte state, int delta) {
    if (state == HELD) {
      sectionHeldCounts[section] += delta;
      heldCount += delta;
    } else if (state == SOLD) {
      sectionSoldCounts[section] += delta;
      soldCount += delta;
    }
  }

  /** Returns the position of the section called {@code name}, or {@link #ANY_SECTION} if none. */
  int findSection(String name) {
    for (int i = 0; i < sections.size(); i++) {
      if (sections.get(i).getName().equals(name)) {
        return i;
      }
    }
    return ANY_SECTION;
  }

  /** Returns the best {@code count} available seats in {@code section}, or null. */
  int @Nullable [] findBestAvailable(int section, int count, boolean adjacent) {
    int firstSection = section == ANY_SECTION ? 0 : section;
    int endSection = section == ANY_SECTION ? sections.size() : section + 1;
    if (!adjacent) {
      return findLowestFree(firstSeats[firstSection], firstSeats[endSection], count);
    }
    for (int i = firstSection; i < endSection; i++) {
      int start = findAdjacentStart(i, count);
      if (start >= 0) {
        return IntStream.range(start, start + count).toArray();
      }
    }
    return null;
  }

  private int @Nullable [] findLowestFree(int from, int end, int count) {
    int[] seats = new int[count];
    int next = from;
    for (int i = 0; i < count; i++) {
      seats[i] = takenSeats.nextClearBit(next);
      if (seats[i] >= end) {
        return null;
      }
      next = seats[i] + 1;
    }
    return seats;
  }

  private int findAdjacentStart(int section, int count) {
    int first = firstSeats[section];
    int end = firstSeats[section + 1];
    int rowLength = sections.get(section).getRowLength();
    int start = takenSeats.nextClearBit(first);
    while (start < end) {
      int rowEnd =
          rowLength == 0 ? end : Math.min(end, start + rowLength - (start - first) % rowLength);
      int runEnd = start + 1;
      while (runEnd < rowEnd && runEnd - start < count && states[runEnd] == FREE) {
        runEnd++;
      }
      if (runEnd - start == count) {
        return start;
      }
      start = takenSeats.nextClearBit(runEnd);
    }
    return -1;
  }

  List<SectionSummary> summarizeSections() {
    List<SectionSummary> summaries = new ArrayList<>(sections.size());
    for (int i = 0; i < sections.size(); i++) {
      SectionSummary summary = cachedSummaries[i];
      if (summary == null) {
        Section section = sections.get(i);
        summary =
            SectionSummary.newBuilder()
                .setName(section.getName())
                .setFirstSeat(firstSeats[i])
                .setSeats(section.getSeats())
                .setRowLength(section.getRowLength())
                .setFree(section.getSeats() - sectionHeldCounts[i] - sectionSoldCounts[i])
                .setHeld(sectionHeldCounts[i])
                .setSold(sectionSoldCounts[i])
                .build();
        cachedSummaries[i] = summary;
      }
      summaries.add(summary);
    }
    return summaries;
  }
}
