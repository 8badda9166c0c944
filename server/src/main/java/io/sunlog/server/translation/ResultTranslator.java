package io.sunlog.server.translation;

import com.google.protobuf.UnsafeByteOperations;
import io.sunlog.api.v1.AccessCodesResult;
import io.sunlog.api.v1.AddedSections;
import io.sunlog.api.v1.BlockResult;
import io.sunlog.api.v1.CategorySummary;
import io.sunlog.api.v1.ChannelResult;
import io.sunlog.api.v1.EventGroup;
import io.sunlog.api.v1.EventListing;
import io.sunlog.api.v1.EventPage;
import io.sunlog.api.v1.EventSummary;
import io.sunlog.api.v1.ExchangeResult;
import io.sunlog.api.v1.Hold;
import io.sunlog.api.v1.HoldPage;
import io.sunlog.api.v1.HoldResult;
import io.sunlog.api.v1.Order;
import io.sunlog.api.v1.OrderPage;
import io.sunlog.api.v1.OrderResult;
import io.sunlog.api.v1.Outcome;
import io.sunlog.api.v1.RefundResult;
import io.sunlog.api.v1.ReleasedHold;
import io.sunlog.api.v1.Response;
import io.sunlog.api.v1.Seat;
import io.sunlog.api.v1.SeatMap;
import io.sunlog.api.v1.SeatRange;
import io.sunlog.api.v1.SeatState;
import io.sunlog.api.v1.SectionSummary;
import io.sunlog.api.v1.StreamResult;
import io.sunlog.inventory.Rejection;
import io.sunlog.inventory.Reservation;
import io.sunlog.inventory.ReservationKind;
import io.sunlog.inventory.Result;
import io.sunlog.inventory.ResultCodec;

/** Converts inventory results to API responses. */
final class ResultTranslator {

  private ResultTranslator() {}

  /**
   * Returns the response for {@code result}. A query's holds get their remaining times at {@code
   * logTimeMillis}.
   */
  static Response.Builder formatResult(long index, byte[] result, long logTimeMillis) {
    return formatResult(index, ResultCodec.decodeResult(result), logTimeMillis);
  }

