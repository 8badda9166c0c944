package io.sunlog.cli.inventory;

import io.sunlog.api.v1.ListOrdersRequest;
import io.sunlog.api.v1.RefundOrderRequest;
import io.sunlog.api.v1.Request;
import io.sunlog.cli.remote.RemoteOptions;
import io.sunlog.cli.remote.WriteOptions;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code sunlog order}. */
@Command(
    name = "order",
    description = "Create, refund and read orders.",
    synopsisSubcommandLabel = "COMMAND")
public final class OrderCommand {
  @Command(name = "create", description = "Buy seats in one step: all of them, or none.")
  void createOrder(
      @Parameters(index = "0", paramLabel = "EVENT", description = "The event id.") String eventId,
      @Option(names = "--buyer", required = true, paramLabel = "BUYER", description = "The buyer.")
          String buyer,
      @Mixin SeatSelection selection,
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
            .setEventId(eventId)
            .setBuyer(buyer)
            .setPaymentReference(paymentReference);
    write.runWrite(
        remote, Request.newBuilder().setCreateOrder(request), InventoryText::formatOrderResult);
  }

  @Command(name = "refund", description = "Free the seats of an order.")
  void refundOrder(
      @Parameters(index = "0", paramLabel = "EVENT", description = "The event id.") String eventId,
      @Parameters(index = "1", paramLabel = "ORDER", description = "The order id.") String orderId,
      @Option(names = "--buyer", required = true, paramLabel = "BUYER", description = "The buyer.")
          String buyer,
      @Mixin RemoteOptions remote,
      @Mixin WriteOptions write)
      throws IOException {
    var request =
        RefundOrderRequest.newBuilder().setEventId(eventId).setOrderId(orderId).setBuyer(buyer);
    write.runWrite(
        remote, Request.newBuilder().setRefundOrder(request), InventoryText::formatAcknowledgement);
  }

  @Command(name = "get", description = "Show an order.")
  void getOrder(
      @Parameters(index = "0", paramLabel = "EVENT", description = "The event id.") String eventId,
      @Parameters(index = "1", paramLabel = "ORDER", description = "The order id.") String orderId,
      @Mixin RemoteOptions remote)
      throws IOException {
    remote.runOperation(
        client -> client.getInventory().getOrder(eventId, orderId),
        order -> InventoryText.formatOrders(List.of(order), ""));
  }

  @Command(name = "list", description = "List a buyer's orders.")
  void listOrders(
      @Parameters(index = "0", paramLabel = "EVENT", description = "The event id.") String eventId,
      @Option(names = "--buyer", required = true, paramLabel = "BUYER", description = "The buyer.")
          String buyer,
      @Mixin PageOptions page,
      @Mixin RemoteOptions remote)
      throws IOException {
    var request =
        ListOrdersRequest.newBuilder()
            .setEventId(eventId)
            .setBuyer(buyer)
            .setLimit(page.limit)
            .setPageToken(page.pageToken)
            .build();
    remote.runOperation(
        client -> client.getInventory().listOrders(request),
        orders -> InventoryText.formatOrders(orders.getOrdersList(), orders.getNextPageToken()));
  }
}
