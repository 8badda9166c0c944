package io.sunlog.simulator.inventory;

import com.google.protobuf.ByteString;
import io.sunlog.api.v1.AddSectionsRequest;
import io.sunlog.api.v1.Category;
import io.sunlog.api.v1.CreateEventRequest;
import io.sunlog.api.v1.CreateHoldRequest;
import io.sunlog.api.v1.CreateOrderRequest;
import io.sunlog.api.v1.ExchangeSeatsRequest;
import io.sunlog.api.v1.RefundOrderRequest;
import io.sunlog.api.v1.Request;
import io.sunlog.api.v1.Response;
import io.sunlog.api.v1.SeatList;
import io.sunlog.checker.InventoryModel;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;

/** Generates valid requests that mostly name existing events, holds and orders. */
final class RequestGenerator {
  /** The ids differ in case and punctuation, which the order of the event list depends on. */
  static final List<String> EVENT_IDS = List.of("a", "B", "a-1", "a.1", "9" + "_".repeat(127));

  static final List<String> BUYERS = List.of("ann", "Ann", "ann ", "太郎", "é".repeat(128));
  private static final List<String> SECTIONS = List.of("floor", "Floor", "席", "s".repeat(64));
  private static final List<String> PAYMENT_REFERENCES = List.of("", "p", "😀".repeat(64));
  private static final List<String> UNKNOWN_IDS =
      List.of(
          "h0",
          "o0",
          "h01",
          "o+5",
          "h-1",
          "h",
          "5",
          "H5",
          "h5-0",
          "h5-01",
          "o5-100",
          "h5-",
          "h٥",
          "o" + "9".repeat(19));

  /** A hold or order that was created, and that may have been removed since. */
  record Reservation(String eventId, String buyer, String id, List<Integer> seats) {}

  private final Random random;
  private final int maxSectionSeats;
  private final int eventCount;
  private final SeatMapGenerator seatMaps;
  private final List<Reservation> holds = new ArrayList<>();
  private final List<Reservation> orders = new ArrayList<>();

  RequestGenerator(Random random) {
    this.random = random;
    maxSectionSeats = chooseItem(List.of(4, 20, 70, 300, 5000));
    eventCount = random.nextInt(1, EVENT_IDS.size() + 1);
    seatMaps = new SeatMapGenerator(random, maxSectionSeats);
  }

  int getMaxSectionSeats() {
    return maxSectionSeats;
  }

  List<Reservation> getHolds() {
    return holds;
  }

  void recordResponse(Request.Builder request, Response response) {
    if (request.hasExecuteTransaction()) {
      int ordinal = 0;
      for (Response result : response.getTransactionResult().getResultsList()) {
        recordResponse(request.getExecuteTransactionBuilder().getWritesBuilder(ordinal++), result);
      }
    } else if (response.hasHoldResult() && request.hasCreateHold()) {
      CreateHoldRequest hold = request.getCreateHold();
      holds.add(
          new Reservation(
              hold.getEventId(),
              hold.getBuyer(),
              response.getHoldResult().getHoldId(),
              response.getHoldResult().getSeatsList()));
    } else if (response.hasOrderResult()) {
      // The request that is not set has empty fields.
      orders.add(
          new Reservation(
              request.getCreateOrder().getEventId() + request.getPurchaseHold().getEventId(),
              request.getCreateOrder().getBuyer() + request.getPurchaseHold().getBuyer(),
              response.getOrderResult().getOrderId(),
              response.getOrderResult().getSeatsList()));
    } else if (response.hasExchangeResult()) {
      ExchangeSeatsRequest exchange = request.getExchangeSeats();
      orders.add(
          new Reservation(
              exchange.getEventId(),
              exchange.getBuyer(),
              exchange.getOrderId(),
              response.getExchangeResult().getSeatsList()));
    }
  }

  Request.Builder generateRequest() {
    return random.nextInt(6) == 0 ? generateTransaction() : generateSingleRequest();
  }

