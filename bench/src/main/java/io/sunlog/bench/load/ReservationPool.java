package io.sunlog.bench.load;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Acknowledged holds or orders that later writes can act on, oldest first. It is lock-free, so that
 * a preempted thread delays no generator.
 */
final class ReservationPool {
  /**
   * A hold or an order.
   *
   * @param deadlineNanos the time from which it is no longer used
   * @param next the next hold of the same basket
   */
  record Reservation(
      String eventId, String id, String buyer, long deadlineNanos, @Nullable Reservation next) {
    Reservation(String eventId, String id, String buyer, long deadlineNanos) {
      this(eventId, id, buyer, deadlineNanos, null);
    }
  }

  private final int capacity;
  private final Queue<Reservation> reservations = new ConcurrentLinkedQueue<>();
  private final AtomicInteger reservationCount = new AtomicInteger();

  ReservationPool(int capacity) {
    this.capacity = capacity;
  }

  /** Adds {@code reservation}, and drops the oldest one if the pool is full. */
  void addReservation(Reservation reservation) {
    reservations.add(reservation);
    if (reservationCount.incrementAndGet() > capacity) {
      removeOldest();
    }
  }

  /** Removes and returns the oldest reservation whose deadline is after {@code nowNanos}. */
  @Nullable Reservation takeReservation(long nowNanos) {
    Reservation reservation = removeOldest();
    while (reservation != null && reservation.deadlineNanos() <= nowNanos) {
      reservation = removeOldest();
    }
    return reservation;
  }

  private @Nullable Reservation removeOldest() {
    Reservation reservation = reservations.poll();
    if (reservation != null) {
      reservationCount.decrementAndGet();
    }
    return reservation;
  }
}
