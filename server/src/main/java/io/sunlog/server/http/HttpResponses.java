package io.sunlog.server.http;

import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.TooLongHttpLineException;
import io.sunlog.api.v1.Outcome;
import io.sunlog.api.v1.Response;
import io.sunlog.inventory.Limits;
import io.sunlog.server.translation.Responses;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Builds the HTTP form of a {@link Response}. */
final class HttpResponses {
  private static final Map<HttpResponseStatus, byte[]> HEADS = new ConcurrentHashMap<>();

  private HttpResponses() {}

  static EncodedResponse encodeResponse(Response response, boolean read) {
    return encodeResponse(MessageView.createResponseView(response), read);
  }

  static EncodedResponse encodeResponse(MessageView response, boolean read) {
    HttpResponseStatus status =
        selectStatus(
            Outcome.forNumber((int) response.getNumber(Response.OUTCOME_FIELD_NUMBER)),
            response.getText(Response.REASON_FIELD_NUMBER),
            read);
    return new EncodedResponse(
        HEADS.computeIfAbsent(status, HttpResponses::encodeHead),
        JsonResponseWriter.encodeResponse(response));
  }

  /** Returns the refusal of {@code part}, which the decoder has marked as failed. */
  static EncodedResponse encodeMalformedRefusal(HttpObject part) {
    Throwable failure = part.decoderResult().cause();
    Response refusal =
        Responses.createInvalid(
                failure instanceof TooLongFrameException
                    ? Responses.TOO_LARGE
                    : Responses.INVALID_ARGUMENT,
                "malformed HTTP request: " + Limits.quoteText(String.valueOf(failure.getMessage())))
            .build();
    // RFC 9112, section 3, requires this status.
    return part instanceof HttpRequest && failure instanceof TooLongHttpLineException
        ? new EncodedResponse(
            encodeHead(HttpResponseStatus.REQUEST_URI_TOO_LONG),
            JsonResponseWriter.encodeResponse(refusal))
        : encodeResponse(refusal, false);
  }

  /** Returns the 405 for a path that takes only {@code methods}. */
  static EncodedResponse encodeMethodRefusal(
      String path, HttpMethod method, List<HttpMethod> methods) {
    List<String> names = methods.stream().map(HttpMethod::name).toList();
    String message =
        "the path %s takes %s, not %s"
            .formatted(Limits.quoteText(path), String.join(" or ", names), method);
    return new EncodedResponse(
        EncodedResponse.encodeHead(
            HttpResponseStatus.METHOD_NOT_ALLOWED,
            HttpHeaderValues.APPLICATION_JSON.toString(),
            "allow: "
                + String.join(", ", names)
                + (methods.contains(HttpMethod.GET) ? ", HEAD" : "")),
        JsonResponseWriter.encodeResponse(
            Responses.createInvalid(HttpRoutes.NOT_FOUND, message).build()));
  }

  private static byte[] encodeHead(HttpResponseStatus status) {
    String type = HttpHeaderValues.APPLICATION_JSON.toString();
    if (status.equals(HttpResponseStatus.SERVICE_UNAVAILABLE)) {
      return EncodedResponse.encodeHead(status, type, "retry-after: 1");
    }
    return status.equals(HttpResponseStatus.UNAUTHORIZED)
        ? EncodedResponse.encodeHead(status, type, "www-authenticate: Bearer")
        : EncodedResponse.encodeHead(status, type);
  }

  static HttpResponseStatus selectStatus(Outcome outcome, String reason, boolean read) {
    return switch (outcome) {
      case OUTCOME_OK -> HttpResponseStatus.OK;
      case OUTCOME_REJECTED -> read ? HttpResponseStatus.NOT_FOUND : HttpResponseStatus.CONFLICT;
      case OUTCOME_INVALID ->
          switch (reason) {
            case Responses.UNAUTHENTICATED -> HttpResponseStatus.UNAUTHORIZED;
            case Responses.FORBIDDEN -> HttpResponseStatus.FORBIDDEN;
            case HttpRoutes.NOT_FOUND -> HttpResponseStatus.NOT_FOUND;
            case Responses.TOO_LARGE -> HttpResponseStatus.REQUEST_ENTITY_TOO_LARGE;
            default -> HttpResponseStatus.BAD_REQUEST;
          };
      case OUTCOME_UNKNOWN, OUTCOME_UNSPECIFIED, UNRECOGNIZED ->
          switch (reason) {
            case Responses.TIMEOUT -> HttpResponseStatus.GATEWAY_TIMEOUT;
            case Responses.SESSION_EXPIRED -> HttpResponseStatus.GONE;
            default -> HttpResponseStatus.SERVICE_UNAVAILABLE;
          };
    };
  }
}
