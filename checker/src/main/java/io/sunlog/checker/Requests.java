package io.sunlog.checker;

import io.sunlog.api.WriteIdentity;
import io.sunlog.api.v1.CreateHoldRequest;
import io.sunlog.api.v1.CreateOrderRequest;
import io.sunlog.api.v1.ExchangeSeatsRequest;
import io.sunlog.api.v1.Request;
import io.sunlog.api.v1.SeatList;
import io.sunlog.api.v1.Section;
import io.sunlog.api.v1.WriteEntry;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;

/** Classification and normalization of requests. */
final class Requests {
  private static final int DEFAULT_TTL_SECONDS = 600;
  private static final WriteIdentity NO_IDENTITY = new WriteIdentity("", 0, 0);

  private Requests() {}

  static boolean isInventoryRead(Request request) {
    return switch (request.getOperationCase()) {
      case GET_SEAT,
          GET_SEAT_RANGE,
          GET_EVENT,
          GET_SEAT_MAP,
          LIST_CHANNELS,
          LIST_ACCESS_CODES,
          LIST_EVENTS,
          GET_GROUP,
          LIST_BUYER_ORDERS,
          GET_HOLD,
          GET_ORDER,
          LIST_HOLDS,
          LIST_ORDERS ->
          true;
      default -> false;
    };
  }

  /** Returns the writes of a transaction, or else {@code write} alone. */
  static List<Request> listWrites(Request write) {
    return write.hasExecuteTransaction()
        ? write.getExecuteTransaction().getWritesList()
        : List.of(write);
  }

  static boolean isTransactional(Request write) {
    return switch (write.getOperationCase()) {
      case CREATE_HOLD,
          PURCHASE_HOLD,
          RELEASE_HOLD,
          EXTEND_HOLD,
          CREATE_ORDER,
          REFUND_ORDER,
          EXCHANGE_SEATS,
          TRANSFER_ORDER,
          CHECK_IN,
          BLOCK_SEATS,
          UNBLOCK_SEATS,
          OPEN_EVENT,
          CLOSE_EVENT ->
          true;
      default -> false;
    };
  }

  /** Returns whether {@code request} can make the history of one event depend on another's. */
  static boolean linksEvents(Request request) {
    return request.hasExecuteTransaction() || isGroupWrite(request);
  }

  static boolean isGroupWrite(Request request) {
    return request.hasCreateGroup() || request.hasUpdateGroup() || request.hasDeleteGroup();
  }

  /** Returns whether the answer to {@code request} can depend on every event. */
  static boolean readsAllEvents(Request request) {
    return request.hasListEvents() || request.hasGetGroup() || request.hasListBuyerOrders();
  }

  /** Returns the event that {@code request} names, or an empty string. */
  static String getEventId(Request request) {
    return switch (request.getOperationCase()) {
      case CREATE_EVENT -> request.getCreateEvent().getEventId();
      case UPDATE_EVENT -> request.getUpdateEvent().getEventId();
      case OPEN_EVENT -> request.getOpenEvent().getEventId();
      case CLOSE_EVENT -> request.getCloseEvent().getEventId();
      case DELETE_EVENT -> request.getDeleteEvent().getEventId();
      case CREATE_HOLD -> request.getCreateHold().getEventId();
      case PURCHASE_HOLD -> request.getPurchaseHold().getEventId();
      case RELEASE_HOLD -> request.getReleaseHold().getEventId();
      case EXTEND_HOLD -> request.getExtendHold().getEventId();
      case CREATE_ORDER -> request.getCreateOrder().getEventId();
      case REFUND_ORDER -> request.getRefundOrder().getEventId();
      case ADD_SECTIONS -> request.getAddSections().getEventId();
      case BLOCK_SEATS -> request.getBlockSeats().getEventId();
      case UNBLOCK_SEATS -> request.getUnblockSeats().getEventId();
      case CANCEL_EVENT -> request.getCancelEvent().getEventId();
      case EXCHANGE_SEATS -> request.getExchangeSeats().getEventId();
      case TRANSFER_ORDER -> request.getTransferOrder().getEventId();
      case CHECK_IN -> request.getCheckIn().getEventId();
      case SET_CHANNEL -> request.getSetChannel().getEventId();
      case SET_ACCESS_CODES -> request.getSetAccessCodes().getEventId();
      case LIST_CHANNELS -> request.getListChannels().getEventId();
      case LIST_ACCESS_CODES -> request.getListAccessCodes().getEventId();
      case GET_SEAT_MAP -> request.getGetSeatMap().getEventId();
      case GET_SEAT -> request.getGetSeat().getEventId();
      case GET_SEAT_RANGE -> request.getGetSeatRange().getEventId();
      case GET_EVENT -> request.getGetEvent().getEventId();
      case GET_HOLD -> request.getGetHold().getEventId();
      case GET_ORDER -> request.getGetOrder().getEventId();
      case LIST_HOLDS -> request.getListHolds().getEventId();
      case LIST_ORDERS -> request.getListOrders().getEventId();
      default -> "";
    };
  }

