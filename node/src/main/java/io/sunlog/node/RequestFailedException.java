package io.sunlog.node;

import io.sunlog.core.model.request.Outcome;

/** A request of a {@link NodeSession} that ended without a result. */
@StableApi
public final class RequestFailedException extends Exception {
  private static final long serialVersionUID = 1L;

  private final boolean outcomeUnknown;

  RequestFailedException(Outcome outcome, boolean outcomeUnknown) {
    super("the request has no result: " + outcome);
    this.outcomeUnknown = outcomeUnknown;
  }

  /** Returns whether a command may have taken effect, or may still do so. */
  public boolean isOutcomeUnknown() {
    return outcomeUnknown;
  }
}
