package io.sunlog.node;

import io.sunlog.core.model.request.Outcome;
import io.sunlog.core.model.request.Request;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/** Submits one request again while its outcome is unknown, until a deadline or a cancellation. */
final class RetriedRequest {
  private static final long MIN_RETRY_DELAY_MILLIS = 10;
  private static final long MAX_RETRY_DELAY_MILLIS = 500;

  /** Takes the last outcome, and whether any attempt's was unknown. */
  @FunctionalInterface
  interface Callback {
    void handleOutcome(Outcome outcome, boolean anyOutcomeUnknown);

    /** Runs when an attempt has failed and another is scheduled. */
    default void startBackoff() {}

    /** Runs once for each {@link #startBackoff}, after the next attempt or the last outcome. */
    default void endBackoff() {}
  }

  private final SunlogNode node;
  private final Request request;
  private final long deadlineNanos;
  private final BooleanSupplier cancelled;
  private final Callback callback;
  private long delayMillis = MIN_RETRY_DELAY_MILLIS;
  private boolean anyOutcomeUnknown;

  RetriedRequest(
      SunlogNode node,
      Request request,
      long deadlineNanos,
      BooleanSupplier cancelled,
      Callback callback) {
    this.node = node;
    this.request = request;
    this.deadlineNanos = deadlineNanos;
    this.cancelled = cancelled;
    this.callback = callback;
  }

  void submitAttempt() {
    try {
      node.submit(request, this::handleOutcome);
    } catch (Throwable failure) {
      // The state machine computes the request's scope and version on this thread.
      handleOutcome(new Outcome.Refused("the request cannot be submitted: " + failure));
    }
  }

  private void handleOutcome(Outcome outcome) {
    anyOutcomeUnknown |= outcome instanceof Outcome.Unknown;
    if (outcome instanceof Outcome.Unknown && allowsRetry()) {
      long sleepMillis = ThreadLocalRandom.current().nextLong(delayMillis, 2 * delayMillis);
      delayMillis = Math.min(2 * delayMillis, MAX_RETRY_DELAY_MILLIS);
      callback.startBackoff();
      CompletableFuture.delayedExecutor(sleepMillis, TimeUnit.MILLISECONDS, Runnable::run)
          .execute(() -> retryIfAllowed(outcome));
    } else {
      callback.handleOutcome(outcome, anyOutcomeUnknown);
    }
  }

  private void retryIfAllowed(Outcome lastOutcome) {
    if (allowsRetry()) {
      submitAttempt();
    } else {
      callback.handleOutcome(lastOutcome, anyOutcomeUnknown);
    }
    callback.endBackoff();
  }

  private boolean allowsRetry() {
    return System.nanoTime() - deadlineNanos < 0
        && !cancelled.getAsBoolean()
        && !node.getTerminationFuture().isDone();
  }
}
