package io.sunlog.server.translation;

import com.google.protobuf.ByteString;
import io.sunlog.api.v1.AddSectionsRequest;
import io.sunlog.api.v1.AppendRecordRequest;
import io.sunlog.api.v1.BlockSeatsRequest;
import io.sunlog.api.v1.CancelEventRequest;
import io.sunlog.api.v1.CloseEventRequest;
import io.sunlog.api.v1.CreateEventRequest;
import io.sunlog.api.v1.CreateGroupRequest;
import io.sunlog.api.v1.CreateHoldRequest;
import io.sunlog.api.v1.CreateOrderRequest;
import io.sunlog.api.v1.DeleteEventRequest;
import io.sunlog.api.v1.DeleteGroupRequest;
import io.sunlog.api.v1.ExchangeSeatsRequest;
import io.sunlog.api.v1.ExtendHoldRequest;
import io.sunlog.api.v1.OpenEventRequest;
import io.sunlog.api.v1.PurchaseHoldRequest;
import io.sunlog.api.v1.RefundOrderRequest;
import io.sunlog.api.v1.ReleaseHoldRequest;
import io.sunlog.api.v1.Request;
import io.sunlog.api.v1.SeatList;
import io.sunlog.api.v1.UnblockSeatsRequest;
import io.sunlog.api.v1.UpdateGroupRequest;
import io.sunlog.inventory.Command;
import io.sunlog.inventory.SeatSelection;
import io.sunlog.inventory.SeatSet;
import java.util.ArrayList;
import java.util.List;

/** Converts inventory commands back to API writes, for the change feed. */
final class CommandFormatter {
  private CommandFormatter() {}

  /** Returns the write that gives {@code command}, without session fields. */
  static Request.Builder formatCommand(Command command) {
    Request.Builder request = Request.newBuilder();
    return switch (command) {
      case Command.CreateEvent create -> request.setCreateEvent(formatCreateEvent(create));
      case Command.SetOnSale set ->
          set.onSale()
              ? request.setOpenEvent(OpenEventRequest.newBuilder().setEventId(set.eventId()))
              : request.setCloseEvent(CloseEventRequest.newBuilder().setEventId(set.eventId()));
      case Command.SetOnSaleAsScheduled set ->
          formatCommand(new Command.SetOnSale(set.eventId(), set.onSale()));
      case Command.UpdateEvent update ->
          request.setUpdateEvent(SaleTimesTranslator.formatUpdate(update));
      case Command.DeleteEvent delete ->
          request.setDeleteEvent(
              DeleteEventRequest.newBuilder()
                  .setEventId(delete.eventId())
                  .setForce(delete.force()));
      case Command.CreateHold hold -> request.setCreateHold(formatCreateHold(hold));
      case Command.CreateOrder order -> request.setCreateOrder(formatCreateOrder(order));
      case Command.PurchaseHold purchase ->
          request.setPurchaseHold(
              PurchaseHoldRequest.newBuilder()
                  .setEventId(purchase.eventId())
                  .setBuyer(purchase.buyer())
                  .setHoldId(ReservationIds.HOLD.formatId(purchase.holdId()))
                  .setPaymentReference(purchase.paymentReference()));
      case Command.ReleaseHold release ->
          request.setReleaseHold(
              ReleaseHoldRequest.newBuilder()
                  .setEventId(release.eventId())
                  .setBuyer(release.buyer())
                  .setHoldId(ReservationIds.HOLD.formatId(release.holdId())));
      case Command.ExtendHold extend ->
          request.setExtendHold(
              ExtendHoldRequest.newBuilder()
                  .setEventId(extend.eventId())
                  .setBuyer(extend.buyer())
                  .setHoldId(ReservationIds.HOLD.formatId(extend.holdId()))
                  .setTtlS(extend.ttlSeconds()));
      case Command.RefundOrder refund -> request.setRefundOrder(formatRefund(refund));
      case Command.ExchangeSeats exchange -> request.setExchangeSeats(formatExchange(exchange));
      case Command.TransferOrder transfer ->
          request.setTransferOrder(TicketTranslator.formatTransfer(transfer));
      case Command.CheckIn checkIn -> request.setCheckIn(TicketTranslator.formatCheckIn(checkIn));
      case Command.SetChannel set -> request.setSetChannel(ChannelTranslator.formatChannel(set));
      case Command.SetAccessCodes set ->
          request.setSetAccessCodes(ChannelTranslator.formatCodes(set));
      case Command.AddSections add ->
          request.setAddSections(
              AddSectionsRequest.newBuilder()
                  .setEventId(add.eventId())
                  .addAllSections(SeatPlanTranslator.formatSections(add.plan()))
                  .addAllCategories(SeatPlanTranslator.formatCategories(add.plan())));
      case Command.SetBlocked set ->
          set.blocked()
              ? request.setBlockSeats(formatBlock(set))
              : request.setUnblockSeats(formatUnblock(set));
      case Command.CancelEvent cancel ->
          request.setCancelEvent(CancelEventRequest.newBuilder().setEventId(cancel.eventId()));
      case Command.CreateGroup create ->
          request.setCreateGroup(
              CreateGroupRequest.newBuilder()
                  .setGroupId(create.groupId())
                  .setMaxSeatsPerBuyer(create.maxSeatsPerBuyer()));
      case Command.UpdateGroup update ->
          request.setUpdateGroup(
              UpdateGroupRequest.newBuilder()
                  .setGroupId(update.groupId())
                  .setMaxSeatsPerBuyer(update.maxSeatsPerBuyer()));
      case Command.DeleteGroup delete ->
          request.setDeleteGroup(DeleteGroupRequest.newBuilder().setGroupId(delete.groupId()));
      case Command.Transaction transaction ->
          request.setExecuteTransaction(TransactionTranslator.formatTransaction(transaction));
      case Command.AppendToStream append -> request.setAppendRecord(formatAppend(append));
      case Command.AppendRecord append ->
          request.setAppendRecord(
              AppendRecordRequest.newBuilder().setData(ByteString.copyFrom(append.data())));
      case Command.ExpireHolds _, Command.IndexOrders _ ->
          throw new IllegalArgumentException(command + " is not a client write");
    };
  }

