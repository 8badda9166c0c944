package io.sunlog.inventory;

import io.sunlog.inventory.Result.EventListing;
import java.util.List;
import java.util.Objects;

/**
 * Adds the orders from before inventory version 3 to the {@link OrderIndex}, event by event. Log
 * entries drive it, so every replica's index has the same bytes.
 */
final class OrderBackfill {
  private static final int MAX_DUE_STEPS = 8;
  private static final int MAX_STEP_ORDERS = 8192;

  /** It follows every event id. */
  private static final String COMPLETE = OrderIndexRun.ID_PREFIX;

  private final EventStore store;
  private boolean started;

  /** The index has the orders of all events up to this one. Any thread may read it. */
  private volatile String lastEventId = "";

  // It also has this event's orders up to this one.
  private String partialEventId = "";
  private long partialOrderId;

  OrderBackfill(EventStore store) {
    this.store = store;
  }

  /** From now on, each new order enters the index at once. A repeated call has no effect. */
  void startBackfill() {
    if (!started) {
      started = true;
      finishEvent("");
    }
  }

  boolean isStarted() {
    return started;
  }

  /** Returns up to {@code count} events after {@code afterEventId} that the index may lack. */
  List<String> listRemainingEvents(String afterEventId, int count) {
    String last = lastEventId;
    return last.equals(COMPLETE)
        ? List.of()
        : store.listEvents(afterEventId.compareTo(last) > 0 ? afterEventId : last, count).stream()
            .map(EventListing::eventId)
            .toList();
  }

  List<byte[]> getDueCommands() {
    return !started
        ? List.of()
        : listRemainingEvents("", MAX_DUE_STEPS).stream()
            .map(eventId -> CommandCodec.encodeCommand(new Command.IndexOrders(eventId)))
            .toList();
  }

  /** It has no effect unless {@code eventId} is the next event. */
  Result indexOrders(String eventId) {
    if (!started || !listRemainingEvents("", 1).contains(eventId)) {
      return new Result.Done();
    }
    ReservationTable orders =
        Objects.requireNonNull(store.findEvent(eventId)).getTable(ReservationKind.ORDER);
    long orderId = eventId.equals(partialEventId) ? partialOrderId : 0;
    for (int count = 0; count < MAX_STEP_ORDERS; count++) {
      Reservation order = orders.findNextOfBuyer("", orderId);
      if (order == null) {
        finishEvent(eventId);
        return new Result.Done();
      }
      store.getOrderIndex().addOrder(order.buyer(), eventId);
      orderId = order.id();
    }
    partialEventId = eventId;
    partialOrderId = orderId;
    return new Result.Done();
  }

  ByteWriter writeTo(ByteWriter writer) {
    return writer
        .writeBoolean(started)
        .writeText(lastEventId)
        .writeText(partialEventId)
        .writeNumber(partialOrderId);
  }

  void restoreFrom(ByteReader reader) {
    started = reader.readBoolean();
    lastEventId = reader.readText();
    if (!lastEventId.isEmpty() && !lastEventId.equals(COMPLETE)) {
      Limits.checkEventId(lastEventId);
    }
    partialEventId = reader.readText();
    partialOrderId = reader.readNumber();
  }

  private void finishEvent(String eventId) {
    lastEventId = store.listEvents(eventId, 1).isEmpty() ? COMPLETE : eventId;
  }
}
