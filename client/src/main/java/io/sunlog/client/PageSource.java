package io.sunlog.client;

import io.sunlog.api.v1.Response;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive pages of the change feed, or chunks of a backup, from one replica. Used by one
 * thread.
 */
interface PageSource extends AutoCloseable {
  /** After a longer gap between its bytes, a response does not count as arriving. */
  long MAX_TRANSFER_GAP_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Returns the next response, or null after {@code timeoutNanos}. One that is not ok is last. */
  @Nullable Response pollResponse(long timeoutNanos) throws InterruptedException;

  /**
   * Returns the {@link System#nanoTime} as of which the last polled response is known to be
   * current.
   */
  long getResponseNanos();

  /** Returns whether responses may have waited unseen, so that their time no longer advances. */
  boolean hasFallenBehind();

  /** Returns how long the next response has been arriving, or 0 if no bytes of it are. */
  long getTransferNanos();

  /** Returns the {@link #getTransferNanos} of an incomplete response. */
  static long measureTransfer(long startNanos, long lastBytesNanos) {
    return System.nanoTime() - lastBytesNanos < MAX_TRANSFER_GAP_NANOS
        ? Math.max(0, lastBytesNanos - startNanos)
        : 0;
  }

  @Override
  void close();
}
