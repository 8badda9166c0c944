package io.sunlog.checker;

import io.sunlog.api.v1.Category;
import io.sunlog.api.v1.CategorySummary;
import io.sunlog.api.v1.EventSummary;
import io.sunlog.api.v1.Section;
import io.sunlog.api.v1.SectionSummary;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The state and the owner of each seat of one event in the model, and their counts. */
final class SeatStates {
  static final byte FREE = 'f';
  static final byte HELD = 'h';
  static final byte SOLD = 's';
  static final byte BLOCKED = 'b';
  private static final int BLOCK_SEAT_COUNT = 1024;

  final SeatLayout layout;
  final Counts eventCounts = new Counts();

  /** Set during a transaction. */
  @Nullable List<Runnable> rollbackSteps;

  private final byte[] states;
  private final long[] bookingIndexes;
  private final BitSet unavailableSeats = new BitSet();
  private final Counts[] sectionCounts;
  private final Counts[] categoryCounts;
  private final SectionSummary[] sectionSummaries;
  private final BitSet outdatedSummaries = new BitSet();

  /** The number of held and sold seats in each block of 1,024, by the block's first seat. */
  private final Map<Integer, Integer> bookedCountsByBlock = new HashMap<>();

  private int usedBlockSeatCount;

  /** The number of seats in each state. */
  static final class Counts {
    int free;
    int held;
    int sold;
    int blocked;

    void addSeats(byte state, int count) {
      switch (state) {
        case HELD -> held += count;
        case SOLD -> sold += count;
        case BLOCKED -> blocked += count;
        default -> free += count;
      }
    }

    private void moveSeat(byte oldState, byte newState) {
      addSeats(oldState, -1);
      addSeats(newState, 1);
    }
  }

  SeatStates(SeatLayout layout) {
    this.layout = layout;
    states = new byte[layout.getSeatCount()];
    Arrays.fill(states, FREE);
    bookingIndexes = new long[states.length];
    eventCounts.free = states.length;
    sectionCounts = createCounts(layout.sections.size());
    for (int i = 0; i < sectionCounts.length; i++) {
      sectionCounts[i].free = layout.sections.get(i).getSeats();
    }
    categoryCounts = createCounts(layout.categories.size());
    for (int seat = 0; categoryCounts.length > 0 && seat < states.length; seat++) {
      if (layout.getCategoryIndex(seat) != SeatLayout.NONE) {
        categoryCounts[layout.getCategoryIndex(seat)].free++;
      }
    }
    sectionSummaries = new SectionSummary[sectionCounts.length];
    outdatedSummaries.set(0, sectionCounts.length);
  }

  /** Returns a copy for {@code extended}, which starts with the sections of this layout. */
  SeatStates copyToLayout(SeatLayout extended) {
    SeatStates copy = new SeatStates(extended);
    unavailableSeats.stream()
        .forEach(seat -> copy.setState(seat, states[seat], bookingIndexes[seat]));
    return copy;
  }

  int getSeatCount() {
    return states.length;
  }

  boolean hasSeat(int seat) {
    return seat >= 0 && seat < states.length;
  }

  byte getState(int seat) {
    return states[seat];
  }

  /** Returns whether {@code seat} is held or sold. */
  boolean isBooked(int seat) {
    return states[seat] == HELD || states[seat] == SOLD;
  }

  /** Returns the log index of the hold or order that has {@code seat}. */
  long getBookingIndex(int seat) {
    return bookingIndexes[seat];
  }

  /** Returns the lowest free seat from {@code from} on, or a number beyond the last seat. */
  int findFreeSeat(int from) {
    return unavailableSeats.nextClearBit(from);
  }

  String formatStates(int from, int count) {
    return new String(
        states, from, Math.min(count, states.length - from), StandardCharsets.ISO_8859_1);
  }

  void setState(int seat, byte state, long bookingIndex) {
    if (rollbackSteps != null) {
      byte previousState = states[seat];
      long previousIndex = bookingIndexes[seat];
      rollbackSteps.add(() -> setState(seat, previousState, previousIndex));
    }
    int section = layout.getSectionIndex(seat);
    eventCounts.moveSeat(states[seat], state);
    sectionCounts[section].moveSeat(states[seat], state);
    if (layout.getCategoryIndex(seat) != SeatLayout.NONE) {
      categoryCounts[layout.getCategoryIndex(seat)].moveSeat(states[seat], state);
    }
    boolean wasBooked = isBooked(seat);
    states[seat] = state;
    if (isBooked(seat) != wasBooked) {
      addToBlock(section, seat, wasBooked ? -1 : 1);
    }
    bookingIndexes[seat] = bookingIndex;
    unavailableSeats.set(seat, state != FREE);
    outdatedSummaries.set(section);
  }

  /** Returns the size of the blocks that have a held or sold seat. */
  int getUsedBlockSeatCount() {
    return usedBlockSeatCount;
  }

  /** Returns the counts of a {@code GetEvent} result. */
  EventSummary.Builder summarizeCounts() {
    for (int i = outdatedSummaries.nextSetBit(0); i >= 0; i = outdatedSummaries.nextSetBit(i + 1)) {
      sectionSummaries[i] = summarizeSection(i);
    }
    outdatedSummaries.clear();
    EventSummary.Builder summary =
        EventSummary.newBuilder()
            .setSeats(states.length)
            .setFree(eventCounts.free)
            .setHeld(eventCounts.held)
            .setSold(eventCounts.sold)
            .setBlocked(eventCounts.blocked)
            .addAllSections(Arrays.asList(sectionSummaries));
    for (int i = 0; i < categoryCounts.length; i++) {
      summary.addCategories(summarizeCategory(layout.categories.get(i), categoryCounts[i]));
    }
    return summary;
  }

  private SectionSummary summarizeSection(int index) {
    Section section = layout.sections.get(index);
    Counts counts = sectionCounts[index];
    return SectionSummary.newBuilder()
        .setName(section.getName())
        .setFirstSeat(layout.getFirstSeat(index))
        .setSeats(section.getSeats())
        .setRowLength(section.getRowLength())
        .setFree(counts.free)
        .setHeld(counts.held)
        .setSold(counts.sold)
        .setBlocked(counts.blocked)
        .build();
  }

  private static CategorySummary summarizeCategory(Category category, Counts counts) {
    return CategorySummary.newBuilder()
        .setName(category.getName())
        .setRestricted(category.getRestricted())
        .setSeats(counts.free + counts.held + counts.sold + counts.blocked)
        .setFree(counts.free)
        .setHeld(counts.held)
        .setSold(counts.sold)
        .setBlocked(counts.blocked)
        .build();
  }

  private void addToBlock(int section, int seat, int delta) {
    int blockStart = seat - (seat - layout.getFirstSeat(section)) % BLOCK_SEAT_COUNT;
    int bookedCount = bookedCountsByBlock.merge(blockStart, delta, Integer::sum);
    if (bookedCount == 0 || bookedCount == delta) {
      usedBlockSeatCount +=
          delta * Math.min(BLOCK_SEAT_COUNT, layout.getFirstSeat(section + 1) - blockStart);
    }
  }

  private static Counts[] createCounts(int length) {
    Counts[] counts = new Counts[length];
    Arrays.setAll(counts, _ -> new Counts());
    return counts;
  }
}
