package io.sunlog.server.http;

import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.concurrent.CompletableFuture;

/**
 * Answers GET on one path outside the API: a health check, the metrics or the dashboard.
 *
 * @param isPublic whether it needs no token. All others need the read role
 */
public record HttpResource(boolean isPublic, Handler handler) {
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
          HttpResponses.selectStatus(response, true),
          JSON_TYPE,
          JsonResponseWriter.encodeResponse(response));
    }

    FullHttpResponse createResponse() {
      FullHttpResponse http =
          new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, status, Unpooled.wrappedBuffer(body));
      http.headers()
          .set(HttpHeaderNames.CONTENT_TYPE, contentType)
          .setInt(HttpHeaderNames.CONTENT_LENGTH, body.length)
          .set(HttpHeaderNames.CACHE_CONTROL, HttpHeaderValues.NO_STORE)
          .set(HttpHeaderNames.CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY)
          .set("x-content-type-options", "nosniff")
          .set("referrer-policy", "no-referrer");
      return http;
    }
  }
}