  /** Most writes are small orders and holds, so that long transactions get far. */
  private Request.Builder generateTransaction() {
    Request.Builder request = Request.newBuilder();
    var transaction = request.getExecuteTransactionBuilder();
    int writeCount = chooseItem(List.of(1, 2, 2, 3, 3, 6, 100));
    while (transaction.getWritesCount() < writeCount) {
      Request.Builder write = generateSingleRequest();
      if (random.nextInt(writeCount) > 1) {
        write.setCreateHold(
            CreateHoldRequest.newBuilder()
                .setEventId(chooseEventId())
                .setBuyer(chooseItem(BUYERS))
                .setCount(1)
                .setTtlS(chooseTtl()));
      }
      if (InventoryModel.isTransactional(write.build())
          && write.getBlockSeats().getCount() + write.getUnblockSeats().getCount() <= 1000) {
        transaction.addWrites(write);
      }
    }
    return request;
  }

  private Request.Builder generateSingleRequest() {
    Request.Builder request = Request.newBuilder();
    int percentile = random.nextInt(100);
    if (percentile < 6) {
      setEventWrite(request);
    } else if (percentile < 11) {
      setBlockWrite(request);
    } else if (percentile < 30) {
      request.setCreateHold(generateHold());
    } else if (percentile < 40) {
      request.setCreateOrder(generateOrder());
    } else if (percentile < 65) {
      setReservationWrite(request);
    } else {
      setRead(request);
    }
    return request;
  }

  String chooseEventId() {
    return EVENT_IDS.get(random.nextInt(eventCount));
  }

  private void setEventWrite(Request.Builder request) {
    switch (random.nextInt(30)) {
      case 0, 14 ->
          request
              .getDeleteEventBuilder()
              .setEventId(chooseEventId())
              .setForce(random.nextBoolean());
      case 1, 2 -> request.getCloseEventBuilder().setEventId(chooseEventId());
      case 3, 4 ->
          request
              .getAppendRecordBuilder()
              .setData(ByteString.copyFrom(new byte[chooseItem(List.of(0, 9, 65_536))]));
      case 5, 6, 7, 8, 9, 10, 11, 12, 13 ->
          request.getOpenEventBuilder().setEventId(chooseEventId());
      case 15, 16, 17, 18, 19 -> request.setAddSections(generateAddition());
      case 20 -> request.getCancelEventBuilder().setEventId(chooseItem(EVENT_IDS));
      default -> request.setCreateEvent(generateEvent());
    }
  }

  private void setBlockWrite(Request.Builder request) {
    boolean isRange = random.nextBoolean();
    List<Integer> seats = isRange ? List.of() : chooseSeats();
    int from = isRange ? random.nextInt(2 * maxSectionSeats) : 0;
    int count = isRange ? chooseItem(List.of(1, 3, 64, maxSectionSeats, 10_000_000)) : 0;
    String note = chooseItem(PAYMENT_REFERENCES);
    if (random.nextBoolean()) {
      request
          .getBlockSeatsBuilder()
          .setEventId(chooseEventId())
          .addAllSeats(seats)
          .setFrom(from)
          .setCount(count)
          .setNote(note);
    } else {
      request
          .getUnblockSeatsBuilder()
          .setEventId(chooseEventId())
          .addAllSeats(seats)
          .setFrom(from)
          .setCount(count)
          .setNote(note);
    }
  }

  private AddSectionsRequest.Builder generateAddition() {
    List<Category> categories = seatMaps.generateCategories();
    return AddSectionsRequest.newBuilder()
        .setEventId(chooseEventId())
        .addSections(
            seatMaps.generateSection(
                random.nextBoolean() ? chooseItem(SECTIONS) : "box" + random.nextInt(4),
                categories))
        .addAllCategories(random.nextBoolean() ? categories : List.of());
  }

  private CreateEventRequest.Builder generateEvent() {
    CreateEventRequest.Builder event =
        CreateEventRequest.newBuilder()
            .setEventId(chooseEventId())
            .setMaxSeatsPerBuyer(chooseItem(List.of(0, 0, 0, 3, 12, 200, 10_000)));
    boolean isUniform = random.nextInt(3) == 0;
    event.addAllCategories(isUniform ? List.of() : seatMaps.generateCategories());
    for (String name : SECTIONS.subList(0, random.nextInt(1, SECTIONS.size() + 1))) {
      event.addSections(
          isUniform
              ? seatMaps.generateUniformSection(name)
              : seatMaps.generateSection(name, event.getCategoriesList()));
    }
    return random.nextInt(4) == 0 ? event.setOnSale(random.nextBoolean()) : event;
  }

