package io.sunlog.checker;

import static io.sunlog.checker.Booking.HOLD_PREFIX;
import static io.sunlog.checker.Booking.ORDER_PREFIX;
import static io.sunlog.checker.Responses.createOk;
import static io.sunlog.checker.Responses.createRejection;

import io.sunlog.api.v1.CreateEventRequest;
import io.sunlog.api.v1.HoldResult;
import io.sunlog.api.v1.OrderResult;
import io.sunlog.api.v1.Request;
import io.sunlog.api.v1.Response;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.function.Function;
import java.util.function.IntConsumer;

/** One event in the model, and the writes that act on it. */
final class EventModel {
  private static final int MAX_REMEMBERED_EXPIRIES = 8192;

  final String id;
  final int maxSeatsPerBuyer;
  final SeatMap seatMap;

  /** By log index, in ascending order, as are {@link #orders}. */
  final Map<Long, Booking> holds = new LinkedHashMap<>();

  final Map<Long, Booking> orders = new LinkedHashMap<>();
  boolean onSale;

  private final SequencedSet<Long> expiredHolds = new LinkedHashSet<>();
  private final Map<String, Integer> seatCountByBuyer = new HashMap<>();
  private final IntConsumer seatChangeListener;
  private final int sectionCount;
  private long bookingBytes;

  private record SeatSelection(List<Integer> seats, int count, String section, boolean adjacent) {}

  EventModel(CreateEventRequest request, IntConsumer seatChangeListener) {
    id = request.getEventId();
    maxSeatsPerBuyer = request.getMaxSeatsPerBuyer();
    onSale = request.getOnSale();
    sectionCount = request.getSectionsCount();
    seatMap = new SeatMap(request.getSectionsList());
    this.seatChangeListener = seatChangeListener;
  }

  long getModelledBytes() {
    return 2560
        + 512L * sectionCount
        + seatMap.getSeatCount() / 3
        + 8L * seatMap.getUsedBlockSeatCount()
        + bookingBytes
        + 16L * expiredHolds.size();
  }

  /** Executes the normalized {@code write}, which neither creates nor deletes the event. */
  Response applyWrite(long index, long logTimeMillis, Request write, boolean budgetReached) {
    long deadlineMillis = logTimeMillis + 1000L * Requests.getTtlSeconds(write);
    return switch (write.getOperationCase()) {
      case OPEN_EVENT, CLOSE_EVENT -> {
        onSale = write.hasOpenEvent();
        yield createOk().build();
      }
      case CREATE_HOLD -> {
        var hold = write.getCreateHold();
        yield takeSeats(
            hold.getBuyer(),
            new SeatSelection(
                hold.getSeatsList(), hold.getCount(), hold.getSection(), hold.getAdjacent()),
            budgetReached,
            seats ->
                addHold(
                    new Booking(index, hold.getBuyer(), seats, deadlineMillis, ""), logTimeMillis));
      }
      case CREATE_ORDER -> {
        var order = write.getCreateOrder();
        yield takeSeats(
            order.getBuyer(),
            new SeatSelection(
                order.getSeatsList(), order.getCount(), order.getSection(), order.getAdjacent()),
            budgetReached,
            seats ->
                addOrder(
                    new Booking(index, order.getBuyer(), seats, 0, order.getPaymentReference())));
      }
      case PURCHASE_HOLD -> {
        var purchase = write.getPurchaseHold();
        yield applyToHold(
            purchase.getHoldId(),
            purchase.getBuyer(),
            hold -> purchaseHold(hold, index, purchase.getPaymentReference()));
      }
      case RELEASE_HOLD ->
          applyToHold(
              write.getReleaseHold().getHoldId(),
              write.getReleaseHold().getBuyer(),
              hold -> {
                removeBooking(holds, hold);
                return createOk().build();
              });
      case EXTEND_HOLD ->
          applyToHold(
              write.getExtendHold().getHoldId(),
              write.getExtendHold().getBuyer(),
              hold -> extendHold(hold, deadlineMillis, logTimeMillis));
      case REFUND_ORDER ->
          refundOrder(write.getRefundOrder().getOrderId(), write.getRefundOrder().getBuyer());
      default -> throw new IllegalArgumentException(write.getOperationCase() + " is not a write");
    };
  }

  boolean hasExpired(String holdId) {
    return expiredHolds.contains(Booking.parseId(HOLD_PREFIX, holdId));
  }

  /** Expires the hold if it exists and is due, and returns whether it did. */
  boolean expireHold(String holdId, long logTimeMillis) {
    Booking hold = holds.get(Booking.parseId(HOLD_PREFIX, holdId));
    if (hold == null || hold.deadlineMillis() > logTimeMillis) {
      return false;
    }
    removeBooking(holds, hold);
    expiredHolds.add(hold.index());
    if (expiredHolds.size() > MAX_REMEMBERED_EXPIRIES) {
      expiredHolds.removeFirst();
    }
    return true;
  }

