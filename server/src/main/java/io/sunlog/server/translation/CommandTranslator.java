package io.sunlog.server.translation;

import com.google.protobuf.ByteString;
import io.sunlog.api.v1.AddSectionsRequest;
import io.sunlog.api.v1.AppendRecordRequest;
import io.sunlog.api.v1.BlockSeatsRequest;
import io.sunlog.api.v1.CreateEventRequest;
import io.sunlog.api.v1.CreateHoldRequest;
import io.sunlog.api.v1.CreateOrderRequest;
import io.sunlog.api.v1.ExchangeSeatsRequest;
import io.sunlog.api.v1.ExtendHoldRequest;
import io.sunlog.api.v1.PurchaseHoldRequest;
import io.sunlog.api.v1.RefundOrderRequest;
import io.sunlog.api.v1.ReleaseHoldRequest;
import io.sunlog.api.v1.Request;
import io.sunlog.api.v1.SeatList;
import io.sunlog.api.v1.UnblockSeatsRequest;
import io.sunlog.inventory.Command;
import io.sunlog.inventory.Limits;
import io.sunlog.inventory.SeatAccess;
import io.sunlog.inventory.SeatSelection;
import io.sunlog.inventory.SeatSet;
import java.util.List;

/** Converts API writes to inventory commands. */
final class CommandTranslator {
  private static final int DEFAULT_TTL_SECONDS = 600;

  private CommandTranslator() {}

  /** Validates the write {@code request} and fills in its defaults. */
  static Command parseCommand(Request request) {
    return switch (request.getOperationCase()) {
      case CREATE_EVENT -> parseCreateEvent(request.getCreateEvent());
      case UPDATE_EVENT -> SaleTimesTranslator.parseUpdate(request.getUpdateEvent());
      case OPEN_EVENT -> new Command.SetOnSale(request.getOpenEvent().getEventId(), true);
      case CLOSE_EVENT -> new Command.SetOnSale(request.getCloseEvent().getEventId(), false);
      case DELETE_EVENT ->
          new Command.DeleteEvent(
              request.getDeleteEvent().getEventId(), request.getDeleteEvent().getForce());
      case CREATE_HOLD -> {
        CreateHoldRequest hold = request.getCreateHold();
        yield new Command.CreateHold(
            hold.getEventId(),
            hold.getBuyer(),
            parseSelection(
                hold.getSeatsList(),
                hold.getCount(),
                hold.getSection(),
                hold.getCategory(),
                !hold.hasAdjacent() || hold.getAdjacent()),
            hold.hasTtlS() ? hold.getTtlS() : DEFAULT_TTL_SECONDS,
            SeatAccess.createAccess(hold.getChannel(), hold.getAccessCode()));
      }
      case CREATE_ORDER -> {
        CreateOrderRequest order = request.getCreateOrder();
        yield new Command.CreateOrder(
            order.getEventId(),
            order.getBuyer(),
            parseSelection(
                order.getSeatsList(),
                order.getCount(),
                order.getSection(),
                order.getCategory(),
                !order.hasAdjacent() || order.getAdjacent()),
            order.getPaymentReference(),
            order.getFromBlocked(),
            SeatAccess.createAccess(order.getChannel(), order.getAccessCode()));
      }
      case PURCHASE_HOLD -> {
        PurchaseHoldRequest purchase = request.getPurchaseHold();
        yield new Command.PurchaseHold(
            purchase.getEventId(),
            purchase.getBuyer(),
            ReservationIds.HOLD.parseId(purchase.getHoldId()),
            purchase.getPaymentReference());
      }
      case RELEASE_HOLD -> {
        ReleaseHoldRequest release = request.getReleaseHold();
        yield new Command.ReleaseHold(
            release.getEventId(),
            release.getBuyer(),
            ReservationIds.HOLD.parseId(release.getHoldId()));
      }
      case EXTEND_HOLD -> {
        ExtendHoldRequest extend = request.getExtendHold();
        yield new Command.ExtendHold(
            extend.getEventId(),
            extend.getBuyer(),
            ReservationIds.HOLD.parseId(extend.getHoldId()),
            extend.hasTtlS() ? extend.getTtlS() : DEFAULT_TTL_SECONDS);
      }
      case REFUND_ORDER -> {
        RefundOrderRequest refund = request.getRefundOrder();
        yield new Command.RefundOrder(
            refund.getEventId(),
            refund.getBuyer(),
            ReservationIds.ORDER.parseId(refund.getOrderId()),
            parseOrderSeats("seats", refund.hasSeats(), refund.getSeats()));
      }
      case EXCHANGE_SEATS -> parseExchange(request.getExchangeSeats());
      case TRANSFER_ORDER -> TicketTranslator.parseTransfer(request.getTransferOrder());
      case CHECK_IN -> TicketTranslator.parseCheckIn(request.getCheckIn());
      case SET_CHANNEL -> ChannelTranslator.parseChannel(request.getSetChannel());
      case SET_ACCESS_CODES -> ChannelTranslator.parseCodes(request.getSetAccessCodes());
      case ADD_SECTIONS -> {
        AddSectionsRequest add = request.getAddSections();
        yield new Command.AddSections(
            add.getEventId(),
            SeatPlanTranslator.parsePlan(add.getSectionsList(), add.getCategoriesList()));
      }
      case BLOCK_SEATS -> {
        BlockSeatsRequest block = request.getBlockSeats();
        SeatSet seats = parseSeatSet(block.getSeatsList(), block.getFrom(), block.getCount());
        yield new Command.SetBlocked(block.getEventId(), true, seats, block.getNote());
      }
      case UNBLOCK_SEATS -> {
        UnblockSeatsRequest unblock = request.getUnblockSeats();
        SeatSet seats = parseSeatSet(unblock.getSeatsList(), unblock.getFrom(), unblock.getCount());
        yield new Command.SetBlocked(unblock.getEventId(), false, seats, unblock.getNote());
      }
      case CANCEL_EVENT -> new Command.CancelEvent(request.getCancelEvent().getEventId());
      case CREATE_GROUP ->
          new Command.CreateGroup(
              request.getCreateGroup().getGroupId(),
              request.getCreateGroup().getMaxSeatsPerBuyer());
      case UPDATE_GROUP -> {
        if (!request.getUpdateGroup().hasMaxSeatsPerBuyer()) {
          throw new IllegalArgumentException("max_seats_per_buyer is required");
        }
        yield new Command.UpdateGroup(
            request.getUpdateGroup().getGroupId(), request.getUpdateGroup().getMaxSeatsPerBuyer());
      }
      case DELETE_GROUP -> new Command.DeleteGroup(request.getDeleteGroup().getGroupId());
      case EXECUTE_TRANSACTION ->
          TransactionTranslator.parseTransaction(request.getExecuteTransaction());
      case APPEND_RECORD -> parseRecord(request.getAppendRecord());
      default -> throw new IllegalArgumentException(request.getOperationCase() + " is not a write");
    };
  }

