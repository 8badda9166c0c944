package io.sunlog.inventory;

import io.sunlog.inventory.Command.CreateEvent;
import io.sunlog.inventory.Command.CreateHold;
import io.sunlog.inventory.Command.CreateOrder;
import io.sunlog.inventory.Command.ExpireHolds;
import io.sunlog.inventory.Command.ExtendHold;
import io.sunlog.inventory.Command.PurchaseHold;
import io.sunlog.inventory.Command.RefundOrder;
import io.sunlog.inventory.Command.ReleaseHold;
import io.sunlog.inventory.Command.SeatRequest;
import io.sunlog.inventory.Query.EventQuery;
import io.sunlog.inventory.Query.GetEvent;
import io.sunlog.inventory.Query.GetReservation;
import io.sunlog.inventory.Query.GetSeat;
import io.sunlog.inventory.Query.GetSeatRange;
import io.sunlog.inventory.Query.ListReservations;
import io.sunlog.inventory.Result.Done;
import io.sunlog.inventory.Result.EventSummary;
import io.sunlog.inventory.Result.Expired;
import io.sunlog.inventory.Result.FoundReservation;
import io.sunlog.inventory.Result.Held;
import io.sunlog.inventory.Result.Rejected;
import io.sunlog.inventory.Result.ReservationPage;
import io.sunlog.inventory.Result.Seat;
import io.sunlog.inventory.Result.SeatRange;
import io.sunlog.inventory.Result.Sold;
import io.sunlog.inventory.SeatSelection.BestAvailable;
import io.sunlog.inventory.SeatSelection.Named;
import io.sunlog.statemachine.Snapshot;
import java.io.DataInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The state and the rules of one event. */
final class Event {
  private final String id;
  private final int maxSeatsPerBuyer;
  private final long definitionBytes;
  private final ExpirySchedule schedule;
  private final SeatMap seats;
  private final ReservationTable holds = new ReservationTable(ReservationKind.HOLD);
  private final ReservationTable orders = new ReservationTable(ReservationKind.ORDER);
  private final ExpiredHolds expiredHolds = new ExpiredHolds();
  private boolean onSale;
  private long captureCountAtLastChange = -1;

  /** The snapshot part with the definition and {@link #onSale}. */
  private Snapshot settingsPart;

  Event(CreateEvent definition, SeatLayout layout, ExpirySchedule schedule) {
    id = definition.eventId();
    maxSeatsPerBuyer = definition.maxSeatsPerBuyer();
    this.schedule = schedule;
    definitionBytes = MemoryModel.computeEventBytes(definition);
    seats = new SeatMap(layout);
    onSale = definition.onSale();
    settingsPart = createSettingsPart();
  }

  /** Notes a change, and returns whether it is the first after {@code captureCount} captures. */
  boolean markChangedAfter(long captureCount) {
    boolean first = captureCountAtLastChange != captureCount;
    captureCountAtLastChange = captureCount;
    return first;
  }

  /**
   * Returns the event's snapshot parts. An unchanged part is the same object as before. Another
   * thread may call this during a query, but not during a change.
   */
  List<Snapshot> captureParts() {
    List<Snapshot> parts = new ArrayList<>();
    parts.add(settingsPart);
    expiredHolds.captureIds(parts);
    holds.capturePages(parts);
    orders.capturePages(parts);
    return parts;
  }

  /** Reads the parts after {@link SnapshotPart#EVENT}, and returns the kind that follows them. */
  SnapshotPart restoreParts(DataInputStream input) throws IOException {
    while (true) {
      SnapshotPart kind = SnapshotPart.readKind(input);
      switch (kind) {
        case EXPIRED_HOLDS -> expiredHolds.restoreIds(SnapshotPart.readBody(input));
        case HOLD_PAGE -> holds.restorePage(input);
        case ORDER_PAGE -> orders.restorePage(input);
        case EVENT, END -> {
          holds.forEachReservation(hold -> schedule.addHold(getId(), hold));
          return kind;
        }
      }
    }
  }

  /** Derives the seats and buyer indexes after {@link #restoreParts}. It uses no shared state. */
  void indexRestoredParts() {
    holds.indexRestoredPages(seats::setOwner);
    orders.indexRestoredPages((sold, orderId) -> seats.setOwner(sold, -orderId));
  }