  static Response.Builder formatResult(long index, Result result, long logTimeMillis) {
    Response.Builder response = Responses.createOk().setIndex(index);
    return switch (result) {
      case Result.Done _ -> response;
      case Result.Rejected rejected ->
          response.setOutcome(Outcome.OUTCOME_REJECTED).setReason(rejected.rejection().getReason());
      case Result.Committed committed ->
          response.setTransactionResult(TransactionTranslator.formatCommitted(index, committed));
      case Result.GroupSummary group ->
          response.setEventGroup(
              EventGroup.newBuilder()
                  .setGroupId(group.groupId())
                  .setMaxSeatsPerBuyer(group.maxSeatsPerBuyer())
                  .addAllEventIds(group.eventIds()));
      case Result.BuyerOrderPage page ->
          response.setOrderPage(
              OrderPage.newBuilder()
                  .addAllOrders(
                      page.orders().stream()
                          .map(
                              item ->
                                  formatOrder(item.order()).toBuilder()
                                      .setEventId(item.eventId())
                                      .build())
                          .toList())
                  .setNextPageToken(QueryTranslator.formatPageToken(page)));
      case Result.Aborted aborted -> TransactionTranslator.formatAborted(index, aborted);
      case Result.Held held ->
          response.setHoldResult(
              HoldResult.newBuilder()
                  .setHoldId(ReservationIds.HOLD.formatId(held.holdId()))
                  .addAllSeats(CommandFormatter.listSeats(held.seats()))
                  .setExpiresInS(held.expiresInSeconds()));
      case Result.Sold sold ->
          response.setOrderResult(
              OrderResult.newBuilder()
                  .setOrderId(ReservationIds.ORDER.formatId(sold.orderId()))
                  .addAllSeats(CommandFormatter.listSeats(sold.seats())));
      case Result.Appended appended ->
          response.setStreamResult(StreamResult.newBuilder().setLastIndex(appended.lastIndex()));
      case Result.IndexMismatch mismatch ->
          response
              .setOutcome(Outcome.OUTCOME_REJECTED)
              .setReason(Rejection.INDEX_MISMATCH.getReason())
              .setStreamResult(StreamResult.newBuilder().setLastIndex(mismatch.lastIndex()));
      case Result.Seat seat -> response.setSeat(formatSeat(seat));
      case Result.SeatRange range ->
          response.setSeatRange(
              SeatRange.newBuilder()
                  .setFrom(range.from())
                  .setStatesBytes(UnsafeByteOperations.unsafeWrap(range.states())));
      case Result.EventSummary summary -> response.setEvent(formatSummary(summary));
      case Result.EventCounts counts -> response.setEvent(formatCounts(counts));
      case Result.EventPage page -> response.setEventPage(formatEventPage(page));
      case Result.FoundReservation found ->
          found.kind() == ReservationKind.HOLD
              ? response.setHold(formatHold(found.reservation(), logTimeMillis))
              : response.setOrder(formatOrder(found.reservation()));
      case Result.ReservationPage page ->
          page.kind() == ReservationKind.HOLD
              ? response.setHoldPage(
                  HoldPage.newBuilder()
                      .addAllHolds(
                          page.reservations().stream()
                              .map(hold -> formatHold(hold, logTimeMillis))
                              .toList())
                      .setNextPageToken(formatPageToken(page, ReservationIds.HOLD)))
              : response.setOrderPage(
                  OrderPage.newBuilder()
                      .addAllOrders(
                          page.reservations().stream().map(ResultTranslator::formatOrder).toList())
                      .setNextPageToken(formatPageToken(page, ReservationIds.ORDER)));
      case Result.Released released -> response.setReleasedHold(formatReleased(released));
      case Result.Refunded refunded ->
          response.setRefundResult(
              RefundResult.newBuilder()
                  .setOrderId(ReservationIds.ORDER.formatId(refunded.orderId()))
                  .addAllSeats(CommandFormatter.listSeats(refunded.seats()))
                  .addAllRemainingSeats(CommandFormatter.listSeats(refunded.remainingSeats()))
                  .setPaymentReference(refunded.paymentReference()));
      case Result.Exchanged exchanged ->
          response.setExchangeResult(
              ExchangeResult.newBuilder()
                  .setOrderId(ReservationIds.ORDER.formatId(exchanged.orderId()))
                  .addAllSeats(CommandFormatter.listSeats(exchanged.seats()))
                  .addAllFreedSeats(CommandFormatter.listSeats(exchanged.freedSeats()))
                  .addAllSoldSeats(CommandFormatter.listSeats(exchanged.soldSeats()))
                  .setPaymentReference(exchanged.paymentReference()));
      case Result.AlreadyPurchased purchased ->
          response
              .setOutcome(Outcome.OUTCOME_REJECTED)
              .setReason(Rejection.HOLD_NOT_FOUND.getReason())
              .setOrder(formatOrder(purchased.order()));
      case Result.Transferred moved ->
          response.setTransferResult(TicketTranslator.formatTransferred(moved));
      case Result.CheckedIn admitted ->
          response.setCheckInResult(TicketTranslator.formatCheckedIn(admitted));
      case Result.ChannelChanged changed ->
          response.setChannelResult(
              ChannelResult.newBuilder().setChangedCount(changed.changedCount()));
      case Result.AccessCodesSet set ->
          response.setAccessCodesResult(
              AccessCodesResult.newBuilder().setCreatedCount(set.createdCount()));
      case Result.ChannelList list ->
          response.setChannelList(ChannelTranslator.formatChannelList(list));
      case Result.AccessCodePage page ->
          response.setAccessCodePage(ChannelTranslator.formatCodePage(page));
      case Result.SectionsAdded added ->
          response.setAddedSections(
              AddedSections.newBuilder()
                  .setFirstSeat(added.firstSeat())
                  .setSeats(added.seatCount()));
      case Result.BlockChanged changed ->
          response.setBlockResult(BlockResult.newBuilder().setChangedCount(changed.changedCount()));
      case Result.SeatMapPage page -> response.setSeatMap(formatSeatMap(page));
      case Result.Expired _, Result.ExpiredSeats _ ->
          throw new IllegalArgumentException("an expiry has no response");
    };
  }

  static ReleasedHold formatReleased(Result.Released hold) {
    return ReleasedHold.newBuilder()
        .setHoldId(ReservationIds.HOLD.formatId(hold.holdId()))
        .addAllSeats(CommandFormatter.listSeats(hold.seats()))
        .build();
  }

  static CategorySummary formatCategory(Result.CategorySummary item) {
    return CategorySummary.newBuilder()
        .setName(item.category().name())
        .setRestricted(item.category().restricted())
        .setSeats(item.seatCount())
        .setFree(item.seatCount() - item.heldCount() - item.soldCount() - item.blockedCount())
        .setHeld(item.heldCount())
        .setSold(item.soldCount())
        .setBlocked(item.blockedCount())
        .build();
  }

