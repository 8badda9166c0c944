package io.sunlog.core.model.request;

import java.util.BitSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Takes the outcomes of one batch of queries or commands. */
public interface ResultSink {
  /** For a batch whose outcomes only the protocol thread needs. */
  ResultSink NONE = createUnboundedSink(_ -> {});

  /** Returns a sink that is never full, for a {@code consumer} that retains no result. */
  static ResultSink createUnboundedSink(Consumer<ResultBatch> consumer) {
    return new ResultSink() {
      @Override
      public void acceptResults(ResultBatch results) {
        consumer.accept(results);
      }

      @Override
      public boolean isFull() {
        return false;
      }
    };
  }

  /**
   * Takes the outcomes of some positions. Each position arrives exactly once. Any thread may call
   * this, also concurrently, so it must neither block nor call the replica.
   */
  void acceptResults(ResultBatch results);

  /** Returns whether further queries must be refused unexecuted. Any thread may call this. */
  boolean isFull();

  /** Returns the positions whose callers no longer wait. Any thread may call this. */
  default BitSet findAbandonedPositions() {
    return new BitSet();
  }

  /**
   * Returns a function that queues a task on the thread that consumes the outcomes, or null. A busy
   * replica executes the batch's queries there, if the state machine allows it. The function must
   * not throw.
   */
  default @Nullable Consumer<Runnable> getQueryRunner() {
    return null;
  }
}
