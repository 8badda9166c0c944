package io.sunlog.inventory;

/** Derived facts about one buyer's many reservations, which spare a command from reading them. */
final class BuyerSummary {
  private final String buyer;

  /** The buyer's purchased orders, by the hash of their hold's id. */
  private final BuyerIndex ordersByHold = new BuyerIndex();

  private int reservationCount;
  private int seatCount;

  /** The reservations of other buyers with the same hash. */
  private int collisionCount;

  BuyerSummary(String buyer) {
    this.buyer = buyer;
  }

  boolean describesBuyer(String otherBuyer) {
    return buyer.equals(otherBuyer);
  }

  int getReservationCount() {
    return reservationCount;
  }

  int getSeatCount() {
    return seatCount;
  }

  boolean hasCollisions() {
    return collisionCount > 0;
  }

  /** Returns the lowest id above {@code afterId} of an order that may be from {@code holdId}. */
  long findNextOrderId(long holdId, long afterId) {
    return ordersByHold.findNextId(Long.hashCode(holdId), afterId);
  }

  /** Adds a reservation whose buyer has the hash of this one. */
  void addReservation(Reservation reservation) {
    if (updateCounts(reservation, 1) && reservation.holdId() != 0) {
      ordersByHold.addPair(Long.hashCode(reservation.holdId()), reservation.id());
    }
  }

  void removeReservation(Reservation reservation) {
    if (updateCounts(reservation, -1) && reservation.holdId() != 0) {
      ordersByHold.removePair(Long.hashCode(reservation.holdId()), reservation.id());
    }
  }

  /** Returns whether {@code reservation} is this buyer's. */
  private boolean updateCounts(Reservation reservation, int sign) {
    if (!describesBuyer(reservation.buyer())) {
      collisionCount += sign;
      return false;
    }
    reservationCount += sign;
    seatCount += sign * reservation.seats().length;
    return true;
  }
}
