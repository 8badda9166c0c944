import io.sunlog.api.v1.AccessCodePage;
import io.sunlog.api.v1.Category;
import io.sunlog.api.v1.ChannelList;
import io.sunlog.api.v1.EventGroup;
import io.sunlog.api.v1.EventPage;
import io.sunlog.api.v1.EventSummary;
import io.sunlog.api.v1.GetSeatRangeRequest;
import io.sunlog.api.v1.Hold;
import io.sunlog.api.v1.HoldPage;
import io.sunlog.api.v1.ListEventsRequest;
import io.sunlog.api.v1.OrderPage;
import io.sunlog.api.v1.Request;
import io.sunlog.api.v1.Response;
import io.sunlog.api.v1.Seat;
import io.sunlog.api.v1.SeatMap;
import io.sunlog.api.v1.SeatRange;
import io.sunlog.api.v1.SeatState;
import io.sunlog.api.v1.Section;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;

/** The model's answers to reads, in the form of {@link Messages#normalizeResponse}. */
final class ReadRules {
  /** The letters of the states, in the order of {@link SeatState}'s numbers from 1. */
  static final String STATE_LETTERS = "fhsb";

  private record SeatCounts(int seats, int free, int held, int sold, int blocked) {}

  private ReadRules() {}

  static Response computeAnswer(Model model, Request read) {
    Response.Builder ok = Model.createOk();
    try {
      switch (read.getOperationCase()) {
        case LIST_BUYER_ORDERS ->
            ok.setOrderPage(listBuyerOrders(model, read.getListBuyerOrders().getBuyer()));
        case LIST_EVENTS -> ok.setEventPage(listEvents(model, read.getListEvents()));
        case GET_GROUP -> {
          Model.Group group = model.getGroup(read.getGetGroup().getGroupId());
          ok.setEventGroup(
              EventGroup.newBuilder()
                  .setGroupId(read.getGetGroup().getGroupId())
                  .setMaxSeatsPerBuyer(group.buyerLimit)
                  .addAllEventIds(group.eventIds));
        }
        default -> readEvent(model.getEvent(Messages.getText(read, "event_id")), read, ok);
      }
      return ok.build();
    } catch (Rejection rejection) {
      return rejection.response.build();
    }
  }

  private static void readEvent(EventState event, Request read, Response.Builder ok) {
    switch (read.getOperationCase()) {
      case GET_SEAT -> ok.setSeat(describeSeat(event, read.getGetSeat().getSeat()));
      case GET_SEAT_RANGE -> ok.setSeatRange(describeRange(event, read.getGetSeatRange()));
      case GET_EVENT -> ok.setEvent(describeEvent(event, read.getGetEvent().getSections()));
      case GET_SEAT_MAP ->
          ok.setSeatMap(
              SeatMap.newBuilder()
                  .addAllCategories(event.layout.categories)
                  .addAllSections(event.layout.sections));
      case GET_HOLD -> {
        EventState.Claim hold = event.holds.get(read.getGetHold().getHoldId());
        Rejection.rejectIf(hold == null, "hold_not_found");
        ok.setHold(describeHold(hold));
      }
      case GET_ORDER -> {
        EventState.Claim order = event.orders.get(read.getGetOrder().getOrderId());
        Rejection.rejectIf(order == null, "order_not_found");
        ok.setOrder(event.describeOrder(order));
      }
      case LIST_HOLDS -> {
        HoldPage.Builder page = ok.getHoldPageBuilder();
        listClaims(event.holds, read).forEach(hold -> page.addHolds(describeHold(hold)));
      }
      case LIST_ORDERS -> {
        OrderPage.Builder page = ok.getOrderPageBuilder();
        listClaims(event.orders, read).forEach(order -> page.addOrders(event.describeOrder(order)));
      }
      case LIST_CHANNELS -> ok.setChannelList(listChannels(event));
      case LIST_ACCESS_CODES -> ok.setAccessCodePage(listCodes(event));
      default -> throw new IllegalArgumentException("no rule for " + read.getOperationCase());
    }
  }

  private static Seat.Builder describeSeat(EventState event, int number) {
    Rejection.rejectIf(number >= event.layout.seatCount, "seat_not_found");
    char state = event.getState(number);
    SeatLayout.Location location = event.layout.getLocation(number);
    Seat.Builder seat =
        Seat.newBuilder()
            .setState(SeatState.forNumber(STATE_LETTERS.indexOf(state) + 1))
            .setCategory(location.category());
    if (state == 'h') {
      seat.setHoldId(event.tickets.get(number).claimId());
    } else if (state == 's') {
      seat.setOrderId(event.tickets.get(number).claimId());
    }
    if (!location.row().isEmpty()) {
      seat.setSection(location.section()).setRow(location.row()).setLabel(location.label());
    }
    String channel = event.getChannel(number);
    return channel.equals(EventState.PUBLIC_CHANNEL) ? seat : seat.setChannel(channel);
  }

  private static SeatRange.Builder describeRange(EventState event, GetSeatRangeRequest range) {
    String channel = range.getChannel();
    Rejection.rejectIf(range.getFrom() >= event.layout.seatCount, "seat_not_found");
    Rejection.rejectIf(
        !channel.isEmpty() && !event.channels.containsKey(channel), "channel_not_found");
    int count = range.getCount() == 0 ? 100_000 : range.getCount();
    int end = Math.min(event.layout.seatCount, range.getFrom() + count);
    StringBuilder states = new StringBuilder();
    for (int seat = range.getFrom(); seat < end; seat++) {
      boolean shown = channel.isEmpty() || event.getChannel(seat).equals(channel);
      states.append(shown ? event.getState(seat) : '-');
    }
    return SeatRange.newBuilder().setFrom(range.getFrom()).setStates(states.toString());
  }

