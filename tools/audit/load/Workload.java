import com.google.protobuf.ByteString;
import io.sunlog.api.v1.Request;
import io.sunlog.api.v1.Response;
import io.sunlog.api.v1.SeatList;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;

/** Generates valid requests that contend for few seats, buyers, codes, orders and streams. */
final class Workload {
  static final int STREAM_COUNT = 60;
  private static final int BUYER_COUNT = 60;
  private static final int PAGE_LIMIT = 1000;

  /** Transactions across regions end grants, so most use only the first tours. */
  private static final int TRANSACTION_TOUR_COUNT = 4;

  private static final ClaimPool.Claim ABSENT_CLAIM = new ClaimPool.Claim("x", "x", List.of(0));

  private final Catalog catalog;
  private final Random random;
  private final List<String> regions;
  private final Map<String, Long> streamIndexes = new ConcurrentHashMap<>();

  Workload(Catalog catalog, Random random) {
    this.catalog = catalog;
    this.random = random;
    regions = List.copyOf(catalog.regionalEvents.keySet());
  }

  Request createRead(String region) {
    Catalog.Event event = pickEvent(region, 3);
    String eventId = event.id();
    Request.Builder read = Request.newBuilder();
    int choice = random.nextInt(event.usage() == Catalog.Usage.LARGE ? 900 : 1000);
    if (choice < 560) {
      int seat = hasChance(30) ? pickClaim(event.orders()).seats().getFirst() : pickSeat(event);
      read.getGetSeatBuilder().setEventId(eventId).setSeat(seat);
    } else if (choice < 700) {
      var range = read.getGetSeatRangeBuilder().setEventId(eventId).setFrom(pickSeat(event));
      range.setCount(hasChance(5) ? 300 : 12).setChannel(hasChance(10) ? pickChannel() : "");
    } else if (choice < 800) {
      read.getGetOrderBuilder().setEventId(eventId).setOrderId(pickClaim(event.orders()).id());
    } else if (choice < 870) {
      read.getGetHoldBuilder().setEventId(eventId).setHoldId(pickClaim(event.holds()).id());
    } else if (choice < 900) {
      read.getListOrdersBuilder().setEventId(eventId).setBuyer(pickBuyer(event));
    } else if (choice < 930) {
      read.getListHoldsBuilder().setEventId(eventId).setBuyer(pickBuyer(event));
    } else if (choice < 960) {
      read.getGetEventBuilder().setEventId(eventId).setSections(hasChance(10));
    } else if (choice < 980) {
      read.getListBuyerOrdersBuilder().setBuyer(pickBuyer(event)).setLimit(PAGE_LIMIT);
    } else if (choice < 984) {
      read.getListChannelsBuilder().setEventId(eventId);
    } else if (choice < 990) {
      read.getListAccessCodesBuilder().setEventId(eventId);
    } else if (choice < 995) {
      read.getGetGroupBuilder().setGroupId(event.tour());
    } else if (choice < 998) {
      read.getListEventsBuilder().setPageToken(eventId).setLimit(3);
    } else {
      read.getGetSeatMapBuilder().setEventId(eventId);
    }
    return hasChance(6)
        ? Messages.setField(read.build(), "max_staleness_ms", pickItem(List.of(200, 1000, 20_000)))
        : read.build();
  }

  Request createWrite(String region) {
    Catalog.Event event = pickEvent(region, 10);
    int choice = random.nextInt(100);
    if (event.usage() == Catalog.Usage.LARGE || choice < 82) {
      return createSale(event);
    }
    if (choice < 92) {
      return createTransaction(region, event);
    }
    return choice < 97 ? createAppend() : createEventChange(event);
  }

  /** Returns reads that together cover an event's seats, holds and orders. */
  static List<Request> listStateReads(Catalog.Event event) {
    Request.Builder seats = Request.newBuilder();
    seats.getGetSeatRangeBuilder().setEventId(event.id()).setCount(PAGE_LIMIT);
    Request.Builder holds = Request.newBuilder();
    holds.getListHoldsBuilder().setEventId(event.id()).setLimit(PAGE_LIMIT);
    Request.Builder orders = Request.newBuilder();
    orders.getListOrdersBuilder().setEventId(event.id()).setLimit(PAGE_LIMIT);
    return List.of(seats.build(), holds.build(), orders.build());
  }

