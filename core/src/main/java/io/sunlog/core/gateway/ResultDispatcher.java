package io.sunlog.core.gateway;

import io.sunlog.core.model.request.Outcome;
import io.sunlog.core.model.request.OutcomeListener;
import io.sunlog.core.model.request.ResultBatch;
import io.sunlog.core.model.support.Limits;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Passes results from any thread to the listeners on a channel's thread. Large answers take long to
 * encode, so they have a queue of their own, which delays no other result.
 *
 * <p>All channels of a replica share one bound. Beyond it, large answers become refusals. Beyond
 * twice the bound, no query is executed, and a write with a large result gets an unknown outcome. A
 * channel that delivers nothing meanwhile loses its large results, as its thread may have ended.
 */
final class ResultDispatcher {
  /** The bound on the queued results of a replica with a large heap. */
  static final long MAX_QUEUED_BYTES = 64L << 20;

  private static final long MIN_QUEUED_BYTES = 8L << 20;
  private static final int HEAP_DIVISOR = 32;
  private static final int MAX_SMALL_ANSWER_BYTES = 4096;

  /** The gateway's credits cover a result of this size. */
  private static final int MAX_SMALL_WRITE_RESULT_BYTES = 128;

  private static final Outcome TIMEOUT = new Outcome.Unknown(Outcome.Reason.TIMEOUT);

  /** The results before {@code firstOffset} have been delivered. */
  private record QueuedResults(
      Waiters waiters, ResultBatch results, int firstOffset, long sizeBytes) {}

  private final GatewayIntake intake;
  private final ChannelHost host;
  private final Deque<QueuedResults> smallResults = new ArrayDeque<>();
  private final Deque<QueuedResults> largeAnswers = new ArrayDeque<>();
  private boolean deliveryScheduled;

  /** Whether this is in {@link GatewayIntake#activeDispatchers}. */
  private boolean registered;

  private boolean deliveredSinceCheck;
  private int deliveringBatchCount;

  // Only the delivering thread uses these, for the outcomes of the running delivery.
  private int completedReadCount;
  private int completedWriteCount;
  private int failedCount;
  private int abandonedCount;
  private boolean answerDiscarded;
  private boolean outcomeCounted;

  @SuppressWarnings("UnusedVariable") // It keeps the compiler from removing the loads.
  private long prefetchedBytes;

  ResultDispatcher(GatewayIntake intake, ChannelHost host) {
    this.intake = intake;
    this.host = host;
  }

  static long computeMaxQueuedBytes(Limits limits) {
    return limits.heapBytes() == Limits.UNKNOWN_HEAP
        ? MAX_QUEUED_BYTES
        : Math.clamp(limits.heapBytes() / HEAP_DIVISOR, MIN_QUEUED_BYTES, MAX_QUEUED_BYTES);
  }

  @Nullable Consumer<Runnable> getQueryRunner() {
    return host.getQueryRunner();
  }

  void recordBatchStage(ChannelHost.BatchStage stage, long number, int commandCount) {
    host.recordBatchStage(stage, number, commandCount);
  }

  boolean isFull() {
    return intake.queuedResultBytes.getBytes() > 2 * intake.maxResultBytes;
  }

  /** Queues {@code results}. Any thread may call it. */
  void queueResults(Waiters waiters, ResultBatch results) {
    boolean full = isFull();
    if (!full && results.countAnswerBytes() <= MAX_SMALL_ANSWER_BYTES) {
      addToQueue(smallResults, waiters, results);
      return;
    }
    boolean refusesLargeAnswers = intake.queuedResultBytes.getBytes() > intake.maxResultBytes;
    ResultBatch small = new ResultBatch(results.getCount());
    ResultBatch large = new ResultBatch(0);
    for (int offset = 0; offset < results.getCount(); offset++) {
      Outcome outcome = results.getOutcome(offset);
      int position = results.getPosition(offset);
      int sizeBytes = results.getResultBytes(offset);
      if (outcome instanceof Outcome.Written) {
        small.addOutcome(
            position, full && sizeBytes > MAX_SMALL_WRITE_RESULT_BYTES ? TIMEOUT : outcome);
      } else if (sizeBytes <= MAX_SMALL_ANSWER_BYTES) {
        small.addOutcome(position, full && sizeBytes > 0 ? RequestChannel.OVERLOADED : outcome);
      } else {
        large.addOutcome(position, refusesLargeAnswers ? Outcome.Unknown.LIMITED : outcome);
      }
    }
    addToQueue(smallResults, waiters, small);
    addToQueue(largeAnswers, waiters, large);
  }

  /** If a listener throws, or the host yields, another delivery takes the remaining results. */
  void deliverResults() {
    int smallBatchCount;
    int largeBatchCount;
    synchronized (this) {
      deliveryScheduled = false;
      deliveredSinceCheck = true;
      smallBatchCount = smallResults.size();
      largeBatchCount = largeAnswers.size();
    }
    try {
      deliverBatches(smallResults, smallBatchCount);
      deliverBatches(largeAnswers, largeBatchCount);
    } finally {
      intake.loadMeter.recordOutcomes(completedReadCount, completedWriteCount, failedCount);
      intake.recordDeliveries(
          completedReadCount + completedWriteCount + failedCount, abandonedCount);
      abandonedCount = 0;
      completedReadCount = 0;
      completedWriteCount = 0;
      failedCount = 0;
      scheduleDelivery();
    }
  }

