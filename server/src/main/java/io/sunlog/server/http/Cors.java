package io.sunlog.server.http;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.sunlog.api.ClusterHeader;
import io.sunlog.server.security.CorsOrigins;
import java.util.HashMap;
import java.util.Map;

/** Encodes the headers with which a browser lets a page of a configured origin use the API. */
final class Cors {
  static final byte[] NO_HEADERS = {};

  private static final byte[] PREFLIGHT_HEAD =
      EncodedResponse.encodeHead(
          HttpResponseStatus.OK,
          HttpHeaderValues.TEXT_PLAIN.toString(),
          "access-control-allow-methods: GET, POST",
          "access-control-allow-headers: authorization, content-type, if-none-match, last-event-id,"
              + " "
              + ClusterHeader.NAME,
          "access-control-max-age: 7200");

  private final Map<String, byte[]> headersByOrigin = new HashMap<>();

  Cors(CorsOrigins origins) {
    for (String origin : origins.origins()) {
      String headers =
          "\r\naccess-control-allow-origin: "
              + origin
              + "\r\naccess-control-expose-headers: etag, retry-after";
      headersByOrigin.put(origin, headers.getBytes(US_ASCII));
    }
  }

  static EncodedResponse createPreflightResponse() {
    return new EncodedResponse(PREFLIGHT_HEAD, new byte[0]);
  }

  /** Returns the headers of each response to {@code head}, each after a line break. */
  byte[] findHeaders(HttpRequest head) {
    return headersByOrigin.isEmpty()
        ? NO_HEADERS
        : headersByOrigin.getOrDefault(head.headers().get(HttpHeaderNames.ORIGIN), NO_HEADERS);
  }

  /** A browser sends a preflight request without the page's token. */
  boolean isPreflight(HttpRequest head) {
    return head.method().equals(HttpMethod.OPTIONS)
        && head.headers().contains(HttpHeaderNames.ACCESS_CONTROL_REQUEST_METHOD)
        && findHeaders(head).length > 0;
  }
}
