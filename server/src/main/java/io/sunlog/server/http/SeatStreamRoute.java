package io.sunlog.server.http;

import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.sunlog.api.v1.StreamSeatsRequest;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Parses {@code GET /v1/events/E/seats/stream}. */
final class SeatStreamRoute {
  private static final Pattern PATH = Pattern.compile("/v1/events/([^/?]*)/seats/stream(\\?.*)?");
  private static final String LAST_EVENT_ID = "last-event-id";
  private static final String ACCESS_TOKEN = "access_token";

  private SeatStreamRoute() {}

  static boolean matchesRequest(HttpRequest head) {
    return (head.method().equals(HttpMethod.GET) || head.method().equals(HttpMethod.HEAD))
        && head.uri().contains("/seats/stream")
        && PATH.matcher(head.uri()).matches();
  }

  /** Returns the token in the query, since {@code EventSource} cannot send a header; or null. */
  static @Nullable String findAccessToken(HttpRequest head) {
    List<String> values = HttpRoutes.parseUrl(head.uri()).parameters().get(ACCESS_TOKEN);
    return values == null ? null : HttpResource.getSingleValue(ACCESS_TOKEN, values);
  }

  /** Throws {@link IllegalArgumentException} for a malformed field. */
  static StreamSeatsRequest parseRequest(HttpRequest head) {
    QueryStringDecoder url = HttpRoutes.parseUrl(head.uri());
    StreamSeatsRequest.Builder request =
        StreamSeatsRequest.newBuilder()
            .setEventId(QueryStringDecoder.decodeComponent(url.rawPath().split("/", -1)[3]));
    url.parameters()
        .forEach(
            (name, values) -> {
              if (!name.equals(ACCESS_TOKEN)) {
                JsonRequestReader.readParameter(
                    name, HttpResource.getSingleValue(name, values), false, request);
              }
            });
    // A browser that reconnects keeps the URL, and sends its newer position in the header.
    return request
        .setResumeToken(head.headers().get(LAST_EVENT_ID, request.getResumeToken()))
        .build();
  }
}