  /** Updates the known holds, orders and streams. Any thread may call it. */
  void learnFromWrite(Request request, Response response) {
    if (response.hasStreamResult()) {
      streamIndexes.put(
          request.getAppendRecord().getStream(), response.getStreamResult().getLastIndex());
    }
    List<Request> writes = Messages.listWrites(request);
    List<Response> results = Messages.listResults(response);
    for (int position = 0; position < results.size(); position++) {
      Request write = writes.get(position);
      Catalog.Event event = catalog.events.get(Messages.getText(write, "event_id"));
      if (event != null) {
        updatePools(event, write, results.get(position));
      }
    }
  }

  private static void updatePools(Catalog.Event event, Request write, Response result) {
    String buyer = Messages.getText(write, "buyer");
    String orderId = Messages.getText(write, "order_id");
    ClaimPool orders = event.orders();
    switch (result.getResultCase()) {
      case HOLD_RESULT -> {
        var hold = result.getHoldResult();
        event.holds().updateClaim(hold.getHoldId(), buyer, hold.getSeatsList());
      }
      case ORDER_RESULT -> {
        var order = result.getOrderResult();
        orders.updateClaim(order.getOrderId(), buyer, order.getSeatsList());
      }
      case REFUND_RESULT ->
          orders.updateClaim(orderId, buyer, result.getRefundResult().getRemainingSeatsList());
      case EXCHANGE_RESULT ->
          orders.updateClaim(orderId, buyer, result.getExchangeResult().getSeatsList());
      case TRANSFER_RESULT -> {
        var transfer = result.getTransferResult();
        String recipient = write.getTransferOrder().getToBuyer();
        orders.updateClaim(orderId, buyer, transfer.getRemainingSeatsList());
        orders.updateClaim(transfer.getOrderId(), recipient, transfer.getSeatsList());
      }
      default -> {}
    }
    if (result.getReason().equals("order_not_found")) {
      orders.removeClaim(orderId);
    }
    if (result.getReason().startsWith("hold_")
        || result.hasReleasedHold()
        || result.hasOrderResult()) {
      event.holds().removeClaim(Messages.getText(write, "hold_id"));
    }
  }

  private Request createSale(Catalog.Event event) {
    int choice = random.nextInt(100);
    Optional<Request> change =
        choice < 22
            ? event.holds().pickClaim(random).map(hold -> createHoldChange(event, hold))
            : choice < 56
                ? event.orders().pickClaim(random).map(order -> createOrderChange(event, order))
                : Optional.empty();
    if (change.isPresent()) {
      return change.get();
    }
    Request.Builder write = Request.newBuilder();
    if (hasChance(70)) {
      int ttlSeconds = hasChance(1) && hasChance(10) ? 600 : 1 + random.nextInt(3);
      write
          .getCreateHoldBuilder()
          .setEventId(event.id())
          .setBuyer(pickBuyer(event))
          .setTtlS(ttlSeconds);
    } else {
      write
          .getCreateOrderBuilder()
          .setEventId(event.id())
          .setBuyer(pickBuyer(event))
          .setPaymentReference(pickPayment());
    }
    return addSelection(write.build(), event, List.of());
  }

  private Request createHoldChange(Catalog.Event event, ClaimPool.Claim hold) {
    Request.Builder write = Request.newBuilder();
    String buyer = hasChance(2) ? pickBuyer(event) : hold.buyer();
    int choice = random.nextInt(100);
    if (choice < 55) {
      var purchase = write.getPurchaseHoldBuilder().setPaymentReference(pickPayment());
      purchase.setEventId(event.id()).setBuyer(buyer).setHoldId(hold.id());
    } else if (choice < 80) {
      write.getReleaseHoldBuilder().setEventId(event.id()).setBuyer(buyer).setHoldId(hold.id());
    } else {
      var extend = write.getExtendHoldBuilder().setTtlS(1 + random.nextInt(3));
      extend.setEventId(event.id()).setBuyer(buyer).setHoldId(hold.id());
    }
    return write.build();
  }

