package io.sunlog.server.http;

import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import io.sunlog.api.v1.Response;
import io.sunlog.server.translation.Responses;

/** Builds the HTTP form of a {@link Response}. */
final class HttpResponses {
  private HttpResponses() {}

  static FullHttpResponse createResponse(Response response, boolean read) {
    HttpResponseStatus status = selectStatus(response, read);
    byte[] body = JsonResponseWriter.encodeResponse(response);
    FullHttpResponse http =
        new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, status, Unpooled.wrappedBuffer(body));
    http.headers()
        .set(HttpHeaderNames.CONTENT_TYPE, HttpHeaderValues.APPLICATION_JSON)
        .setInt(HttpHeaderNames.CONTENT_LENGTH, body.length)
        .set(HttpHeaderNames.CACHE_CONTROL, HttpHeaderValues.NO_STORE);
    if (status.equals(HttpResponseStatus.SERVICE_UNAVAILABLE)) {
      http.headers().setInt(HttpHeaderNames.RETRY_AFTER, 1);
    } else if (status.equals(HttpResponseStatus.UNAUTHORIZED)) {
      http.headers().set(HttpHeaderNames.WWW_AUTHENTICATE, "Bearer");
    }
    return http;
  }

  static HttpResponseStatus selectStatus(Response response, boolean read) {
    return switch (response.getOutcome()) {
      case OUTCOME_OK -> HttpResponseStatus.OK;
      case OUTCOME_REJECTED -> read ? HttpResponseStatus.NOT_FOUND : HttpResponseStatus.CONFLICT;
      case OUTCOME_INVALID ->
          switch (response.getReason()) {
            case Responses.UNAUTHENTICATED -> HttpResponseStatus.UNAUTHORIZED;
            case Responses.FORBIDDEN -> HttpResponseStatus.FORBIDDEN;
            case HttpRoutes.NOT_FOUND -> HttpResponseStatus.NOT_FOUND;
            case Responses.TOO_LARGE -> HttpResponseStatus.REQUEST_ENTITY_TOO_LARGE;
            default -> HttpResponseStatus.BAD_REQUEST;
          };
      case OUTCOME_UNKNOWN, OUTCOME_UNSPECIFIED, UNRECOGNIZED ->
          switch (response.getReason()) {
            case Responses.TIMEOUT -> HttpResponseStatus.GATEWAY_TIMEOUT;
            case Responses.SESSION_EXPIRED, Responses.SUPERSEDED -> HttpResponseStatus.GONE;
            default -> HttpResponseStatus.SERVICE_UNAVAILABLE;
          };
    };
  }
}
