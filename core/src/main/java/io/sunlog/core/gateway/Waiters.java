package io.sunlog.core.gateway;

import io.sunlog.core.model.request.Outcome;
import io.sunlog.core.model.request.OutcomeListener;
import io.sunlog.core.model.request.ResultBatch;
import io.sunlog.core.model.request.ResultSink;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The listeners of one batch, by position. */
final class Waiters implements ResultSink {
  private static final int INITIAL_CAPACITY = 4;

  private final ResultDispatcher dispatcher;
  private @Nullable OutcomeListener[] listeners = new OutcomeListener[INITIAL_CAPACITY];

  /** The request id and then the sequence of each position. */
  private long[] identifiers = new long[2 * INITIAL_CAPACITY];

  private int count;

  /** The number of a closed batch of writes, and otherwise -1. */
  private long batchNumber = -1;

  private volatile boolean blocked;

  Waiters(ResultDispatcher dispatcher) {
    this.dispatcher = dispatcher;
  }

  void addWaiter(OutcomeListener listener, long requestId, long sequence) {
    if (count == listeners.length) {
      listeners = Arrays.copyOf(listeners, 4 * count);
      identifiers = Arrays.copyOf(identifiers, 2 * listeners.length);
    }
    identifiers[2 * count] = requestId;
    identifiers[2 * count + 1] = sequence;
    listeners[count++] = listener;
  }

  void recordClosedBatch(long number) {
    batchNumber = number;
    recordStage(ChannelHost.BatchStage.CLOSED);
  }

  void recordStage(ChannelHost.BatchStage stage) {
    if (batchNumber >= 0) {
      dispatcher.recordBatchStage(stage, batchNumber, count);
    }
  }

  /** See {@link PendingBatch#isBlocked}. */
  void markBlocked() {
    blocked = true;
  }

  /** Returns whether the caller at {@code position} has left, other than because of a grant. */
  boolean isAbandoned(int position) {
    OutcomeListener listener = listeners[position];
    return !blocked && listener != null && listener.isAbandoned();
  }

  @Override
  @SuppressWarnings("ReferenceEquality") // The requests of a connection share their listener.
  public BitSet findAbandonedPositions() {
    BitSet positions = new BitSet();
    OutcomeListener previous = null;
    boolean abandoned = false;
    for (int position = 0; position < count; position++) {
      OutcomeListener listener = listeners[position];
      if (listener != previous) {
        previous = listener;
        abandoned = listener != null && listener.isAbandoned();
      }
      if (abandoned) {
        positions.set(position);
      }
    }
    return positions;
  }

  void notifyWaiter(int position, Outcome outcome) {
    OutcomeListener listener = Objects.requireNonNull(listeners[position]);
    // A listener may reference its result, which the rest of the batch must not retain.
    listeners[position] = null;
    listener.handleOutcome(identifiers[2 * position], identifiers[2 * position + 1], outcome);
  }

  @Override
  public void acceptResults(ResultBatch results) {
    recordStage(ChannelHost.BatchStage.APPLIED);
    dispatcher.queueResults(this, results);
  }

  @Override
  public boolean isFull() {
    return dispatcher.isFull();
  }

  @Override
  public @Nullable Consumer<Runnable> getQueryRunner() {
    return dispatcher.getQueryRunner();
  }
}
