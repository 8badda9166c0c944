package io.sunlog.server.translation;

import io.sunlog.api.ClockFields;
import io.sunlog.core.model.clock.CallerTime;
import io.sunlog.core.model.clock.ClockToken;
import io.sunlog.inventory.Limits;
import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.concurrent.TimeUnit;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The text form of a {@link ClockToken}: base64url of a version byte, the token and a checksum. The
 * checksum omits the cluster id, so that another cluster's token is unusable, not malformed.
 */
public final class ClockTokenCodec {
  /** Differs from a client id's first byte. */
  private static final byte VERSION = 64;

  private static final int CHECKED_BYTES = 1 + 2 * Long.BYTES;
  private static final int TOTAL_BYTES = CHECKED_BYTES + Integer.BYTES;

  private ClockTokenCodec() {}

  public static String formatToken(ClockToken token) {
    byte[] bytes = new byte[TOTAL_BYTES];
    ByteBuffer buffer = ByteBuffer.wrap(bytes);
    buffer.put(VERSION).putLong(token.bootId()).putLong(token.issueNanos());
    buffer.putInt(computeChecksum(bytes));
    return Base64.getUrlEncoder().encodeToString(bytes);
  }

  /**
   * Returns null if {@code fields} is null.
   *
   * @throws IllegalArgumentException if the token is malformed or the elapsed time is negative
   */
  public static @Nullable CallerTime parseFields(@Nullable ClockFields fields) {
    if (fields == null) {
      return null;
    }
    if (fields.elapsedMillis() < 0) {
      throw new IllegalArgumentException(
          "clock_elapsed_ms must not be negative, but is " + fields.elapsedMillis());
    }
    return new CallerTime(
        parseToken(fields.token()), TimeUnit.MILLISECONDS.toNanos(fields.elapsedMillis()));
  }

  private static ClockToken parseToken(String text) {
    byte[] bytes;
    try {
      bytes = Base64.getUrlDecoder().decode(text);
    } catch (IllegalArgumentException notBase64) {
      throw createException(text);
    }
    ByteBuffer buffer = ByteBuffer.wrap(bytes);
    if (bytes.length != TOTAL_BYTES
        || buffer.get() != VERSION
        || buffer.getInt(CHECKED_BYTES) != computeChecksum(bytes)) {
      throw createException(text);
    }
    return new ClockToken(buffer.getLong(), buffer.getLong());
  }

  private static int computeChecksum(byte[] bytes) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, 0, CHECKED_BYTES);
    return (int) checksum.getValue();
  }

  private static IllegalArgumentException createException(String text) {
    return new IllegalArgumentException(
        "clock_token must be the unchanged clock_token of a response, but is "
            + Limits.quoteText(text));
  }
}
