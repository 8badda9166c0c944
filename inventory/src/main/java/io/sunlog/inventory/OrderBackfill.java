package io.sunlog.inventory;

import io.sunlog.inventory.Result.EventListing;
import java.util.List;
import java.util.Objects;

/**
 * Adds the orders from before inventory version 3 to the {@link OrderIndex}, event by event. Log
 * entries drive it, so every replica's index has the same bytes.
 *
 * <p>When most entries are of orders that are gone, or the runs repeat many ids, it adds all orders
 * again, and then removes the earlier runs. See journal/other-385-order-index.md.
 */
final class OrderBackfill {
  private static final int MAX_DUE_STEPS = 8;
  private static final int MAX_STEP_ORDERS = 8192;

  /** It follows every event id. */
  private static final String COMPLETE = OrderIndexRun.ID_PREFIX;

  private final EventStore store;
  private volatile boolean started;

  /** The index has the orders of all events up to this one. Any thread may read it. */
  private volatile String lastEventId = "";

  // It also has this event's orders up to this one.
  private String partialEventId = "";
  private long partialOrderId;

  /** While the orders are added again, the first run that stays; otherwise 0. */
  private volatile int rebuiltRun;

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

  boolean hasAllOrders() {
    return started && (rebuiltRun > 0 || lastEventId.equals(COMPLETE));
  }

  /**
   * Starts to add all orders again, if the runs have over twice their entries and one more run, or
   * excess ids. The new runs have the events in order, and so repeat few ids.
   */
  void startRebuildIfDue() {
    OrderIndex index = store.getOrderIndex();
    long excessEntryCount = index.countRunEntries() - OrderIndexRun.ENTRY_COUNT;
    EventTotals totals = store.getTotals();
    long maxOrderCount =
        (totals.getModelledBytes() - totals.getDiskBytes()) / MemoryModel.DERIVED_ORDER_BYTES;
    if ((excessEntryCount > 2 * maxOrderCount || index.getExcessIdBytes() > 0)
        && lastEventId.equals(COMPLETE)) {
      rebuiltRun = index.getRunCount();
      index.startRebuild();
      partialEventId = "";
      finishEvent("");
    }
  }

  /** Call it after a deletion, which may have removed the last event that was left to add. */
  void skipDeletedEvents() {
    if (started && !lastEventId.equals(COMPLETE)) {
      finishEvent(lastEventId);
    }
  }

  int getRebuiltRun() {
    return rebuiltRun;
  }

  void restoreRebuiltRun(int run) {
    OrderIndex index = store.getOrderIndex();
    Limits.checkRange(
        "the rebuilt run", run, run == 0 ? 0 : index.getFirstRun(), index.getRunCount());
    rebuiltRun = run;
  }

  /** Returns up to {@code count} events after {@code afterEventId} that the index may lack. */
  List<String> listUnindexedEvents(String afterEventId, int count) {
    return rebuiltRun > 0 ? List.of() : listRemainingEvents(afterEventId, count);
  }

  private List<String> listRemainingEvents(String afterEventId, int count) {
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
    if (rebuiltRun > 0 && lastEventId.equals(COMPLETE)) {
      store.getOrderIndex().removeRunsBefore(rebuiltRun);
      rebuiltRun = 0;
    }
  }
}
