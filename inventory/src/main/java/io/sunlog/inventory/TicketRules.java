package io.sunlog.inventory;

import io.sunlog.inventory.Command.CheckIn;
import io.sunlog.inventory.Command.TransferOrder;
import io.sunlog.inventory.Event.OrderSplit;
import io.sunlog.inventory.Result.Rejected;
import org.jspecify.annotations.Nullable;

/** Transfers and check-ins. A ticket is a seat together with the id of its order. */
final class TicketRules {
  private TicketRules() {}

  static Result transferOrder(
      Event event, long newOrderId, TransferOrder command, boolean mayGrow) {
    OrderSplit split = event.splitOrder(command.orderId(), command.buyer(), command.seats());
    if (split == null) {
      return event.rejectOrderCommand(command.orderId(), command.buyer());
    }
    Rejection rejection = findTicketRejection(event, split);
    if (rejection != null) {
      return new Rejected(rejection);
    }
    int[] moved = split.returned();
    if (!command.toBuyer().equals(command.buyer())
        && event.exceedsBuyerLimit(command.toBuyer(), moved.length)) {
      return new Rejected(Rejection.BUYER_LIMIT);
    }
    if (!mayGrow) {
      return new Rejected(Rejection.MEMORY_BUDGET_EXCEEDED);
    }
    Reservation order = split.order();
    event.shrinkOrder(split);
    event.addOrder(
        new Reservation(
            newOrderId,
            command.toBuyer(),
            moved,
            0,
            order.paymentReference(),
            0,
            TicketStates.selectStates(order, moved, 0)));
    return new Result.Transferred(
        newOrderId, moved, order.id(), split.kept(), order.paymentReference());
  }

  /** The memory budget never refuses it, since that would stop a venue's admission. */
  static Result checkInSeats(Event event, CheckIn command) {
    ReservationTable orders = event.getTable(ReservationKind.ORDER);
    Reservation order = orders.findReservation(command.orderId());
    if (order == null) {
      return new Rejected(Rejection.ORDER_NOT_FOUND);
    }
    OrderSplit split = OrderSplit.splitSeats(order, command.seats());
    if (split == null) {
      return new Rejected(Rejection.SEAT_NOT_IN_ORDER);
    }
    Rejection rejection = findTicketRejection(event, split);
    if (rejection != null) {
      return new Rejected(rejection);
    }
    orders.replaceSeats(order, order.seats(), TicketStates.addCheckIns(order, split.returned()));
    return new Result.CheckedIn(order.id(), split.returned());
  }

  private static @Nullable Rejection findTicketRejection(Event event, OrderSplit split) {
    if (event.isCancelled()) {
      return Rejection.EVENT_CANCELLED;
    }
    return TicketStates.hasCheckIn(split.order(), split.returned())
        ? Rejection.ALREADY_CHECKED_IN
        : null;
  }
}
