package io.sunlog.inventory;

import io.sunlog.statemachine.Snapshot;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.IntBuffer;
import java.nio.LongBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The holds, or the orders, of one event, by id and by buyer. The newest enter the buyer index in a
 * batch, or when it is searched: most holds end before that, and a batch takes fewer cache misses.
 * A restored table has no index until it has been searched several times.
 */
final class ReservationTable {
  private static final int MAX_UNINDEXED_COUNT = 512;

  /** A buyer with this many reservations gets a summary once a command would read them all. */
  private static final int MIN_SUMMARIZED_COUNT = 32;

  /** Building the index costs about as much as this many scans of all records. */
  private static final int MAX_SCAN_COUNT = 8;

  private final ReservationKind kind;
  private final RecordTable records;
  private final BuyerIndex buyerIndex = new BuyerIndex();

  /** The buyer index has exactly the reservations up to this id. */
  private long lastIndexedId;

  private int unindexedCount;

  /** While this is positive, the index is empty, and each search scans the records instead. */
  private volatile int remainingScanCount;

  private long modelledBytes;
  private long readCount;

  /** By the buyer's hash. Most tables never have one. */
  private @Nullable Map<Integer, BuyerSummary> summaries;

  private @Nullable UndoLog undoLog;

  /** By access code number, the seats that it took. Codes beyond the array's end took none. */
  private int[] codeUses = TicketStates.NONE;

  ReservationTable(ReservationKind kind) {
    this.kind = kind;
    records =
        new RecordTable(
            kind == ReservationKind.HOLD ? SnapshotPart.HOLD_PAGE : SnapshotPart.ORDER_PAGE);
  }

  void setUndoLog(@Nullable UndoLog log) {
    undoLog = log;
  }

  /**
   * Lets this thread search by buyer without the event's lock until the next change. A query and a
   * command of another event can do so at the same time.
   */
  synchronized void prepareSharedReads() {
    if (remainingScanCount == 0) {
      updateBuyerIndex();
    }
  }

  @Nullable RecordPage findLastPage() {
    return records.findLastPage();
  }

  /** Returns the first seat of the reservation {@code id}, or -1 if there is none. */
  int findFirstSeat(long id, ByteReader reader) {
    if (!records.seekRecord(id, reader)) {
      return -1;
    }
    TicketStates.readPrefix(reader);
    reader.readLength();
    return reader.readNextSeat(0);
  }

  boolean isEmpty() {
    return records.getRecordCount() == 0;
  }

  int getCount() {
    return records.getRecordCount();
  }

  long getModelledBytes() {
    return modelledBytes;
  }

  /** Returns the number of lookups by id that decode a record, as a measure of work. */
  long getReadCount() {
    return readCount;
  }

  int getCodeUses(int codeNumber) {
    return codeNumber < codeUses.length ? codeUses[codeNumber] : 0;
  }

  void addReservation(Reservation reservation) {
    if (undoLog != null) {
      undoLog.addStep(() -> removeReservation(reservation));
    }
    BuyerSummary summary = findSummaryByHash(reservation.buyer());
    if (summary != null) {
      summary.addReservation(reservation);
    }
    ByteWriter body = ByteWriter.getShared();
    reservation.writeBodyTo(body);
    records.appendRecord(reservation.id(), body.getArray(), body.getSize());
    modelledBytes += MemoryModel.computeReservationBytes(kind, reservation);
    countTicketStates(reservation.ticketStates(), 1);
    if (++unindexedCount >= MAX_UNINDEXED_COUNT && remainingScanCount == 0) {
      updateBuyerIndex();
    }
  }

  /** Replaces the reservation with the same id, buyer, number of seats and ticket states. */
  void replaceReservation(Reservation reservation) {
    if (undoLog != null) {
      Reservation previous = getReservation(reservation.id());
      undoLog.addStep(() -> replaceReservation(previous));
    }
    records.replaceRecord(reservation.id(), encodeBody(reservation));
  }

  /** Gives the existing {@code reservation} other {@code seats}. */
  void replaceSeats(Reservation reservation, int[] seats) {
    replaceSeats(reservation, seats, TicketStates.selectStates(reservation, seats, 0));
  }

