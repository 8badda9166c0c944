package io.sunlog.server.http;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;

/**
 * An HTTP response, which is sent as one buffer unless it is large. Netty's encoder would validate
 * and encode the same headers for each response, and add a second buffer.
 */
final class EncodedResponse {
  private static final byte[] HEAD_END = "\r\n\r\n".getBytes(US_ASCII);
  private static final byte[] CLOSE_HEAD_END = "\r\nconnection: close\r\n\r\n".getBytes(US_ASCII);
  private static final byte[] KEEP_ALIVE_HEAD_END =
      "\r\nconnection: keep-alive\r\n\r\n".getBytes(US_ASCII);

  /** Sending a whole feed page at once would block the event loop for milliseconds. */
  static final int MAX_SLICE_BYTES = 120 << 10;

  private final byte[] head;
  private final byte[] body;
  private final boolean hasLength;
  private int bodyOffset;

  /** {@code head} is a result of {@link #encodeHead}. */
  EncodedResponse(byte[] head, byte[] body) {
    this(head, body, true);
  }

  private EncodedResponse(byte[] head, byte[] body, boolean hasLength) {
    this.head = head;
    this.body = body;
    this.hasLength = hasLength;
  }

  /** Returns a response whose status allows no content. {@code head} has no final line break. */
  static EncodedResponse createWithoutContent(String head) {
    return new EncodedResponse(head.getBytes(US_ASCII), new byte[0], false);
  }

  /**
   * Returns a head up to the value of its content length. The arguments are not escaped, so they
   * must contain no text from a request.
   */
  static byte[] encodeHead(HttpResponseStatus status, String contentType, String... headers) {
    StringBuilder head = new StringBuilder("HTTP/1.1 ").append(status);
    head.append("\r\ncontent-type: ").append(contentType).append("\r\ncache-control: no-store");
    for (String header : headers) {
      head.append("\r\n").append(header);
    }
    return head.append("\r\ncontent-length: ").toString().getBytes(US_ASCII);
  }

  int getBodySize() {
    return body.length;
  }

  /** Returns whether {@link #takeBuffer} must be called again. */
  boolean hasRemainingBytes() {
    return bodyOffset < body.length;
  }

  /** Returns the next slice of the body. The first call puts the head before it. */
  ByteBuf takeBuffer(
      ByteBufAllocator allocator, HttpRequest request, boolean keepAlive, byte[] corsHeaders) {
    boolean sendsBody = !request.method().equals(HttpMethod.HEAD);
    int sliceOffset = bodyOffset;
    int sliceBytes = sendsBody ? Math.min(body.length - sliceOffset, MAX_SLICE_BYTES) : 0;
    bodyOffset = sendsBody ? sliceOffset + sliceBytes : body.length;
    if (sliceOffset > 0) {
      return allocator.ioBuffer(sliceBytes).writeBytes(body, sliceOffset, sliceBytes);
    }
    byte[] contentLength = (hasLength ? Integer.toString(body.length) : "").getBytes(US_ASCII);
    byte[] headEnd = CLOSE_HEAD_END;
    if (keepAlive) {
      headEnd = request.protocolVersion().isKeepAliveDefault() ? HEAD_END : KEEP_ALIVE_HEAD_END;
    }
    byte[] date = HttpDate.getHeader();
    return allocator
        .ioBuffer(
            head.length
                + contentLength.length
                + date.length
                + corsHeaders.length
                + headEnd.length
                + sliceBytes)
        .writeBytes(head)
        .writeBytes(contentLength)
        .writeBytes(date)
        .writeBytes(corsHeaders)
        .writeBytes(headEnd)
        .writeBytes(body, 0, sliceBytes);
  }
}
