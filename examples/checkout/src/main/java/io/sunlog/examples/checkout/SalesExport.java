package io.sunlog.examples.checkout;

import static java.util.stream.Collectors.joining;

import io.sunlog.api.FeedEntries;
import io.sunlog.api.v1.LogEntry;
import io.sunlog.api.v1.ReadLogRequest;
import io.sunlog.api.v1.Request;
import io.sunlog.api.v1.Response;
import io.sunlog.api.v1.WriteEntry;
import io.sunlog.client.ChangeFeed;
import io.sunlog.client.SeatDirectory;
import io.sunlog.client.SunlogClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** An event's sales for finance, from the change feed alone: one line for each change of a seat. */
final class SalesExport {
  private static final String HEADER =
      "time,index,type,quantity,order,payment_reference,seat,section,row,label,category";

  /** A seat of an order. */
  record Ticket(String orderId, String paymentReference, int seat) {}

  private final SeatDirectory directory = new SeatDirectory();
  private final List<String> lines = new ArrayList<>(List.of(HEADER));
  private final Map<Ticket, Integer> quantities = new HashMap<>();

  /** Reads the feed from the event's creation at {@code firstIndex} up to {@code lastIndex}. */
  void readFeed(SunlogClient client, String eventId, long firstIndex, long lastIndex)
      throws InterruptedException {
    var request = ReadLogRequest.newBuilder().setEvent(eventId).setFrom(firstIndex);
    request.setFeedVersion(FeedEntries.LATEST_VERSION);
    try (ChangeFeed feed = client.openChangeFeed(request.build())) {
      while (feed.getNextIndex() <= lastIndex) {
        for (LogEntry entry : feed.pollEntries(Duration.ofMillis(100))) {
          for (WriteEntry write : FeedEntries.listAppliedWrites(entry)) {
            if (entry.getIndex() <= lastIndex
                && FeedEntries.getEventId(write.getRequest()).equals(eventId)) {
              addWrite(entry, write.getRequest(), write.getResult());
            }
          }
        }
      }
    }
  }

  /** Returns each ticket's sum of quantities, if it is not 0. */
  Map<Ticket, Integer> getQuantities() {
    return quantities;
  }

  void writeFile(Path file) throws IOException {
    Files.write(file, lines);
  }

  private void addWrite(LogEntry entry, Request request, Response result) {
    var order = result.getOrderResult();
    var refund = result.getRefundResult();
    var exchange = result.getExchangeResult();
    switch (request.getOperationCase()) {
      case CREATE_EVENT -> directory.addSections(0, request.getCreateEvent().getSectionsList());
      case ADD_SECTIONS ->
          directory.addSections(
              result.getAddedSections().getFirstSeat(), request.getAddSections().getSectionsList());
      case PURCHASE_HOLD -> {
        String payment = request.getPurchaseHold().getPaymentReference();
        addLines(entry, "sale", 1, order.getOrderId(), payment, order.getSeatsList());
      }
      case CREATE_ORDER -> {
        String payment = request.getCreateOrder().getPaymentReference();
        addLines(entry, "sale", 1, order.getOrderId(), payment, order.getSeatsList());
      }
      case REFUND_ORDER -> {
        String payment = refund.getPaymentReference();
        addLines(entry, "refund", -1, refund.getOrderId(), payment, refund.getSeatsList());
      }
      case EXCHANGE_SEATS -> {
        String orderId = exchange.getOrderId();
        String payment = exchange.getPaymentReference();
        addLines(entry, "exchange", -1, orderId, payment, exchange.getFreedSeatsList());
        addLines(entry, "exchange", 1, orderId, payment, exchange.getSoldSeatsList());
      }
      case TRANSFER_ORDER -> {
        var transfer = result.getTransferResult();
        String payment = transfer.getPaymentReference();
        addLines(
            entry, "transfer", -1, transfer.getFromOrderId(), payment, transfer.getSeatsList());
        addLines(entry, "transfer", 1, transfer.getOrderId(), payment, transfer.getSeatsList());
      }
      default -> {}
    }
  }

  private void addLines(
      LogEntry entry,
      String type,
      int quantity,
      String orderId,
      String payment,
      List<Integer> seats) {
    Instant time = Instant.ofEpochMilli(entry.getWallTimeMs());
    String prefix = formatCells(time, entry.getIndex(), type, quantity, orderId, payment);
    for (int seat : seats) {
      SeatDirectory.Location location = directory.getLocation(seat);
      lines.add(
          prefix
              + ","
              + formatCells(
                  seat, location.section(), location.row(), location.label(), location.category()));
      quantities.merge(
          new Ticket(orderId, payment, seat),
          quantity,
          (sum, added) -> sum + added == 0 ? null : sum + added);
    }
  }

  private static String formatCells(Object... values) {
    return Stream.of(values)
        .map(String::valueOf)
        .map(text -> text.matches("[\\w:.-]*") ? text : '"' + text.replace("\"", "\"\"") + '"')
        .collect(joining(","));
  }
}
