package io.sunlog.node.loop;

import static io.sunlog.core.support.Invariants.checkInvariant;

import io.sunlog.core.request.Outcome;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The requests that the replica holds, so that each can be answered when it stops. Outcomes wait
 * here until the end of the iteration, so that callbacks cannot delay its messages. Only the
 * protocol thread uses it.
 */
final class PendingRequests {
  /** A larger result is not queued for an executor, so that its callback can bound the memory. */
  static final int MAX_QUEUED_RESULT_BYTES = 1024;

  private final RequestQueue.OutcomeSink outcomeSink;
  private final IdentityHashMap<Executor, List<PendingRequest>> answered = new IdentityHashMap<>(4);

  /** The head of a doubly linked list of the unanswered requests. */
  private @Nullable PendingRequest newest;

  private boolean administrationCompleted;

  PendingRequests(RequestQueue.OutcomeSink outcomeSink) {
    this.outcomeSink = outcomeSink;
  }

  /** Returns the callback to give to the replica in place of {@code callback}. */
  Consumer<Outcome> trackRequest(Consumer<Outcome> callback, Executor executor) {
    PendingRequest request = new PendingRequest(callback, executor);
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

  /** Gives each executor one task for all of its outcomes. */
  void deliverOutcomes() {
    administrationCompleted = false;
    if (!answered.isEmpty()) {
      answered.forEach(this::runCallbacks);
      answered.clear();
    }
  }

  private void runCallbacks(Executor executor, List<PendingRequest> requests) {
    // The task reads no field of this object, whose cache line the protocol thread keeps writing.
    RequestQueue.OutcomeSink sink = outcomeSink;
    Runnable task =
        () -> {
          for (PendingRequest request : requests) {
            sink.deliverOutcome(request.callback, request.outcome);
          }
        };
    try {
      executor.execute(task);
    } catch (RejectedExecutionException stopped) {
      task.run();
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
    private final Executor executor;
    private Outcome outcome = RequestQueue.STOPPED;
    private boolean hasOutcome;
    private @Nullable PendingRequest older;
    private @Nullable PendingRequest newer;

    PendingRequest(Consumer<Outcome> callback, Executor executor) {
      this.executor = executor;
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
      boolean large =
          newOutcome instanceof Outcome.Answered answer
              && answer.result().length > MAX_QUEUED_RESULT_BYTES;
      answered
          .computeIfAbsent(large ? RequestBatch.DIRECT_EXECUTOR : executor, _ -> new ArrayList<>())
          .add(this);
    }
  }
}
