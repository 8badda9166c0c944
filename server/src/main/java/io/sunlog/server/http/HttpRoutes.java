package io.sunlog.server.http;

import com.google.common.base.CharMatcher;
import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.sunlog.api.v1.Request;
import io.sunlog.inventory.Limits;
import io.sunlog.server.translation.InvalidRequestException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Maps a method, a URL and a body to a {@link Request}. */
final class HttpRoutes {
  static final String NOT_FOUND = "not_found";

  private static final int MAX_QUERY_PARAMETERS = 1024;

  /** A segment that starts with a colon names the request field that it sets. */
  static final List<Route> ROUTES =
      List.of(
          createRoute("GET /v1/events/:event_id/seats/:seat", Request.GET_SEAT_FIELD_NUMBER),
          createRoute("GET /v1/events/:event_id/seats", Request.GET_SEAT_RANGE_FIELD_NUMBER),
          createRoute("GET /v1/events/:event_id", Request.GET_EVENT_FIELD_NUMBER),
          createRoute("GET /v1/events", Request.LIST_EVENTS_FIELD_NUMBER),
          createRoute("GET /v1/events/:event_id/holds/:hold_id", Request.GET_HOLD_FIELD_NUMBER),
          createRoute("GET /v1/events/:event_id/holds", Request.LIST_HOLDS_FIELD_NUMBER),
          createRoute("GET /v1/events/:event_id/orders/:order_id", Request.GET_ORDER_FIELD_NUMBER),
          createRoute("GET /v1/events/:event_id/orders", Request.LIST_ORDERS_FIELD_NUMBER),
          createRoute("GET /v1/log", Request.READ_LOG_FIELD_NUMBER),
          createRoute("GET /v1/status", Request.GET_STATUS_FIELD_NUMBER),
          createRoute("POST /v1/clients", Request.CREATE_CLIENT_FIELD_NUMBER),
          createRoute("POST /v1/events", Request.CREATE_EVENT_FIELD_NUMBER),
          createRoute("POST /v1/events/:event_id/open", Request.OPEN_EVENT_FIELD_NUMBER),
          createRoute("POST /v1/events/:event_id/close", Request.CLOSE_EVENT_FIELD_NUMBER),
          createRoute("POST /v1/events/:event_id/delete", Request.DELETE_EVENT_FIELD_NUMBER),
          createRoute("POST /v1/events/:event_id/holds", Request.CREATE_HOLD_FIELD_NUMBER),
          createRoute(
              "POST /v1/events/:event_id/holds/:hold_id/purchase",
              Request.PURCHASE_HOLD_FIELD_NUMBER),
          createRoute(
              "POST /v1/events/:event_id/holds/:hold_id/release",
              Request.RELEASE_HOLD_FIELD_NUMBER),
          createRoute(
              "POST /v1/events/:event_id/holds/:hold_id/extend", Request.EXTEND_HOLD_FIELD_NUMBER),
          createRoute("POST /v1/events/:event_id/orders", Request.CREATE_ORDER_FIELD_NUMBER),
          createRoute(
              "POST /v1/events/:event_id/orders/:order_id/refund",
              Request.REFUND_ORDER_FIELD_NUMBER),
          createRoute(
              "POST /v1/events/:event_id/orders/:order_id/exchange",
              Request.EXCHANGE_SEATS_FIELD_NUMBER),
          createRoute("GET /v1/events/:event_id/map", Request.GET_SEAT_MAP_FIELD_NUMBER),
          createRoute(
              "POST /v1/events/:event_id/orders/:order_id/transfer",
              Request.TRANSFER_ORDER_FIELD_NUMBER),
          createRoute(
              "POST /v1/events/:event_id/orders/:order_id/check-in", Request.CHECK_IN_FIELD_NUMBER),
          createRoute("POST /v1/events/:event_id/channels", Request.SET_CHANNEL_FIELD_NUMBER),
          createRoute(
              "POST /v1/events/:event_id/access-codes", Request.SET_ACCESS_CODES_FIELD_NUMBER),
          createRoute("GET /v1/events/:event_id/channels", Request.LIST_CHANNELS_FIELD_NUMBER),
          createRoute(
              "GET /v1/events/:event_id/access-codes", Request.LIST_ACCESS_CODES_FIELD_NUMBER),
          createRoute("POST /v1/events/:event_id/sections", Request.ADD_SECTIONS_FIELD_NUMBER),
          createRoute("POST /v1/events/:event_id/block", Request.BLOCK_SEATS_FIELD_NUMBER),
          createRoute("POST /v1/events/:event_id/unblock", Request.UNBLOCK_SEATS_FIELD_NUMBER),
          createRoute("POST /v1/events/:event_id/cancel", Request.CANCEL_EVENT_FIELD_NUMBER),
          createRoute("POST /v1/events/:event_id/update", Request.UPDATE_EVENT_FIELD_NUMBER),
          createRoute("GET /v1/orders", Request.LIST_BUYER_ORDERS_FIELD_NUMBER),
          createRoute("GET /v1/groups/:group_id", Request.GET_GROUP_FIELD_NUMBER),
          createRoute("POST /v1/groups", Request.CREATE_GROUP_FIELD_NUMBER),
          createRoute("POST /v1/groups/:group_id/update", Request.UPDATE_GROUP_FIELD_NUMBER),
          createRoute("POST /v1/groups/:group_id/delete", Request.DELETE_GROUP_FIELD_NUMBER),
          createRoute("POST /v1/transactions", Request.EXECUTE_TRANSACTION_FIELD_NUMBER),
          createRoute("POST /v1/log", Request.APPEND_RECORD_FIELD_NUMBER),
          createRoute("GET /v1/admin/status", Request.GET_STATUS_FIELD_NUMBER),
          createRoute("GET /v1/admin/explain", Request.EXPLAIN_CONTROLLER_FIELD_NUMBER),
          createRoute("POST /v1/admin/leader", Request.MOVE_LEADER_FIELD_NUMBER),
          createRoute("POST /v1/admin/announce", Request.ANNOUNCE_SALE_FIELD_NUMBER),
          createRoute("GET /v1/admin/policy", Request.GET_POLICY_FIELD_NUMBER),
          createRoute("POST /v1/admin/policy", Request.SET_POLICY_FIELD_NUMBER),
          createRoute("POST /v1/admin/recover", Request.RECOVER_FIELD_NUMBER));

