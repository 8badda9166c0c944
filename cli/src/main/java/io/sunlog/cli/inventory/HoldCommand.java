package io.sunlog.cli.inventory;

import io.sunlog.api.v1.ExtendHoldRequest;
import io.sunlog.api.v1.ListHoldsRequest;
import io.sunlog.api.v1.PurchaseHoldRequest;
import io.sunlog.api.v1.ReleaseHoldRequest;
import io.sunlog.api.v1.Request;
import io.sunlog.cli.remote.RemoteOptions;
import io.sunlog.cli.remote.WriteOptions;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code sunlog hold}. */
@Command(
    name = "hold",
    description = "Create, purchase, release, extend and read holds.",
    synopsisSubcommandLabel = "COMMAND")
public final class HoldCommand {
  @Command(name = "create", description = "Hold seats: all of them, or none.")
  void createHold(
      @Parameters(index = "0", paramLabel = "EVENT", description = "The event id.") String eventId,
      @Option(names = "--buyer", required = true, paramLabel = "BUYER", description = "The buyer.")
          String buyer,
      @Mixin SeatSelection selection,
      @Option(
              names = "--ttl",
              paramLabel = "SECONDS",
              description = "The lifetime of the hold. Default: 600.")
          Optional<Integer> ttlSeconds,
      @Mixin RemoteOptions remote,
      @Mixin WriteOptions write)
      throws IOException {
    var request = selection.createHoldRequest(remote).setEventId(eventId).setBuyer(buyer);
    ttlSeconds.ifPresent(request::setTtlS);
    write.runWrite(
        remote, Request.newBuilder().setCreateHold(request), InventoryText::formatHoldResult);
  }

  @Command(name = "purchase", description = "Turn a hold into an order.")
  void purchaseHold(
      @Parameters(index = "0", paramLabel = "EVENT", description = "The event id.") String eventId,
      @Parameters(index = "1", paramLabel = "HOLD", description = "The hold id.") String holdId,
      @Option(names = "--buyer", required = true, paramLabel = "BUYER", description = "The buyer.")
          String buyer,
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
        PurchaseHoldRequest.newBuilder()
            .setEventId(eventId)
            .setHoldId(holdId)
            .setBuyer(buyer)
            .setPaymentReference(paymentReference);
    write.runWrite(
        remote, Request.newBuilder().setPurchaseHold(request), InventoryText::formatOrderResult);
  }

  @Command(name = "release", description = "Free the seats of a hold.")
  void releaseHold(
      @Parameters(index = "0", paramLabel = "EVENT", description = "The event id.") String eventId,
      @Parameters(index = "1", paramLabel = "HOLD", description = "The hold id.") String holdId,
      @Option(names = "--buyer", required = true, paramLabel = "BUYER", description = "The buyer.")
          String buyer,
      @Mixin RemoteOptions remote,
      @Mixin WriteOptions write)
      throws IOException {
    var request =
        ReleaseHoldRequest.newBuilder().setEventId(eventId).setHoldId(holdId).setBuyer(buyer);
    write.runWrite(
        remote, Request.newBuilder().setReleaseHold(request), InventoryText::formatAcknowledgement);
  }

  @Command(name = "extend", description = "Extend the lifetime of a hold.")
  void extendHold(
      @Parameters(index = "0", paramLabel = "EVENT", description = "The event id.") String eventId,
      @Parameters(index = "1", paramLabel = "HOLD", description = "The hold id.") String holdId,
      @Option(names = "--buyer", required = true, paramLabel = "BUYER", description = "The buyer.")
          String buyer,
      @Option(
              names = "--ttl",
              paramLabel = "SECONDS",
              description = "The lifetime of the hold. Default: 600.")
          Optional<Integer> ttlSeconds,
      @Mixin RemoteOptions remote,
      @Mixin WriteOptions write)
      throws IOException {
    var request =
        ExtendHoldRequest.newBuilder().setEventId(eventId).setHoldId(holdId).setBuyer(buyer);
    ttlSeconds.ifPresent(request::setTtlS);
    write.runWrite(
        remote, Request.newBuilder().setExtendHold(request), InventoryText::formatHoldResult);
  }

  @Command(name = "get", description = "Show a hold.")
  void getHold(
      @Parameters(index = "0", paramLabel = "EVENT", description = "The event id.") String eventId,
      @Parameters(index = "1", paramLabel = "HOLD", description = "The hold id.") String holdId,
      @Mixin ReadOptions read,
      @Mixin RemoteOptions remote)
      throws IOException {
    read.runRead(
        remote,
        inventory -> inventory.getHold(eventId, holdId),
        hold -> InventoryText.formatHolds(List.of(hold), ""));
  }

  @Command(name = "list", description = "List an event's holds.")
  void listHolds(
      @Parameters(index = "0", paramLabel = "EVENT", description = "The event id.") String eventId,
      @Option(names = "--buyer", paramLabel = "BUYER", description = "Default: every buyer.")
          Optional<String> buyer,
      @Mixin PageOptions page,
      @Mixin ReadOptions read,
      @Mixin RemoteOptions remote)
      throws IOException {
    var request =
        ListHoldsRequest.newBuilder()
            .setEventId(eventId)
            .setLimit(page.limit)
            .setPageToken(page.pageToken);
    buyer.ifPresent(request::setBuyer);
    read.runRead(
        remote,
        inventory -> inventory.listHolds(request.build()),
        holds -> InventoryText.formatHolds(holds.getHoldsList(), holds.getNextPageToken()));
  }
}