  private Snapshot createSettingsPart() {
    String eventId = id;
    List<Section> sections = seats.getLayout().getSections();
    int seatLimit = maxSeatsPerBuyer;
    boolean capturedOnSale = onSale;
    return output ->
        SnapshotPart.EVENT.writePart(
            output,
            CommandCodec.encodeCommand(
                new CreateEvent(eventId, sections, seatLimit, capturedOnSale)));
  }

  String getId() {
    return id;
  }

  boolean isOnSale() {
    return onSale;
  }

  SeatMap getSeats() {
    return seats;
  }

  ReservationTable getTable(ReservationKind kind) {
    return kind == ReservationKind.HOLD ? holds : orders;
  }

  boolean hasReservations() {
    return !holds.isEmpty() || !orders.isEmpty();
  }

  long getModelledBytes() {
    return definitionBytes
        + (long) MemoryModel.SEAT_OWNER_BYTES * seats.getOwnerSlotCount()
        + holds.getModelledBytes()
        + orders.getModelledBytes()
        + (long) MemoryModel.EXPIRED_HOLD_BYTES * expiredHolds.getCount();
  }

  Result setOnSale(boolean newOnSale) {
    onSale = newOnSale;
    settingsPart = createSettingsPart();
    return new Done();
  }

  /** Removes this event's holds from the expiry schedule, before the event is deleted. */
  void cancelExpiries() {
    holds.forEachReservation(schedule::removeHold);
  }

  /** Creates the hold or the order that {@code request} asks for. */
  Result takeSeats(long index, long timeMillis, SeatRequest request, boolean mayGrow) {
    if (!onSale) {
      return new Rejected(Rejection.EVENT_CLOSED);
    }
    int[] selected;
    switch (request.selection()) {
      case Named named -> {
        int[] sorted = Named.sortSeats(named.seats());
        if (sorted[sorted.length - 1] >= seats.getSeatCount()) {
          return new Rejected(Rejection.SEAT_NOT_FOUND);
        }
        selected = seats.areAllFree(sorted) ? sorted : null;
      }
      case BestAvailable best -> {
        selected = seats.findBestAvailable(best);
        if (selected == null
            && !best.section().isEmpty()
            && seats.getLayout().findSection(best.section()) == SeatLayout.NO_SECTION) {
          return new Rejected(Rejection.SECTION_NOT_FOUND);
        }
      }
    }
    if (exceedsBuyerLimit(request)) {
      return new Rejected(Rejection.BUYER_LIMIT);
    }
    if (selected == null) {
      return new Rejected(Rejection.SEAT_UNAVAILABLE);
    }
    return mayGrow
        ? addReservation(index, timeMillis, request, selected)
        : new Rejected(Rejection.MEMORY_BUDGET_EXCEEDED);
  }

  Result purchaseHold(long index, PurchaseHold command) {
    Reservation hold = findHold(command.holdId(), command.buyer());
    if (hold == null) {
      return rejectHoldCommand(command.holdId());
    }
    // The seats pass straight to the order: freeing them would reset the search bounds.
    holds.removeReservation(hold);
    schedule.removeHold(hold);
    return addOrder(index, hold.buyer(), hold.seats(), command.paymentReference());
  }

  Result releaseHold(ReleaseHold command) {
    Reservation hold = findHold(command.holdId(), command.buyer());
    if (hold == null) {
      return rejectHoldCommand(command.holdId());
    }
    freeHold(hold);
    return new Done();
  }

  Result extendHold(long timeMillis, ExtendHold command) {
    Reservation hold = findHold(command.holdId(), command.buyer());
    if (hold == null) {
      return rejectHoldCommand(command.holdId());
    }
    long deadlineMillis =
        Math.max(hold.deadlineMillis(), timeMillis + 1000L * command.ttlSeconds());
    Reservation extended =
        new Reservation(hold.id(), hold.buyer(), hold.seats(), deadlineMillis, "");
    holds.replaceReservation(extended);
    schedule.removeHold(hold);
    schedule.addHold(getId(), extended);
    return new Held(hold.id(), hold.seats(), extended.getRemainingSeconds(timeMillis));
  }

  Result refundOrder(RefundOrder command) {
    Reservation order = orders.findReservation(command.orderId());
    if (order == null) {
      return new Rejected(Rejection.ORDER_NOT_FOUND);
    }
    if (!order.buyer().equals(command.buyer())) {
      return new Rejected(Rejection.WRONG_BUYER);
    }
    orders.removeReservation(order);
    seats.setOwner(order.seats(), 0);
    return new Done();
  }

