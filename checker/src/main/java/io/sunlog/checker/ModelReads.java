package io.sunlog.checker;

import static io.sunlog.checker.Booking.HOLD_PREFIX;
import static io.sunlog.checker.Booking.ORDER_PREFIX;
import static io.sunlog.checker.Responses.createOk;
import static io.sunlog.checker.Responses.createRejection;

import io.sunlog.api.v1.EventListing;
import io.sunlog.api.v1.EventPage;
import io.sunlog.api.v1.EventSummary;
import io.sunlog.api.v1.GetEventRequest;
import io.sunlog.api.v1.GetSeatRangeRequest;
import io.sunlog.api.v1.HoldPage;
import io.sunlog.api.v1.ListBuyerOrdersRequest;
import io.sunlog.api.v1.ListEventsRequest;
import io.sunlog.api.v1.ListHoldsRequest;
import io.sunlog.api.v1.ListOrdersRequest;
import io.sunlog.api.v1.Order;
import io.sunlog.api.v1.OrderPage;
import io.sunlog.api.v1.Request;
import io.sunlog.api.v1.Response;
import io.sunlog.api.v1.Seat;
import io.sunlog.api.v1.SeatMap;
import io.sunlog.api.v1.SeatRange;
import io.sunlog.api.v1.SeatState;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;

/** The model's answers to reads. */
final class ModelReads {
  private static final int DEFAULT_PAGE_LIMIT = 100;
  private static final int MAX_SEATS_PER_RESULT = 100_000;
  private static final int MAX_MAP_ITEMS_PER_PAGE = 25_000;
  private static final String SECTION_TOKEN_PREFIX = "s";

  private ModelReads() {}

  /** An {@code orderIndex} of 0 follows all orders of the event. */
  private record OrderPosition(String eventId, long orderIndex)
      implements Comparable<OrderPosition> {
    static OrderPosition parseToken(String token) {
      String[] parts = token.split("~", 2);
      return new OrderPosition(
          parts[0], parts.length == 1 ? 0 : Booking.parseId(ORDER_PREFIX, parts[1]));
    }

    @Override
    public int compareTo(OrderPosition other) {
      return Comparator.comparing(OrderPosition::eventId)
          .thenComparing(position -> position.orderIndex == 0)
          .thenComparing(OrderPosition::orderIndex, Booking.CREATION_ORDER)
          .compare(this, other);
    }
  }

  private record Page(List<Booking> items, String nextPageToken) {}

  static Response readEvent(EventModel event, Request read) {
    return switch (read.getOperationCase()) {
      case GET_SEAT -> getSeat(event, read.getGetSeat().getSeat());
      case GET_SEAT_RANGE -> getSeatRange(event, read.getGetSeatRange());
      case GET_EVENT -> summarizeEvent(event, read.getGetEvent());
      case GET_SEAT_MAP -> getSeatMap(event.seats.layout, read.getGetSeatMap().getPageToken());
      case LIST_CHANNELS -> event.channels.listChannels(event.seats);
      case LIST_ACCESS_CODES ->
          event.channels.listCodes(
              read.getListAccessCodes(), resolveLimit(read.getListAccessCodes().getLimit()));
      case GET_HOLD -> {
        Booking hold = event.holds.get(Booking.parseId(HOLD_PREFIX, read.getGetHold().getHoldId()));
        yield hold == null
            ? createRejection("hold_not_found")
            : createOk().setHold(hold.toHold()).build();
      }
      case GET_ORDER -> {
        Booking order =
            event.orders.get(Booking.parseId(ORDER_PREFIX, read.getGetOrder().getOrderId()));
        yield order == null
            ? createRejection("order_not_found")
            : createOk().setOrder(order.toOrder()).build();
      }
      case LIST_HOLDS -> listHolds(event, read.getListHolds());
      case LIST_ORDERS -> listOrders(event, read.getListOrders());
      default ->
          throw new IllegalArgumentException(read.getOperationCase() + " is not an event read");
    };
  }

