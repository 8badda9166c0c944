package io.sunlog.core.model.request;

/** Takes the outcomes of many requests, such as those of one connection. */
@FunctionalInterface
public interface OutcomeListener {
  /**
   * Takes one outcome, without blocking.
   *
   * @param requestId the number that the caller submitted with the request
   * @param sequence the sequence of a {@link Request.Write}, and otherwise 0
   */
  void handleOutcome(long requestId, long sequence, Outcome outcome);

  /**
   * Returns whether the callers have cancelled their requests, or passed their deadline. The
   * replica may then give them an unknown outcome without executing them. Any thread may call this.
   */
  default boolean isAbandoned() {
    return false;
  }
}
