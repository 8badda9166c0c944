package io.sunlog.cli.inventory;

import io.sunlog.api.v1.CheckInRequest;
import io.sunlog.api.v1.ListBuyerOrdersRequest;
import io.sunlog.api.v1.ListOrdersRequest;
import io.sunlog.api.v1.RefundOrderRequest;
import io.sunlog.api.v1.Request;
import io.sunlog.api.v1.SeatList;
import io.sunlog.api.v1.TransferOrderRequest;
import io.sunlog.cli.remote.RemoteOptions;
import io.sunlog.cli.remote.WriteOptions;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code sunlog order}. */
@Command(
    name = "order",
    description = "Create, refund, exchange, transfer, check in and read orders.",
    synopsisSubcommandLabel = "COMMAND")
public final class OrderCommand {
  private static final String FROM_BLOCKED_DESCRIPTION =
      "With --seats: take blocked seats, also while the event is closed.";

  @Command(name = "create", description = "Buy seats in one step: all of them, or none.")
  void createOrder(
      @Parameters(index = "0", paramLabel = "EVENT", description = "The event id.") String eventId,
      @Option(names = "--buyer", required = true, paramLabel = "BUYER", description = "The buyer.")
          String buyer,
      @Mixin SeatSelection selection,
      @Option(names = "--from-blocked", description = FROM_BLOCKED_DESCRIPTION) boolean fromBlocked,
      @Option(
              names = "--payment-reference",
              defaultValue = "",
              paramLabel = "TEXT",
              description = "Text to store with the order.")
          String paymentReference,
      @Mixin RemoteOptions remote,
      @Mixin WriteOptions write)
      throws IOException {
    var request =
        selection
            .createOrderRequest(remote)
            .setFromBlocked(fromBlocked)
            .setEventId(eventId)
            .setBuyer(buyer)
            .setPaymentReference(paymentReference);
    write.runWrite(
        remote, Request.newBuilder().setCreateOrder(request), InventoryText::formatOrderResult);
  }

  @Command(name = "refund", description = "Free some or all seats of an order.")
  void refundOrder(
      @Parameters(index = "0", paramLabel = "EVENT", description = "The event id.") String eventId,
      @Parameters(index = "1", paramLabel = "ORDER", description = "The order id.") String orderId,
      @Option(names = "--buyer", required = true, paramLabel = "BUYER", description = "The buyer.")
          String buyer,
      @Option(
              names = "--seats",
              split = ",",
              paramLabel = "N",
              description = "The seats to refund. Default: all.")
          @Nullable List<Integer> seats,
      @Mixin RemoteOptions remote,
      @Mixin WriteOptions write)
      throws IOException {
    var request =
        RefundOrderRequest.newBuilder().setEventId(eventId).setOrderId(orderId).setBuyer(buyer);
    if (seats != null) {
      request.setSeats(createSeatList(remote, "--seats", seats));
    }
    write.runWrite(
        remote, Request.newBuilder().setRefundOrder(request), InventoryText::formatRefundResult);
  }

  @Command(name = "exchange", description = "Replace seats of an order in one step.")
  void exchangeSeats(
      @Parameters(index = "0", paramLabel = "EVENT", description = "The event id.") String eventId,
      @Parameters(index = "1", paramLabel = "ORDER", description = "The order id.") String orderId,
      @Option(names = "--buyer", required = true, paramLabel = "BUYER", description = "The buyer.")
          String buyer,
      @Option(
              names = "--return",
              split = ",",
              paramLabel = "N",
              description = "The seats to give up. Default: all.")
          @Nullable List<Integer> returnedSeats,
      @Mixin SeatSelection selection,
      @Option(names = "--from-blocked", description = FROM_BLOCKED_DESCRIPTION) boolean fromBlocked,
      @Option(
              names = "--payment-reference",
              defaultValue = "",
              paramLabel = "TEXT",
              description = "The payment of a price difference, for the change feed.")
          String paymentReference,
      @Mixin RemoteOptions remote,
      @Mixin WriteOptions write)
      throws IOException {
    var request =
        selection
            .createExchangeRequest(remote)
            .setEventId(eventId)
            .setOrderId(orderId)
            .setBuyer(buyer)
            .setFromBlocked(fromBlocked)
            .setPaymentReference(paymentReference);
    if (returnedSeats != null) {
      request.setReturnedSeats(createSeatList(remote, "--return", returnedSeats));
    }
    write.runWrite(
        remote,
        Request.newBuilder().setExchangeSeats(request),
        InventoryText::formatExchangeResult);
  }

