package io.sunlog.node.loop;

import io.sunlog.core.gateway.PendingBatch;
import io.sunlog.core.model.request.Outcome;
import io.sunlog.core.model.request.Request;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * The queue of batches and control requests from the submitting threads to the protocol thread. The
 * gateway's credits bound the batches.
 */
final class SubmissionQueue {
  static final Outcome STOPPED = new Outcome.Unknown(Outcome.Reason.NO_LEADER);

  static final int MAX_CONTROL_REQUEST_COUNT = 1 << 17;

  private record ControlSubmission(Request.Control request, Consumer<Outcome> callback) {}

  private final Queue<PendingBatch> batches = new ConcurrentLinkedQueue<>();
  private final Queue<ControlSubmission> controlRequests =
      new LinkedBlockingQueue<>(MAX_CONTROL_REQUEST_COUNT);
  private volatile boolean closed;

  void addBatch(PendingBatch batch) {
    batches.add(batch);
    abortIfClosed();
  }

  void addControlRequest(Request.Control request, Consumer<Outcome> callback) {
    if (!controlRequests.offer(new ControlSubmission(request, callback))) {
      callback.accept(new Outcome.Unknown(Outcome.Reason.OVERLOADED));
    }
    abortIfClosed();
  }

  boolean isEmpty() {
    return batches.isEmpty() && controlRequests.isEmpty();
  }

  /** Removes up to {@code maxCount} submissions of each kind. */
  void drainSubmissions(
      int maxCount,
      Consumer<PendingBatch> batchSink,
      BiConsumer<Request.Control, Consumer<Outcome>> controlSink) {
    drainQueue(batches, maxCount, batchSink);
    drainQueue(
        controlRequests, maxCount, next -> controlSink.accept(next.request(), next.callback()));
  }

  /** Answers all queued and future requests with {@link #STOPPED}. */
  void close() {
    closed = true;
    abortIfClosed();
  }

  private void abortIfClosed() {
    if (closed) {
      drainSubmissions(
          Integer.MAX_VALUE,
          batch -> batch.getResults().completeRemaining(STOPPED),
          (_, callback) -> callback.accept(STOPPED));
    }
  }

  private static <T> void drainQueue(Queue<T> queue, int maxCount, Consumer<T> sink) {
    for (int count = 0; count < maxCount; count++) {
      T next = queue.poll();
      if (next == null) {
        return;
      }
      sink.accept(next);
    }
  }
}