  static List<Integer> listSeats(int[] seats) {
    List<Integer> list = new ArrayList<>(seats.length);
    for (int seat : seats) {
      list.add(seat);
    }
    return list;
  }

  private static RefundOrderRequest.Builder formatRefund(Command.RefundOrder refund) {
    RefundOrderRequest.Builder request =
        RefundOrderRequest.newBuilder()
            .setEventId(refund.eventId())
            .setBuyer(refund.buyer())
            .setOrderId(ReservationIds.ORDER.formatId(refund.orderId()));
    return refund.seats().length == 0
        ? request
        : request.setSeats(SeatList.newBuilder().addAllNumbers(listSeats(refund.seats())));
  }

  private static ExchangeSeatsRequest.Builder formatExchange(Command.ExchangeSeats exchange) {
    ExchangeSeatsRequest.Builder request =
        ExchangeSeatsRequest.newBuilder()
            .setEventId(exchange.eventId())
            .setBuyer(exchange.buyer())
            .setChannel(exchange.access().channel())
            .setAccessCode(exchange.access().code())
            .setOrderId(ReservationIds.ORDER.formatId(exchange.orderId()))
            .setFromBlocked(exchange.fromBlocked())
            .setPaymentReference(exchange.paymentReference());
    if (exchange.returnedSeats().length > 0) {
      request.setReturnedSeats(
          SeatList.newBuilder().addAllNumbers(listSeats(exchange.returnedSeats())));
    }
    return switch (exchange.selection()) {
      case SeatSelection.Named named -> request.addAllSeats(listSeats(named.seats()));
      case SeatSelection.BestAvailable best ->
          request
              .setCount(best.count())
              .setSection(best.section())
              .setCategory(best.category())
              .setAdjacent(best.adjacent());
    };
  }

  private static BlockSeatsRequest.Builder formatBlock(Command.SetBlocked set) {
    BlockSeatsRequest.Builder request =
        BlockSeatsRequest.newBuilder().setEventId(set.eventId()).setNote(set.note());
    return switch (set.seats()) {
      case SeatSelection.Named named -> request.addAllSeats(listSeats(named.seats()));
      case SeatSet.Interval interval -> request.setFrom(interval.from()).setCount(interval.count());
    };
  }

  private static UnblockSeatsRequest.Builder formatUnblock(Command.SetBlocked set) {
    UnblockSeatsRequest.Builder request =
        UnblockSeatsRequest.newBuilder().setEventId(set.eventId()).setNote(set.note());
    return switch (set.seats()) {
      case SeatSelection.Named named -> request.addAllSeats(listSeats(named.seats()));
      case SeatSet.Interval interval -> request.setFrom(interval.from()).setCount(interval.count());
    };
  }

  private static CreateEventRequest.Builder formatCreateEvent(Command.CreateEvent create) {
    return SaleTimesTranslator.formatCreation(create.times())
        .setEventId(create.eventId())
        .setMaxSeatsPerBuyer(create.maxSeatsPerBuyer())
        .setOnSale(create.onSale())
        .addAllSections(SeatPlanTranslator.formatSections(create.plan()))
        .addAllCategories(SeatPlanTranslator.formatCategories(create.plan()));
  }

  private static CreateHoldRequest.Builder formatCreateHold(Command.CreateHold hold) {
    CreateHoldRequest.Builder request =
        CreateHoldRequest.newBuilder()
            .setEventId(hold.eventId())
            .setBuyer(hold.buyer())
            .setChannel(hold.access().channel())
            .setAccessCode(hold.access().code())
            .setTtlS(hold.ttlSeconds());
    return switch (hold.selection()) {
      case SeatSelection.Named named -> request.addAllSeats(listSeats(named.seats()));
      case SeatSelection.BestAvailable best ->
          request
              .setCount(best.count())
              .setSection(best.section())
              .setCategory(best.category())
              .setAdjacent(best.adjacent());
    };
  }

  private static CreateOrderRequest.Builder formatCreateOrder(Command.CreateOrder order) {
    CreateOrderRequest.Builder request =
        CreateOrderRequest.newBuilder()
            .setEventId(order.eventId())
            .setBuyer(order.buyer())
            .setChannel(order.access().channel())
            .setAccessCode(order.access().code())
            .setPaymentReference(order.paymentReference())
            .setFromBlocked(order.fromBlocked());
    return switch (order.selection()) {
      case SeatSelection.Named named -> request.addAllSeats(listSeats(named.seats()));
      case SeatSelection.BestAvailable best ->
          request
              .setCount(best.count())
              .setSection(best.section())
              .setCategory(best.category())
              .setAdjacent(best.adjacent());
    };
  }

  private static AppendRecordRequest.Builder formatAppend(Command.AppendToStream append) {
    AppendRecordRequest.Builder request =
        AppendRecordRequest.newBuilder()
            .setStream(append.stream())
            .setDeleteStream(append.deletesStream())
            .setData(ByteString.copyFrom(append.data()));
    Long expectedIndex = append.expectedIndex();
    return expectedIndex == null ? request : request.setExpectedIndex(expectedIndex);
  }
}
