package io.sunlog.bench.operation;

import com.google.protobuf.ByteString;
import io.sunlog.api.v1.AddSectionsRequest;
import io.sunlog.api.v1.AppendRecordRequest;
import io.sunlog.api.v1.BlockSeatsRequest;
import io.sunlog.api.v1.CheckInRequest;
import io.sunlog.api.v1.CreateEventRequest;
import io.sunlog.api.v1.CreateHoldRequest;
import io.sunlog.api.v1.CreateOrderRequest;
import io.sunlog.api.v1.ExchangeSeatsRequest;
import io.sunlog.api.v1.GetSeatRangeRequest;
import io.sunlog.api.v1.HoldResult;
import io.sunlog.api.v1.ListAccessCodesRequest;
import io.sunlog.api.v1.ListEventsRequest;
import io.sunlog.api.v1.ListHoldsRequest;
import io.sunlog.api.v1.ListOrdersRequest;
import io.sunlog.api.v1.PurchaseHoldRequest;
import io.sunlog.api.v1.SetAccessCodesRequest;
import io.sunlog.api.v1.SetChannelRequest;
import io.sunlog.api.v1.TransferOrderRequest;
import io.sunlog.api.v1.UnblockSeatsRequest;
import io.sunlog.bench.operation.SampleEvent.Occupancy;
import io.sunlog.bench.workload.EventLayout;
import io.sunlog.client.Inventory;
import io.sunlog.client.Result;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;

/** Times every inventory operation on one event through one client. */
final class OperationTimer {
  private static final String BUYER = "ada";
  private static final ByteString RECORD = ByteString.copyFrom(new byte[100]);

  private final Inventory inventory;
  private final SampleEvent event;
  private final String eventId;
  private final SplittableRandom random = new SplittableRandom(1);
  private final Map<String, Histogram> nanosByOperation = new LinkedHashMap<>();

  OperationTimer(Inventory inventory, SampleEvent event) {
    this.inventory = inventory;
    this.event = event;
    eventId = event.id();
  }

  Map<String, Histogram> getNanosByOperation() {
    return nanosByOperation;
  }

  /** Runs each operation once and restores the event's seats. An unexpected outcome throws. */
  void runRound() {
    runCheckout();
    runBestAvailable();
    runEventOperations();
    if (event.mapped()) {
      runBoxOfficeOperations();
    }
  }

  private void runBoxOfficeOperations() {
    int seat = event.drawFreeSeat(random);
    var block = BlockSeatsRequest.newBuilder().setEventId(eventId).addSeats(seat).build();
    timeSuccess("`BlockSeats`, 1", () -> inventory.blockSeats(block));
    var unblock = UnblockSeatsRequest.newBuilder().setEventId(eventId).addSeats(seat).build();
    timeSuccess("`UnblockSeats`, 1", () -> inventory.unblockSeats(unblock));
    var best =
        CreateOrderRequest.newBuilder()
            .setEventId(eventId)
            .setBuyer(BUYER)
            .setCount(1)
            .setCategory(EventLayout.getTier(seat))
            .build();
    String orderId =
        timeSuccess("`CreateOrder`, best 1 in a tier", () -> inventory.createOrder(best))
            .getOrderId();
    var exchange =
        ExchangeSeatsRequest.newBuilder()
            .setEventId(eventId)
            .setBuyer(BUYER)
            .setOrderId(orderId)
            .setCount(1)
            .build();
    var seats =
        timeSuccess("`ExchangeSeats`", () -> inventory.exchangeSeats(exchange)).getSeatsList();
    timeSuccess(
        "`RefundOrder`, named", () -> inventory.refundSeats(eventId, orderId, BUYER, seats));
    var orders = ListOrdersRequest.newBuilder().setEventId(eventId).build();
    timeSuccess("`ListOrders`, all buyers", () -> inventory.listOrders(orders));
    timeSuccess("`GetSeatMap`", () -> inventory.getSeatMap(eventId, ""));
  }

