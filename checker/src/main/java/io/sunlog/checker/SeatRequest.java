package io.sunlog.checker;

import static io.sunlog.checker.Responses.createRejection;
import static io.sunlog.checker.SeatLayout.NONE;

import io.sunlog.api.v1.CreateHoldRequest;
import io.sunlog.api.v1.CreateOrderRequest;
import io.sunlog.api.v1.ExchangeSeatsRequest;
import io.sunlog.api.v1.Response;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.IntPredicate;

/**
 * The seats that a hold, an order or an exchange requests, and the model's rules for taking them.
 *
 * @param namedSeats in ascending order; empty for best available
 * @param returnedSeats the seats that an exchange gives up
 * @param orderCodes the access codes of the seats of an exchange's order
 * @param keptCount the number of seats that the order of an exchange does not give up
 */
record SeatRequest(
    String buyer,
    List<Integer> namedSeats,
    int count,
    String section,
    String category,
    boolean adjacent,
    boolean fromBlocked,
    String channel,
    String accessCode,
    List<Integer> returnedSeats,
    Map<Integer, String> orderCodes,
    int keptCount) {
  private static final int MAX_SEATS_PER_BOOKING = 1000;

  SeatRequest(CreateHoldRequest hold) {
    this(
        hold.getBuyer(),
        hold.getSeatsList(),
        hold.getCount(),
        hold.getSection(),
        hold.getCategory(),
        hold.getAdjacent(),
        false,
        hold.getChannel(),
        hold.getAccessCode(),
        List.of(),
        Map.of(),
        0);
  }

  SeatRequest(CreateOrderRequest order) {
    this(
        order.getBuyer(),
        order.getSeatsList(),
        order.getCount(),
        order.getSection(),
        order.getCategory(),
        order.getAdjacent(),
        order.getFromBlocked(),
        order.getChannel(),
        order.getAccessCode(),
        List.of(),
        Map.of(),
        0);
  }

  SeatRequest(ExchangeSeatsRequest exchange, Booking order, List<Integer> returnedSeats) {
    this(
        exchange.getBuyer(),
        exchange.getSeatsList(),
        exchange.getCount(),
        exchange.getSection(),
        exchange.getCategory(),
        exchange.getAdjacent(),
        exchange.getFromBlocked(),
        exchange.getChannel(),
        exchange.getAccessCode(),
        returnedSeats,
        order.codesBySeat(),
        order.seats().length - returnedSeats.size());
  }

  /** Returns a rejection, or the result of {@code action} for the seats, in ascending order. */
  Response takeSeats(EventModel event, boolean budgetReached, Function<int[], Response> action) {
    String refusal =
        event.cancelled
            ? "event_cancelled"
            : event.channels.findAccessRejection(channel, accessCode);
    if (refusal != null) {
      return createRejection(refusal);
    }
    String ownChannel = event.channels.resolveChannel(channel, accessCode);
    if (!event.onSale && !fromBlocked && !event.channels.isPresale(ownChannel)) {
      return createRejection("event_closed");
    }
    IntPredicate isInChannel = seat -> event.channels.getChannel(seat).equals(ownChannel);
    SeatStates states = event.seats;
    int[] seats = Booking.toArray(namedSeats);
    byte requiredState = fromBlocked ? SeatStates.BLOCKED : SeatStates.FREE;
    boolean allAvailable = true;
    for (int seat : seats) {
      if (!states.hasSeat(seat)) {
        return createRejection("seat_not_found");
      }
      allAvailable &= states.getState(seat) == requiredState || returnedSeats.contains(seat);
    }
    for (int seat : seats) {
      if (!isInChannel.test(seat) && !returnedSeats.contains(seat)) {
        return createRejection("wrong_channel");
      }
    }
    int sectionIndex = section.isEmpty() ? NONE : states.layout.findSection(section);
    if (!section.isEmpty() && sectionIndex == NONE) {
      return createRejection("section_not_found");
    }
    int categoryIndex = states.layout.findCategory(category);
    if (!category.isEmpty() && categoryIndex == NONE) {
      return createRejection("category_not_found");
    }
    int seatCount = seats.length > 0 ? seats.length : count;
    if (seatCount < 1 || seatCount > MAX_SEATS_PER_BOOKING) {
      throw new IllegalArgumentException("the seat count must be 1 to 1,000, but is " + seatCount);
    }
    if (event.exceedsBuyerLimit(buyer, seatCount - returnedSeats.size())) {
      return createRejection("buyer_limit");
    }
    if (keptCount + seatCount > MAX_SEATS_PER_BOOKING) {
      return createRejection("capacity_exceeded");
    }
    if (!accessCode.isEmpty()
        && event.channels.exceedsMaxUses(accessCode, countAddedUses(seatCount))) {
      return createRejection("code_exhausted");
    }
    if (seats.length == 0) {
      seats =
          new BestAvailableSearch(states, sectionIndex, categoryIndex, isInChannel)
              .findSeats(count, adjacent);
    }
    if (seats == null || !allAvailable) {
      return createRejection("seat_unavailable");
    }
    return budgetReached ? createRejection(InventoryModel.BUDGET_REASON) : action.apply(seats);
  }

  private long countAddedUses(int seatCount) {
    return seatCount
        - returnedSeats.stream()
            .filter(seat -> namedSeats.contains(seat) || accessCode.equals(orderCodes.get(seat)))
            .count();
  }
}
