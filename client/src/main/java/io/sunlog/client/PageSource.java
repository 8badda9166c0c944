package io.sunlog.client;

import io.sunlog.api.v1.Response;
import org.jspecify.annotations.Nullable;

/** Consecutive pages of the change feed from one replica. Used by one thread. */
interface PageSource {
  /** Returns the next response, or null after {@code timeoutNanos}. One that is not ok is last. */
  @Nullable Response pollResponse(long timeoutNanos) throws InterruptedException;

  void close();
}
