package io.sunlog.core.gateway;

import io.sunlog.core.model.request.Outcome;
import io.sunlog.core.model.request.Request;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Connects a {@link RequestChannel} with its own thread and the protocol thread. */
public interface ChannelHost {
  /** What a channel has done with a batch of writes, or with a part of its results. */
  enum BatchStage {
    CLOSED,
    APPLIED,
    DELIVERED
  }

  /** Arranges a later call of {@link RequestChannel#flushBatches}. */
  void scheduleFlush();

  /** Arranges a later call of {@link RequestChannel#deliverResults}. Any thread may call it. */
  void scheduleDelivery();

  /** Returns whether a running delivery must leave its remaining results to the next one. */
  default boolean shouldYield() {
    return false;
  }

  /** Passes {@code batch} to the replica, or completes it if the replica has stopped. */
  void submitBatch(PendingBatch batch);

  /** Passes {@code request} to the replica, or answers it if the replica has stopped. */
  void submitControlRequest(Request.Control request, Consumer<Outcome> callback);

  /** Returns the {@link ResultSink#getQueryRunner} of the channel's batches. */
  default @Nullable Consumer<Runnable> getQueryRunner() {
    return null;
  }

  /** Counts a request that ended with an unknown {@code outcome}, or an expired session. */
  default void recordUnknownOutcome(Outcome outcome) {}

  /** Traces the batch that first had {@code number} in its origin. Any thread may call it. */
  default void recordBatchStage(BatchStage stage, long number, int commandCount) {}

  /** Handles an exception from an {@link OutcomeListener}. */
  default void handleListenerFailure(RuntimeException failure) {
    throw failure;
  }
}
