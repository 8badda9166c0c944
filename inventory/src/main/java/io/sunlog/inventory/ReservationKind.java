package io.sunlog.inventory;

/** Distinguishes the two kinds of {@link Reservation}. */
public enum ReservationKind {
  HOLD,
  ORDER
}