  /**
   * Releases the large results if the bound is exceeded, and no delivery has begun since the last
   * call. It returns false if no result holds a part of the bound; a new one registers this again.
   */
  synchronized boolean checkProgress() {
    if (!deliveredSinceCheck && intake.queuedResultBytes.getBytes() > intake.maxResultBytes) {
      releaseLargeResults(smallResults);
      releaseLargeResults(largeAnswers);
    }
    deliveredSinceCheck = false;
    // A batch that is being delivered is in no queue, and returns there if the host yields.
    registered =
        deliveringBatchCount > 0
            || Stream.concat(smallResults.stream(), largeAnswers.stream())
                .anyMatch(queued -> queued.sizeBytes() > 0);
    return registered;
  }

  private void releaseLargeResults(Deque<QueuedResults> queue) {
    for (int remainingCount = queue.size(); remainingCount > 0; remainingCount--) {
      QueuedResults queued = queue.removeFirst();
      ResultBatch results = queued.results();
      ResultBatch released = new ResultBatch(0);
      for (int offset = queued.firstOffset(); offset < results.getCount(); offset++) {
        released.addOutcome(
            results.getPosition(offset),
            results.getResultBytes(offset) > MAX_SMALL_WRITE_RESULT_BYTES
                ? TIMEOUT
                : results.getOutcome(offset));
      }
      intake.queuedResultBytes.addBytes(-queued.sizeBytes());
      queue.addLast(new QueuedResults(queued.waiters(), released, 0, 0));
    }
  }

  /** Delivers at least one result of {@code queue}, so that the other cannot starve it. */
  private void deliverBatches(Deque<QueuedResults> queue, int batchCount) {
    boolean yielded = false;
    for (int count = 0; count < batchCount && !yielded; count++) {
      QueuedResults queued = pollBatch(queue);
      if (queued == null) {
        return;
      }
      int offset = queued.firstOffset();
      // One caller stands for the batch, which saves a clock reading for each result.
      if (queued.waiters().isAbandoned(queued.results().getPosition(offset))) {
        abandonedCount += offset == 0 ? queued.results().getCount() : 0;
      }
      // In this short loop, the cache misses for another thread's results overlap.
      prefetchedBytes = offset == 0 ? queued.results().countResultBytes() : 0;
      try {
        while (offset < queued.results().getCount() && !yielded) {
          deliverResult(queued, offset++);
          yielded = host.shouldYield();
        }
      } finally {
        finishBatch(queue, queued, offset);
      }
      queued.waiters().recordStage(ChannelHost.BatchStage.DELIVERED);
    }
  }

  private synchronized @Nullable QueuedResults pollBatch(Deque<QueuedResults> queue) {
    deliveringBatchCount += queue.isEmpty() ? 0 : 1;
    return queue.pollFirst();
  }

  private synchronized void finishBatch(
      Deque<QueuedResults> queue, QueuedResults queued, int nextOffset) {
    deliveringBatchCount--;
    if (nextOffset < queued.results().getCount()) {
      queue.addFirst(
          new QueuedResults(queued.waiters(), queued.results(), nextOffset, queued.sizeBytes()));
    } else {
      intake.queuedResultBytes.addBytes(-queued.sizeBytes());
    }
  }

  private void deliverResult(QueuedResults queued, int offset) {
    Outcome outcome = queued.results().getOutcome(offset);
    boolean unknown =
        outcome instanceof Outcome.Unknown || outcome instanceof Outcome.SessionExpired;
    if (unknown) {
      host.recordUnknownOutcome(outcome);
    }
    answerDiscarded = false;
    outcomeCounted = true;
    try {
      queued.waiters().notifyWaiter(queued.results().getPosition(offset), outcome);
    } catch (RuntimeException failure) {
      host.handleListenerFailure(failure);
    } finally {
      if (unknown || answerDiscarded) {
        failedCount += outcomeCounted ? 1 : 0;
      } else if (outcome instanceof Outcome.Written) {
        completedWriteCount++;
      } else if (outcomeCounted && outcome instanceof Outcome.Answered) {
        completedReadCount++;
      }
    }
  }

  /** Wraps the {@code listener} of a request that counts as neither a read nor a write. */
  OutcomeListener createUncountedListener(OutcomeListener listener) {
    return (requestId, sequence, outcome) -> {
      outcomeCounted = false;
      listener.handleOutcome(requestId, sequence, outcome);
    };
  }

  void recordDiscardedAnswer() {
    answerDiscarded = true;
    host.recordUnknownOutcome(RequestChannel.OVERLOADED);
  }

  private void addToQueue(Deque<QueuedResults> queue, Waiters waiters, ResultBatch results) {
    if (results.getCount() == 0) {
      return;
    }
    long sizeBytes = results.countResultBytes();
    intake.queuedResultBytes.addBytes(sizeBytes);
    synchronized (this) {
      queue.addLast(new QueuedResults(waiters, results, 0, sizeBytes));
      if (!registered) {
        registered = true;
        deliveredSinceCheck = true;
        intake.addDispatcher(this);
      }
    }
    scheduleDelivery();
  }

  private void scheduleDelivery() {
    synchronized (this) {
      if (deliveryScheduled || (smallResults.isEmpty() && largeAnswers.isEmpty())) {
        return;
      }
      deliveryScheduled = true;
    }
    host.scheduleDelivery();
  }
}
