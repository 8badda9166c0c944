package io.sunlog.inventory;

import java.util.Arrays;
import java.util.function.LongUnaryOperator;

/** Replaces the hold and order ids that a command names. */
final class CommandIds {
  private CommandIds() {}

  static Command replaceIds(Command command, LongUnaryOperator replaceId) {
    return switch (command) {
      case Command.PurchaseHold(String eventId, String buyer, long holdId, String reference) ->
          new Command.PurchaseHold(eventId, buyer, replaceId.applyAsLong(holdId), reference);
      case Command.ReleaseHold(String eventId, String buyer, long holdId) ->
          new Command.ReleaseHold(eventId, buyer, replaceId.applyAsLong(holdId));
      case Command.ExtendHold(String eventId, String buyer, long holdId, int ttlSeconds) ->
          new Command.ExtendHold(eventId, buyer, replaceId.applyAsLong(holdId), ttlSeconds);
      case Command.RefundOrder(String eventId, String buyer, long orderId, int[] seats) ->
          new Command.RefundOrder(eventId, buyer, replaceId.applyAsLong(orderId), seats);
      case Command.ExchangeSeats exchange ->
          new Command.ExchangeSeats(
              exchange.eventId(),
              exchange.buyer(),
              replaceId.applyAsLong(exchange.orderId()),
              exchange.returnedSeats(),
              exchange.selection(),
              exchange.paymentReference(),
              exchange.fromBlocked(),
              exchange.access());
      case Command.TransferOrder(
              String eventId,
              String buyer,
              long orderId,
              String toBuyer,
              int[] seats) ->
          new Command.TransferOrder(eventId, buyer, replaceId.applyAsLong(orderId), toBuyer, seats);
      case Command.CheckIn(String eventId, long orderId, int[] seats, String gate) ->
          new Command.CheckIn(eventId, replaceId.applyAsLong(orderId), seats, gate);
      case Command.ExpireHolds(String eventId, long[] holdIds) ->
          new Command.ExpireHolds(eventId, Arrays.stream(holdIds).map(replaceId).toArray());
      case Command.CreateEvent _,
          Command.AddSections _,
          Command.SetBlocked _,
          Command.SetChannel _,
          Command.SetAccessCodes _,
          Command.CancelEvent _,
          Command.CreateGroup _,
          Command.UpdateGroup _,
          Command.DeleteGroup _,
          Command.IndexOrders _,
          Command.SetOnSale _,
          Command.SetOnSaleAsScheduled _,
          Command.UpdateEvent _,
          Command.DeleteEvent _,
          Command.CreateHold _,
          Command.CreateOrder _,
          // Only releases without transactions wrote entries that are renumbered.
          Command.Transaction _,
          Command.AppendToStream _,
          Command.AppendRecord _ ->
          command;
    };
  }
}