  private Request createOrderChange(Catalog.Event event, ClaimPool.Claim order) {
    Request.Builder builder = Request.newBuilder();
    String buyer = hasChance(2) ? pickBuyer(event) : order.buyer();
    int choice = random.nextInt(100);
    if (choice < 52) {
      builder.getRefundOrderBuilder().setEventId(event.id()).setBuyer(buyer);
    } else if (choice < 70) {
      var transfer = builder.getTransferOrderBuilder().setEventId(event.id()).setBuyer(buyer);
      transfer.setToBuyer(hasChance(5) ? buyer : pickBuyer(event));
    } else if (choice < 85) {
      builder.getCheckInBuilder().setEventId(event.id()).setGate("north");
    } else {
      builder.getExchangeSeatsBuilder().setEventId(event.id()).setBuyer(buyer);
    }
    Request write = Messages.setField(builder.build(), "order_id", order.id());
    if (hasChance(25)) {
      SeatList seats = SeatList.newBuilder().addNumbers(pickItem(order.seats())).build();
      write =
          Messages.setField(write, write.hasExchangeSeats() ? "returned_seats" : "seats", seats);
    }
    return write.hasExchangeSeats() ? addSelection(write, event, order.seats()) : write;
  }

  private Request addSelection(Request request, Catalog.Event event, List<Integer> ownSeats) {
    Request write = request;
    int firstSeat = pickSeat(event);
    if (hasChance(20)) {
      firstSeat = 195 + random.nextInt(45);
      if (hasChance(60)) {
        write = Messages.setField(write, "access_code", "code" + random.nextInt(5));
      }
      if (Messages.getText(write, "access_code").isEmpty() || hasChance(20)) {
        write = Messages.setField(write, "channel", pickChannel());
      }
    }
    if (event.usage() != Catalog.Usage.LARGE && hasChance(50)) {
      write = Messages.setField(write, "count", 1 + random.nextInt(3));
      write = Messages.setField(write, "adjacent", hasChance(75));
      if (hasChance(20)) {
        write = Messages.setField(write, "section", pickItem(List.of("stalls", "floor", "box0")));
      }
      return hasChance(15)
          ? Messages.setField(write, "category", pickItem(List.of("P1", "P2", "wheelchair")))
          : write;
    }
    List<Integer> seats = new ArrayList<>(List.of(firstSeat));
    int secondSeat = ownSeats.isEmpty() ? firstSeat + 1 : pickItem(ownSeats);
    if (secondSeat != firstSeat && hasChance(40)) {
      seats.addFirst(secondSeat);
    }
    write = Messages.setField(write, "seats", seats);
    return !write.hasCreateHold() && hasChance(10)
        ? Messages.setField(write, "from_blocked", true)
        : write;
  }

  private Request createTransaction(String region, Catalog.Event firstEvent) {
    Request.Builder request = Request.newBuilder();
    var transaction = request.getExecuteTransactionBuilder();
    boolean acrossRegions = hasChance(30);
    int tourCount =
        acrossRegions && random.nextInt(1000) > 0 ? TRANSACTION_TOUR_COUNT : Catalog.TOUR_COUNT;
    Catalog.Event event = firstEvent;
    for (int remaining = 2 + random.nextInt(2); remaining > 0; remaining--) {
      if (acrossRegions || firstEvent.usage() != Catalog.Usage.COLD && hasChance(70)) {
        String eventRegion = acrossRegions ? pickItem(regions) : region;
        event = catalog.regionalEvents.get(eventRegion).get(random.nextInt(tourCount));
      } else if (event.id().startsWith("tour") && !event.id().endsWith(region)) {
        event = pickItem(catalog.hotEvents);
      }
      transaction.addWrites(hasChance(4) ? createBlockChange(event) : createSale(event));
    }
    return request.build();
  }

  private Request createAppend() {
    String stream = "stream-" + random.nextInt(STREAM_COUNT);
    Request.Builder request = Request.newBuilder();
    var append = request.getAppendRecordBuilder().setData(ByteString.copyFromUtf8(pickPayment()));
    if (hasChance(95)) {
      append.setStream(stream).setDeleteStream(hasChance(3));
      if (hasChance(90)) {
        append.setExpectedIndex(streamIndexes.getOrDefault(stream, 0L));
      }
    }
    return request.build();
  }

  private Request createBlockChange(Catalog.Event event) {
    Request.Builder write = Request.newBuilder();
    if (hasChance(60)) {
      write.getBlockSeatsBuilder().setEventId(event.id()).addSeats(pickSeat(event));
    } else {
      write.getUnblockSeatsBuilder().setEventId(event.id()).setFrom(pickSeat(event)).setCount(15);
    }
    return write.build();
  }

