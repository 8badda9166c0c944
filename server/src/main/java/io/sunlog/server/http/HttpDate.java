package io.sunlog.server.http;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Locale;

/** The Date header of RFC 9110, section 6.6.1, which is encoded once a second. */
final class HttpDate {
  private static final DateTimeFormatter FORMAT =
      DateTimeFormatter.ofPattern("EEE, dd MMM yyyy HH:mm:ss 'GMT'", Locale.US)
          .withZone(ZoneOffset.UTC);

  private record EncodedHeader(long epochSecond, byte[] bytes) {}

  private static volatile EncodedHeader latest = encodeHeader(0);

  private HttpDate() {}

  /** Returns the header of the current second, after a line break. The array must not change. */
  static byte[] getHeader() {
    long epochSecond = System.currentTimeMillis() / 1000;
    EncodedHeader header = latest;
    if (header.epochSecond() != epochSecond) {
      header = encodeHeader(epochSecond);
      latest = header;
    }
    return header.bytes();
  }

  private static EncodedHeader encodeHeader(long epochSecond) {
    String text = "\r\ndate: " + FORMAT.format(Instant.ofEpochSecond(epochSecond));
    return new EncodedHeader(epochSecond, text.getBytes(US_ASCII));
  }
}
