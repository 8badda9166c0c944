package io.sunlog.api;

import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import io.sunlog.api.v1.Request;

/** The field {@code max_staleness_ms} of an inventory read. */
public final class StalenessField {
  private StalenessField() {}

  /** Returns the field of {@code request}, or 0 if it has none. */
  public static int readFrom(Request request) {
    return switch (request.getOperationCase()) {
      case GET_SEAT -> request.getGetSeat().getMaxStalenessMs();
      case GET_SEAT_RANGE -> request.getGetSeatRange().getMaxStalenessMs();
      case GET_EVENT -> request.getGetEvent().getMaxStalenessMs();
      case GET_SEAT_MAP -> request.getGetSeatMap().getMaxStalenessMs();
      case LIST_EVENTS -> request.getListEvents().getMaxStalenessMs();
      case LIST_CHANNELS -> request.getListChannels().getMaxStalenessMs();
      case LIST_ACCESS_CODES -> request.getListAccessCodes().getMaxStalenessMs();
      case GET_GROUP -> request.getGetGroup().getMaxStalenessMs();
      case LIST_BUYER_ORDERS -> request.getListBuyerOrders().getMaxStalenessMs();
      case GET_HOLD -> request.getGetHold().getMaxStalenessMs();
      case GET_ORDER -> request.getGetOrder().getMaxStalenessMs();
      case LIST_HOLDS -> request.getListHolds().getMaxStalenessMs();
      case LIST_ORDERS -> request.getListOrders().getMaxStalenessMs();
      default -> 0;
    };
  }

  /** Returns a copy of {@code request} with the field, or itself if it is no inventory read. */
  public static Request applyTo(Request request, int maxStalenessMillis) {
    if (!ClockFields.isInventoryRead(request)) {
      return request;
    }
    FieldDescriptor operation =
        Request.getDescriptor().findFieldByNumber(request.getOperationCase().getNumber());
    Message.Builder read = ((Message) request.getField(operation)).toBuilder();
    read.setField(
        operation.getMessageType().findFieldByName("max_staleness_ms"), maxStalenessMillis);
    return request.toBuilder().setField(operation, read.build()).build();
  }
}