  private Request createEventChange(Catalog.Event event) {
    if (event.usage() == Catalog.Usage.VOLATILE && hasChance(60)) {
      return createLifecycleChange(event);
    }
    if (event.usage() == Catalog.Usage.SCHEDULED && hasChance(60)) {
      return createScheduleChange(event);
    }
    Request.Builder write = Request.newBuilder();
    switch (random.nextInt(16)) {
      case 0, 1 -> {
        return Catalog.createChannelRequest(event, hasChance(50) ? "fans" : "partner");
      }
      case 2 -> {
        var move = write.getSetChannelBuilder().setEventId(event.id()).setName(pickChannel());
        move.setFrom(190 + random.nextInt(45)).setCount(5);
      }
      case 3 ->
          write
              .getSetChannelBuilder()
              .setEventId(event.id())
              .setName("public")
              .setFromChannel("partner");
      case 4, 5 -> {
        var codes = write.getSetAccessCodesBuilder().setEventId(event.id());
        codes.addCodes("code" + random.nextInt(4)).setMaxUses(random.nextInt(7));
        codes.setChannel(hasChance(85) ? "fans" : "partner");
      }
      case 6 ->
          write
              .getUpdateGroupBuilder()
              .setGroupId(event.tour())
              .setMaxSeatsPerBuyer(6 + random.nextInt(10));
      case 7 ->
          write
              .getUpdateEventBuilder()
              .setEventId(event.id())
              .setGroup(hasChance(85) ? event.tour() : "");
      default -> {
        return createBlockChange(event);
      }
    }
    return write.build();
  }

  private Request createScheduleChange(Catalog.Event event) {
    Request.Builder write = Request.newBuilder();
    switch (random.nextInt(6)) {
      case 0 -> write.getOpenEventBuilder().setEventId(event.id());
      case 1 -> write.getCloseEventBuilder().setEventId(event.id());
      case 2 ->
          write
              .getUpdateEventBuilder()
              .setEventId(event.id())
              .setClosesAt(Catalog.pickTime(-200, 2000));
      default -> {
        var update = write.getUpdateEventBuilder().setEventId(event.id());
        update.setOpensAt(Catalog.pickTime(-200, 1000));
        if (hasChance(50)) {
          update.setClosesAt(Catalog.pickTime(1100, 4000));
        }
      }
    }
    return write.build();
  }

  private Request createLifecycleChange(Catalog.Event event) {
    Request.Builder write = Request.newBuilder();
    switch (random.nextInt(14)) {
      case 0 -> write.getCancelEventBuilder().setEventId(event.id());
      case 1, 2, 3 -> write.getDeleteEventBuilder().setEventId(event.id()).setForce(hasChance(80));
      case 4 -> write.getDeleteGroupBuilder().setGroupId(event.tour());
      case 5 -> {
        return Catalog.createGroupRequest(event.tour());
      }
      case 6, 7 -> {
        var add = write.getAddSectionsBuilder().setEventId(event.id());
        add.addSectionsBuilder().setName("box" + random.nextInt(3)).setSeats(6);
      }
      default -> {
        return Catalog.createEventRequest(event);
      }
    }
    return write.build();
  }

  private Catalog.Event pickEvent(String region, int foreignPercent) {
    int choice = random.nextInt(10_000);
    if (choice < 4) {
      return pickItem(catalog.largeEvents);
    }
    if (choice < 30) {
      return pickItem(catalog.coldEvents);
    }
    if (choice < 1200) {
      return pickItem(catalog.hotEvents);
    }
    return pickItem(
        catalog.regionalEvents.get(hasChance(foreignPercent) ? pickItem(regions) : region));
  }

  /** A few of the numbers are beyond the last seat. */
  private int pickSeat(Catalog.Event event) {
    return event.usage() == Catalog.Usage.LARGE
        ? random.nextInt(Catalog.LARGE_SEAT_COUNT)
        : random.nextInt(Catalog.SEAT_COUNT + 3);
  }

  private ClaimPool.Claim pickClaim(ClaimPool pool) {
    return pool.pickClaim(random).orElse(ABSENT_CLAIM);
  }

  private String pickBuyer(Catalog.Event event) {
    return event.tour() + "/" + random.nextInt(BUYER_COUNT);
  }

  private String pickChannel() {
    return pickItem(List.of("public", "fans", "partner", "partner"));
  }

  private String pickPayment() {
    return Integer.toHexString(random.nextInt());
  }

  private boolean hasChance(int percent) {
    return random.nextInt(100) < percent;
  }

  private <T> T pickItem(List<T> items) {
    return items.get(random.nextInt(items.size()));
  }
}