  /** Returns the ttl of a {@code CreateHold} or {@code ExtendHold}. */
  static int getTtlSeconds(Request request) {
    if (request.getCreateHold().hasTtlS()) {
      return request.getCreateHold().getTtlS();
    }
    return request.getExtendHold().hasTtlS()
        ? request.getExtendHold().getTtlS()
        : DEFAULT_TTL_SECONDS;
  }

  /**
   * Returns the body of {@code write} in a form that is equal for writes with the same meaning: no
   * session fields, explicit defaults, sorted seats, and {@code h0} or {@code o0} for a bad id.
   */
  static Request normalizeWrite(Request write) {
    Request.Builder builder = NO_IDENTITY.applyTo(write).toBuilder().clearRequestId();
    switch (write.getOperationCase()) {
      case CREATE_EVENT -> {
        var create = write.getCreateEvent();
        var normalized =
            builder
                .getCreateEventBuilder()
                .clearSections()
                .addAllSections(fillSeatCounts(create.getSectionsList()))
                .setOnSale(create.hasOnSale() ? create.getOnSale() : create.getOpensAt().isEmpty())
                .clearOpensAt()
                .clearClosesAt();
        if (!create.getOpensAt().isEmpty()) {
          normalized.setOpensAt(normalizeTime(create.getOpensAt()));
        }
        if (!create.getClosesAt().isEmpty()) {
          normalized.setClosesAt(normalizeTime(create.getClosesAt()));
        }
        if (create.getGroup().isEmpty()) {
          normalized.clearGroup();
        }
        if (create.getRegion().isEmpty()) {
          normalized.clearRegion();
        }
      }
      case UPDATE_EVENT -> {
        var update = builder.getUpdateEventBuilder();
        if (update.hasOpensAt()) {
          update.setOpensAt(normalizeTime(update.getOpensAt()));
        }
        if (update.hasClosesAt()) {
          update.setClosesAt(normalizeTime(update.getClosesAt()));
        }
      }
      case CREATE_HOLD -> {
        CreateHoldRequest hold = write.getCreateHold();
        builder
            .getCreateHoldBuilder()
            .clearSeats()
            .addAllSeats(sortSeats(hold.getSeatsList()))
            .setChannel(normalizeChannel(hold.getChannel(), hold.getAccessCode()))
            .setAdjacent(hold.getSeatsCount() > 0 || !hold.hasAdjacent() || hold.getAdjacent())
            .setTtlS(getTtlSeconds(write));
      }
      case CREATE_ORDER -> {
        CreateOrderRequest order = write.getCreateOrder();
        builder
            .getCreateOrderBuilder()
            .clearSeats()
            .addAllSeats(sortSeats(order.getSeatsList()))
            .setChannel(normalizeChannel(order.getChannel(), order.getAccessCode()))
            .setAdjacent(order.getSeatsCount() > 0 || !order.hasAdjacent() || order.getAdjacent());
      }
      case PURCHASE_HOLD ->
          builder
              .getPurchaseHoldBuilder()
              .setHoldId(normalizeId(Booking.HOLD_PREFIX, write.getPurchaseHold().getHoldId()));
      case RELEASE_HOLD ->
          builder
              .getReleaseHoldBuilder()
              .setHoldId(normalizeId(Booking.HOLD_PREFIX, write.getReleaseHold().getHoldId()));
      case EXTEND_HOLD ->
          builder
              .getExtendHoldBuilder()
              .setHoldId(normalizeId(Booking.HOLD_PREFIX, write.getExtendHold().getHoldId()))
              .setTtlS(getTtlSeconds(write));
      case REFUND_ORDER ->
          builder
              .getRefundOrderBuilder()
              .setSeats(sortSeatList(write.getRefundOrder().getSeats()))
              .setOrderId(normalizeId(Booking.ORDER_PREFIX, write.getRefundOrder().getOrderId()));
      case EXCHANGE_SEATS -> {
        ExchangeSeatsRequest exchange = write.getExchangeSeats();
        builder
            .getExchangeSeatsBuilder()
            .clearSeats()
            .addAllSeats(sortSeats(exchange.getSeatsList()))
            .setChannel(normalizeChannel(exchange.getChannel(), exchange.getAccessCode()))
            .setReturnedSeats(sortSeatList(exchange.getReturnedSeats()))
            .setAdjacent(
                exchange.getSeatsCount() > 0 || !exchange.hasAdjacent() || exchange.getAdjacent())
            .setOrderId(normalizeId(Booking.ORDER_PREFIX, exchange.getOrderId()));
      }
      case EXECUTE_TRANSACTION ->
          builder
              .getExecuteTransactionBuilder()
              .clearWrites()
              .addAllWrites(
                  listWrites(write).stream()
                      .map(part -> isTransactional(part) ? normalizeWrite(part) : part)
                      .toList());
      case TRANSFER_ORDER ->
          builder
              .getTransferOrderBuilder()
              .setSeats(sortSeatList(write.getTransferOrder().getSeats()))
              .setOrderId(normalizeId(Booking.ORDER_PREFIX, write.getTransferOrder().getOrderId()));
      case CHECK_IN ->
          builder
              .getCheckInBuilder()
              .setSeats(sortSeatList(write.getCheckIn().getSeats()))
              .setOrderId(normalizeId(Booking.ORDER_PREFIX, write.getCheckIn().getOrderId()));
      case SET_CHANNEL ->
          builder
              .getSetChannelBuilder()
              .clearSeats()
              .addAllSeats(sortSeats(write.getSetChannel().getSeatsList()));
      case SET_ACCESS_CODES ->
          builder
              .getSetAccessCodesBuilder()
              .setMaxUses(
                  write.getSetAccessCodes().hasMaxUses()
                      ? write.getSetAccessCodes().getMaxUses()
                      : 1);
      case ADD_SECTIONS ->
          builder
              .getAddSectionsBuilder()
              .clearSections()
              .addAllSections(fillSeatCounts(write.getAddSections().getSectionsList()));
      case BLOCK_SEATS ->
          builder
              .getBlockSeatsBuilder()
              .clearSeats()
              .addAllSeats(sortSeats(write.getBlockSeats().getSeatsList()));
      case UNBLOCK_SEATS ->
          builder
              .getUnblockSeatsBuilder()
              .clearSeats()
              .addAllSeats(sortSeats(write.getUnblockSeats().getSeatsList()));
      default -> {}
    }
    return builder.build();
  }

