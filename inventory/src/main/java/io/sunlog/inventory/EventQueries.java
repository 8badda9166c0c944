package io.sunlog.inventory;

import io.sunlog.inventory.Query.EventQuery;
import io.sunlog.inventory.Query.GetEvent;
import io.sunlog.inventory.Query.GetReservation;
import io.sunlog.inventory.Query.GetSeat;
import io.sunlog.inventory.Query.GetSeatMap;
import io.sunlog.inventory.Query.GetSeatRange;
import io.sunlog.inventory.Query.ListReservations;
import io.sunlog.inventory.Result.EventSummary;
import io.sunlog.inventory.Result.FoundReservation;
import io.sunlog.inventory.Result.Rejected;
import io.sunlog.inventory.Result.ReservationPage;
import io.sunlog.inventory.Result.Seat;
import io.sunlog.inventory.Result.SeatDescription;
import io.sunlog.inventory.Result.SeatMapPage;
import io.sunlog.inventory.Result.SeatRange;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** Answers the queries on one event. */
final class EventQueries {
  private EventQueries() {}

  static Result executeQuery(Event event, EventQuery query) {
    SeatMap seats = event.getSeats();
    return switch (query) {
      case GetSeat get -> getSeat(seats, get.seat());
      case GetSeatRange get -> getSeatRange(seats, get.from(), get.count(), get.channel());
      case GetEvent get ->
          get.withSections()
              ? summarizeEvent(event, seats.summarizeCategories(), seats.getSummaries())
              : seats.countSeats(
                  summarizeEvent(event, List.of(), List.of()), event.getCreationIndex());
      case GetReservation get -> getReservation(event.getTable(get.kind()), get);
      case ListReservations list -> listReservations(event.getTable(list.kind()), list);
      case Query.ListChannels _ -> ChannelRules.listChannels(seats);
      case Query.ListAccessCodes list -> ChannelRules.listAccessCodes(event, list);
      case GetSeatMap get -> getSeatMap(seats.getLayout(), get.firstSection());
    };
  }

  private static EventSummary summarizeEvent(
      Event event, List<Result.CategorySummary> categories, List<Result.SectionSummary> sections) {
    return new EventSummary(
        event.getId(),
        event.isOnSale(),
        event.isCancelled(),
        event.getMaxSeatsPerBuyer(),
        event.getTimes(),
        categories,
        sections);
  }

  private static Result getSeat(SeatMap seats, int seat) {
    if (seat >= seats.getSeatCount()) {
      return new Rejected(Rejection.SEAT_NOT_FOUND);
    }
    long owner = seats.getOwner(seat);
    SeatLayout layout = seats.getLayout();
    return new Seat(
        Math.max(owner, 0),
        Math.max(-owner, 0),
        seats.isBlocked(seat),
        layout.hasMappedSections() || layout.hasCategories() ? describeSeat(layout, seat) : null,
        ChannelRules.findChannelName(seats, seat));
  }

  private static @Nullable SeatDescription describeSeat(SeatLayout layout, int seat) {
    int index = layout.getSectionOfBlock(layout.findBlock(seat));
    int number = layout.findCategory(index, seat);
    String category = number == 0 ? "" : layout.getPlan().categories().get(number - 1).name();
    Section section = layout.getSections().get(index);
    if (section.rows().isEmpty()) {
      return number == 0 ? null : new SeatDescription("", "", "", category);
    }
    RowTable.SeatName name = section.rows().findSeatName(seat - layout.getSectionStart(index));
    return new SeatDescription(section.name(), name.row(), name.label(), category);
  }

  private static Result getSeatRange(SeatMap seats, int from, int count, String channel) {
    if (from >= seats.getSeatCount()) {
      return new Rejected(Rejection.SEAT_NOT_FOUND);
    }
    SeatRange range =
        new SeatRange(from, seats.getStates(from, Math.min(from + count, seats.getSeatCount())));
    return channel.isEmpty() ? range : ChannelRules.maskRange(seats, range, channel);
  }

  private static Result getSeatMap(SeatLayout layout, long firstSection) {
    List<Section> sections = layout.getSections();
    int from = (int) Math.min(firstSection, sections.size());
    int to = from;
    for (int itemCount = 0; to < sections.size(); to++) {
      itemCount += sections.get(to).rows().getItemCount();
      if (itemCount > Limits.MAX_REQUEST_MAP_ITEMS) {
        break;
      }
    }
    return new SeatMapPage(
        layout.getSectionStart(from),
        new SeatPlan(sections.subList(from, to), layout.getPlan().categories()),
        to < sections.size() ? to : 0);
  }

  static Result getReservation(ReservationTable table, GetReservation query) {
    Reservation reservation = table.findReservation(query.id());
    if (reservation == null) {
      return new Rejected(
          query.kind() == ReservationKind.HOLD
              ? Rejection.HOLD_NOT_FOUND
              : Rejection.ORDER_NOT_FOUND);
    }
    return new FoundReservation(query.kind(), reservation);
  }

  private static Result listReservations(ReservationTable table, ListReservations query) {
    table.prepareSharedReads();
    return listReservations(query, afterId -> table.findNextOfBuyer(query.buyer(), afterId));
  }

  /** {@code finder} returns the query's next reservation after an id, or null. */
  static Result listReservations(
      ListReservations query, LongFunction<@Nullable Reservation> finder) {
    List<Reservation> page = new ArrayList<>();
    int seatCount = 0;
    Reservation next = finder.apply(query.afterId());
    while (next != null && page.size() < query.limit() && seatCount < Limits.MAX_PAGE_SEATS) {
      page.add(next);
      seatCount += next.seats().length;
      next = finder.apply(next.id());
    }
    return new ReservationPage(query.kind(), page, next != null);
  }
}
