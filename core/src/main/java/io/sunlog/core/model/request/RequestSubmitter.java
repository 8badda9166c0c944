package io.sunlog.core.model.request;

/** Passes the requests of one event loop to a replica, in batches. Only that loop may call it. */
public interface RequestSubmitter {
  /**
   * Returns whether the replica has a credit for another read or {@code write}. If not, it counts a
   * refusal, and the caller should answer "overloaded" without translating the request.
   */
  boolean checkCredit(boolean write);

  /** Queues {@code request}. {@code listener} is called exactly once, on the event loop. */
  void submitRequest(Request request, OutcomeListener listener, long requestId);

  /** Counts a read or {@code write} that the caller answers "overloaded" for a limit of its own. */
  void recordRefusal(boolean write);

  /** Counts the answer whose listener is running, and replaces it by "overloaded", as failed. */
  void recordDiscardedAnswer();
}
