package io.sunlog.server.translation;

import com.google.protobuf.ByteString;
import io.sunlog.api.v1.AppendRecordRequest;
import io.sunlog.api.v1.CloseEventRequest;
import io.sunlog.api.v1.CreateEventRequest;
import io.sunlog.api.v1.CreateHoldRequest;
import io.sunlog.api.v1.CreateOrderRequest;
import io.sunlog.api.v1.DeleteEventRequest;
import io.sunlog.api.v1.ExtendHoldRequest;
import io.sunlog.api.v1.OpenEventRequest;
import io.sunlog.api.v1.PurchaseHoldRequest;
import io.sunlog.api.v1.RefundOrderRequest;
import io.sunlog.api.v1.ReleaseHoldRequest;
import io.sunlog.api.v1.Request;
import io.sunlog.inventory.Command;
import io.sunlog.inventory.Limits;
import io.sunlog.inventory.SeatSelection;
import io.sunlog.inventory.Section;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Converts between API writes and inventory commands. */
final class CommandTranslator {
  private static final int DEFAULT_TTL_SECONDS = 600;

  private CommandTranslator() {}

  /** Validates the write {@code request} and fills in its defaults. */
  static Command parseCommand(Request request) {
    return switch (request.getOperationCase()) {
      case CREATE_EVENT -> parseCreateEvent(request.getCreateEvent());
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
                !hold.hasAdjacent() || hold.getAdjacent()),
            hold.hasTtlS() ? hold.getTtlS() : DEFAULT_TTL_SECONDS);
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
                !order.hasAdjacent() || order.getAdjacent()),
            order.getPaymentReference());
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
            ReservationIds.ORDER.parseId(refund.getOrderId()));
      }
      case APPEND_RECORD -> parseRecord(request.getAppendRecord().getData());
      default -> throw new IllegalArgumentException(request.getOperationCase() + " is not a write");
    };
  }

  /** Returns the write that gives {@code command}, without session fields. */
  static Request.Builder formatCommand(Command command) {
    Request.Builder request = Request.newBuilder();
    return switch (command) {
      case Command.CreateEvent create -> request.setCreateEvent(formatCreateEvent(create));
      case Command.SetOnSale set ->
          set.onSale()
              ? request.setOpenEvent(OpenEventRequest.newBuilder().setEventId(set.eventId()))
              : request.setCloseEvent(CloseEventRequest.newBuilder().setEventId(set.eventId()));
      case Command.DeleteEvent delete ->
          request.setDeleteEvent(
              DeleteEventRequest.newBuilder()
                  .setEventId(delete.eventId())
                  .setForce(delete.force()));
      case Command.CreateHold hold -> request.setCreateHold(formatCreateHold(hold));
      case Command.CreateOrder order -> request.setCreateOrder(formatCreateOrder(order));
      case Command.PurchaseHold purchase ->
          request.setPurchaseHold(
              PurchaseHoldRequest.newBuilder()
                  .setEventId(purchase.eventId())
                  .setBuyer(purchase.buyer())
                  .setHoldId(ReservationIds.HOLD.formatId(purchase.holdId()))
                  .setPaymentReference(purchase.paymentReference()));
      case Command.ReleaseHold release ->
          request.setReleaseHold(
              ReleaseHoldRequest.newBuilder()
                  .setEventId(release.eventId())
                  .setBuyer(release.buyer())
                  .setHoldId(ReservationIds.HOLD.formatId(release.holdId())));
      case Command.ExtendHold extend ->
          request.setExtendHold(
              ExtendHoldRequest.newBuilder()
                  .setEventId(extend.eventId())
                  .setBuyer(extend.buyer())
                  .setHoldId(ReservationIds.HOLD.formatId(extend.holdId()))
                  .setTtlS(extend.ttlSeconds()));
      case Command.RefundOrder refund ->
          request.setRefundOrder(
              RefundOrderRequest.newBuilder()
                  .setEventId(refund.eventId())
                  .setBuyer(refund.buyer())
                  .setOrderId(ReservationIds.ORDER.formatId(refund.orderId())));
      case Command.AppendRecord append ->
          request.setAppendRecord(
              AppendRecordRequest.newBuilder().setData(ByteString.copyFrom(append.data())));
      case Command.ExpireHolds _ ->
          throw new IllegalArgumentException("an expiry is not a client write");
    };
  }

  static List<Integer> listSeats(int[] seats) {
    List<Integer> list = new ArrayList<>(seats.length);
    for (int seat : seats) {
      list.add(seat);
    }
    return list;
  }

  private static Command parseCreateEvent(CreateEventRequest create) {
    List<Section> sections =
        create.getSectionsList().stream()
            .map(
                section ->
                    new Section(section.getName(), section.getSeats(), section.getRowLength()))
            .toList();
    return new Command.CreateEvent(
        create.getEventId(),
        sections,
        create.getMaxSeatsPerBuyer(),
        !create.hasOnSale() || create.getOnSale());
  }

  private static Command parseRecord(ByteString data) {
    if (data.size() > Limits.MAX_RECORD_BYTES) {
      throw new InvalidRequestException(
          Responses.TOO_LARGE,
          "data must have at most " + Limits.MAX_RECORD_BYTES + " bytes, but has " + data.size());
    }
    return new Command.AppendRecord(data.toByteArray());
  }

  private static SeatSelection parseSelection(
      List<Integer> seats, int count, String section, boolean adjacent) {
    if (seats.isEmpty()) {
      if (count == 0) {
        throw new IllegalArgumentException("either seats or a count of at least 1 is required");
      }
      return new SeatSelection.BestAvailable(count, section, adjacent);
    }
    if (count != 0 || !section.isEmpty()) {
      throw new IllegalArgumentException(
          "seats excludes count and section, but count is "
              + count
              + " and section is "
              + Limits.quoteText(section));
    }
    int[] numbers = new int[seats.size()];
    Arrays.setAll(numbers, seats::get);
    return new SeatSelection.Named(numbers);
  }

  private static CreateEventRequest.Builder formatCreateEvent(Command.CreateEvent create) {
    CreateEventRequest.Builder request =
        CreateEventRequest.newBuilder()
            .setEventId(create.eventId())
            .setMaxSeatsPerBuyer(create.maxSeatsPerBuyer())
            .setOnSale(create.onSale());
    for (Section section : create.sections()) {
      request
          .addSectionsBuilder()
          .setName(section.name())
          .setSeats(section.seatCount())
          .setRowLength(section.rowLength());
    }
    return request;
  }

  private static CreateHoldRequest.Builder formatCreateHold(Command.CreateHold hold) {
    CreateHoldRequest.Builder request =
        CreateHoldRequest.newBuilder()
            .setEventId(hold.eventId())
            .setBuyer(hold.buyer())
            .setTtlS(hold.ttlSeconds());
    return switch (hold.selection()) {
      case SeatSelection.Named named -> request.addAllSeats(listSeats(named.seats()));
      case SeatSelection.BestAvailable best ->
          request.setCount(best.count()).setSection(best.section()).setAdjacent(best.adjacent());
    };
  }

  private static CreateOrderRequest.Builder formatCreateOrder(Command.CreateOrder order) {
    CreateOrderRequest.Builder request =
        CreateOrderRequest.newBuilder()
            .setEventId(order.eventId())
            .setBuyer(order.buyer())
            .setPaymentReference(order.paymentReference());
    return switch (order.selection()) {
      case SeatSelection.Named named -> request.addAllSeats(listSeats(named.seats()));
      case SeatSelection.BestAvailable best ->
          request.setCount(best.count()).setSection(best.section()).setAdjacent(best.adjacent());
    };
  }
}