  /** Returns {@code text} in UTC and rounded up to a millisecond, or unchanged if it is no time. */
  private static String normalizeTime(String text) {
    try {
      Instant time = OffsetDateTime.parse(text).toInstant();
      return time.plusNanos(999_999).truncatedTo(ChronoUnit.MILLIS).toString();
    } catch (DateTimeException e) {
      return text;
    }
  }

  /** Returns whether the leader appended {@code write} at a scheduled time, for no client. */
  static boolean isScheduled(WriteEntry write) {
    return write.getClientId().startsWith(WriteIdentity.SCHEDULE_CLIENT_PREFIX)
        && (write.getRequest().hasOpenEvent() || write.getRequest().hasCloseEvent());
  }

  private static List<Section> fillSeatCounts(List<Section> sections) {
    return sections.stream()
        .map(section -> section.toBuilder().setSeats(SeatLayout.countSeats(section)).build())
        .toList();
  }

  private static List<Integer> sortSeats(List<Integer> seats) {
    List<Integer> sorted = new ArrayList<>(seats);
    sorted.sort(null);
    return sorted;
  }

  private static String normalizeChannel(String channel, String accessCode) {
    return channel.equals(ChannelModel.PUBLIC) && accessCode.isEmpty() ? "" : channel;
  }

  private static String normalizeId(String prefix, String id) {
    return Booking.parseId(prefix, id) == 0 ? prefix + 0 : id;
  }

  private static SeatList sortSeatList(SeatList seats) {
    return SeatList.newBuilder().addAllNumbers(sortSeats(seats.getNumbersList())).build();
  }
}
