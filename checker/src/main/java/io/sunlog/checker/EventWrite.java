package io.sunlog.checker;

import static io.sunlog.checker.Booking.HOLD_PREFIX;
import static io.sunlog.checker.Booking.ORDER_PREFIX;
import static io.sunlog.checker.Responses.createOk;
import static io.sunlog.checker.Responses.createRejection;

import io.sunlog.api.v1.BlockResult;
import io.sunlog.api.v1.CheckInResult;
import io.sunlog.api.v1.CreateHoldRequest;
import io.sunlog.api.v1.CreateOrderRequest;
import io.sunlog.api.v1.ExchangeResult;
import io.sunlog.api.v1.ExchangeSeatsRequest;
import io.sunlog.api.v1.HoldResult;
import io.sunlog.api.v1.OrderResult;
import io.sunlog.api.v1.PurchaseHoldRequest;
import io.sunlog.api.v1.RefundResult;
import io.sunlog.api.v1.Request;
import io.sunlog.api.v1.Response;
import io.sunlog.api.v1.TransferResult;
import io.sunlog.api.v1.UpdateEventRequest;
import java.time.DateTimeException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The model's execution of one write on an event whose sections it does not change.
 *
 * @param hasVersion2 whether the log has enabled inventory version 2
 */
record EventWrite(
    EventModel event, long index, long logTimeMillis, boolean budgetReached, boolean hasVersion2) {
  private static final int MAX_SEARCHED_ORDERS = 1000;

  /** Executes the normalized {@code write}. */
  Response applyWrite(Request write) {
    long deadlineMillis = logTimeMillis + 1000L * Requests.getTtlSeconds(write);
    return switch (write.getOperationCase()) {
      case OPEN_EVENT, CLOSE_EVENT, CANCEL_EVENT -> changeSaleState(write);
      case UPDATE_EVENT -> updateSchedule(write.getUpdateEvent());
      case BLOCK_SEATS -> {
        var block = write.getBlockSeats();
        yield applyToSeats(
            block.getSeatsList(), block.getFrom(), block.getCount(), this::blockSeats);
      }
      case UNBLOCK_SEATS -> {
        var unblock = write.getUnblockSeats();
        yield applyToSeats(
            unblock.getSeatsList(), unblock.getFrom(), unblock.getCount(), this::unblockSeats);
      }
      case SET_CHANNEL -> {
        var set = write.getSetChannel();
        Function<int[], Response> action =
            seats -> event.channels.setChannel(set, seats, budgetReached);
        yield set.getSeatsCount() + set.getCount() == 0
            ? action.apply(new int[0])
            : applyToSeats(set.getSeatsList(), set.getFrom(), set.getCount(), action);
      }
      case SET_ACCESS_CODES -> event.channels.setCodes(write.getSetAccessCodes(), budgetReached);
      case TRANSFER_ORDER -> {
        var transfer = write.getTransferOrder();
        yield applyToOrder(
            transfer.getOrderId(),
            transfer.getBuyer(),
            transfer.getSeats().getNumbersList(),
            (order, seats) -> transferSeats(order, seats, transfer.getToBuyer()));
      }
      case CHECK_IN ->
          applyToOrder(
              write.getCheckIn().getOrderId(),
              null,
              write.getCheckIn().getSeats().getNumbersList(),
              this::checkInSeats);
      case CREATE_HOLD -> createHold(write.getCreateHold(), deadlineMillis);
      case CREATE_ORDER -> createOrder(write.getCreateOrder());
      case PURCHASE_HOLD -> purchaseHold(write.getPurchaseHold());
      case RELEASE_HOLD -> {
        var release = write.getReleaseHold();
        yield applyToHold(release.getHoldId(), release.getBuyer(), this::releaseHold);
      }
      case EXTEND_HOLD -> {
        var extension = write.getExtendHold();
        yield applyToHold(
            extension.getHoldId(), extension.getBuyer(), hold -> extendHold(hold, deadlineMillis));
      }
      case REFUND_ORDER -> {
        var refund = write.getRefundOrder();
        yield applyToOrder(
            refund.getOrderId(),
            refund.getBuyer(),
            refund.getSeats().getNumbersList(),
            this::refundSeats);
      }
      case EXCHANGE_SEATS -> {
        var exchange = write.getExchangeSeats();
        yield applyToOrder(
            exchange.getOrderId(),
            exchange.getBuyer(),
            exchange.getReturnedSeats().getNumbersList(),
            (order, returnedSeats) -> exchangeSeats(exchange, order, returnedSeats));
      }
      default -> throw new IllegalArgumentException(write.getOperationCase() + " is not a write");
    };
  }

  private Response changeSaleState(Request write) {
    if (write.hasOpenEvent() && event.cancelled) {
      return createRejection("event_cancelled");
    }
    event.onSale = write.hasOpenEvent();
    event.cancelled |= write.hasCancelEvent();
    event.opensAt = "";
    if (event.cancelled) {
      event.closesAt = "";
    }
    return createOk().build();
  }

  private Response updateSchedule(UpdateEventRequest update) {
    String opensAt = update.hasOpensAt() ? update.getOpensAt() : event.opensAt;
    String closesAt = update.hasClosesAt() ? update.getClosesAt() : event.closesAt;
    if (event.cancelled) {
      return createRejection("event_cancelled");
    }
    if (!opensAt.isEmpty() && event.onSale) {
      return createRejection("event_on_sale");
    }
    if (!opensAt.isEmpty()
        && !closesAt.isEmpty()
        && !parseTime(closesAt).isAfter(parseTime(opensAt))) {
      return createRejection("closes_before_opening");
    }
    boolean addsSchedule =
        (event.opensAt + event.closesAt).isEmpty() && !(opensAt + closesAt).isEmpty();
    boolean addsMembership = event.group == null && !update.getGroup().isEmpty();
    if (budgetReached && (addsSchedule || addsMembership)) {
      return createRejection(InventoryModel.BUDGET_REASON);
    }
    event.opensAt = opensAt;
    event.closesAt = closesAt;
    event.region = update.hasRegion() ? update.getRegion() : event.region;
    return createOk().build();
  }

  private static Instant parseTime(String text) {
    try {
      return Instant.parse(text);
    } catch (DateTimeException e) {
      throw new IllegalArgumentException("a time is malformed", e);
    }
  }

  private Response applyToSeats(
      List<Integer> namedSeats, int from, int count, Function<int[], Response> action) {
    boolean isRange = namedSeats.isEmpty();
    long lastSeat = isRange ? (long) from + count - 1 : namedSeats.getLast();
    if (!event.seats.hasSeat(isRange ? from : namedSeats.getFirst())
        || lastSeat >= event.seats.getSeatCount()) {
      return createRejection("seat_not_found");
    }
    return action.apply(
        isRange ? IntStream.range(from, from + count).toArray() : Booking.toArray(namedSeats));
  }

  private Response blockSeats(int[] seats) {
    if (Arrays.stream(seats).anyMatch(event.seats::isBooked)) {
      return createRejection("seat_unavailable");
    }
    return budgetReached
        ? createRejection(InventoryModel.BUDGET_REASON)
        : replaceStates(seats, SeatStates.FREE, SeatStates.BLOCKED);
  }

  private Response unblockSeats(int[] seats) {
    return replaceStates(seats, SeatStates.BLOCKED, SeatStates.FREE);
  }

  private Response replaceStates(int[] seats, byte oldState, byte newState) {
    int changedCount = 0;
    for (int seat : seats) {
      if (event.seats.getState(seat) == oldState) {
        event.seats.setState(seat, newState, 0);
        changedCount++;
      }
    }
    return createOk()
        .setBlockResult(BlockResult.newBuilder().setChangedCount(changedCount))
        .build();
  }

  private Response createHold(CreateHoldRequest hold, long deadlineMillis) {
    return new SeatRequest(hold)
        .takeSeats(
            event,
            budgetReached,
            seats ->
                putHold(
                    new Booking(index, hold.getBuyer(), seats, deadlineMillis, "", 0)
                        .withCode(hold.getAccessCode(), List.of())));
  }

  private Response createOrder(CreateOrderRequest order) {
    return new SeatRequest(order)
        .takeSeats(
            event,
            budgetReached,
            seats ->
                addOrder(
                    new Booking(index, order.getBuyer(), seats, 0, order.getPaymentReference(), 0)
                        .withCode(order.getAccessCode(), List.of())));
  }

  private Response applyToHold(String holdId, String buyer, Function<Booking, Response> action) {
    Booking hold = event.holds.get(Booking.parseId(HOLD_PREFIX, holdId));
    if (hold == null) {
      return createRejection(event.hasExpired(holdId) ? "hold_expired" : "hold_not_found");
    }
    return hold.buyer().equals(buyer) ? action.apply(hold) : createRejection("wrong_buyer");
  }

  private Response purchaseHold(PurchaseHoldRequest purchase) {
    Response response =
        applyToHold(
            purchase.getHoldId(),
            purchase.getBuyer(),
            hold -> convertHold(hold, purchase.getPaymentReference()));
    Booking order =
        hasVersion2 && response.getReason().equals("hold_not_found")
            ? findPurchasedOrder(purchase)
            : null;
    return order == null ? response : response.toBuilder().setOrder(order.toOrder()).build();
  }

  private Response convertHold(Booking hold, String paymentReference) {
    if (event.cancelled) {
      return createRejection("event_cancelled");
    }
    event.removeBooking(hold);
    return addOrder(
        new Booking(
                index,
                hold.buyer(),
                hold.seats(),
                0,
                paymentReference,
                hasVersion2 ? hold.index() : 0)
            .withTicketsOf(hold));
  }

  private @Nullable Booking findPurchasedOrder(PurchaseHoldRequest purchase) {
    long holdIndex = Booking.parseId(HOLD_PREFIX, purchase.getHoldId());
    List<Booking> laterOrders =
        event.orders.sequencedValues().reversed().stream()
            .takeWhile(order -> holdIndex > 0 && order.isCreatedAfter(holdIndex))
            .filter(order -> order.buyer().equals(purchase.getBuyer()))
            .toList();
    return laterOrders.reversed().stream()
        .limit(MAX_SEARCHED_ORDERS)
        .filter(order -> order.holdIndex() == holdIndex)
        .findFirst()
        .orElse(null);
  }

  private Response releaseHold(Booking hold) {
    event.removeBooking(hold);
    return (hasVersion2 ? createOk().setReleasedHold(hold.toReleasedHold()) : createOk()).build();
  }

  private Response extendHold(Booking hold, long deadlineMillis) {
    if (event.cancelled) {
      return createRejection("event_cancelled");
    }
    long newDeadlineMillis = Math.max(hold.deadlineMillis(), deadlineMillis);
    return putHold(
        new Booking(hold.index(), hold.buyer(), hold.seats(), newDeadlineMillis, "", 0)
            .withTicketsOf(hold));
  }

  /**
   * Passes the order and the seats that it gives up to {@code action}. A null {@code buyer} matches
   * any.
   */
  private Response applyToOrder(
      String orderId,
      @Nullable String buyer,
      List<Integer> seats,
      BiFunction<Booking, List<Integer>, Response> action) {
    Booking order = event.orders.get(Booking.parseId(ORDER_PREFIX, orderId));
    if (order == null) {
      return createRejection("order_not_found");
    }
    if (buyer != null && !order.buyer().equals(buyer)) {
      return createRejection("wrong_buyer");
    }
    List<Integer> orderSeats = order.listSeats();
    if (!orderSeats.containsAll(seats)) {
      return createRejection("seat_not_in_order");
    }
    return action.apply(order, seats.isEmpty() ? orderSeats : seats);
  }

  private Response transferSeats(Booking order, List<Integer> seats, String toBuyer) {
    if (event.cancelled || order.hasCheckIn(seats)) {
      return createRejection(event.cancelled ? "event_cancelled" : "already_checked_in");
    }
    if (!toBuyer.equals(order.buyer()) && event.exceedsBuyerLimit(toBuyer, seats.size())) {
      return createRejection("buyer_limit");
    }
    if (budgetReached) {
      return createRejection(InventoryModel.BUDGET_REASON);
    }
    List<Integer> remainingSeats = removeSeats(order, seats);
    String newOrderId =
        addOrder(
                new Booking(index, toBuyer, Booking.toArray(seats), 0, order.paymentReference(), 0)
                    .withTicketsOf(order))
            .getOrderResult()
            .getOrderId();
    return createOk()
        .setTransferResult(
            TransferResult.newBuilder()
                .setOrderId(newOrderId)
                .addAllSeats(seats)
                .setFromOrderId(order.toOrder().getOrderId())
                .addAllRemainingSeats(remainingSeats)
                .setPaymentReference(order.paymentReference()))
        .build();
  }

  private Response checkInSeats(Booking order, List<Integer> seats) {
    if (event.cancelled || order.hasCheckIn(seats)) {
      return createRejection(event.cancelled ? "event_cancelled" : "already_checked_in");
    }
    event.putBooking(order.withCheckIns(seats));
    return createOk()
        .setCheckInResult(
            CheckInResult.newBuilder().setOrderId(order.toOrder().getOrderId()).addAllSeats(seats))
        .build();
  }

  /** Returns the seats that remain in the order. */
  private List<Integer> removeSeats(Booking order, List<Integer> removedSeats) {
    List<Integer> remainingSeats = subtractSeats(order.listSeats(), removedSeats);
    if (remainingSeats.isEmpty()) {
      event.removeBooking(order);
    } else {
      event.putBooking(order.withSeats(remainingSeats));
    }
    return remainingSeats;
  }

  private Response refundSeats(Booking order, List<Integer> refundedSeats) {
    List<Integer> remainingSeats = removeSeats(order, refundedSeats);
    RefundResult.Builder result =
        RefundResult.newBuilder()
            .setOrderId(Booking.formatId(ORDER_PREFIX, order.index()))
            .addAllSeats(refundedSeats)
            .addAllRemainingSeats(remainingSeats)
            .setPaymentReference(order.paymentReference());
    return (hasVersion2 ? createOk().setRefundResult(result) : createOk()).build();
  }

  private Response exchangeSeats(
      ExchangeSeatsRequest exchange, Booking order, List<Integer> returnedSeats) {
    if (order.hasCheckIn(returnedSeats)) {
      return createRejection("already_checked_in");
    }
    List<Integer> keptSeats = subtractSeats(order.listSeats(), returnedSeats);
    return new SeatRequest(exchange, order, returnedSeats)
        .takeSeats(
            event,
            budgetReached,
            newSeats -> replaceSeats(order, keptSeats, newSeats, exchange.getAccessCode()));
  }

  private Response replaceSeats(
      Booking order, List<Integer> keptSeats, int[] newSeats, String accessCode) {
    List<Integer> seats = new ArrayList<>(keptSeats);
    Arrays.stream(newSeats).forEach(seats::add);
    seats.sort(null);
    event.putBooking(order.withSeats(seats).withCode(accessCode, order.listSeats()));
    return createOk()
        .setExchangeResult(
            ExchangeResult.newBuilder()
                .setOrderId(Booking.formatId(ORDER_PREFIX, order.index()))
                .addAllSeats(seats)
                .addAllFreedSeats(subtractSeats(order.listSeats(), seats))
                .addAllSoldSeats(subtractSeats(seats, order.listSeats()))
                .setPaymentReference(order.paymentReference()))
        .build();
  }

  private Response putHold(Booking hold) {
    event.putBooking(hold);
    return createOk()
        .setHoldResult(
            HoldResult.newBuilder()
                .setHoldId(Booking.formatId(HOLD_PREFIX, hold.index()))
                .addAllSeats(hold.listSeats())
                .setExpiresInS((int) ((hold.deadlineMillis() - logTimeMillis) / 1000)))
        .build();
  }

  private Response addOrder(Booking order) {
    event.putBooking(order);
    return createOk()
        .setOrderResult(
            OrderResult.newBuilder()
                .setOrderId(Booking.formatId(ORDER_PREFIX, index))
                .addAllSeats(order.listSeats()))
        .build();
  }

  private static List<Integer> subtractSeats(List<Integer> seats, List<Integer> removedSeats) {
    List<Integer> difference = new ArrayList<>(seats);
    difference.removeAll(removedSeats);
    return difference;
  }
}
