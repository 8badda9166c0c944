package io.sunlog.simulator.campaign;

import io.sunlog.api.v1.ExchangeSeatsRequest;
import io.sunlog.api.v1.Request;
import io.sunlog.api.v1.Response;
import io.sunlog.api.v1.SeatList;
import io.sunlog.checker.InventoryModel;
import io.sunlog.simulator.cluster.InventoryRequests;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Draws inventory requests on few seats, so that they conflict and a stale read is visible. */
final class RandomRequests {
  static final List<String> EVENT_IDS = List.of("first", "first", "first", "second");
  private static final List<String> BUYERS = List.of("ann", "bob", "eve");

  private static final int MAX_REMEMBERED_HOLDS = 4;

  private record Reservation(String eventId, String buyer, String id, List<Integer> seats) {}

  private final RandomChoices choices;
  private final RandomSeatMaps seatMaps;
  private final List<Reservation> holds = new ArrayList<>();
  private final List<Reservation> orders = new ArrayList<>();
  private final Set<String> createdEvents = new HashSet<>();
  private final Set<String> cancelledEvents = new HashSet<>();
  private @Nullable RandomSchedules schedules;
  private @Nullable RandomAppends appends;
  private @Nullable RandomGroups groups;
  private @Nullable RandomPresales presales;

  RandomRequests(RandomChoices choices) {
    this.choices = choices;
    seatMaps = new RandomSeatMaps(choices);
  }

  void addStreams() {
    appends = new RandomAppends(choices);
  }

  void addSchedules(RandomSchedules added) {
    schedules = added;
  }

  /** Adds transactions, groups, and reads across events. */
  void addTransactions() {
    groups = new RandomGroups(choices::drawIndex, BUYERS);
  }

  void addPresales() {
    presales = new RandomPresales(choices::drawIndex, RandomSeatMaps.INITIAL_SEAT_COUNT);
  }

  /** Returns a write without a client id and a sequence. */
  Request drawWrite() {
    if (appends != null && choices.drawBoolean(0.4)) {
      return appends.drawAppend();
    }
    Request write = drawSingleWrite();
    if (groups != null && choices.drawBoolean(0.1)) {
      return groups.drawWrite(choices.drawElement(EVENT_IDS));
    }
    if (groups != null && InventoryModel.isTransactional(write) && choices.drawBoolean(0.4)) {
      return drawTransaction(write);
    }
    return schedules == null ? write : schedules.varyWrite(write);
  }

  private Request drawTransaction(Request firstWrite) {
    Request.Builder request = Request.newBuilder();
    var transaction = request.getExecuteTransactionBuilder().addWrites(firstWrite);
    for (int remaining = choices.drawInteger(1, 4); remaining > 0; remaining--) {
      Request write = drawSingleWrite();
      if (InventoryModel.isTransactional(write)) {
        transaction.addWrites(write);
      }
    }
    return request.build();
  }

  private Request drawSingleWrite() {
    Request write = drawPublicWrite();
    return presales == null
        ? write
        : presales.varyWrite(write.toBuilder(), choices.drawElement(EVENT_IDS)).build();
  }