  private CreateHoldRequest.Builder generateHold() {
    CreateHoldRequest.Builder hold =
        CreateHoldRequest.newBuilder().setEventId(chooseEventId()).setBuyer(chooseItem(BUYERS));
    if (random.nextBoolean()) {
      hold.addAllSeats(chooseSeats());
    } else {
      hold.setCount(chooseCount()).setSection(random.nextBoolean() ? "" : chooseItem(SECTIONS));
      hold.setCategory(random.nextInt(3) > 0 ? "" : chooseItem(SeatMapGenerator.CATEGORY_NAMES));
    }
    if (random.nextInt(3) > 0) {
      hold.setAdjacent(random.nextBoolean());
    }
    return random.nextInt(5) > 0 ? hold.setTtlS(chooseTtl()) : hold;
  }

  private CreateOrderRequest.Builder generateOrder() {
    CreateHoldRequest.Builder selection = generateHold();
    CreateOrderRequest.Builder order =
        CreateOrderRequest.newBuilder()
            .setEventId(selection.getEventId())
            .setBuyer(selection.getBuyer())
            .addAllSeats(selection.getSeatsList())
            .setCount(selection.getCount())
            .setSection(selection.getSection())
            .setCategory(selection.getCategory())
            .setPaymentReference(chooseItem(PAYMENT_REFERENCES));
    order.setFromBlocked(selection.getSeatsCount() > 0 && random.nextInt(4) == 0);
    return selection.hasAdjacent() ? order.setAdjacent(selection.getAdjacent()) : order;
  }

  private RefundOrderRequest.Builder generateRefund(Reservation order) {
    RefundOrderRequest.Builder refund =
        RefundOrderRequest.newBuilder()
            .setEventId(order.eventId())
            .setBuyer(order.buyer())
            .setOrderId(order.id());
    chooseSubset(order.seats()).ifPresent(refund::setSeats);
    return refund;
  }

  private ExchangeSeatsRequest.Builder generateExchange(Reservation order) {
    CreateHoldRequest.Builder selection = generateHold();
    Set<Integer> seats = new LinkedHashSet<>(selection.getSeatsList());
    if (!seats.isEmpty() && random.nextBoolean()) {
      chooseSubset(order.seats()).ifPresent(subset -> seats.addAll(subset.getNumbersList()));
    }
    ExchangeSeatsRequest.Builder exchange =
        ExchangeSeatsRequest.newBuilder()
            .setEventId(order.eventId())
            .setBuyer(order.buyer())
            .setOrderId(order.id())
            .setFromBlocked(!seats.isEmpty() && random.nextInt(4) == 0)
            .addAllSeats(seats.stream().limit(1000).toList())
            .setCount(selection.getCount())
            .setSection(selection.getSection())
            .setCategory(selection.getCategory())
            .setPaymentReference(chooseItem(PAYMENT_REFERENCES));
    chooseSubset(order.seats()).ifPresent(exchange::setReturnedSeats);
    return selection.hasAdjacent() ? exchange.setAdjacent(selection.getAdjacent()) : exchange;
  }

  private void setReservationWrite(Request.Builder request) {
    Reservation hold = chooseReservation(holds);
    Reservation order = chooseReservation(orders);
    switch (random.nextInt(8)) {
      case 0, 3 ->
          request
              .getPurchaseHoldBuilder()
              .setEventId(hold.eventId())
              .setBuyer(hold.buyer())
              .setHoldId(hold.id())
              .setPaymentReference(chooseItem(PAYMENT_REFERENCES));
      case 1 ->
          request
              .getReleaseHoldBuilder()
              .setEventId(hold.eventId())
              .setBuyer(hold.buyer())
              .setHoldId(hold.id());
      case 2 -> {
        request
            .getExtendHoldBuilder()
            .setEventId(hold.eventId())
            .setBuyer(hold.buyer())
            .setHoldId(hold.id());
        if (random.nextInt(5) > 0) {
          request.getExtendHoldBuilder().setTtlS(chooseTtl());
        }
      }
      case 4, 5 -> request.setExchangeSeats(generateExchange(order));
      default -> request.setRefundOrder(generateRefund(order));
    }
  }