  static Response listEvents(Collection<EventModel> events, ListEventsRequest request) {
    List<EventModel> remaining =
        events.stream()
            .filter(event -> event.id.compareTo(request.getPageToken()) > 0)
            .sorted(Comparator.comparing(event -> event.id))
            .toList();
    int limit = resolveLimit(request.getLimit());
    EventPage.Builder page = EventPage.newBuilder();
    for (EventModel event : remaining.subList(0, Math.min(limit, remaining.size()))) {
      page.addEvents(
          EventListing.newBuilder()
              .setEventId(event.id)
              .setOnSale(event.onSale)
              .setCancelled(event.cancelled)
              .setSeats(event.seats.getSeatCount()));
    }
    if (remaining.size() > limit) {
      page.setNextPageToken(remaining.get(limit - 1).id);
    }
    return createOk().setEventPage(page).build();
  }

  /**
   * A page may end anywhere, so this returns the one that ends at {@code observedToken}, if that is
   * a valid end, and otherwise all remaining orders up to the limits.
   */
  static Response listBuyerOrders(
      Collection<EventModel> events, ListBuyerOrdersRequest request, String observedToken) {
    OrderPosition start = OrderPosition.parseToken(request.getPageToken());
    OrderPosition end = OrderPosition.parseToken(observedToken);
    boolean hasEnd = !observedToken.isEmpty() && end.compareTo(start) > 0;
    OrderPage.Builder page = OrderPage.newBuilder().setNextPageToken(hasEnd ? observedToken : "");
    int seatCount = 0;
    for (EventModel event :
        events.stream().sorted(Comparator.comparing(each -> each.id)).toList()) {
      for (Booking order : event.orders.values()) {
        OrderPosition position = new OrderPosition(event.id, order.index());
        if (!order.buyer().equals(request.getBuyer())
            || position.compareTo(start) <= 0
            || (hasEnd && position.compareTo(end) > 0)) {
          continue;
        }
        if (page.getOrdersCount() == resolveLimit(request.getLimit())
            || seatCount >= MAX_SEATS_PER_RESULT) {
          Order last = page.getOrdersList().getLast();
          return createOk()
              .setOrderPage(page.setNextPageToken(last.getEventId() + "~" + last.getOrderId()))
              .build();
        }
        page.addOrders(order.toOrder().toBuilder().setEventId(event.id));
        seatCount += order.seats().length;
      }
    }
    return createOk().setOrderPage(page).build();
  }

  private static Response getSeat(EventModel event, int seat) {
    SeatStates seats = event.seats;
    if (!seats.hasSeat(seat)) {
      return createRejection("seat_not_found");
    }
    Seat.Builder result = seats.layout.describeSeat(seat);
    if (!event.channels.getChannel(seat).equals(ChannelModel.PUBLIC)) {
      result.setChannel(event.channels.getChannel(seat));
    }
    long index = seats.getBookingIndex(seat);
    switch (seats.getState(seat)) {
      case SeatStates.HELD ->
          result
              .setState(SeatState.SEAT_STATE_HELD)
              .setHoldId(Booking.formatId(HOLD_PREFIX, index));
      case SeatStates.SOLD ->
          result
              .setState(SeatState.SEAT_STATE_SOLD)
              .setOrderId(Booking.formatId(ORDER_PREFIX, index));
      case SeatStates.BLOCKED -> result.setState(SeatState.SEAT_STATE_BLOCKED);
      default -> result.setState(SeatState.SEAT_STATE_FREE);
    }
    return createOk().setSeat(result).build();
  }

