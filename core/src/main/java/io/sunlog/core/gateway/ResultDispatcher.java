package io.sunlog.core.gateway;

import io.sunlog.core.request.Outcome;
import io.sunlog.core.request.ResultBatch;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Passes results from any thread to the listeners on a channel's thread. */
final class ResultDispatcher {
  /** Beyond this size of queued results, further reads are answered as overloaded. */
  static final long MAX_QUEUED_BYTES = 64L << 20;

  private record QueuedResults(Waiters waiters, ResultBatch results, long sizeBytes) {}

  private final ChannelHost host;
  private final Mailbox<QueuedResults> queue = new Mailbox<>();
  private volatile long queuedBytes;

  ResultDispatcher(ChannelHost host) {
    this.host = host;
  }

  @Nullable Consumer<Runnable> getQueryRunner() {
    return host.getQueryRunner();
  }

  /** Queues {@code results}. Any thread may call it. */
  void queueResults(Waiters waiters, ResultBatch results) {
    long sizeBytes = 0;
    for (int offset = 0;
        offset < results.getCount()
            && results.getOutcome(offset) instanceof Outcome.Answered answer;
        offset++) {
      sizeBytes += answer.result().length;
    }
    QueuedResults queued =
        sizeBytes > 0 && queuedBytes > MAX_QUEUED_BYTES
            ? new QueuedResults(waiters, createRefusals(results), 0)
            : new QueuedResults(waiters, results, sizeBytes);
    addQueuedBytes(queued.sizeBytes());
    if (queue.addItem(queued)) {
      host.scheduleDelivery();
    }
  }

  void deliverResults() {
    for (QueuedResults queued : queue.takeItems()) {
      ResultBatch results = queued.results();
      for (int offset = 0; offset < results.getCount(); offset++) {
        Outcome outcome = results.getOutcome(offset);
        if (outcome instanceof Outcome.Unknown unknown) {
          host.recordUnknownOutcome(unknown);
        }
        try {
          queued.waiters().notifyWaiter(results.getPosition(offset), outcome);
        } catch (RuntimeException failure) {
          host.handleListenerFailure(failure);
        }
      }
      addQueuedBytes(-queued.sizeBytes());
    }
  }

  private synchronized void addQueuedBytes(long sizeBytes) {
    queuedBytes += sizeBytes;
  }

  private static ResultBatch createRefusals(ResultBatch results) {
    ResultBatch refusals = new ResultBatch(results.getCount());
    for (int offset = 0; offset < results.getCount(); offset++) {
      refusals.addOutcome(results.getPosition(offset), RequestChannel.OVERLOADED);
    }
    return refusals;
  }
}