  Result expireHolds(long timeMillis, ExpireHolds command) {
    long[] expiredIds = new long[command.holdIds().length];
    int expiredCount = 0;
    for (long holdId : command.holdIds()) {
      Reservation hold = holds.findReservation(holdId);
      if (hold != null && hold.deadlineMillis() <= timeMillis) {
        freeHold(hold);
        expiredHolds.addId(holdId);
        expiredIds[expiredCount++] = holdId;
      }
    }
    return new Expired(Arrays.copyOf(expiredIds, expiredCount));
  }

  Result executeQuery(EventQuery query) {
    return switch (query) {
      case GetSeat get -> getSeat(get.seat());
      case GetSeatRange get -> getSeatRange(get.from(), get.count());
      case GetEvent _ -> new EventSummary(getId(), onSale, maxSeatsPerBuyer, seats.getSummaries());
      case GetReservation get -> getReservation(get.kind(), get.id());
      case ListReservations list -> listReservations(list);
    };
  }

  private boolean exceedsBuyerLimit(SeatRequest request) {
    return maxSeatsPerBuyer != 0
        && holds.countSeatsOfBuyer(request.buyer())
                + orders.countSeatsOfBuyer(request.buyer())
                + request.selection().count()
            > maxSeatsPerBuyer;
  }

  private Result addReservation(long index, long timeMillis, SeatRequest request, int[] selected) {
    return switch (request) {
      case CreateHold hold -> addHold(index, timeMillis, hold, selected);
      case CreateOrder order -> addOrder(index, order.buyer(), selected, order.paymentReference());
    };
  }

  private Result addHold(long index, long timeMillis, CreateHold command, int[] selected) {
    long deadlineMillis = timeMillis + 1000L * command.ttlSeconds();
    Reservation hold = new Reservation(index, command.buyer(), selected, deadlineMillis, "");
    holds.addReservation(hold);
    seats.setOwner(selected, index);
    schedule.addHold(getId(), hold);
    return new Held(index, selected, command.ttlSeconds());
  }

  private @Nullable Reservation findHold(long holdId, String buyer) {
    Reservation hold = holds.findReservation(holdId);
    return hold != null && hold.buyer().equals(buyer) ? hold : null;
  }

  /** Returns why {@link #findHold} did not find {@code holdId}. */
  private Result rejectHoldCommand(long holdId) {
    if (holds.containsId(holdId)) {
      return new Rejected(Rejection.WRONG_BUYER);
    }
    return new Rejected(
        expiredHolds.containsId(holdId) ? Rejection.HOLD_EXPIRED : Rejection.HOLD_NOT_FOUND);
  }

  private void freeHold(Reservation hold) {
    holds.removeReservation(hold);
    schedule.removeHold(hold);
    seats.setOwner(hold.seats(), 0);
  }

  private Result addOrder(long index, String buyer, int[] selected, String paymentReference) {
    orders.addReservation(new Reservation(index, buyer, selected, 0, paymentReference));
    seats.setOwner(selected, -index);
    return new Sold(index, selected);
  }

  private Result getSeat(int seat) {
    if (seat >= seats.getSeatCount()) {
      return new Rejected(Rejection.SEAT_NOT_FOUND);
    }
    long owner = seats.getOwner(seat);
    return new Seat(Math.max(owner, 0), Math.max(-owner, 0));
  }

  private Result getSeatRange(int from, int count) {
    if (from >= seats.getSeatCount()) {
      return new Rejected(Rejection.SEAT_NOT_FOUND);
    }
    return new SeatRange(from, seats.getStates(from, Math.min(from + count, seats.getSeatCount())));
  }

  private Result getReservation(ReservationKind kind, long id) {
    Reservation reservation = getTable(kind).findReservation(id);
    if (reservation == null) {
      return new Rejected(
          kind == ReservationKind.HOLD ? Rejection.HOLD_NOT_FOUND : Rejection.ORDER_NOT_FOUND);
    }
    return new FoundReservation(kind, reservation);
  }

  private Result listReservations(ListReservations query) {
    ReservationTable table = getTable(query.kind());
    List<Reservation> page = new ArrayList<>();
    int seatCount = 0;
    Reservation next = table.findNextOfBuyer(query.buyer(), query.afterId());
    while (next != null && page.size() < query.limit() && seatCount < Limits.MAX_PAGE_SEATS) {
      page.add(next);
      seatCount += next.seats().length;
      next = table.findNextOfBuyer(query.buyer(), next.id());
    }
    return new ReservationPage(query.kind(), page, next != null);
  }
}
