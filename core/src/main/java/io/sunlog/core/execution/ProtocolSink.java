package io.sunlog.core.execution;

import io.sunlog.core.execution.machine.CallbackQueue;
import io.sunlog.core.model.request.Outcome;
import io.sunlog.core.model.request.ResultBatch;
import io.sunlog.core.model.request.ResultSink;
import io.sunlog.core.model.support.ByteCounter;
import java.util.function.Consumer;

/**
 * Passes the answers of optional reads to the protocol thread, and drops every other outcome.
 *
 * @param queuedBytes the size of the answers in {@code callbacks}, of all sinks of the replica
 */
record ProtocolSink(
    CallbackQueue callbacks, ByteCounter queuedBytes, Consumer<ResultBatch> consumer)
    implements ResultSink {
  /** An eighth of the send buffer that the answers share with the log's entries. */
  private static final long MAX_QUEUED_BYTES = 4L << 20;

  @Override
  public void acceptResults(ResultBatch results) {
    if (results.getOutcome(0) instanceof Outcome.Answered) {
      long sizeBytes = results.countAnswerBytes();
      queuedBytes.addBytes(sizeBytes);
      callbacks.addCallback(
          () -> {
            queuedBytes.addBytes(-sizeBytes);
            consumer.accept(results);
          });
    }
  }

  @Override
  public boolean isFull() {
    return queuedBytes.getBytes() > MAX_QUEUED_BYTES;
  }
}
