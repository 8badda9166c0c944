package io.sunlog.cli.inventory;

import io.sunlog.api.v1.AddedSections;
import io.sunlog.api.v1.CategorySummary;
import io.sunlog.api.v1.CheckInResult;
import io.sunlog.api.v1.EventPage;
import io.sunlog.api.v1.EventSummary;
import io.sunlog.api.v1.ExchangeResult;
import io.sunlog.api.v1.Hold;
import io.sunlog.api.v1.HoldResult;
import io.sunlog.api.v1.Order;
import io.sunlog.api.v1.OrderPage;
import io.sunlog.api.v1.OrderResult;
import io.sunlog.api.v1.RefundResult;
import io.sunlog.api.v1.Response;
import io.sunlog.api.v1.Row;
import io.sunlog.api.v1.Seat;
import io.sunlog.api.v1.SeatMap;
import io.sunlog.api.v1.SeatRange;
import io.sunlog.api.v1.SectionSummary;
import io.sunlog.api.v1.TransferResult;
import io.sunlog.cli.remote.TextTable;
import io.sunlog.client.SeatDirectory;
import io.sunlog.client.SeatDirectory.NumberedRow;
import java.util.List;
import java.util.stream.Collectors;

/** The text output of the inventory commands. */
final class InventoryText {
  private static final int SEATS_PER_LINE = 50;

  private InventoryText() {}

  static String formatAcknowledgement(Response response) {
    return "ok, index " + response.getIndex();
  }

  static String formatHoldResult(Response response) {
    HoldResult hold = response.getHoldResult();
    return "hold %s, seats %s, expires in %d s, index %d"
        .formatted(
            hold.getHoldId(),
            formatSeats(hold.getSeatsList()),
            hold.getExpiresInS(),
            response.getIndex());
  }

  static String formatOrderResult(Response response) {
    OrderResult order = response.getOrderResult();
    return "order %s, seats %s, index %d"
        .formatted(order.getOrderId(), formatSeats(order.getSeatsList()), response.getIndex());
  }

  static String formatTransferResult(Response response) {
    TransferResult transfer = response.getTransferResult();
    return "order %s, seats %s, from order %s, remaining %s, index %d"
        .formatted(
            transfer.getOrderId(),
            formatSeats(transfer.getSeatsList()),
            transfer.getFromOrderId(),
            formatSeats(transfer.getRemainingSeatsList()),
            response.getIndex());
  }

  static String formatCheckInResult(Response response) {
    CheckInResult checkIn = response.getCheckInResult();
    return "order %s, checked in %s, index %d"
        .formatted(checkIn.getOrderId(), formatSeats(checkIn.getSeatsList()), response.getIndex());
  }

  static String formatRefundResult(Response response) {
    if (!response.hasRefundResult()) {
      return formatAcknowledgement(response);
    }
    RefundResult refund = response.getRefundResult();
    return "order %s, refunded %s, remaining %s, index %d"
        .formatted(
            refund.getOrderId(),
            formatSeats(refund.getSeatsList()),
            formatSeats(refund.getRemainingSeatsList()),
            response.getIndex());
  }

  static String formatExchangeResult(Response response) {
    ExchangeResult exchange = response.getExchangeResult();
    return "order %s, seats %s, freed %s, index %d"
        .formatted(
            exchange.getOrderId(),
            formatSeats(exchange.getSeatsList()),
            formatSeats(exchange.getFreedSeatsList()),
            response.getIndex());
  }

  static String formatAddedSections(Response response) {
    AddedSections added = response.getAddedSections();
    return "added seats %d to %d, index %d"
        .formatted(
            added.getFirstSeat(), added.getFirstSeat() + added.getSeats() - 1, response.getIndex());
  }

  static String formatBlockResult(Response response) {
    return "seats changed: %d, index %d"
        .formatted(response.getBlockResult().getChangedCount(), response.getIndex());
  }

  static String formatSeat(Seat seat) {
    String location =
        seat.getRow().isEmpty()
            ? ""
            : ", section %s, row %s, label %s"
                .formatted(seat.getSection(), seat.getRow(), seat.getLabel());
    String category = seat.getCategory().isEmpty() ? "" : ", category " + seat.getCategory();
    String channel = seat.getChannel().isEmpty() ? "" : ", channel " + seat.getChannel();
    return formatState(seat) + TextTable.escapeText(location + category + channel);
  }

  private static String formatState(Seat seat) {
    return switch (seat.getState()) {
      case SEAT_STATE_FREE -> "free";
      case SEAT_STATE_HELD -> "held, hold " + seat.getHoldId();
      case SEAT_STATE_SOLD -> "sold, order " + seat.getOrderId();
      case SEAT_STATE_BLOCKED -> "blocked";
      case SEAT_STATE_UNSPECIFIED, UNRECOGNIZED -> "state " + seat.getStateValue();
    };
  }

  static String formatSeatRange(SeatRange range) {
    TextTable table = new TextTable("FROM", "STATES (f free, h held, s sold, b blocked)");
    String states = range.getStates();
    for (int offset = 0; offset < states.length(); offset += SEATS_PER_LINE) {
      int end = Math.min(states.length(), offset + SEATS_PER_LINE);
      table.addRow(range.getFrom() + offset, states.substring(offset, end));
    }
    return table.formatRows();
  }

