package io.sunlog.api;

import io.sunlog.api.v1.Response;

/**
 * An {@code overloaded} response that concerns only requests like the refused one, such as writes
 * to an event on disk. The replica has room for others, so a client must not slow those down.
 */
public final class LimitRefusal {
  /** The end of such a response's message. */
  public static final String MESSAGE_SUFFIX = "; other requests are not affected";

  private LimitRefusal() {}

  public static boolean isLimitRefusal(Response response) {
    return response.getMessage().endsWith(MESSAGE_SUFFIX);
  }
}