  /** Runs the operations that cannot be undone, or that need an event without orders. */
  private void changeEmptyEvent(String id) {
    var block = BlockSeatsRequest.newBuilder().setEventId(id).setCount(event.seatCount()).build();
    timeSuccess("`BlockSeats`, all", () -> inventory.blockSeats(block));
    var unblock =
        UnblockSeatsRequest.newBuilder().setEventId(id).setCount(event.seatCount()).build();
    timeSuccess("`UnblockSeats`, all", () -> inventory.unblockSeats(unblock));
    runPresaleOperations(id, 1);
    runPresaleOperations(id, Math.min(1000, event.seatCount()));
    var addition = AddSectionsRequest.newBuilder().setEventId(id);
    addition.addSectionsBuilder().setName("box").addRowsBuilder().setName("A").setSeats(20);
    timeSuccess("`AddSections`", () -> inventory.addSections(addition.build()));
    timeSuccess("`CancelEvent`", () -> inventory.cancelEvent(id));
  }

  /** Each request has {@code size} seats or codes. The event has no order before or afterwards. */
  private void runPresaleOperations(String id, int size) {
    String name = "c" + size;
    String sizeName = size == 1 ? "1" : "up to 1,000";
    var channel =
        SetChannelRequest.newBuilder()
            .setEventId(id)
            .setName(name)
            .setCount(Math.min(1_000_000, event.seatCount()));
    timeSuccess("`SetChannel`, all", () -> inventory.setChannel(channel.build()));
    var codes = SetAccessCodesRequest.newBuilder().setEventId(id).setChannel(name).setMaxUses(size);
    IntStream.range(0, size).forEach(number -> codes.addCodes("%064d".formatted(number)));
    timeSuccess("`SetAccessCodes`, " + sizeName, () -> inventory.setAccessCodes(codes.build()));
    var list = ListAccessCodesRequest.newBuilder().setEventId(id).setLimit(size).build();
    timeSuccess("`ListAccessCodes`, " + sizeName, () -> inventory.listAccessCodes(list));
    timeSuccess("`ListChannels`", () -> inventory.listChannels(id));
    var range = GetSeatRangeRequest.newBuilder().setEventId(id).setChannel("public").build();
    timeSuccess("`GetSeatRange`, 100,000 of a channel", () -> inventory.getSeatRange(range));
    var order =
        CreateOrderRequest.newBuilder()
            .setEventId(id)
            .setBuyer(BUYER)
            .setCount(size)
            .setAdjacent(false)
            .setAccessCode(codes.getCodes(0));
    String soldId =
        timeSuccess(
                "`CreateOrder` with a code, " + sizeName,
                () -> inventory.createOrder(order.build()))
            .getOrderId();
    var transfer =
        TransferOrderRequest.newBuilder()
            .setEventId(id)
            .setBuyer(BUYER)
            .setOrderId(soldId)
            .setToBuyer("bob");
    String orderId =
        timeSuccess("`TransferOrder`, " + sizeName, () -> inventory.transferOrder(transfer.build()))
            .getOrderId();
    var checkIn = CheckInRequest.newBuilder().setEventId(id).setOrderId(orderId).build();
    timeSuccess("`CheckIn`, " + sizeName, () -> inventory.checkInSeats(checkIn));
    inventory.refundOrder(id, orderId, "bob").getValueOrThrow();
  }

  private void runCheckout() {
    int seat = event.drawFreeSeat(random);
    var hold = createHoldRequest().addSeats(seat).build();
    String holdId =
        timeSuccess("`CreateHold`, named", () -> inventory.createHold(hold)).getHoldId();
    timeRejection("`CreateHold`, taken", hold);
    timeSuccess("`ExtendHold`", () -> inventory.extendHold(eventId, holdId, BUYER, 900));
    timeSuccess("`GetHold`", () -> inventory.getHold(eventId, holdId));
    var holds = ListHoldsRequest.newBuilder().setEventId(eventId).setBuyer(BUYER).build();
    timeSuccess("`ListHolds`", () -> inventory.listHolds(holds));
    var purchase =
        PurchaseHoldRequest.newBuilder().setEventId(eventId).setBuyer(BUYER).setHoldId(holdId);
    String orderId =
        timeSuccess("`PurchaseHold`", () -> inventory.purchaseHold(purchase.build())).getOrderId();
    var repeated =
        timeOperation("`PurchaseHold`, repeated", () -> inventory.purchaseHold(purchase.build()));
    if (!repeated.response().getOrder().getOrderId().equals(orderId)) {
      throw new IllegalStateException("expected the order " + orderId + ", but got " + repeated);
    }
    timeSuccess("`GetOrder`", () -> inventory.getOrder(eventId, orderId));
    var orders = ListOrdersRequest.newBuilder().setEventId(eventId).setBuyer(BUYER).build();
    timeSuccess("`ListOrders`", () -> inventory.listOrders(orders));
    timeSuccess("`RefundOrder`", () -> inventory.refundOrder(eventId, orderId, BUYER));
    var order = CreateOrderRequest.newBuilder().setEventId(eventId).setBuyer(BUYER).addSeats(seat);
    var created = timeSuccess("`CreateOrder`, named", () -> inventory.createOrder(order.build()));
    inventory.refundOrder(eventId, created.getOrderId(), BUYER).getValueOrThrow();
  }

