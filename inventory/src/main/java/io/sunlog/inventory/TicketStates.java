package io.sunlog.inventory;

import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Operations on {@link Reservation#ticketStates}. A seat's state is twice the number of the access
 * code that took it, or 0 without one, plus 1 if it is checked in.
 */
final class TicketStates {
  /** Stands for all arrays of zeros. */
  static final int[] NONE = {};

  private static final int CHECKED_IN = 1;

  private TicketStates() {}

  static int getCodeNumber(int state) {
    return state >>> 1;
  }

  /** Returns the states of {@code seatCount} seats that the code {@code codeNumber} takes. */
  static int[] createStates(int seatCount, int codeNumber) {
    if (codeNumber == 0) {
      return NONE;
    }
    int[] states = new int[seatCount];
    Arrays.fill(states, codeNumber << 1);
    return states;
  }

  /** Returns the states of {@code seats}. {@code codeNumber} takes those not in {@code source}. */
  static int[] selectStates(Reservation source, int[] seats, int codeNumber) {
    if ((source.ticketStates().length == 0 && codeNumber == 0)
        || Arrays.equals(seats, source.seats())) {
      return source.ticketStates();
    }
    int[] states = new int[seats.length];
    int union = 0;
    for (int index = 0; index < seats.length; index++) {
      int position = Arrays.binarySearch(source.seats(), seats[index]);
      states[index] = position < 0 ? codeNumber << 1 : getState(source, position);
      union |= states[index];
    }
    return union == 0 ? NONE : states;
  }

  /** Returns the states of {@code order} after the check-in of its ascending {@code seats}. */
  static int[] addCheckIns(Reservation order, int[] seats) {
    int[] states = Arrays.copyOf(order.ticketStates(), order.seats().length);
    int position = 0;
    for (int seat : seats) {
      while (order.seats()[position] != seat) {
        position++;
      }
      states[position] |= CHECKED_IN;
    }
    return states;
  }

  static boolean hasCheckIn(Reservation order, int[] seats) {
    for (int state : selectStates(order, seats, 0)) {
      if ((state & CHECKED_IN) != 0) {
        return true;
      }
    }
    return false;
  }

  static int[] listCheckedInSeats(Reservation order) {
    int[] states = order.ticketStates();
    return states.length == 0
        ? SortedSeats.NONE
        : IntStream.range(0, states.length)
            .filter(position -> (states[position] & CHECKED_IN) != 0)
            .map(position -> order.seats()[position])
            .toArray();
  }

  /** Returns how many of {@code seats}, which {@code order} has, {@code codeNumber} took. */
  static int countUses(Reservation order, int[] seats, int codeNumber) {
    int useCount = 0;
    for (int state : selectStates(order, seats, 0)) {
      useCount += getCodeNumber(state) == codeNumber ? 1 : 0;
    }
    return useCount;
  }

  /** Reads the prefix of a reservation's body, if there is one. A list of seats is never empty. */
  static int[] readPrefix(ByteReader reader) {
    return reader.skipZero() ? reader.readSeats() : NONE;
  }

  static void writePrefix(ByteWriter writer, int[] states) {
    if (states.length > 0) {
      writer.writeNumber(0).writeSeats(states);
    }
  }

  private static int getState(Reservation reservation, int position) {
    return reservation.ticketStates().length == 0 ? 0 : reservation.ticketStates()[position];
  }
}
