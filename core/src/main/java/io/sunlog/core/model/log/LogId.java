package io.sunlog.core.model.log;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.UUID;
import java.util.regex.Pattern;

/**
 * Names a log in the configuration, in the data directories and in the handshake. It is never taken
 * from a peer, and a recovery keeps it.
 */
public record LogId(UUID value) {
  private static final Pattern FORMAT =
      Pattern.compile("\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}");

  /** Returns the log id of a cluster whose configuration has none. */
  public static LogId deriveFrom(String clusterId) {
    return new LogId(UUID.nameUUIDFromBytes(clusterId.getBytes(UTF_8)));
  }

  /** Throws {@link IllegalArgumentException} unless {@code text} is a UUID. */
  public static LogId parseId(String text) {
    if (!FORMAT.matcher(text).matches()) {
      throw new IllegalArgumentException(
          "a log id must be a UUID, as uuidgen prints it, not \"" + text + "\"");
    }
    return new LogId(UUID.fromString(text));
  }

  @Override
  public String toString() {
    return value.toString();
  }
}