  private void runBestAvailable() {
    String section = EventLayout.getSectionName(random.nextInt(event.seatCount()));
    var single = createHoldRequest().setCount(1).setSection(section).build();
    releaseHold(
        timeSuccess("`CreateHold`, best 1 in a section", () -> inventory.createHold(single)));
    var adjacent = createHoldRequest().setCount(4).build();
    String name = "`CreateHold`, best 4 adjacent anywhere";
    if (event.occupancy() == Occupancy.EMPTY) {
      releaseHold(timeSuccess(name, () -> inventory.createHold(adjacent)));
    } else {
      timeRejection(name, adjacent);
    }
  }

  private void runEventOperations() {
    int seat = random.nextInt(event.seatCount());
    timeSuccess("`GetSeat`", () -> inventory.getSeat(eventId, seat));
    timeSuccess(
        "`GetSeatRange`, 100", () -> inventory.getSeatRange(eventId, seat / 100 * 100, 100));
    timeSuccess("`GetSeatRange`, 100,000", () -> inventory.getSeatRange(eventId, 0, 100_000));
    timeSuccess("`GetEvent`", () -> inventory.getEvent(eventId));
    timeSuccess("`ListEvents`", () -> inventory.listEvents(ListEventsRequest.getDefaultInstance()));
    timeSuccess("`CloseEvent`", () -> inventory.closeEvent(eventId));
    timeSuccess("`OpenEvent`", () -> inventory.openEvent(eventId));
    timeSuccess("`AppendRecord`, 100 bytes", () -> inventory.appendRecord(RECORD));
    runAppends();
    CreateEventRequest copy =
        event.defineEvent(eventId + ".copy").toBuilder().clearMaxSeatsPerBuyer().build();
    timeSuccess("`CreateEvent`", () -> inventory.createEvent(copy));
    changeEmptyEvent(copy.getEventId());
    timeSuccess("`DeleteEvent`", () -> inventory.deleteEvent(copy.getEventId()));
  }

  private void runAppends() {
    var append = AppendRecordRequest.newBuilder().setStream(eventId).setData(RECORD);
    long lastIndex = inventory.appendRecord(append.build()).getValueOrThrow().getLastIndex();
    append.setExpectedIndex(lastIndex);
    lastIndex =
        timeSuccess(
                "`AppendRecord`, conditional, 100 bytes",
                () -> inventory.appendRecord(append.build()))
            .getLastIndex();
    append.setExpectedIndex(lastIndex).setData(ByteString.copyFrom(new byte[65_536]));
    timeSuccess(
        "`AppendRecord`, conditional, 64 KiB", () -> inventory.appendRecord(append.build()));
  }

  private CreateHoldRequest.Builder createHoldRequest() {
    return CreateHoldRequest.newBuilder().setEventId(eventId).setBuyer(BUYER);
  }

  private void releaseHold(HoldResult hold) {
    timeSuccess("`ReleaseHold`", () -> inventory.releaseHold(eventId, hold.getHoldId(), BUYER));
  }

  private <T> T timeSuccess(String name, Supplier<Result<T>> operation) {
    return timeOperation(name, operation).getValueOrThrow();
  }

  private void timeRejection(String name, CreateHoldRequest hold) {
    Result<HoldResult> result = timeOperation(name, () -> inventory.createHold(hold));
    if (!result.getReason().equals("seat_unavailable")) {
      throw new IllegalStateException(name + ": expected seat_unavailable, but got " + result);
    }
  }

  private <T> Result<T> timeOperation(String name, Supplier<Result<T>> operation) {
    long startNanos = System.nanoTime();
    Result<T> result = operation.get();
    long elapsedNanos = System.nanoTime() - startNanos;
    nanosByOperation.computeIfAbsent(name, _ -> new Histogram(3)).recordValue(elapsedNanos);
    return result;
  }
}
