package io.sunlog.client.transport;

import static io.netty.handler.codec.http.HttpMethod.GET;
import static io.netty.handler.codec.http.HttpMethod.POST;

import com.google.protobuf.Descriptors.FieldDescriptor;
import io.netty.handler.codec.http.HttpMethod;
import io.sunlog.api.v1.Request.OperationCase;
import io.sunlog.api.v1.Response;
import io.sunlog.api.v1.Response.ResultCase;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The HTTP form of an operation.
 *
 * @param segments the path after {@code /v1}; {@code :name} stands for that field of the request
 * @param resultField the field of {@link Response} whose content the JSON has at its top level
 */
record HttpRoute(HttpMethod method, List<String> segments, @Nullable FieldDescriptor resultField) {
  private static final Map<OperationCase, HttpRoute> ROUTES = new EnumMap<>(OperationCase.class);

  static {
    for (OperationCase operation : OperationCase.values()) {
      if (operation != OperationCase.OPERATION_NOT_SET) {
        ROUTES.put(operation, defineRoute(operation));
      }
    }
  }

  static HttpRoute getRoute(OperationCase operation) {
    HttpRoute route = ROUTES.get(operation);
    if (route == null) {
      throw new IllegalArgumentException("operation " + operation + " has no HTTP route");
    }
    return route;
  }

  /**
   * Returns whether an ok response always has the result. Inventory version 1 lacks two, and so
   * does a record without a stream.
   */
  boolean isResultRequired() {
    return resultField != null
        && resultField.getNumber() != Response.STREAM_RESULT_FIELD_NUMBER
        && resultField.getNumber() != Response.RELEASED_HOLD_FIELD_NUMBER
        && resultField.getNumber() != Response.REFUND_RESULT_FIELD_NUMBER;
  }

  private static HttpRoute defineRoute(OperationCase operation) {
    String event = "events/:event_id";
    String hold = event + "/holds/:hold_id";
    String order = event + "/orders/:order_id";
    ResultCase none = ResultCase.RESULT_NOT_SET;
    return switch (operation) {
      case CREATE_CLIENT -> createRoute(POST, "clients", ResultCase.CLIENT);
      case CREATE_EVENT -> createRoute(POST, "events", none);
      case OPEN_EVENT -> createRoute(POST, event + "/open", none);
      case CLOSE_EVENT -> createRoute(POST, event + "/close", none);
      case DELETE_EVENT -> createRoute(POST, event + "/delete", none);
      case CREATE_HOLD -> createRoute(POST, event + "/holds", ResultCase.HOLD_RESULT);
      case PURCHASE_HOLD -> createRoute(POST, hold + "/purchase", ResultCase.ORDER_RESULT);
      case RELEASE_HOLD -> createRoute(POST, hold + "/release", ResultCase.RELEASED_HOLD);
      case EXTEND_HOLD -> createRoute(POST, hold + "/extend", ResultCase.HOLD_RESULT);
      case CREATE_ORDER -> createRoute(POST, event + "/orders", ResultCase.ORDER_RESULT);
      case ADD_SECTIONS -> createRoute(POST, event + "/sections", ResultCase.ADDED_SECTIONS);
      case BLOCK_SEATS -> createRoute(POST, event + "/block", ResultCase.BLOCK_RESULT);
      case UNBLOCK_SEATS -> createRoute(POST, event + "/unblock", ResultCase.BLOCK_RESULT);
      case UPDATE_EVENT -> createRoute(POST, event + "/update", none);
      case CANCEL_EVENT -> createRoute(POST, event + "/cancel", none);
      case EXCHANGE_SEATS -> createRoute(POST, order + "/exchange", ResultCase.EXCHANGE_RESULT);
      case TRANSFER_ORDER -> createRoute(POST, order + "/transfer", ResultCase.TRANSFER_RESULT);
      case CHECK_IN -> createRoute(POST, order + "/check-in", ResultCase.CHECK_IN_RESULT);
      case SET_CHANNEL -> createRoute(POST, event + "/channels", ResultCase.CHANNEL_RESULT);
      case SET_ACCESS_CODES ->
          createRoute(POST, event + "/access-codes", ResultCase.ACCESS_CODES_RESULT);
      case LIST_CHANNELS -> createRoute(GET, event + "/channels", ResultCase.CHANNEL_LIST);
      case LIST_ACCESS_CODES ->
          createRoute(GET, event + "/access-codes", ResultCase.ACCESS_CODE_PAGE);
      case GET_SEAT_MAP -> createRoute(GET, event + "/map", ResultCase.SEAT_MAP);
      case REFUND_ORDER -> createRoute(POST, order + "/refund", ResultCase.REFUND_RESULT);
      case CREATE_GROUP -> createRoute(POST, "groups", none);
      case UPDATE_GROUP -> createRoute(POST, "groups/:group_id/update", none);
      case DELETE_GROUP -> createRoute(POST, "groups/:group_id/delete", none);
      case GET_GROUP -> createRoute(GET, "groups/:group_id", ResultCase.EVENT_GROUP);
      case LIST_BUYER_ORDERS -> createRoute(GET, "orders", ResultCase.ORDER_PAGE);
      case EXECUTE_TRANSACTION -> createRoute(POST, "transactions", ResultCase.TRANSACTION_RESULT);
      case APPEND_RECORD -> createRoute(POST, "log", ResultCase.STREAM_RESULT);
      case GET_SEAT -> createRoute(GET, event + "/seats/:seat", ResultCase.SEAT);
      case GET_SEAT_RANGE -> createRoute(GET, event + "/seats", ResultCase.SEAT_RANGE);
      case GET_EVENT -> createRoute(GET, event, ResultCase.EVENT);
      case LIST_EVENTS -> createRoute(GET, "events", ResultCase.EVENT_PAGE);
      case GET_HOLD -> createRoute(GET, hold, ResultCase.HOLD);
      case GET_ORDER -> createRoute(GET, order, ResultCase.ORDER);
      case LIST_HOLDS -> createRoute(GET, event + "/holds", ResultCase.HOLD_PAGE);
      case LIST_ORDERS -> createRoute(GET, event + "/orders", ResultCase.ORDER_PAGE);
      case READ_LOG -> createRoute(GET, "log", ResultCase.LOG_PAGE);
      case GET_STATUS -> createRoute(GET, "status", ResultCase.STATUS);
      case MOVE_LEADER -> createRoute(POST, "admin/leader", none);
      case ANNOUNCE_SALE -> createRoute(POST, "admin/announce", none);
      case GET_POLICY -> createRoute(GET, "admin/policy", ResultCase.POLICY_RESULT);
      case SET_POLICY -> createRoute(POST, "admin/policy", none);
      case EXPLAIN_CONTROLLER -> createRoute(GET, "admin/explain", ResultCase.EXPLANATION);
      case RECOVER -> createRoute(POST, "admin/recover", ResultCase.RECOVERY);
      case OPERATION_NOT_SET -> throw new IllegalArgumentException("operation is not set");
    };
  }

  private static HttpRoute createRoute(HttpMethod method, String path, ResultCase result) {
    return new HttpRoute(
        method,
        List.of(path.split("/", -1)),
        Response.getDescriptor().findFieldByNumber(result.getNumber()));
  }
}