  @Command(
      name = "transfer",
      description = "Move seats of an order to a new order of another buyer.")
  void transferOrder(
      @Parameters(index = "0", paramLabel = "EVENT", description = "The event id.") String eventId,
      @Parameters(index = "1", paramLabel = "ORDER", description = "The order id.") String orderId,
      @Option(names = "--buyer", required = true, paramLabel = "BUYER", description = "The buyer.")
          String buyer,
      @Option(
              names = "--to-buyer",
              required = true,
              paramLabel = "BUYER",
              description = "The recipient.")
          String toBuyer,
      @Option(
              names = "--seats",
              split = ",",
              paramLabel = "N",
              description = "The seats to transfer. Default: all.")
          @Nullable List<Integer> seats,
      @Mixin RemoteOptions remote,
      @Mixin WriteOptions write)
      throws IOException {
    var request =
        TransferOrderRequest.newBuilder()
            .setEventId(eventId)
            .setOrderId(orderId)
            .setBuyer(buyer)
            .setToBuyer(toBuyer);
    if (seats != null) {
      request.setSeats(createSeatList(remote, "--seats", seats));
    }
    write.runWrite(
        remote,
        Request.newBuilder().setTransferOrder(request),
        InventoryText::formatTransferResult);
  }

  @Command(name = "check-in", description = "Admit seats of an order, each only once.")
  void checkInSeats(
      @Parameters(index = "0", paramLabel = "EVENT", description = "The event id.") String eventId,
      @Parameters(index = "1", paramLabel = "ORDER", description = "The order id.") String orderId,
      @Option(
              names = "--seats",
              split = ",",
              paramLabel = "N",
              description = "The seats to admit. Default: all.")
          @Nullable List<Integer> seats,
      @Option(
              names = "--gate",
              defaultValue = "",
              paramLabel = "TEXT",
              description = "Text for the change feed.")
          String gate,
      @Mixin RemoteOptions remote,
      @Mixin WriteOptions write)
      throws IOException {
    var request = CheckInRequest.newBuilder().setEventId(eventId).setOrderId(orderId).setGate(gate);
    if (seats != null) {
      request.setSeats(createSeatList(remote, "--seats", seats));
    }
    write.runWrite(
        remote, Request.newBuilder().setCheckIn(request), InventoryText::formatCheckInResult);
  }

  /** A request without seats applies to the whole order, so an option without any is an error. */
  private static SeatList createSeatList(RemoteOptions remote, String option, List<Integer> seats) {
    if (seats.isEmpty()) {
      throw remote.createUsageError(
          option + " must name a seat; omit it for all seats of the order");
    }
    return SeatList.newBuilder().addAllNumbers(seats).build();
  }

  @Command(name = "get", description = "Show an order.")
  void getOrder(
      @Parameters(index = "0", paramLabel = "EVENT", description = "The event id.") String eventId,
      @Parameters(index = "1", paramLabel = "ORDER", description = "The order id.") String orderId,
      @Mixin ReadOptions read,
      @Mixin RemoteOptions remote)
      throws IOException {
    read.runRead(
        remote,
        inventory -> inventory.getOrder(eventId, orderId),
        order -> InventoryText.formatOrders(List.of(order), ""));
  }

  @Command(name = "list", description = "List an event's orders, or a buyer's in all events.")
  void listOrders(
      @Parameters(
              index = "0",
              arity = "0..1",
              paramLabel = "EVENT",
              description = "The event id. Default: all, with --buyer.")
          @Nullable String eventId,
      @Option(names = "--buyer", paramLabel = "BUYER", description = "Default: every buyer.")
          Optional<String> buyer,
      @Mixin PageOptions page,
      @Mixin ReadOptions read,
      @Mixin RemoteOptions remote)
      throws IOException {
    if (eventId == null) {
      var ofBuyer =
          ListBuyerOrdersRequest.newBuilder()
              .setBuyer(
                  buyer.orElseThrow(() -> remote.createUsageError("give EVENT, --buyer or both")))
              .setLimit(page.limit)
              .setPageToken(page.pageToken);
      read.runRead(
          remote,
          inventory -> inventory.listBuyerOrders(ofBuyer.build()),
          InventoryText::formatBuyerOrders);
      return;
    }
    var request =
        ListOrdersRequest.newBuilder()
            .setEventId(eventId)
            .setLimit(page.limit)
            .setPageToken(page.pageToken);
    buyer.ifPresent(request::setBuyer);
    read.runRead(
        remote,
        inventory -> inventory.listOrders(request.build()),
        orders -> InventoryText.formatOrders(orders.getOrdersList(), orders.getNextPageToken()));
  }
}