  private void setRead(Request.Builder request) {
    Reservation hold = chooseReservation(holds);
    Reservation order = chooseReservation(orders);
    int seat = random.nextInt(50) == 0 ? Integer.MAX_VALUE : random.nextInt(2 * maxSectionSeats);
    int limit = chooseItem(List.of(0, 1, 2, 3, 1000));
    switch (random.nextInt(11)) {
      case 0 -> request.getGetSeatBuilder().setEventId(chooseEventId()).setSeat(seat);
      case 1 ->
          request
              .getGetSeatRangeBuilder()
              .setEventId(chooseEventId())
              .setFrom(random.nextBoolean() ? 0 : seat)
              .setCount(chooseItem(List.of(0, 1, 64, 100, 100_000)));
      case 2 -> request.getGetEventBuilder().setEventId(chooseEventId());
      case 3 ->
          request
              .getListEventsBuilder()
              .setLimit(limit)
              .setPageToken(random.nextBoolean() ? "" : chooseItem(EVENT_IDS));
      case 4 -> request.getGetHoldBuilder().setEventId(hold.eventId()).setHoldId(hold.id());
      case 5 -> request.getGetOrderBuilder().setEventId(order.eventId()).setOrderId(order.id());
      case 6 ->
          request
              .getListHoldsBuilder()
              .setEventId(hold.eventId())
              .setBuyer(hold.buyer())
              .setLimit(limit)
              .setPageToken(choosePageToken(holds));
      case 7 ->
          request
              .getListHoldsBuilder()
              .setEventId(chooseEventId())
              .setLimit(limit)
              .setPageToken(choosePageToken(holds));
      case 8 ->
          request
              .getListOrdersBuilder()
              .setEventId(chooseEventId())
              .setLimit(limit)
              .setPageToken(choosePageToken(orders));
      case 9 ->
          request
              .getGetSeatMapBuilder()
              .setEventId(chooseEventId())
              .setPageToken(chooseItem(List.of("", "s1", "s3", "s9")));
      default ->
          request
              .getListOrdersBuilder()
              .setEventId(order.eventId())
              .setBuyer(order.buyer())
              .setLimit(limit)
              .setPageToken(choosePageToken(orders));
    }
  }

  private String choosePageToken(List<Reservation> created) {
    return created.isEmpty() || random.nextBoolean() ? "" : chooseItem(created).id();
  }

  /** Prefers recent reservations, and sometimes replaces the event, the buyer or the id. */
  private Reservation chooseReservation(List<Reservation> created) {
    if (created.isEmpty() || random.nextInt(20) == 0) {
      return new Reservation(
          chooseEventId(), chooseItem(BUYERS), chooseItem(UNKNOWN_IDS), List.of(0));
    }
    int firstIndex = random.nextBoolean() ? 0 : Math.max(0, created.size() - 8);
    Reservation chosen = created.get(random.nextInt(firstIndex, created.size()));
    return switch (random.nextInt(16)) {
      case 0 -> new Reservation(chooseEventId(), chosen.buyer(), chosen.id(), chosen.seats());
      case 1 -> new Reservation(chosen.eventId(), chooseItem(BUYERS), chosen.id(), chosen.seats());
      case 2 ->
          new Reservation(
              chosen.eventId(),
              chosen.buyer(),
              (chosen.id().startsWith("h") ? "o" : "h") + chosen.id().substring(1),
              chosen.seats());
      default -> chosen;
    };
  }

  private List<Integer> chooseSeats() {
    return random.ints(0, 3 * maxSectionSeats).limit(chooseCount()).distinct().boxed().toList();
  }

  /** Returns some of {@code seats} in descending order, or none. */
  private Optional<SeatList> chooseSubset(List<Integer> seats) {
    List<Integer> subset =
        random.nextInt(3) == 0
            ? List.of()
            : seats.reversed().stream().filter(_ -> random.nextBoolean()).toList();
    return subset.isEmpty()
        ? Optional.empty()
        : Optional.of(SeatList.newBuilder().addAllNumbers(subset).build());
  }

  private int chooseCount() {
    return random.nextInt(10) > 0
        ? random.nextInt(1, 5)
        : random.nextInt(1, Math.min(maxSectionSeats, 1000) + 1);
  }

  private int chooseTtl() {
    return chooseItem(List.of(1, 1, 2, 5, 30, 86_400));
  }

  private <T> T chooseItem(List<T> items) {
    return items.get(random.nextInt(items.size()));
  }
}
