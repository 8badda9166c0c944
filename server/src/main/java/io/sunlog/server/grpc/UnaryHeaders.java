package io.sunlog.server.grpc;

import com.google.common.net.PercentEscaper;
import io.grpc.Status;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.ReadOnlyHttp2Headers;
import io.netty.util.AsciiString;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;

/** The HTTP/2 headers of a unary call, as the gRPC protocol defines them. */
final class UnaryHeaders {
  private static final AsciiString STATUS = AsciiString.cached("grpc-status");
  private static final AsciiString MESSAGE = AsciiString.cached("grpc-message");
  private static final AsciiString TIMEOUT = AsciiString.cached("grpc-timeout");
  private static final AsciiString ENCODING = AsciiString.cached("grpc-encoding");
  private static final AsciiString ACCEPTED_ENCODING = AsciiString.cached("grpc-accept-encoding");
  private static final int MAX_TIMEOUT_DIGITS = 8;
  private static final PercentEscaper MESSAGE_ESCAPER = new PercentEscaper(" .,:;-_'\"", false);

  static final Http2Headers RESPONSE_HEADERS =
      ReadOnlyHttp2Headers.serverHeaders(
          false,
          HttpResponseStatus.OK.codeAsText(),
          HttpHeaderNames.CONTENT_TYPE,
          UnaryMethod.CONTENT_TYPE);

  static final Http2Headers OK_TRAILERS =
      ReadOnlyHttp2Headers.trailers(false, STATUS, AsciiString.cached("0"));

  private UnaryHeaders() {}

  /** Returns the only headers of a call that fails with {@code status}. */
  static Http2Headers encodeFailure(Status status) {
    // A header's value must not start or end with a space.
    String message = Objects.requireNonNullElse(status.getDescription(), "").strip();
    return new DefaultHttp2Headers()
        .add(RESPONSE_HEADERS)
        .add(ACCEPTED_ENCODING, "gzip")
        .addInt(STATUS, status.getCode().value())
        .add(MESSAGE, MESSAGE_ESCAPER.escape(message));
  }

  /** Returns the name of the compression of the call's compressed messages. */
  static CharSequence getEncoding(Http2Headers headers) {
    return Objects.requireNonNullElse(headers.get(ENCODING), "identity");
  }

  /** Returns the deadline of a call that arrives at {@code nowNanos}. A malformed one is absent. */
  static OptionalLong parseDeadlineNanos(Http2Headers headers, long nowNanos) {
    CharSequence timeout = headers.get(TIMEOUT);
    int digitCount = timeout == null ? 0 : timeout.length() - 1;
    if (timeout == null || digitCount < 1 || digitCount > MAX_TIMEOUT_DIGITS) {
      return OptionalLong.empty();
    }
    TimeUnit unit =
        switch (timeout.charAt(digitCount)) {
          case 'n' -> TimeUnit.NANOSECONDS;
          case 'u' -> TimeUnit.MICROSECONDS;
          case 'm' -> TimeUnit.MILLISECONDS;
          case 'S' -> TimeUnit.SECONDS;
          case 'M' -> TimeUnit.MINUTES;
          case 'H' -> TimeUnit.HOURS;
          default -> null;
        };
    try {
      long count = Long.parseUnsignedLong(timeout, 0, digitCount, 10);
      // The limit keeps differences between times from overflowing.
      return unit == null
          ? OptionalLong.empty()
          : OptionalLong.of(nowNanos + Math.min(unit.toNanos(count), Long.MAX_VALUE / 2));
    } catch (NumberFormatException malformed) {
      return OptionalLong.empty();
    }
  }
}