  private static SeatMap.Builder formatSeatMap(Result.SeatMapPage page) {
    return SeatMap.newBuilder()
        .addAllCategories(SeatPlanTranslator.formatCategories(page.plan()))
        .setFirstSeat(page.firstSeat())
        .addAllSections(SeatPlanTranslator.formatSections(page.plan()))
        .setNextPageToken(
            page.nextSection() == 0 ? "" : ReservationIds.SECTION.formatId(page.nextSection()));
  }

  private static Seat.Builder formatSeat(Result.Seat seat) {
    Seat.Builder message = Seat.newBuilder().setChannel(seat.channel());
    Result.SeatDescription names = seat.description();
    if (names != null) {
      message
          .setSection(names.section())
          .setRow(names.row())
          .setLabel(names.label())
          .setCategory(names.category());
    }
    if (seat.holdId() != 0) {
      return message
          .setState(SeatState.SEAT_STATE_HELD)
          .setHoldId(ReservationIds.HOLD.formatId(seat.holdId()));
    }
    if (seat.orderId() != 0) {
      return message
          .setState(SeatState.SEAT_STATE_SOLD)
          .setOrderId(ReservationIds.ORDER.formatId(seat.orderId()));
    }
    return message.setState(
        seat.blocked() ? SeatState.SEAT_STATE_BLOCKED : SeatState.SEAT_STATE_FREE);
  }

  private static EventSummary.Builder formatCounts(Result.EventCounts counts) {
    return formatSummary(counts.settings())
        .setSeats(counts.seatCount())
        .setFree(
            counts.seatCount() - counts.heldCount() - counts.soldCount() - counts.blockedCount())
        .setHeld(counts.heldCount())
        .setSold(counts.soldCount())
        .setBlocked(counts.blockedCount());
  }

  private static EventSummary.Builder formatSummary(Result.EventSummary summary) {
    EventSummary.Builder event =
        SaleTimesTranslator.formatSummary(summary.times())
            .setEventId(summary.eventId())
            .setOnSale(summary.onSale())
            .setCancelled(summary.cancelled())
            .setMaxSeatsPerBuyer(summary.maxSeatsPerBuyer());
    for (Result.CategorySummary item : summary.categories()) {
      event.addCategories(formatCategory(item));
    }
    for (Result.SectionSummary item : summary.sections()) {
      int seatCount = item.section().seatCount();
      event.addSections(
          SectionSummary.newBuilder()
              .setName(item.section().name())
              .setFirstSeat(event.getSeats())
              .setSeats(seatCount)
              .setRowLength(item.section().rowLength())
              .setFree(seatCount - item.heldCount() - item.soldCount() - item.blockedCount())
              .setBlocked(item.blockedCount())
              .setHeld(item.heldCount())
              .setSold(item.soldCount()));
      event.setSeats(event.getSeats() + seatCount);
      event.setHeld(event.getHeld() + item.heldCount());
      event.setSold(event.getSold() + item.soldCount());
      event.setBlocked(event.getBlocked() + item.blockedCount());
    }
    return event.setFree(event.getSeats() - event.getHeld() - event.getSold() - event.getBlocked());
  }

  private static EventPage.Builder formatEventPage(Result.EventPage page) {
    EventPage.Builder message = EventPage.newBuilder();
    for (Result.EventListing item : page.events()) {
      message.addEvents(
          EventListing.newBuilder()
              .setEventId(item.eventId())
              .setOnSale(item.onSale())
              .setCancelled(item.cancelled())
              .setSeats(item.seatCount()));
    }
    return message.setNextPageToken(page.hasMore() ? page.events().getLast().eventId() : "");
  }

  private static Hold formatHold(Reservation hold, long logTimeMillis) {
    return Hold.newBuilder()
        .setHoldId(ReservationIds.HOLD.formatId(hold.id()))
        .setBuyer(hold.buyer())
        .addAllSeats(CommandFormatter.listSeats(hold.seats()))
        .setDeadlineLogTimeMs(hold.deadlineMillis())
        .setExpiresInS(hold.getRemainingSeconds(logTimeMillis))
        .build();
  }

  private static Order formatOrder(Reservation order) {
    Order.Builder message = Order.newBuilder();
    int[] checkedIn = order.listCheckedInSeats();
    if (checkedIn.length > 0) {
      message.setCheckedInSeats(TicketTranslator.formatSeatList(checkedIn));
    }
    return message
        .setOrderId(ReservationIds.ORDER.formatId(order.id()))
        .setBuyer(order.buyer())
        .addAllSeats(CommandFormatter.listSeats(order.seats()))
        .setPaymentReference(order.paymentReference())
        .build();
  }

  private static String formatPageToken(Result.ReservationPage page, ReservationIds ids) {
    return page.hasMore() ? ids.formatId(page.reservations().getLast().id()) : "";
  }
}