  void replaceSeats(Reservation reservation, int[] seats, int[] ticketStates) {
    Reservation changed =
        new Reservation(
            reservation.id(),
            reservation.buyer(),
            seats,
            reservation.deadlineMillis(),
            reservation.paymentReference(),
            reservation.holdId(),
            ticketStates);
    if (undoLog != null) {
      undoLog.addStep(() -> replaceSeats(changed, reservation.seats(), reservation.ticketStates()));
    }
    replaceReservation(changed);
    countTicketStates(reservation.ticketStates(), -1);
    countTicketStates(ticketStates, 1);
    BuyerSummary summary = findSummaryByHash(reservation.buyer());
    if (summary != null) {
      summary.removeReservation(reservation);
      summary.addReservation(changed);
    }
    modelledBytes +=
        MemoryModel.computeReservationBytes(kind, changed)
            - MemoryModel.computeReservationBytes(kind, reservation);
  }

  void removeReservation(Reservation reservation) {
    if (undoLog != null) {
      undoLog.addStep(() -> reinsertReservation(reservation));
    }
    BuyerSummary summary = findSummaryByHash(reservation.buyer());
    if (summary != null) {
      summary.removeReservation(reservation);
      if (summary.getReservationCount() < MIN_SUMMARIZED_COUNT) {
        Objects.requireNonNull(summaries).remove(hashBuyer(reservation.buyer()));
      }
    }
    records.removeRecord(reservation.id());
    modelledBytes -= MemoryModel.computeReservationBytes(kind, reservation);
    countTicketStates(reservation.ticketStates(), -1);
    if (isUnindexed(reservation)) {
      unindexedCount--;
    } else {
      buyerIndex.removePair(hashBuyer(reservation.buyer()), reservation.id());
    }
  }

  private void reinsertReservation(Reservation reservation) {
    BuyerSummary summary = findSummaryByHash(reservation.buyer());
    if (summary != null) {
      summary.addReservation(reservation);
    }
    records.reinsertRecord(reservation.id(), encodeBody(reservation));
    countTicketStates(reservation.ticketStates(), 1);
    modelledBytes += MemoryModel.computeReservationBytes(kind, reservation);
    if (isUnindexed(reservation)) {
      unindexedCount++;
    } else {
      buyerIndex.addPair(hashBuyer(reservation.buyer()), reservation.id());
    }
  }

  private boolean isUnindexed(Reservation reservation) {
    return ReservationId.compareIds(reservation.id(), lastIndexedId) > 0;
  }

  @Nullable Reservation findReservation(long id) {
    return findReservation(id, "");
  }

  /** The result shares the string {@code expectedBuyer} if that is its buyer. */
  @Nullable Reservation findReservation(long id, String expectedBuyer) {
    readCount++;
    ByteReader reader = new ByteReader();
    return records.seekRecord(id, reader)
        ? Reservation.readBodyFrom(kind, id, reader, expectedBuyer)
        : null;
  }

  long getLastId() {
    return records.getLastId();
  }

  boolean containsId(long id) {
    return records.seekRecord(id, new ByteReader());
  }

  /** Returns whether {@code id} exists and belongs to {@code buyer}. */
  boolean isOwnedBy(long id, String buyer) {
    Reservation reservation = findReservation(id);
    return reservation != null && reservation.buyer().equals(buyer);
  }

