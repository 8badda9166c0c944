package io.sunlog.inventory;

import java.io.DataInputStream;
import java.io.IOException;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The holds, or the orders, of one event, by id and by buyer. */
final class ReservationTable {
  private final RecordTable records = new RecordTable();
  private final BuyerIndex buyerIndex = new BuyerIndex();

  void addReservation(Reservation reservation) {
    records.appendRecord(reservation.id(), encodeBody(reservation));
    buyerIndex.addPair(hashBuyer(reservation.buyer()), reservation.id());
  }

  /** Replaces the reservation with the same id and buyer. */
  void replaceReservation(Reservation reservation) {
    records.replaceRecord(reservation.id(), encodeBody(reservation));
  }

  void removeReservation(Reservation reservation) {
    records.removeRecord(reservation.id());
    buyerIndex.removePair(hashBuyer(reservation.buyer()), reservation.id());
  }

  @Nullable Reservation findReservation(long id) {
    ByteReader reader = new ByteReader();
    return records.seekRecord(id, reader) ? Reservation.readBodyFrom(id, reader) : null;
  }

  /** Moves {@code reader} to the seat list of {@code id}, and returns whether it exists. */
  boolean seekSeats(long id, ByteReader reader) {
    return records.seekRecord(id, reader);
  }

  /** Returns the reservation of {@code buyer} with the lowest id above {@code afterId}. */
  @Nullable Reservation findNextOfBuyer(String buyer, long afterId) {
    long hash = hashBuyer(buyer);
    for (long id = buyerIndex.findNextId(hash, afterId);
        id != BuyerIndex.NO_ID;
        id = buyerIndex.findNextId(hash, id)) {
      Reservation reservation = getReservation(id);
      if (reservation.buyer().equals(buyer)) {
        return reservation;
      }
    }
    return null;
  }

  int countSeatsOfBuyer(String buyer) {
    int seatCount = 0;
    for (Reservation next = findNextOfBuyer(buyer, 0);
        next != null;
        next = findNextOfBuyer(buyer, next.id())) {
      seatCount += next.seats().length;
    }
    return seatCount;
  }

  void forEachReservation(Consumer<Reservation> action) {
    records.forEachId(id -> action.accept(getReservation(id)));
  }

  RecordTable.Image captureImage() {
    return records.captureImage();
  }

  /** Fills this empty table from an image, and passes each reservation to {@code listener}. */
  void restoreImage(DataInputStream input, Consumer<Reservation> listener) throws IOException {
    records.restoreImage(input);
    forEachReservation(
        reservation -> {
          buyerIndex.addPair(hashBuyer(reservation.buyer()), reservation.id());
          listener.accept(reservation);
        });
  }

  private Reservation getReservation(long id) {
    return Objects.requireNonNull(findReservation(id), "an indexed reservation has no record");
  }

  private static long hashBuyer(String buyer) {
    return ByteSlice.encodeText(buyer).computeHash();
  }

  private static byte[] encodeBody(Reservation reservation) {
    ByteWriter writer = new ByteWriter();
    reservation.writeBodyTo(writer);
    return writer.toByteArray();
  }
}
