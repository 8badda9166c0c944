package io.sunlog.inventory;

import java.util.Arrays;

/** The seats that a hold or a one-step order asks for. */
public sealed interface SeatSelection {
  /** Returns the number of seats requested. */
  int count();

  /** Exactly these seats, in the order of the request. */
  record Named(int[] seats) implements SeatSelection {
    public Named {
      Limits.checkRange("the number of seats", seats.length, 1, Limits.MAX_SEATS_PER_WRITE);
      int[] sorted = sortSeats(seats);
      Limits.checkRange("seats", sorted[0], 0, Integer.MAX_VALUE);
      for (int i = 1; i < sorted.length; i++) {
        if (sorted[i] == sorted[i - 1]) {
          throw new IllegalArgumentException("seats names seat " + sorted[i] + " twice");
        }
      }
    }

    @Override
    public int count() {
      return seats.length;
    }

    /** Returns {@code seats} itself if it is ascending, and otherwise a sorted copy. */
    static int[] sortSeats(int[] seats) {
      for (int i = 1; i < seats.length; i++) {
        if (seats[i] < seats[i - 1]) {
          int[] sorted = seats.clone();
          Arrays.sort(sorted);
          return sorted;
        }
      }
      return seats;
    }
  }

  /** The lowest seats that fit, in {@code section} or, if that is empty, in any. */
  record BestAvailable(int count, String section, boolean adjacent) implements SeatSelection {
    public BestAvailable {
      Limits.checkRange("count", count, 1, Limits.MAX_SEATS_PER_WRITE);
      Limits.checkText("section", section, 0, Limits.MAX_SECTION_NAME_BYTES);
    }
  }
}