  private static Response getSeatRange(EventModel event, GetSeatRangeRequest request) {
    SeatStates seats = event.seats;
    if (!seats.hasSeat(request.getFrom())) {
      return createRejection("seat_not_found");
    }
    int count = request.getCount() > 0 ? request.getCount() : MAX_SEATS_PER_RESULT;
    String states = seats.formatStates(request.getFrom(), count);
    if (!request.getChannel().isEmpty()) {
      if (!event.channels.hasChannel(request.getChannel())) {
        return createRejection("channel_not_found");
      }
      states = event.channels.maskStates(states, request.getFrom(), request.getChannel());
    }
    return createOk()
        .setSeatRange(SeatRange.newBuilder().setFrom(request.getFrom()).setStates(states))
        .build();
  }

  private static Response summarizeEvent(EventModel event, GetEventRequest request) {
    EventSummary.Builder summary =
        event
            .seats
            .summarizeCounts()
            .setEventId(event.id)
            .setOnSale(event.onSale)
            .setCancelled(event.cancelled)
            .setMaxSeatsPerBuyer(event.maxSeatsPerBuyer);
    if (request.hasSections() && !request.getSections()) {
      summary.clearSections().clearCategories();
    }
    if (event.group != null) {
      summary.setGroup(event.group.id);
    }
    if (!event.opensAt.isEmpty()) {
      summary.setOpensAt(event.opensAt);
    }
    if (!event.closesAt.isEmpty()) {
      summary.setClosesAt(event.closesAt);
    }
    if (!event.region.isEmpty()) {
      summary.setRegion(event.region);
    }
    return createOk().setEvent(summary).build();
  }

  private static Response getSeatMap(SeatLayout layout, String pageToken) {
    int sectionCount = layout.sections.size();
    int first = (int) Math.min(sectionCount, Booking.parseId(SECTION_TOKEN_PREFIX, pageToken));
    SeatMap.Builder page =
        SeatMap.newBuilder()
            .addAllCategories(layout.categories)
            .setFirstSeat(layout.getFirstSeat(first));
    int itemCount = 0;
    for (int i = first; i < sectionCount; i++) {
      itemCount += SeatLayout.countMapItems(List.of(layout.sections.get(i)));
      if (itemCount > MAX_MAP_ITEMS_PER_PAGE) {
        page.setNextPageToken(SECTION_TOKEN_PREFIX + i);
        break;
      }
      page.addSections(layout.sections.get(i));
    }
    return createOk().setSeatMap(page).build();
  }

  private static Response listHolds(EventModel event, ListHoldsRequest list) {
    Page page =
        selectPage(
            event.holds.values(),
            HOLD_PREFIX,
            list.getBuyer(),
            list.getLimit(),
            list.getPageToken());
    return createOk()
        .setHoldPage(
            HoldPage.newBuilder()
                .addAllHolds(page.items().stream().map(Booking::toHold).toList())
                .setNextPageToken(page.nextPageToken()))
        .build();
  }

  private static Response listOrders(EventModel event, ListOrdersRequest list) {
    Page page =
        selectPage(
            event.orders.values(),
            ORDER_PREFIX,
            list.getBuyer(),
            list.getLimit(),
            list.getPageToken());
    return createOk()
        .setOrderPage(
            OrderPage.newBuilder()
                .addAllOrders(page.items().stream().map(Booking::toOrder).toList())
                .setNextPageToken(page.nextPageToken()))
        .build();
  }

  private static Page selectPage(
      Collection<Booking> bookings, String idPrefix, String buyer, int limit, String pageToken) {
    long afterIndex = Booking.parseId(idPrefix, pageToken);
    List<Booking> items = new ArrayList<>();
    int seatCount = 0;
    for (Booking booking : bookings) {
      if (booking.isCreatedAfter(afterIndex)
          && (buyer.isEmpty() || booking.buyer().equals(buyer))) {
        if (items.size() == resolveLimit(limit) || seatCount >= MAX_SEATS_PER_RESULT) {
          return new Page(items, Booking.formatId(idPrefix, items.getLast().index()));
        }
        items.add(booking);
        seatCount += booking.seats().length;
      }
    }
    return new Page(items, "");
  }

  private static int resolveLimit(int limit) {
    return limit > 0 ? limit : DEFAULT_PAGE_LIMIT;
  }
}