  private Request drawPublicWrite() {
    String eventId = choices.drawElement(EVENT_IDS);
    String buyer = choices.drawElement(BUYERS);
    int seat = drawSeat();
    Reservation hold = drawReservation(holds, "h1");
    Reservation order = drawReservation(orders, "o1");
    Request.Builder request = Request.newBuilder();
    if (cancelledEvents.contains(eventId) && choices.drawBoolean(0.25)) {
      request.getDeleteEventBuilder().setEventId(eventId).setForce(true);
      return request.build();
    }
    switch (createdEvents.contains(eventId) ? choices.drawIndex(52) : 0) {
      case 0 ->
          request.setCreateEvent(
              seatMaps
                  .drawEvent()
                  .setEventId(eventId)
                  .setMaxSeatsPerBuyer(choices.drawIndex(2) * 4));
      case 1, 2, 3 -> request.getOpenEventBuilder().setEventId(eventId);
      case 4 -> request.getCloseEventBuilder().setEventId(eventId);
      case 5 ->
          request.getDeleteEventBuilder().setEventId(eventId).setForce(choices.drawBoolean(0.7));
      case 6, 7 ->
          request
              .getCreateHoldBuilder()
              .setEventId(eventId)
              .setBuyer(buyer)
              .setCount(choices.drawInteger(1, 2))
              .setCategory(seatMaps.drawCategory())
              .setTtlS(1);
      case 8, 9 ->
          request
              .getCreateOrderBuilder()
              .setEventId(eventId)
              .setBuyer(buyer)
              .setCount(choices.drawInteger(1, 2))
              .setAdjacent(choices.drawBoolean(0.5))
              .setSection(choices.drawBoolean(0.3) ? "balcony" : "")
              .setPaymentReference("payment");
      case 10, 11, 12 ->
          request
              .getPurchaseHoldBuilder()
              .setEventId(hold.eventId())
              .setBuyer(hold.buyer())
              .setHoldId(hold.id())
              .setPaymentReference("payment");
      case 13, 14, 15, 16 ->
          request
              .getReleaseHoldBuilder()
              .setEventId(hold.eventId())
              .setBuyer(hold.buyer())
              .setHoldId(hold.id());
      case 17, 18 ->
          request
              .getExtendHoldBuilder()
              .setEventId(hold.eventId())
              .setBuyer(hold.buyer())
              .setHoldId(hold.id())
              .setTtlS(choices.drawInteger(1, 2));
      case 19, 20, 21, 22, 23, 24, 25, 26 ->
          request
              .getRefundOrderBuilder()
              .setEventId(order.eventId())
              .setBuyer(order.buyer())
              .setOrderId(order.id());
      case 27, 28 ->
          request.mergeFrom(InventoryRequests.appendRecord(choices.drawLogUniform(1, 1000)));
      case 29, 30 -> request.mergeFrom(InventoryRequests.createOrder(eventId, buyer, seat));
      case 31 ->
          request
              .mergeFrom(InventoryRequests.createOrder(eventId, buyer, seat))
              .getCreateOrderBuilder()
              .setFromBlocked(true);
      case 32, 33, 34 -> request.setExchangeSeats(drawExchange(order));
      case 35, 36 ->
          request
              .getRefundOrderBuilder()
              .setEventId(order.eventId())
              .setBuyer(order.buyer())
              .setOrderId(order.id())
              .setSeats(SeatList.newBuilder().addNumbers(choices.drawElement(order.seats())));
      case 37 -> request.getBlockSeatsBuilder().setEventId(eventId).addSeats(seat);
      case 38 -> request.getBlockSeatsBuilder().setEventId(eventId).setFrom(seat).setCount(2);
      case 39 -> request.getUnblockSeatsBuilder().setEventId(eventId).addSeats(seat);
      case 40 ->
          request
              .getUnblockSeatsBuilder()
              .setEventId(eventId)
              .setCount(RandomSeatMaps.INITIAL_SEAT_COUNT);
      case 41 -> {
        if (choices.drawBoolean(0.3)) {
          request.getCancelEventBuilder().setEventId(eventId);
        } else {
          request.setAddSections(seatMaps.drawAddition().setEventId(eventId));
        }
      }
      default ->
          request.mergeFrom(
              InventoryRequests.createHold(eventId, buyer, seat, choices.drawInteger(1, 2)));
    }
    return request.build();
  }

  private ExchangeSeatsRequest.Builder drawExchange(Reservation order) {
    var exchange =
        ExchangeSeatsRequest.newBuilder()
            .setEventId(order.eventId())
            .setBuyer(order.buyer())
            .setOrderId(order.id());
    if (choices.drawBoolean(0.5)) {
      exchange.getReturnedSeatsBuilder().addNumbers(choices.drawElement(order.seats()));
    }
    return choices.drawBoolean(0.5)
        ? exchange.addSeats(drawSeat())
        : exchange.setCount(choices.drawInteger(1, 2)).setCategory(seatMaps.drawCategory());
  }

  /** Sometimes returns a seat that exists only after {@code AddSections}. */
  private int drawSeat() {
    return choices.drawIndex(
        RandomSeatMaps.INITIAL_SEAT_COUNT
            + (choices.drawBoolean(0.2) ? RandomSeatMaps.ADDED_SEAT_COUNT : 0));
  }

