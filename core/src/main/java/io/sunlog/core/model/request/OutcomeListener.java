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
}