  record Route(HttpMethod method, List<String> segments, FieldDescriptor operation) {}

  /** A route with the field that each segment sets, or null for a literal segment. */
  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  private record IndexedRoute(
      HttpMethod method,
      String[] segments,
      @Nullable FieldDescriptor[] pathFields,
      FieldDescriptor operation) {
    static IndexedRoute indexRoute(Route route) {
      @Nullable FieldDescriptor[] fields = new FieldDescriptor[route.segments().size()];
      for (int i = 0; i < fields.length; i++) {
        String segment = route.segments().get(i);
        if (segment.startsWith(":")) {
          fields[i] =
              Objects.requireNonNull(
                  route.operation().getMessageType().findFieldByName(segment.substring(1)),
                  segment);
        }
      }
      return new IndexedRoute(
          route.method(), route.segments().toArray(String[]::new), fields, route.operation());
    }

    /** {@code path} has as many segments as this route. */
    boolean matchesPath(String[] path) {
      for (int i = path.length - 1; i >= 0; i--) {
        if (pathFields[i] == null && !segments[i].equals(path[i])) {
          return false;
        }
      }
      return true;
    }
  }

  private static final Map<Integer, List<IndexedRoute>> ROUTES_BY_LENGTH =
      ROUTES.stream()
          .map(IndexedRoute::indexRoute)
          .collect(Collectors.groupingBy(route -> route.segments().length));

  private HttpRoutes() {}

  /** Each character of the result's parameters is one byte of {@code url}, escaped or not. */
  static QueryStringDecoder parseUrl(String url) {
    return new QueryStringDecoder(
        url, StandardCharsets.ISO_8859_1, true, MAX_QUERY_PARAMETERS, true);
  }

  /** Throws {@link IllegalArgumentException} for an unknown route or a malformed field. */
  static Request parseRequest(HttpMethod method, QueryStringDecoder url, byte[] body) {
    String[] path = url.rawPath().split("/", -1);
    IndexedRoute route = findRoute(method, url, path);
    Request.Builder request = Request.newBuilder();
    Message.Builder message = request.newBuilderForField(route.operation());
    if (method.equals(HttpMethod.GET)) {
      url.parameters()
          .forEach(
              (name, values) ->
                  JsonRequestReader.readParameter(
                      name,
                      decodeUtf8(HttpResource.getSingleValue(name, values), url),
                      false,
                      message));
    } else if (url.rawQuery().isEmpty()) {
      JsonRequestReader.readBody(body, message);
    } else {
      throw new IllegalArgumentException(
          "a POST takes its fields in a JSON body, but has the query "
              + Limits.quoteText(url.rawQuery()));
    }
    for (int i = 0; i < path.length; i++) {
      FieldDescriptor field = route.pathFields()[i];
      if (field != null) {
        JsonRequestReader.readParameter(
            field,
            decodeUtf8(
                QueryStringDecoder.decodeComponent(path[i], StandardCharsets.ISO_8859_1), url),
            url.parameters().containsKey(field.getName()),
            message);
      }
    }
    return request.setField(route.operation(), message.build()).build();
  }

  /** Refuses malformed {@code bytes}, since a replacement character would name another buyer. */
  private static String decodeUtf8(String bytes, QueryStringDecoder url) {
    if (CharMatcher.ascii().matchesAllOf(bytes)) {
      return bytes;
    }
    ByteString encoded = ByteString.copyFrom(bytes, StandardCharsets.ISO_8859_1);
    if (!encoded.isValidUtf8()) {
      throw new IllegalArgumentException(
          "the URL " + Limits.quoteText(url.uri()) + " is not UTF-8");
    }
    return encoded.toStringUtf8();
  }

  private static IndexedRoute findRoute(HttpMethod method, QueryStringDecoder url, String[] path) {
    for (IndexedRoute route : findCandidates(path)) {
      if (route.method().equals(method) && route.matchesPath(path)) {
        return route;
      }
    }
    throw new InvalidRequestException(
        NOT_FOUND, "the path " + Limits.quoteText(url.rawPath()) + " does not exist");
  }

  private static List<IndexedRoute> findCandidates(String[] path) {
    return ROUTES_BY_LENGTH.getOrDefault(path.length, List.of());
  }

  /** Returns the methods that {@code rawPath} takes; none if it is not a path of the API. */
  static List<HttpMethod> findMethods(String rawPath) {
    String[] path = rawPath.split("/", -1);
    return findCandidates(path).stream()
        .filter(route -> route.matchesPath(path))
        .map(IndexedRoute::method)
        .toList();
  }

  private static Route createRoute(String pattern, int operationNumber) {
    String[] parts = pattern.split(" ", 2);
    return new Route(
        HttpMethod.valueOf(parts[0]),
        List.of(parts[1].split("/", -1)),
        Request.getDescriptor().findFieldByNumber(operationNumber));
  }
}
