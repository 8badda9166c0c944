package io.sunlog.checker;

import static io.sunlog.checker.SeatLayout.NONE;

import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The model's best available, as a linear scan of the free seats. */
final class BestAvailableSearch {
  private final SeatStates seats;
  private final SeatLayout layout;
  private final int category;
  private final IntPredicate isInChannel;
  private final int firstSeat;
  private final int endSeat;

  /** {@code section} and {@code category} are indexes, or {@link SeatLayout#NONE} for any. */
  BestAvailableSearch(SeatStates seats, int section, int category, IntPredicate isInChannel) {
    this.isInChannel = isInChannel;
    this.seats = seats;
    this.category = category;
    layout = seats.layout;
    firstSeat = section == NONE ? 0 : layout.getFirstSeat(section);
    endSeat = section == NONE ? layout.getSeatCount() : layout.getFirstSeat(section + 1);
  }

  /** Returns {@code count} seats in ascending order, or null. */
  int @Nullable [] findSeats(int count, boolean adjacent) {
    if (!adjacent) {
      return findLowestSeats(count);
    }
    int start = findRunStart(count);
    return start == NONE ? null : IntStream.range(start, start + count).toArray();
  }

  private int @Nullable [] findLowestSeats(int count) {
    int[] found = new int[count];
    for (int i = 0; i < count; i++) {
      found[i] = findEligibleSeat(i == 0 ? firstSeat : found[i - 1] + 1);
      if (found[i] >= endSeat) {
        return null;
      }
    }
    return found;
  }

  private int findRunStart(int count) {
    int firstSkippedStart = NONE;
    int start = findEligibleSeat(firstSeat);
    while (start < endSeat) {
      int length = measureRun(start, count + 2);
      if (length == count + 1 && layout.isMapped(start)) {
        firstSkippedStart = firstSkippedStart == NONE ? start : firstSkippedStart;
      } else if (length >= count) {
        return start;
      }
      start = findEligibleSeat(start + length);
    }
    return firstSkippedStart;
  }

  private int measureRun(int start, int maxLength) {
    int end = start + 1;
    while (end - start < maxLength
        && !layout.startsSegment(end)
        && isInChannel.test(end)
        && seats.getState(end) == SeatStates.FREE) {
      end++;
    }
    return end - start;
  }

  /** Returns the lowest eligible free seat from {@code from} on, or at least {@link #endSeat}. */
  private int findEligibleSeat(int from) {
    int seat = seats.findFreeSeat(from);
    while (seat < endSeat
        && !(isInChannel.test(seat) && isEligible(layout.getCategoryIndex(seat)))) {
      seat = seats.findFreeSeat(isInChannel.test(seat) ? layout.getSegmentEnd(seat) : seat + 1);
    }
    return seat;
  }

  private boolean isEligible(int seatCategory) {
    if (category != NONE) {
      return seatCategory == category;
    }
    return seatCategory == NONE || !layout.categories.get(seatCategory).getRestricted();
  }
}
