package io.sunlog.core.model.support;

import java.util.Locale;

/** Checks that stay enabled in production. Messages are built only on failure. */
public final class Invariants {
  private Invariants() {}

  /** Throws {@link IllegalStateException}, which stops the replica, unless {@code condition}. */
  public static void checkInvariant(boolean condition, String message) {
    if (!condition) {
      throw new IllegalStateException(message);
    }
  }

  /** As {@link #checkInvariant(boolean, String)}, with two {@code %d} values in the message. */
  @SuppressWarnings("AnnotateFormatMethod") // Variable arguments would allocate on every call.
  public static void checkInvariant(boolean condition, String format, long first, long second) {
    if (!condition) {
      throw new IllegalStateException(String.format(Locale.ROOT, format, first, second));
    }
  }
}
