package io.sunlog.bench.load;

import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/** Acknowledged holds or orders that later writes can act on, oldest first. Thread-safe. */
final class ReservationPool {
  /**
   * A hold or an order.
   *
   * @param deadlineNanos the time from which it is no longer used
   */
  record Reservation(String eventId, String id, String buyer, long deadlineNanos) {}

  private final int capacity;
  private final ArrayDeque<Reservation> reservations = new ArrayDeque<>();

  ReservationPool(int capacity) {
    this.capacity = capacity;
  }

  /** Adds {@code reservation}, and drops the oldest one if the pool is full. */
  synchronized void addReservation(Reservation reservation) {
    if (reservations.size() == capacity) {
      reservations.removeFirst();
    }
    reservations.addLast(reservation);
  }

  /** Removes and returns the oldest reservation whose deadline is after {@code nowNanos}. */
  synchronized @Nullable Reservation takeReservation(long nowNanos) {
    Reservation reservation = reservations.pollFirst();
    while (reservation != null && reservation.deadlineNanos() <= nowNanos) {
      reservation = reservations.pollFirst();
    }
    return reservation;
  }
}
