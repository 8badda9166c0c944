package io.sunlog.node.loop;

import static io.sunlog.core.support.Invariants.checkInvariant;

import io.sunlog.core.request.Outcome;
import java.util.ArrayDeque;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The requests that the replica holds, so that each can be answered when it stops. Outcomes wait
 * here until the end of the iteration, so that callbacks cannot delay its messages. Only the
 * protocol thread uses it.
 */
final class PendingRequests {
  private final RequestQueue.OutcomeSink outcomeSink;
  private final ArrayDeque<PendingRequest> answered = new ArrayDeque<>();

  /** The head of a doubly linked list of the unanswered requests. */
  private @Nullable PendingRequest newest;

  private boolean administrationCompleted;

  PendingRequests(RequestQueue.OutcomeSink outcomeSink) {
    this.outcomeSink = outcomeSink;
  }

  /** Returns the callback to give to the replica in place of {@code callback}. */
  Consumer<Outcome> trackRequest(Consumer<Outcome> callback) {
    PendingRequest request = new PendingRequest(callback);
    request.older = newest;
    if (newest != null) {
      newest.newer = request;
    }
    newest = request;
    return request;
  }

  /**
   * Returns whether a caller may look for the effect of a waiting outcome in the status: an
   * operator, or the only client.
   */
  boolean needsCurrentStatus() {
    return administrationCompleted || (newest == null && !answered.isEmpty());
  }

  void deliverOutcomes() {
    administrationCompleted = false;
    for (PendingRequest next = answered.poll(); next != null; next = answered.poll()) {
      outcomeSink.deliverOutcome(next.callback, next.outcome);
    }
  }

  /** Delivers the known outcomes, and {@link RequestQueue#STOPPED} for all other requests. */
  void close() {
    while (newest != null) {
      newest.accept(RequestQueue.STOPPED);
    }
    deliverOutcomes();
  }

  private final class PendingRequest implements Consumer<Outcome> {
    private final Consumer<Outcome> callback;
    private Outcome outcome = RequestQueue.STOPPED;
    private boolean hasOutcome;
    private @Nullable PendingRequest older;
    private @Nullable PendingRequest newer;

    PendingRequest(Consumer<Outcome> callback) {
      this.callback = callback;
    }

    @Override
    public void accept(Outcome newOutcome) {
      checkInvariant(!hasOutcome, "the replica answered a request twice");
      hasOutcome = true;
      outcome = newOutcome;
      administrationCompleted |= newOutcome instanceof Outcome.Completed;
      if (older != null) {
        older.newer = newer;
      }
      if (newer != null) {
        newer.older = older;
      } else {
        newest = older;
      }
      older = null;
      newer = null;
      answered.add(this);
    }
  }
}
