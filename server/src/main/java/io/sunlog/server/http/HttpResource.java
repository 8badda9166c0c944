package io.sunlog.server.http;

import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.sunlog.inventory.Limits;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Answers GET on one path outside the API: a health check, the metrics or the dashboard.
 *
 * @param isPublic whether it needs no token. All others need the read role
 */
public record HttpResource(boolean isPublic, Handler handler) {
  /**
   * Returns the value of the query parameter {@code name}, or throws {@link
   * IllegalArgumentException} if it has several.
   */
  public static String getSingleValue(String name, List<String> values) {
    if (values.size() > 1) {
      throw new IllegalArgumentException(
          "%s is given twice, as %s and %s"
              .formatted(
                  Limits.quoteText(name),
                  Limits.quoteText(values.get(0)),
                  Limits.quoteText(values.get(1))));
    }
    return values.getFirst();
  }

  /** Produces the content without blocking. */
  public interface Handler {
    /** Throws {@link IllegalArgumentException} for a malformed query. */
    CompletableFuture<Content> getContent(QueryStringDecoder url);
  }

  /** A response. {@code body} is not copied, and must not change. */
  public record Content(HttpResponseStatus status, String contentType, byte[] body) {
    public static final String JSON_TYPE = "application/json";

    /** Allows only this server's own scripts, styles, images and requests, and no framing. */
    private static final String CONTENT_SECURITY_POLICY =
        "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self';"
            + " connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none';"
            + " require-trusted-types-for 'script'; trusted-types 'none'";

    /** Returns the JSON form of an API response. */
    public static Content convertResponse(io.sunlog.api.v1.Response response) {
      return new Content(
          HttpResponses.selectStatus(response.getOutcome(), response.getReason(), true),
          JSON_TYPE,
          JsonResponseWriter.encodeResponse(response));
    }

    EncodedResponse encodeResponse() {
      byte[] head =
          EncodedResponse.encodeHead(
              status,
              contentType,
              "content-security-policy: " + CONTENT_SECURITY_POLICY,
              "x-content-type-options: nosniff",
              "referrer-policy: no-referrer");
      return new EncodedResponse(head, body);
    }
  }
}