  static String formatEvent(EventSummary event) {
    TextTable table =
        new TextTable("SECTION", "FIRST SEAT", "SEATS", "FREE", "HELD", "SOLD", "BLOCKED");
    for (SectionSummary section : event.getSectionsList()) {
      table.addRow(
          section.getName(),
          section.getFirstSeat(),
          section.getSeats(),
          section.getFree(),
          section.getHeld(),
          section.getSold(),
          section.getBlocked());
    }
    int buyerLimit = event.getMaxSeatsPerBuyer();
    return "%s: %s, %d seats, %d free, %d held, %d sold, %d blocked%s%s%n%s%s"
        .formatted(
            TextTable.escapeText(event.getEventId()),
            event.getCancelled() ? "cancelled" : event.getOnSale() ? "on sale" : "not on sale",
            event.getSeats(),
            event.getFree(),
            event.getHeld(),
            event.getSold(),
            event.getBlocked(),
            buyerLimit == 0 ? "" : ", at most " + buyerLimit + " per buyer",
            formatSchedule(event),
            event.getSectionsCount() == 0 ? "" : table.formatRows(),
            formatCategories(event));
  }

  private static String formatSchedule(EventSummary event) {
    return TextTable.escapeText(
        (event.hasOpensAt() ? ", opens at " + event.getOpensAt() : "")
            + (event.hasClosesAt() ? ", closes at " + event.getClosesAt() : "")
            + (event.hasRegion() ? ", for " + event.getRegion() : "")
            + (event.hasGroup() ? ", in group " + event.getGroup() : ""));
  }

  private static String formatCategories(EventSummary event) {
    TextTable table =
        new TextTable("CATEGORY", "RESTRICTED", "SEATS", "FREE", "HELD", "SOLD", "BLOCKED");
    for (CategorySummary category : event.getCategoriesList()) {
      table.addRow(
          category.getName(),
          category.getRestricted() ? "yes" : "no",
          category.getSeats(),
          category.getFree(),
          category.getHeld(),
          category.getSold(),
          category.getBlocked());
    }
    return event.getCategoriesCount() == 0 ? "" : "%n%n%s".formatted(table.formatRows());
  }

  /** Has one line for each segment: the seats of a row in one category and between two aisles. */
  static String formatSeatMap(SeatMap page) {
    SeatDirectory directory = new SeatDirectory();
    directory.addSections(page.getFirstSeat(), page.getSectionsList());
    TextTable table =
        new TextTable("SECTION", "ROW", "LABELS", "FIRST SEAT", "SEATS", "CATEGORY", "AISLE AFTER");
    for (NumberedRow numbered : directory.getRows()) {
      Row row = numbered.row();
      int first = 1;
      for (int last = 1; last <= row.getSeats(); last++) {
        String category = numbered.getCategory(last);
        boolean hasAisle = row.getAislesAfterList().contains(last);
        if (hasAisle
            || last == row.getSeats()
            || !numbered.getCategory(last + 1).equals(category)) {
          table.addRow(
              numbered.section().getName(),
              row.getName(),
              formatLabels(numbered.getLabel(first), numbered.getLabel(last)),
              numbered.firstSeat() + first - 1,
              last - first + 1,
              category,
              hasAisle ? "yes" : "");
          first = last + 1;
        }
      }
    }
    return PageOptions.formatPage(table, page.getNextPageToken());
  }

  private static String formatLabels(String first, String last) {
    return first.equals(last) ? first : first + " to " + last;
  }

  static String formatEventPage(EventPage page) {
    TextTable table = new TextTable("EVENT", "ON SALE", "SEATS");
    for (var event : page.getEventsList()) {
      table.addRow(
          event.getEventId(),
          event.getCancelled() ? "cancelled" : event.getOnSale() ? "yes" : "no",
          event.getSeats());
    }
    return PageOptions.formatPage(table, page.getNextPageToken());
  }

  static String formatHolds(List<Hold> holds, String nextPageToken) {
    TextTable table = new TextTable("HOLD", "BUYER", "SEATS");
    for (Hold hold : holds) {
      table.addRow(hold.getHoldId(), hold.getBuyer(), formatSeats(hold.getSeatsList()));
    }
    return PageOptions.formatPage(table, nextPageToken);
  }

  static String formatOrders(List<Order> orders, String nextPageToken) {
    TextTable table = new TextTable("ORDER", "BUYER", "SEATS", "PAYMENT REFERENCE");
    for (Order order : orders) {
      String seats = formatTickets(order);
      table.addRow(order.getOrderId(), order.getBuyer(), seats, order.getPaymentReference());
    }
    return PageOptions.formatPage(table, nextPageToken);
  }

  static String formatBuyerOrders(OrderPage page) {
    TextTable table = new TextTable("EVENT", "ORDER", "SEATS", "PAYMENT REFERENCE");
    for (Order order : page.getOrdersList()) {
      String seats = formatTickets(order);
      table.addRow(order.getEventId(), order.getOrderId(), seats, order.getPaymentReference());
    }
    return PageOptions.formatPage(table, page.getNextPageToken());
  }

  private static String formatTickets(Order order) {
    String seats = formatSeats(order.getSeatsList());
    return order.hasCheckedInSeats()
        ? seats + " (checked in: " + formatSeats(order.getCheckedInSeats().getNumbersList()) + ")"
        : seats;
  }

  private static String formatSeats(List<Integer> seats) {
    return seats.isEmpty()
        ? "none"
        : seats.stream().map(String::valueOf).collect(Collectors.joining(","));
  }
}
