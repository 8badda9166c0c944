package io.sunlog.client;

import io.sunlog.api.v1.Response;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive pages of the change feed, or chunks of a backup, from one replica. Used by one
 * thread.
 */
interface PageSource extends AutoCloseable {
  /** Returns the next response, or null after {@code timeoutNanos}. One that is not ok is last. */
  @Nullable Response pollResponse(long timeoutNanos) throws InterruptedException;

  /**
   * Returns the {@link System#nanoTime} as of which the last polled response is known to be
   * current.
   */
  long getResponseNanos();

  /** Returns whether responses may have waited unseen, so that their time no longer advances. */
  boolean hasFallenBehind();

  @Override
  void close();
}