  /**
   * Returns the reservation of {@code buyer} with the lowest id above {@code afterId}. An empty
   * {@code buyer} matches all.
   */
  @Nullable Reservation findNextOfBuyer(String buyer, long afterId) {
    if (buyer.isEmpty()) {
      return findReservation(records.findNextId(afterId));
    }
    if (remainingScanCount > 0 && countScan()) {
      return scanForBuyer(buyer, afterId);
    }
    updateBuyerIndex();
    int hash = hashBuyer(buyer);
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

  /** As {@link #findNextOfBuyer}, but it reads the records in order, and needs no index. */
  @Nullable Reservation scanForBuyer(String buyer, long afterId) {
    ByteSlice expected = ByteSlice.encodeText(buyer);
    ByteSlice actual = new ByteSlice();
    long id =
        records.findNextId(
            afterId, reader -> buyer.isEmpty() || readBuyer(reader, actual).equals(expected));
    return id == 0 ? null : getReservation(id);
  }

  /** Points {@code buyer} at that of the record at which {@code reader} is. */
  private static ByteSlice readBuyer(ByteReader reader, ByteSlice buyer) {
    if (reader.skipZero()) {
      reader.skipNumbers(reader.readLength());
    }
    reader.skipNumbers(reader.readLength());
    return reader.readSlice(buyer);
  }

  /**
   * Returns the order that {@code buyer} made of {@code holdId}. It must be among the buyer's first
   * {@link Limits#MAX_SEARCHED_ORDERS} after the hold.
   */
  @Nullable Reservation findOrderOfHold(String buyer, long holdId) {
    BuyerSummary summary = findSummaryByHash(buyer);
    if (summary != null && summary.describesBuyer(buyer)) {
      Reservation order = findSummarizedOrder(summary, holdId);
      updateBuyerIndex();
      if (order == null
          || buyerIndex.hasAtMostIds(
              Limits.MAX_SEARCHED_ORDERS, hashBuyer(buyer), holdId, order.id())) {
        return order;
      }
      if (!summary.hasCollisions()) {
        return null;
      }
    }
    long afterId = holdId;
    for (int searched = 0; holdId > 0 && searched < Limits.MAX_SEARCHED_ORDERS; searched++) {
      Reservation order = findNextOfBuyer(buyer, afterId);
      if (order == null || order.holdId() == holdId) {
        return order;
      }
      if (searched == MIN_SUMMARIZED_COUNT) {
        summarizeBuyer(buyer);
      }
      afterId = order.id();
    }
    return null;
  }

  int countSeatsOfBuyer(String buyer) {
    BuyerSummary summary = findSummaryByHash(buyer);
    if (summary != null && summary.describesBuyer(buyer)) {
      return summary.getSeatCount();
    }
    int reservationCount = 0;
    int seatCount = 0;
    for (Reservation next = findNextOfBuyer(buyer, 0);
        next != null;
        next = findNextOfBuyer(buyer, next.id())) {
      seatCount += next.seats().length;
      reservationCount++;
    }
    if (reservationCount >= MIN_SUMMARIZED_COUNT) {
      summarizeBuyer(buyer);
    }
    return seatCount;
  }

  void forEachReservation(Consumer<Reservation> action) {
    records.visitRecords((id, reader) -> action.accept(Reservation.readBodyFrom(kind, id, reader)));
  }

  void capturePages(List<Snapshot> parts) {
    records.capturePages(parts);
  }

  /** Appends a captured page. {@link #indexRestoredPages} must follow the last one. */
  void restorePage(DataInputStream input) throws IOException {
    records.restorePage(input);
  }

  /** Derives the sizes and the codes' uses, and returns the seats. It builds no buyer index. */
  RestoredSeats indexRestoredPages(int seatCount, Runnable progress) {
    RestoredSeats seats = new RestoredSeats(seatCount);
    ByteReader reader = new ByteReader();
    for (int index = 0; index < records.getPageCount(); index++) {
      long pageBytes = readRestoredPage(records.getPage(index), reader, seats, progress);
      modelledBytes += pageBytes;
    }
    unindexedCount = records.getRecordCount();
    remainingScanCount = isEmpty() ? 0 : MAX_SCAN_COUNT;
    return seats;
  }

  /** Returns the modelled size of the page's records, without their ticket states. */
  private long readRestoredPage(
      RecordPage page, ByteReader reader, RestoredSeats seats, Runnable progress) {
    long pageBytes = 0;
    for (int slot = 0; slot < page.getCount(); slot++) {
      if (page.seekRecord(slot, reader).skipZero()) {
        countTicketStates(reader.readSeats(), 1);
      }
      int seatCount = seats.readSeats(reader);
      int buyerBytes = reader.skipBytes();
      reader.readNumber(); // The deadline precedes the payment reference.
      pageBytes +=
          MemoryModel.computeReservationBytes(kind, seatCount, buyerBytes, reader.readLength());
      progress.run();
    }
    return pageBytes;
  }

  /** Passes each reservation's seats and id to {@code listener}. */
  void forEachOwner(ObjLongConsumer<int[]> listener) {
    records.visitRecords(
        (id, reader) -> {
          TicketStates.readPrefix(reader);
          listener.accept(reader.readSeats(), id);
        });
  }

  /** Builds the buyer index of a restored table, unless that has been done. */
  synchronized void buildDeferredIndex(Runnable progress) {
    if (remainingScanCount == 0) {
      return;
    }
    IntBuffer hashes = IntBuffer.allocate(records.getRecordCount());
    LongBuffer ids = LongBuffer.allocate(records.getRecordCount());
    ByteSlice buyer = new ByteSlice();
    records.visitRecords(
        (id, reader) -> {
          hashes.put(readBuyer(reader, buyer).hashCode());
          ids.put(id);
          progress.run();
        });
    buyerIndex.loadPairs(hashes.array(), ids.array());
    lastIndexedId = records.getLastId();
    unindexedCount = 0;
    remainingScanCount = 0;
  }

  /** Returns false instead of the last scan, for which the index must be built. */
  private synchronized boolean countScan() {
    if (remainingScanCount <= 1) {
      return false;
    }
    remainingScanCount = remainingScanCount - 1;
    return true;
  }

  /** {@code sign} is 1 if {@code ticketStates} join the table, and -1 if they leave it. */
  private void countTicketStates(int[] ticketStates, int sign) {
    for (int state : ticketStates) {
      int codeNumber = TicketStates.getCodeNumber(state);
      if (codeNumber >= codeUses.length) {
        Limits.checkRange("an access code's number", codeNumber, 0, Limits.MAX_EVENT_ACCESS_CODES);
        codeUses = Arrays.copyOf(codeUses, codeNumber + 1 + codeNumber / 2);
      }
      codeUses[codeNumber] += sign;
      modelledBytes += (long) sign * MemoryModel.TICKET_STATE_BYTES;
    }
  }

  /** Returns the summary of {@code buyer}, or of another one with the same hash, or null. */
  private @Nullable BuyerSummary findSummaryByHash(String buyer) {
    return summaries == null ? null : summaries.get(hashBuyer(buyer));
  }

  private void summarizeBuyer(String buyer) {
    if (findSummaryByHash(buyer) != null) {
      return;
    }
    updateBuyerIndex();
    int hash = hashBuyer(buyer);
    BuyerSummary summary = new BuyerSummary(buyer);
    for (long id = buyerIndex.findNextId(hash, 0);
        id != BuyerIndex.NO_ID;
        id = buyerIndex.findNextId(hash, id)) {
      summary.addReservation(getReservation(id));
    }
    if (summaries == null) {
      summaries = new HashMap<>();
    }
    summaries.put(hash, summary);
  }

  private @Nullable Reservation findSummarizedOrder(BuyerSummary summary, long holdId) {
    for (long id = summary.findNextOrderId(holdId, 0);
        id != BuyerIndex.NO_ID;
        id = summary.findNextOrderId(holdId, id)) {
      Reservation order = getReservation(id);
      if (order.holdId() == holdId) {
        return order;
      }
    }
    return null;
  }

  private void updateBuyerIndex() {
    if (remainingScanCount > 0) {
      buildDeferredIndex(() -> {});
    }
    if (unindexedCount == 0) {
      return;
    }
    ByteSlice buyer = new ByteSlice();
    records.visitLastRecords(
        unindexedCount,
        (id, reader) -> buyerIndex.addPair(readBuyer(reader, buyer).hashCode(), id));
    lastIndexedId = records.getLastId();
    unindexedCount = 0;
  }

  private Reservation getReservation(long id) {
    return Objects.requireNonNull(findReservation(id), "an indexed reservation has no record");
  }

  private static int hashBuyer(String buyer) {
    return ByteSlice.encodeText(buyer).hashCode();
  }

  private static byte[] encodeBody(Reservation reservation) {
    ByteWriter writer = new ByteWriter();
    reservation.writeBodyTo(writer);
    return writer.toByteArray();
  }
}
