package io.sunlog.server.translation;

import io.sunlog.api.v1.GetSeatRangeRequest;
import io.sunlog.api.v1.ListBuyerOrdersRequest;
import io.sunlog.api.v1.ListHoldsRequest;
import io.sunlog.api.v1.ListOrdersRequest;
import io.sunlog.api.v1.Request;
import io.sunlog.inventory.Limits;
import io.sunlog.inventory.Query;
import io.sunlog.inventory.ReservationKind;
import io.sunlog.inventory.Result;

/** Converts API reads to inventory queries. */
final class QueryTranslator {
  private static final int DEFAULT_PAGE_ITEMS = 100;
  private static final String TOKEN_SEPARATOR = "~";

  private QueryTranslator() {}

  /** Validates the read {@code request} and fills in its defaults. */
  static Query parseQuery(Request request) {
    return switch (request.getOperationCase()) {
      case GET_SEAT ->
          new Query.GetSeat(request.getGetSeat().getEventId(), request.getGetSeat().getSeat());
      case GET_SEAT_RANGE -> {
        GetSeatRangeRequest get = request.getGetSeatRange();
        yield new Query.GetSeatRange(
            get.getEventId(),
            get.getFrom(),
            get.getCount() == 0 ? Limits.MAX_RANGE_SEATS : get.getCount(),
            get.getChannel());
      }
      case GET_EVENT ->
          new Query.GetEvent(
              request.getGetEvent().getEventId(),
              !request.getGetEvent().hasSections() || request.getGetEvent().getSections());
      case GET_SEAT_MAP ->
          new Query.GetSeatMap(
              request.getGetSeatMap().getEventId(),
              ReservationIds.SECTION.parsePageToken(request.getGetSeatMap().getPageToken()));
      case LIST_EVENTS ->
          new Query.ListEvents(
              request.getListEvents().getPageToken(), getLimit(request.getListEvents().getLimit()));
      case LIST_CHANNELS -> new Query.ListChannels(request.getListChannels().getEventId());
      case LIST_ACCESS_CODES ->
          ChannelTranslator.parseCodeList(
              request.getListAccessCodes(), getLimit(request.getListAccessCodes().getLimit()));
      case GET_GROUP -> new Query.GetGroup(request.getGetGroup().getGroupId());
      case LIST_BUYER_ORDERS -> parseBuyerOrders(request.getListBuyerOrders());
      case GET_HOLD ->
          new Query.GetReservation(
              request.getGetHold().getEventId(),
              ReservationKind.HOLD,
              ReservationIds.HOLD.parseId(request.getGetHold().getHoldId()));
      case GET_ORDER ->
          new Query.GetReservation(
              request.getGetOrder().getEventId(),
              ReservationKind.ORDER,
              ReservationIds.ORDER.parseId(request.getGetOrder().getOrderId()));
      case LIST_HOLDS -> {
        ListHoldsRequest list = request.getListHolds();
        yield new Query.ListReservations(
            list.getEventId(),
            ReservationKind.HOLD,
            parseBuyer(list.hasBuyer(), list.getBuyer()),
            ReservationIds.HOLD.parsePageToken(list.getPageToken()),
            getLimit(list.getLimit()));
      }
      case LIST_ORDERS -> {
        ListOrdersRequest list = request.getListOrders();
        yield new Query.ListReservations(
            list.getEventId(),
            ReservationKind.ORDER,
            parseBuyer(list.hasBuyer(), list.getBuyer()),
            ReservationIds.ORDER.parsePageToken(list.getPageToken()),
            getLimit(list.getLimit()));
      }
      case OPERATION_NOT_SET ->
          throw new IllegalArgumentException("operation is missing, or unknown to this server");
      default ->
          throw new IllegalArgumentException(
              request.getOperationCase() + " is not an inventory read");
    };
  }

  /** Returns the token of the page after {@code page}: an event id, and maybe an order id. */
  static String formatPageToken(Result.BuyerOrderPage page) {
    return page.lastOrderId() == 0
        ? page.lastEventId()
        : page.lastEventId() + TOKEN_SEPARATOR + ReservationIds.ORDER.formatId(page.lastOrderId());
  }

  private static Query parseBuyerOrders(ListBuyerOrdersRequest list) {
    String[] token = list.getPageToken().split(TOKEN_SEPARATOR, 2);
    return new Query.ListBuyerOrders(
        list.getBuyer(),
        token[0],
        token.length == 1 ? 0 : ReservationIds.ORDER.parsePageToken(token[1]),
        getLimit(list.getLimit()));
  }

  private static int getLimit(int requested) {
    return requested == 0 ? DEFAULT_PAGE_ITEMS : requested;
  }

  /** An empty buyer is invalid, so that an unset variable does not list every buyer's data. */
  private static String parseBuyer(boolean present, String buyer) {
    if (present) {
      Limits.checkBuyer(buyer);
    }
    return buyer;
  }
}