  Request drawRead() {
    if (groups != null && choices.drawBoolean(0.15)) {
      return groups.drawRead();
    }
    String eventId = choices.drawElement(EVENT_IDS);
    Reservation hold = drawReservation(holds, "h1");
    Reservation order = drawReservation(orders, "o1");
    Request.Builder request = Request.newBuilder();
    if (schedules != null && choices.drawBoolean(0.3)) {
      request.getGetEventBuilder().setEventId(eventId).setSections(false);
      return request.build();
    }
    switch (choices.drawIndex(17)) {
      case 0 -> request.getListEventsBuilder();
      case 1 -> request.getGetHoldBuilder().setEventId(hold.eventId()).setHoldId(hold.id());
      case 2 -> request.getGetOrderBuilder().setEventId(order.eventId()).setOrderId(order.id());
      case 3 ->
          request.getListHoldsBuilder().setEventId(eventId).setBuyer(choices.drawElement(BUYERS));
      case 4 ->
          request.getListOrdersBuilder().setEventId(eventId).setBuyer(choices.drawElement(BUYERS));
      case 5, 6 -> request.getGetEventBuilder().setEventId(eventId);
      case 7, 8, 9, 10 ->
          request.getGetSeatRangeBuilder().setEventId(eventId).setFrom(choices.drawIndex(2));
      case 11 -> request.getGetSeatMapBuilder().setEventId(eventId);
      case 12 -> request.getListHoldsBuilder().setEventId(eventId);
      case 13 -> request.getListOrdersBuilder().setEventId(eventId).setLimit(choices.drawIndex(3));
      default -> request.mergeFrom(InventoryRequests.getSeat(eventId, drawSeat()));
    }
    return (presales == null ? request : presales.varyRead(request, eventId)).build();
  }

  /** Remembers what {@code write} created, and returns a read that is likely to show its effect. */
  Request observeWrite(Request write, Response response) {
    if (appends != null) {
      appends.observeAppend(write, response);
    }
    if (write.hasExecuteTransaction()) {
      List<Request> reads = new ArrayList<>();
      for (Response result : response.getTransactionResult().getResultsList()) {
        reads.add(observeWrite(write.getExecuteTransaction().getWrites(reads.size()), result));
      }
      return choices.drawElement(reads);
    }

    if (presales != null) {
      presales.observeWrite(write, response);
    }
    if (response.hasHoldResult() && write.hasCreateHold()) {
      var hold = response.getHoldResult();
      return addReservation(
          holds,
          new Reservation(
              write.getCreateHold().getEventId(),
              write.getCreateHold().getBuyer(),
              hold.getHoldId(),
              hold.getSeatsList()));
    }
    if (response.hasOrderResult()) {
      boolean direct = write.hasCreateOrder();
      return addReservation(
          orders,
          new Reservation(
              direct ? write.getCreateOrder().getEventId() : write.getPurchaseHold().getEventId(),
              direct ? write.getCreateOrder().getBuyer() : write.getPurchaseHold().getBuyer(),
              response.getOrderResult().getOrderId(),
              response.getOrderResult().getSeatsList()));
    }
    if (response.hasExchangeResult()) {
      var exchange = write.getExchangeSeats();
      return addReservation(
          orders,
          new Reservation(
              exchange.getEventId(),
              exchange.getBuyer(),
              exchange.getOrderId(),
              response.getExchangeResult().getSeatsList()));
    }
    if (write.hasRefundOrder() && response.getRefundResult().getRemainingSeatsCount() == 0) {
      orders.removeIf(order -> order.id().equals(write.getRefundOrder().getOrderId()));
    } else if (write.hasCancelEvent()) {
      cancelledEvents.add(write.getCancelEvent().getEventId());
    } else if (write.hasCreateEvent()) {
      createdEvents.add(write.getCreateEvent().getEventId());
    } else if (write.hasDeleteEvent()) {
      createdEvents.remove(write.getDeleteEvent().getEventId());
      cancelledEvents.remove(write.getDeleteEvent().getEventId());
    }
    return drawRead();
  }

  private Request addReservation(List<Reservation> reservations, Reservation reservation) {
    reservations.removeIf(earlier -> earlier.id().equals(reservation.id()));
    reservations.add(reservation);
    if (holds.size() > MAX_REMEMBERED_HOLDS) {
      holds.removeFirst();
    }
    return InventoryRequests.getSeat(reservation.eventId(), reservation.seats().getFirst());
  }

  private Reservation drawReservation(List<Reservation> reservations, String absentId) {
    return reservations.isEmpty()
        ? new Reservation(EVENT_IDS.getFirst(), BUYERS.getFirst(), absentId, List.of(0))
        : choices.drawElement(reservations);
  }
}
