package io.sunlog.client;

/** The callback of another caller's request, who may stop waiting before the client's timeout. */
public interface ForwardingCallback extends ResponseCallback {
  /** Returns the time until the caller's deadline, or {@link Long#MAX_VALUE} without one. */
  long getRemainingNanos();

  /** Returns whether the caller has left. The request then gets no further attempt. */
  boolean isCancelled();
}