  private static Command parseCreateEvent(CreateEventRequest create) {
    return new Command.CreateEvent(
        create.getEventId(),
        SeatPlanTranslator.parsePlan(create.getSectionsList(), create.getCategoriesList()),
        create.getMaxSeatsPerBuyer(),
        create.hasOnSale() ? create.getOnSale() : create.getOpensAt().isEmpty(),
        SaleTimesTranslator.parseTimes(create));
  }

  private static Command parseRecord(AppendRecordRequest append) {
    ByteString data = append.getData();
    if (data.size() > Limits.MAX_RECORD_BYTES) {
      throw new InvalidRequestException(
          Responses.TOO_LARGE,
          "data must have at most " + Limits.MAX_RECORD_BYTES + " bytes, but has " + data.size());
    }
    if (append.getStream().isEmpty() && !append.hasExpectedIndex() && !append.getDeleteStream()) {
      return new Command.AppendRecord(data.toByteArray());
    }
    return new Command.AppendToStream(
        append.getStream(),
        append.hasExpectedIndex() ? append.getExpectedIndex() : null,
        append.getDeleteStream(),
        data.toByteArray());
  }

  private static SeatSelection parseSelection(
      List<Integer> seats, int count, String section, String category, boolean adjacent) {
    if (seats.isEmpty()) {
      if (count == 0) {
        throw new IllegalArgumentException("either seats or a count of at least 1 is required");
      }
      return new SeatSelection.BestAvailable(count, section, adjacent, category);
    }
    if (count != 0 || !section.isEmpty()) {
      throw new IllegalArgumentException(
          "seats excludes count and section, but count is "
              + count
              + " and section is "
              + Limits.quoteText(section));
    }
    if (!category.isEmpty()) {
      throw new IllegalArgumentException(
          "seats excludes category, but category is " + Limits.quoteText(category));
    }
    return new SeatSelection.Named(parseSeats(seats));
  }

  /** An absent list selects all seats of the order, which an empty selection must never do. */
  static int[] parseOrderSeats(String fieldName, boolean present, SeatList seats) {
    if (present && seats.getNumbersCount() == 0) {
      throw new IllegalArgumentException(
          fieldName + " is empty; omit it to select all of the order's seats");
    }
    return parseSeats(seats.getNumbersList());
  }

  private static int[] parseSeats(List<Integer> seats) {
    int[] numbers = new int[seats.size()];
    for (int index = 0; index < numbers.length; index++) {
      numbers[index] = seats.get(index);
    }
    return numbers;
  }

  static SeatSet parseSeatSet(List<Integer> seats, int from, int count) {
    if (seats.isEmpty()) {
      if (count == 0) {
        throw new IllegalArgumentException(
            "either seats, or from and a count of at least 1, is required");
      }
      return new SeatSet.Interval(from, count);
    }
    if (from != 0 || count != 0) {
      throw new IllegalArgumentException(
          "seats excludes from and count, but from is " + from + " and count is " + count);
    }
    return new SeatSelection.Named(parseSeats(seats));
  }

  private static Command parseExchange(ExchangeSeatsRequest exchange) {
    return new Command.ExchangeSeats(
        exchange.getEventId(),
        exchange.getBuyer(),
        ReservationIds.ORDER.parseId(exchange.getOrderId()),
        parseOrderSeats("returned_seats", exchange.hasReturnedSeats(), exchange.getReturnedSeats()),
        parseSelection(
            exchange.getSeatsList(),
            exchange.getCount(),
            exchange.getSection(),
            exchange.getCategory(),
            !exchange.hasAdjacent() || exchange.getAdjacent()),
        exchange.getPaymentReference(),
        exchange.getFromBlocked(),
        SeatAccess.createAccess(exchange.getChannel(), exchange.getAccessCode()));
  }
}
