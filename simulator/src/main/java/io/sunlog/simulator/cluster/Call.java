package io.sunlog.simulator.cluster;

import io.sunlog.api.v1.Response;
import io.sunlog.checker.Operation;
import io.sunlog.core.model.request.Outcome;
import io.sunlog.simulator.invariant.InvariantViolation;
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One attempt at a request. It has no outcome while it is pending, or if its gateway has stopped.
 */
public final class Call {
  private final long invokeNanos;
  private long completeNanos;
  private @Nullable Outcome outcome;
  private @Nullable Response response;
  private Runnable callback = () -> {};
  private boolean cancelled;

  Call(long invokeNanos) {
    this.invokeNanos = invokeNanos;
  }

  public boolean isDone() {
    return outcome != null;
  }

  /** Returns whether the request was answered {@code ok}, and not rejected, invalid or unknown. */
  public boolean isOk() {
    return response != null && response.getOutcome() == io.sunlog.api.v1.Outcome.OUTCOME_OK;
  }

  /** Returns the core's outcome of a call that is done. */
  public Outcome getOutcome() {
    return Objects.requireNonNull(outcome, "the call has no outcome");
  }

  /** Returns the API's response to a call that is done. */
  public Response getResponse() {
    return Objects.requireNonNull(response, "the call has no response");
  }

  /** Returns the latency of a call that is done. */
  public Duration getLatency() {
    return Duration.ofNanos(completeNanos - invokeNanos);
  }

  /** Tells the gateway that the caller has left. The call still gets its outcome. */
  public void cancel() {
    cancelled = true;
  }

  public boolean isCancelled() {
    return cancelled;
  }

  /** Sets the action to run when this pending call gets its outcome. */
  public void setCallback(Runnable callback) {
    this.callback = callback;
  }

  void complete(Outcome outcome, Response response, long nowNanos) {
    if (isDone()) {
      throw new InvariantViolation(
          InvariantViolation.Kind.REPLICA_FAILURE, "a request got a second outcome, " + outcome);
    }
    this.outcome = outcome;
    this.response = response;
    completeNanos = nowNanos;
    callback.run();
  }

  Operation createOperation(io.sunlog.api.v1.Request request, long nowNanos) {
    return new Operation(request, response, invokeNanos, isDone() ? completeNanos : nowNanos);
  }
}
