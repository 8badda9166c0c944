package io.sunlog.server.translation;

import static io.sunlog.server.translation.CommandFormatter.listSeats;
import static io.sunlog.server.translation.ReservationIds.ORDER;

import io.sunlog.api.v1.CheckInRequest;
import io.sunlog.api.v1.CheckInResult;
import io.sunlog.api.v1.SeatList;
import io.sunlog.api.v1.TransferOrderRequest;
import io.sunlog.api.v1.TransferResult;
import io.sunlog.inventory.Command;
import io.sunlog.inventory.Result;

/** Converts the requests and results of transfers and check-ins, in both directions. */
final class TicketTranslator {
  private TicketTranslator() {}

  static Command parseTransfer(TransferOrderRequest transfer) {
    return new Command.TransferOrder(
        transfer.getEventId(),
        transfer.getBuyer(),
        ORDER.parseId(transfer.getOrderId()),
        transfer.getToBuyer(),
        CommandTranslator.parseOrderSeats("seats", transfer.hasSeats(), transfer.getSeats()));
  }

  static TransferOrderRequest.Builder formatTransfer(Command.TransferOrder transfer) {
    TransferOrderRequest.Builder request =
        TransferOrderRequest.newBuilder()
            .setEventId(transfer.eventId())
            .setBuyer(transfer.buyer())
            .setOrderId(ORDER.formatId(transfer.orderId()))
            .setToBuyer(transfer.toBuyer());
    return transfer.seats().length == 0
        ? request
        : request.setSeats(formatSeatList(transfer.seats()));
  }

  static Command parseCheckIn(CheckInRequest checkIn) {
    return new Command.CheckIn(
        checkIn.getEventId(), ORDER.parseId(checkIn.getOrderId()),
        CommandTranslator.parseOrderSeats("seats", checkIn.hasSeats(), checkIn.getSeats()),
            checkIn.getGate());
  }

  static CheckInRequest.Builder formatCheckIn(Command.CheckIn checkIn) {
    CheckInRequest.Builder request =
        CheckInRequest.newBuilder()
            .setEventId(checkIn.eventId())
            .setOrderId(ORDER.formatId(checkIn.orderId()))
            .setGate(checkIn.gate());
    return checkIn.seats().length == 0
        ? request
        : request.setSeats(formatSeatList(checkIn.seats()));
  }

  static TransferResult.Builder formatTransferred(Result.Transferred moved) {
    return TransferResult.newBuilder()
        .setOrderId(ORDER.formatId(moved.orderId()))
        .addAllSeats(listSeats(moved.seats()))
        .setFromOrderId(ORDER.formatId(moved.fromOrderId()))
        .addAllRemainingSeats(listSeats(moved.remainingSeats()))
        .setPaymentReference(moved.paymentReference());
  }

  static CheckInResult.Builder formatCheckedIn(Result.CheckedIn admitted) {
    return CheckInResult.newBuilder()
        .setOrderId(ORDER.formatId(admitted.orderId()))
        .addAllSeats(listSeats(admitted.seats()));
  }

  static SeatList.Builder formatSeatList(int[] seats) {
    return SeatList.newBuilder().addAllNumbers(listSeats(seats));
  }
}
