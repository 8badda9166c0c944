package io.sunlog.node.loop;

import io.sunlog.core.request.Outcome;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The lock-free queue from the submitting threads to the protocol thread. It is bounded by count,
 * bytes and queueing delay, and itself answers the requests that it sheds.
 */
final class RequestQueue {
  /** Well above a garbage collection's pause, and well below a client's timeout. */
  static final Duration MAX_DELAY = Duration.ofMillis(500);

  /**
   * The delay is bounded only in a queue that has not been empty for this long. A shorter backlog
   * comes from a stall or a burst, and drains by itself.
   */
  static final Duration MAX_BURST_DURATION = Duration.ofSeconds(2);

  static final Outcome OVERLOADED = new Outcome.Unknown(Outcome.Reason.OVERLOADED);
  static final Outcome STOPPED = new Outcome.Unknown(Outcome.Reason.NO_LEADER);

  private record Submission(RequestBatch batch, long submitNanos) {}

  private final Queue<Submission> submissions = new ConcurrentLinkedQueue<>();
  private final AtomicInteger queuedCount = new AtomicInteger();
  private final AtomicLong queuedBytes = new AtomicLong();
  private final int maxCount;
  private final long maxBytes;
  private final LongSupplier clock;
  private final OutcomeSink outcomeSink;
  private volatile long lastEmptyNanos;
  private volatile boolean closed;

  /** Delivers the outcome of a shed request, on whichever thread sheds it. */
  interface OutcomeSink {
    void deliverOutcome(Consumer<Outcome> callback, Outcome outcome);
  }

  /** Takes a batch, with a clock reading from after its removal. */
  interface BatchHandler {
    void handleBatch(RequestBatch batch, long nowNanos);
  }

  RequestQueue(int maxCount, long maxBytes, LongSupplier clock, OutcomeSink outcomeSink) {
    this.maxCount = maxCount;
    this.maxBytes = maxBytes;
    this.clock = clock;
    this.outcomeSink = outcomeSink;
  }

  /** Queues {@code batch} or answers it at once. Any thread may call it. */
  void offerBatch(RequestBatch batch) {
    long nowNanos = clock.getAsLong();
    Submission oldest = submissions.peek();
    if (oldest == null) {
      lastEmptyNanos = nowNanos;
    }
    if ((oldest != null && isExpired(oldest, nowNanos)) || !reserveCapacity(batch)) {
      answerBatch(batch, OVERLOADED);
      return;
    }
    submissions.add(new Submission(batch, nowNanos));
    if (closed) {
      answerQueuedRequests();
    }
  }

  /** Removes batches until {@code maxCount} requests have left, and passes on the unexpired. */
  void drainRequests(int maxCount, BatchHandler handler) {
    int removedCount = 0;
    while (removedCount < maxCount) {
      Submission submission = removeOldest();
      if (submission == null) {
        return;
      }
      removedCount += submission.batch().getRequestCount();
      long nowNanos = clock.getAsLong();
      if (isExpired(submission, nowNanos)) {
        answerBatch(submission.batch(), OVERLOADED);
      } else {
        handler.handleBatch(submission.batch(), nowNanos);
      }
    }
  }

  boolean isEmpty() {
    return submissions.isEmpty();
  }

  /** Answers all queued and future requests with {@link #STOPPED}. */
  void close() {
    closed = true;
    answerQueuedRequests();
  }

  private boolean isExpired(Submission submission, long nowNanos) {
    return nowNanos - submission.submitNanos() > MAX_DELAY.toNanos()
        && nowNanos - lastEmptyNanos > MAX_BURST_DURATION.toNanos();
  }

  private boolean reserveCapacity(RequestBatch batch) {
    int count = queuedCount.addAndGet(batch.getRequestCount());
    long bytes = queuedBytes.addAndGet(batch.getSizeBytes());
    // A batch is never too large for an empty queue.
    if ((count > maxCount || bytes > maxBytes) && count > batch.getRequestCount()) {
      releaseCapacity(batch);
      return false;
    }
    return true;
  }

  private void releaseCapacity(RequestBatch batch) {
    queuedCount.addAndGet(-batch.getRequestCount());
    queuedBytes.addAndGet(-batch.getSizeBytes());
  }

  private @Nullable Submission removeOldest() {
    Submission submission = submissions.poll();
    if (submission != null) {
      releaseCapacity(submission.batch());
    }
    return submission;
  }

  private void answerQueuedRequests() {
    for (Submission next = removeOldest(); next != null; next = removeOldest()) {
      answerBatch(next.batch(), STOPPED);
    }
  }

  private void answerBatch(RequestBatch batch, Outcome outcome) {
    batch.getCallbacks().forEach(callback -> outcomeSink.deliverOutcome(callback, outcome));
  }
}