  private Response takeSeats(
      String buyer,
      SeatSelection selection,
      boolean budgetReached,
      Function<int[], Response> action) {
    if (!onSale) {
      return createRejection("event_closed");
    }
    int[] namedSeats = new int[selection.seats().size()];
    boolean allFree = true;
    for (int i = 0; i < namedSeats.length; i++) {
      namedSeats[i] = selection.seats().get(i);
      if (!seatMap.hasSeat(namedSeats[i])) {
        return createRejection("seat_not_found");
      }
      allFree &= seatMap.getState(namedSeats[i]) == SeatMap.FREE;
    }
    int section = SeatMap.ANY_SECTION;
    if (!selection.section().isEmpty()) {
      section = seatMap.findSection(selection.section());
      if (section == SeatMap.ANY_SECTION) {
        return createRejection("section_not_found");
      }
    }
    int count = namedSeats.length > 0 ? namedSeats.length : selection.count();
    if (count < 1 || count > 1000) {
      throw new IllegalArgumentException("the seat count must be 1 to 1,000, but is " + count);
    }
    if (maxSeatsPerBuyer != 0
        && seatCountByBuyer.getOrDefault(buyer, 0) + count > maxSeatsPerBuyer) {
      return createRejection("buyer_limit");
    }
    int[] seats =
        namedSeats.length > 0
            ? namedSeats
            : seatMap.findBestAvailable(section, count, selection.adjacent());
    if (seats == null || !allFree) {
      return createRejection("seat_unavailable");
    }
    if (budgetReached) {
      return createRejection(InventoryModel.BUDGET_REASON);
    }
    Arrays.sort(seats);
    return action.apply(seats);
  }

  private Response applyToHold(String holdId, String buyer, Function<Booking, Response> action) {
    long index = Booking.parseId(HOLD_PREFIX, holdId);
    Booking hold = holds.get(index);
    if (hold == null) {
      return createRejection(expiredHolds.contains(index) ? "hold_expired" : "hold_not_found");
    }
    return hold.buyer().equals(buyer) ? action.apply(hold) : createRejection("wrong_buyer");
  }

  private Response purchaseHold(Booking hold, long index, String paymentReference) {
    removeBooking(holds, hold);
    return addOrder(new Booking(index, hold.buyer(), hold.seats(), 0, paymentReference));
  }

  private Response extendHold(Booking hold, long deadlineMillis, long logTimeMillis) {
    long newDeadlineMillis = Math.max(hold.deadlineMillis(), deadlineMillis);
    Booking extended = new Booking(hold.index(), hold.buyer(), hold.seats(), newDeadlineMillis, "");
    holds.put(hold.index(), extended);
    return createHoldResult(extended, logTimeMillis);
  }

  private Response refundOrder(String orderId, String buyer) {
    Booking order = orders.get(Booking.parseId(ORDER_PREFIX, orderId));
    if (order == null) {
      return createRejection("order_not_found");
    }
    if (!order.buyer().equals(buyer)) {
      return createRejection("wrong_buyer");
    }
    removeBooking(orders, order);
    return createOk().build();
  }

  private Response addHold(Booking hold, long logTimeMillis) {
    holds.put(hold.index(), hold);
    setSeatStates(hold, SeatMap.HELD);
    bookingBytes += hold.getModelledBytes();
    return createHoldResult(hold, logTimeMillis);
  }

  private Response addOrder(Booking order) {
    orders.put(order.index(), order);
    setSeatStates(order, SeatMap.SOLD);
    bookingBytes += order.getModelledBytes();
    return createOk()
        .setOrderResult(
            OrderResult.newBuilder()
                .setOrderId(ORDER_PREFIX + order.index())
                .addAllSeats(order.listSeats()))
        .build();
  }

  private void removeBooking(Map<Long, Booking> bookings, Booking booking) {
    bookings.remove(booking.index());
    bookingBytes -= booking.getModelledBytes();
    setSeatStates(booking, SeatMap.FREE);
  }

  private void setSeatStates(Booking booking, byte state) {
    for (int seat : booking.seats()) {
      seatMap.setState(seat, state, booking.index());
      seatChangeListener.accept(seat);
    }
    if (maxSeatsPerBuyer != 0) {
      int seatCount = booking.seats().length;
      seatCountByBuyer.merge(
          booking.buyer(), state == SeatMap.FREE ? -seatCount : seatCount, Integer::sum);
    }
  }

  private static Response createHoldResult(Booking hold, long logTimeMillis) {
    return createOk()
        .setHoldResult(
            HoldResult.newBuilder()
                .setHoldId(HOLD_PREFIX + hold.index())
                .addAllSeats(hold.listSeats())
                .setExpiresInS((int) ((hold.deadlineMillis() - logTimeMillis) / 1000)))
        .build();
  }
}
