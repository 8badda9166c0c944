package io.sunlog.node.loop;

import io.sunlog.core.request.Outcome;
import io.sunlog.core.request.Request;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Consumer;

/**
 * Collects the requests of one event loop until it runs its tasks, so that it writes shared memory
 * and wakes the protocol thread once for all of them. Only that loop's thread uses it.
 */
final class RequestBatcher {
  /** A full batch leaves at once, so that both threads work in parallel on a long input. */
  static final int MAX_BATCH_COUNT = 128;

  static final int MAX_BATCH_BYTES = 64 << 10;

  private final Executor eventLoop;
  private final Consumer<RequestBatch> batchSink;
  private final Runnable flushTask = this::flushBatch;
  private RequestBatch batch;

  RequestBatcher(Executor eventLoop, Consumer<RequestBatch> batchSink) {
    this.eventLoop = eventLoop;
    this.batchSink = batchSink;
    batch = new RequestBatch(eventLoop);
  }

  void addRequest(Request request, Consumer<Outcome> callback) {
    batch.addRequest(request, callback);
    if (batch.getRequestCount() >= MAX_BATCH_COUNT || batch.getSizeBytes() >= MAX_BATCH_BYTES) {
      flushBatch();
    } else if (batch.getRequestCount() == 1) {
      try {
        eventLoop.execute(flushTask);
      } catch (RejectedExecutionException stopped) {
        flushBatch();
      }
    }
  }

  private void flushBatch() {
    RequestBatch collected = batch;
    if (collected.getRequestCount() > 0) {
      batch = new RequestBatch(eventLoop);
      batchSink.accept(collected);
    }
  }
}
