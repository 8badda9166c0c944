package io.sunlog.node.loop;

import io.sunlog.core.request.Outcome;
import io.sunlog.core.request.Request;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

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

  private record Submission(Request request, Consumer<Outcome> callback, long submitNanos) {}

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

  /** Takes a request, with a clock reading from after its removal. */
  interface RequestHandler {
    void handleRequest(Request request, Consumer<Outcome> callback, long nowNanos);
  }

  RequestQueue(int maxCount, long maxBytes, LongSupplier clock, OutcomeSink outcomeSink) {
    this.maxCount = maxCount;
    this.maxBytes = maxBytes;
    this.clock = clock;
    this.outcomeSink = outcomeSink;
  }

  /** Returns the size of the request's command or query. */
  static int getSizeBytes(Request request) {
    return switch (request) {
      case Request.Write write -> write.command().command().length;
      case Request.Read read -> read.query().length;
      default -> 0;
    };
  }

  /** Queues {@code request} or answers it at once. Any thread may call it. */
  void offerRequest(Request request, Consumer<Outcome> callback) {
    long nowNanos = clock.getAsLong();
    Submission oldest = submissions.peek();
    if (oldest == null) {
      lastEmptyNanos = nowNanos;
    }
    if ((oldest != null && isExpired(oldest, nowNanos)) || !reserveCapacity(request)) {
      outcomeSink.deliverOutcome(callback, OVERLOADED);
      return;
    }
    submissions.add(new Submission(request, callback, nowNanos));
    if (closed) {
      answerQueuedRequests();
    }
  }

  /** Removes up to {@code maxCount} requests, and gives the unexpired ones to {@code handler}. */
  void drainRequests(int maxCount, RequestHandler handler) {
    if (submissions.isEmpty()) {
      return;
    }
    List<Submission> batch = removeOldest(maxCount);
    long nowNanos = clock.getAsLong();
    for (Submission submission : batch) {
      if (isExpired(submission, nowNanos)) {
        outcomeSink.deliverOutcome(submission.callback(), OVERLOADED);
      } else {
        handler.handleRequest(submission.request(), submission.callback(), nowNanos);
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

  private boolean reserveCapacity(Request request) {
    int count = queuedCount.incrementAndGet();
    long bytes = queuedBytes.addAndGet(getSizeBytes(request));
    // A request is never too large for an empty queue.
    if (count > maxCount || (bytes > maxBytes && count > 1)) {
      releaseCapacity(1, getSizeBytes(request));
      return false;
    }
    return true;
  }

  private void releaseCapacity(int count, long sizeBytes) {
    queuedCount.addAndGet(-count);
    queuedBytes.addAndGet(-sizeBytes);
  }

  /** Updates the counters once, since the submitting threads contend for them. */
  private List<Submission> removeOldest(int maxCount) {
    List<Submission> batch = new ArrayList<>();
    long sizeBytes = 0;
    while (batch.size() < maxCount) {
      Submission submission = submissions.poll();
      if (submission == null) {
        break;
      }
      batch.add(submission);
      sizeBytes += getSizeBytes(submission.request());
    }
    releaseCapacity(batch.size(), sizeBytes);
    return batch;
  }

  private void answerQueuedRequests() {
    for (Submission submission : removeOldest(Integer.MAX_VALUE)) {
      outcomeSink.deliverOutcome(submission.callback(), STOPPED);
    }
  }
}
