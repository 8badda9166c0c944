package io.sunlog.client;

import io.sunlog.api.v1.Response;

/** A response whose outcome is not ok, where the caller needs a value. */
public final class SunlogException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  private final Response response;

  /** Creates an exception whose message is {@code outcome: reason: message}. */
  public SunlogException(Response response) {
    super(describeResponse(response));
    this.response = response;
  }

  /** Returns the response, with its outcome and reason. */
  public Response getResponse() {
    return response;
  }

  private static String describeResponse(Response response) {
    String outcome =
        switch (response.getOutcome()) {
          case OUTCOME_OK -> "ok";
          case OUTCOME_REJECTED -> "rejected";
          case OUTCOME_INVALID -> "invalid";
          default -> "unknown";
        };
    String message =
        response.hasOrder()
            ? "the hold has become order " + response.getOrder().getOrderId()
            : response.getMessage();
    if (response.getTransactionResult().hasFailedWrite()) {
      message = "failed_write is " + response.getTransactionResult().getFailedWrite();
    }
    if (response.hasStreamResult()) {
      message = "last_index is " + response.getStreamResult().getLastIndex();
    }
    return outcome + ": " + response.getReason() + (message.isEmpty() ? "" : ": " + message);
  }
}
