package io.sunlog.simulator.campaign;

import io.sunlog.api.v1.Request;
import io.sunlog.api.v1.Response;
import io.sunlog.api.v1.SeatList;
import io.sunlog.checker.InventoryModel;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntUnaryOperator;

/** Adds channels, access codes, transfers and check-ins to a stream of inventory requests. */
public final class RandomPresales {
  private static final List<String> CHANNELS = List.of("fans", "fans", "partner", "public");
  private static final List<String> CODES = List.of("early", "Early", "é".repeat(32));
  private static final List<String> BUYERS = List.of("ann", "bob", "eve");
  private static final int MAX_REMEMBERED_ORDERS = 6;

  /** A longer transaction would rarely get far. */
  private static final int MAX_VARIED_WRITES = 10;

  private record Order(String eventId, String buyer, String id, List<Integer> seats) {}

  private final IntUnaryOperator drawIndex;
  private final int seatCount;
  private final List<Order> orders =
      new ArrayList<>(List.of(new Order("absent", "ann", "o1", List.of(0))));

  /**
   * Creates a generator for events of about {@code seatCount} seats.
   *
   * @param drawIndex returns a random number from 0 to below its argument
   */
  public RandomPresales(IntUnaryOperator drawIndex, int seatCount) {
    this.drawIndex = drawIndex;
    this.seatCount = seatCount;
  }

  /**
   * Returns {@code write}, possibly with a channel or a code, or another write on {@code eventId}.
   */
  public Request.Builder varyWrite(Request.Builder write, String eventId) {
    if (write.hasCreateEvent()) {
      return write;
    }
    if (write.hasExecuteTransaction()) {
      for (Request.Builder part : write.getExecuteTransactionBuilder().getWritesBuilderList()) {
        Request varied = varyWrite(part.clone(), eventId).build();
        if (InventoryModel.isTransactional(varied)
            && write.getExecuteTransaction().getWritesCount() < MAX_VARIED_WRITES) {
          part.clear().mergeFrom(varied);
        }
      }
      return write;
    }
    Order order = drawElement(orders);
    SeatList someSeats = SeatList.newBuilder().addNumbers(drawElement(order.seats())).build();
    switch (drawIndex.applyAsInt(32)) {
      case 0, 1 -> drawChannelChange(write, eventId);
      case 2, 3 -> {
        var set =
            write
                .getSetAccessCodesBuilder()
                .setEventId(eventId)
                .setChannel(drawElement(CHANNELS.subList(0, 3)));
        set.addAllCodes(CODES.subList(drawIndex.applyAsInt(CODES.size()), CODES.size()));
        if (!drawOneIn(4)) {
          set.setMaxUses(drawElement(List.of(0, 2, 3, 5, 1000)));
        }
      }
      case 4, 5, 6 -> {
        var transfer =
            write.getTransferOrderBuilder().setEventId(order.eventId()).setOrderId(order.id());
        transfer.setBuyer(drawOneIn(10) ? "eve" : order.buyer()).setToBuyer(drawElement(BUYERS));
        if (drawOneIn(2)) {
          transfer.setSeats(someSeats);
        }
      }
      case 7, 8 -> {
        var checkIn =
            write
                .getCheckInBuilder()
                .setEventId(order.eventId())
                .setOrderId(order.id())
                .setGate("north");
        if (!drawOneIn(3)) {
          checkIn.setSeats(someSeats);
        }
      }
      case 9 ->
          write
              .clear()
              .getRefundOrderBuilder()
              .setEventId(order.eventId())
              .setOrderId(order.id())
              .setBuyer(order.buyer())
              .setSeats(someSeats);
      default -> drawAccess(write);
    }
    return write;
  }

  /** Returns {@code read}, or a read of the channels, codes or tickets of {@code eventId}. */
  public Request.Builder varyRead(Request.Builder read, String eventId) {
    Order order = drawElement(orders);
    switch (drawIndex.applyAsInt(16)) {
      case 0 -> read.getListChannelsBuilder().setEventId(eventId);
      case 1 ->
          read.getListAccessCodesBuilder()
              .setEventId(eventId)
              .setLimit(drawIndex.applyAsInt(3))
              .setPageToken(drawPageToken());
      case 2 ->
          read.getListAccessCodesBuilder()
              .setEventId(eventId)
              .setCode(drawElement(CODES))
              .setPageToken(drawPageToken());
      case 3 -> read.getGetSeatRangeBuilder().setEventId(eventId).setChannel(drawElement(CHANNELS));
      case 4 -> read.getGetOrderBuilder().setEventId(order.eventId()).setOrderId(order.id());
      default -> {}
    }
    return read;
  }

  /** Remembers the order that {@code write} created. */
  public void observeWrite(Request write, Response response) {
    if (response.hasTransferResult()) {
      var transfer = write.getTransferOrder();
      var result = response.getTransferResult();
      orders.add(
          new Order(
              transfer.getEventId(),
              transfer.getToBuyer(),
              result.getOrderId(),
              result.getSeatsList()));
    } else if (response.hasOrderResult()) {
      // The request that is not set has empty fields.
      orders.add(
          new Order(
              write.getCreateOrder().getEventId() + write.getPurchaseHold().getEventId(),
              write.getCreateOrder().getBuyer() + write.getPurchaseHold().getBuyer(),
              response.getOrderResult().getOrderId(),
              response.getOrderResult().getSeatsList()));
    }
    if (orders.size() > MAX_REMEMBERED_ORDERS) {
      orders.removeFirst();
    }
  }

  private void drawChannelChange(Request.Builder write, String eventId) {
    var set = write.getSetChannelBuilder().setEventId(eventId).setName(drawElement(CHANNELS));
    int seat = drawIndex.applyAsInt(seatCount);
    switch (drawIndex.applyAsInt(6)) {
      case 0 -> set.addSeats(seat + 2).addSeats(seat);
      case 1 -> set.setFromChannel(drawElement(CHANNELS.subList(0, 3)));
      case 2 -> {}
      default -> set.setFrom(seat / 2).setCount(1 + drawIndex.applyAsInt(seatCount / 2));
    }
    if (!set.getName().equals("public") && drawOneIn(2)) {
      set.setPresale(drawOneIn(2));
    }
    if (!set.getName().equals("public") && drawOneIn(3)) {
      set.setCodeRequired(drawOneIn(2));
    }
  }

  private void drawAccess(Request.Builder write) {
    String channel = drawOneIn(5) ? drawElement(CHANNELS) : "";
    String code = drawOneIn(3) ? drawElement(CODES) : "";
    switch (write.getOperationCase()) {
      case CREATE_HOLD -> write.getCreateHoldBuilder().setChannel(channel).setAccessCode(code);
      case CREATE_ORDER -> write.getCreateOrderBuilder().setChannel(channel).setAccessCode(code);
      case EXCHANGE_SEATS ->
          write.getExchangeSeatsBuilder().setChannel(channel).setAccessCode(code);
      default -> {}
    }
  }

  private String drawPageToken() {
    return drawElement(List.of("", "", "c1", "c2", "c9"));
  }

  private boolean drawOneIn(int count) {
    return drawIndex.applyAsInt(count) == 0;
  }

  private <T> T drawElement(List<T> items) {
    return items.get(drawIndex.applyAsInt(items.size()));
  }
}