  private static EventSummary.Builder describeEvent(EventState event, boolean withSections) {
    SeatCounts totals = countSeats(event, seat -> true);
    EventSummary.Builder summary =
        EventSummary.newBuilder()
            .setEventId(event.id)
            .setOnSale(event.onSale)
            .setCancelled(event.cancelled)
            .setMaxSeatsPerBuyer(event.buyerLimit)
            .setSeats(totals.seats())
            .setFree(totals.free())
            .setHeld(totals.held())
            .setSold(totals.sold())
            .setBlocked(totals.blocked());
    if (event.opensAtMillis != 0) {
      summary.setOpensAt(Long.toString(event.opensAtMillis));
    }
    if (event.closesAtMillis != 0) {
      summary.setClosesAt(Long.toString(event.closesAtMillis));
    }
    if (!event.region.isEmpty()) {
      summary.setRegion(event.region);
    }
    if (!event.group.isEmpty()) {
      summary.setGroup(event.group);
    }
    if (withSections) {
      addSectionsAndCategories(event, summary);
    }
    return summary;
  }

  private static void addSectionsAndCategories(EventState event, EventSummary.Builder summary) {
    int nextSeat = 0;
    for (Section section : event.layout.sections) {
      int firstSeat = nextSeat;
      SeatCounts counts =
          countSeats(event, seat -> seat >= firstSeat && seat < firstSeat + section.getSeats());
      summary
          .addSectionsBuilder()
          .setName(section.getName())
          .setFirstSeat(firstSeat)
          .setRowLength(section.getRowLength())
          .setSeats(counts.seats())
          .setFree(counts.free())
          .setHeld(counts.held())
          .setSold(counts.sold())
          .setBlocked(counts.blocked());
      nextSeat += section.getSeats();
    }
    for (Category category : event.layout.categories) {
      SeatCounts counts =
          countSeats(
              event, seat -> event.layout.getLocation(seat).category().equals(category.getName()));
      summary
          .addCategoriesBuilder()
          .setName(category.getName())
          .setRestricted(category.getRestricted())
          .setSeats(counts.seats())
          .setFree(counts.free())
          .setHeld(counts.held())
          .setSold(counts.sold())
          .setBlocked(counts.blocked());
    }
  }

  private static ChannelList.Builder listChannels(EventState event) {
    ChannelList.Builder list = ChannelList.newBuilder();
    event.channels.forEach(
        (name, channel) -> {
          SeatCounts counts = countSeats(event, seat -> event.getChannel(seat).equals(name));
          list.addChannelsBuilder()
              .setName(name)
              .setPresale(channel.presale())
              .setCodeRequired(channel.codeRequired())
              .setSeats(counts.seats())
              .setFree(counts.free())
              .setHeld(counts.held())
              .setSold(counts.sold())
              .setBlocked(counts.blocked());
        });
    return list;
  }

  private static AccessCodePage.Builder listCodes(EventState event) {
    AccessCodePage.Builder page = AccessCodePage.newBuilder();
    event.codes.forEach(
        (name, code) ->
            page.addCodesBuilder()
                .setCode(name)
                .setChannel(code.channel())
                .setMaxUses(code.maxUses())
                .setUses(event.countCodeUses(name)));
    return page;
  }

  private static SeatCounts countSeats(EventState event, IntPredicate filter) {
    int[] counts = new int[STATE_LETTERS.length()];
    int total = 0;
    for (int seat = 0; seat < event.layout.seatCount; seat++) {
      if (filter.test(seat)) {
        counts[STATE_LETTERS.indexOf(event.getState(seat))]++;
        total++;
      }
    }
    return new SeatCounts(total, counts[0], counts[1], counts[2], counts[3]);
  }

  private static Hold.Builder describeHold(EventState.Claim hold) {
    return Hold.newBuilder()
        .setHoldId(hold.id())
        .setBuyer(hold.buyer())
        .addAllSeats(hold.seats())
        .setDeadlineLogTimeMs(hold.deadline());
  }

  /** The workload's limit exceeds the length of every list of holds or orders. */
  private static List<EventState.Claim> listClaims(
      Map<String, EventState.Claim> claims, Request read) {
    String buyer = Messages.getText(read, "buyer");
    return claims.values().stream()
        .filter(claim -> buyer.isEmpty() || claim.buyer().equals(buyer))
        .toList();
  }

  private static OrderPage.Builder listBuyerOrders(Model model, String buyer) {
    OrderPage.Builder page = OrderPage.newBuilder();
    for (String eventId : model.buyerEventIds.getOrDefault(buyer, Collections.emptySortedSet())) {
      EventState event = model.events.get(eventId);
      if (event != null) {
        event.orders.values().stream()
            .filter(order -> order.buyer().equals(buyer))
            .forEach(order -> page.addOrders(event.describeOrder(order).setEventId(eventId)));
      }
    }
    return page;
  }

  private static EventPage.Builder listEvents(Model model, ListEventsRequest list) {
    EventPage.Builder page = EventPage.newBuilder();
    for (EventState event : model.sortedEvents.tailMap(list.getPageToken(), false).values()) {
      if (page.getEventsCount() == list.getLimit()) {
        return page.setNextPageToken(page.getEvents(list.getLimit() - 1).getEventId());
      }
      page.addEventsBuilder()
          .setEventId(event.id)
          .setOnSale(event.onSale)
          .setCancelled(event.cancelled)
          .setSeats(event.layout.seatCount);
    }
    return page;
  }
}
