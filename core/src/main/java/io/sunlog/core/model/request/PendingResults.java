package io.sunlog.core.model.request;

import java.util.BitSet;

/**
 * Passes the first outcome for each position of a batch to its sink. Several read strategies, a
 * resend and a timeout may each offer one, on different threads. It is thread-safe.
 */
public final class PendingResults {
  private final ResultSink sink;
  private final BitSet unanswered;
  private volatile boolean completed;

  public PendingResults(int count, ResultSink sink) {
    if (count < 1) {
      throw new IllegalArgumentException("count must be at least 1, not " + count);
    }
    this.sink = sink;
    unanswered = new BitSet(count);
    unanswered.set(0, count);
  }

  public ResultSink getSink() {
    return sink;
  }

  /** Returns whether every position has an outcome. */
  public boolean isCompleted() {
    return completed;
  }

  public synchronized BitSet copyUnansweredPositions() {
    return (BitSet) unanswered.clone();
  }

  /**
   * Removes the positions that already have an outcome from {@code results}, and passes the rest to
   * the sink.
   */
  public void deliverResults(ResultBatch results) {
    synchronized (this) {
      results.claimPositions(unanswered);
      completed = unanswered.isEmpty();
    }
    if (results.getCount() > 0) {
      sink.acceptResults(results);
    }
  }

  /** Delivers {@code outcome} for every position that has none, and returns what it delivered. */
  public ResultBatch completeRemaining(Outcome outcome) {
    return completePositions(copyUnansweredPositions(), outcome);
  }

  /** As {@link #completeRemaining}, but only for {@code positions}. */
  public ResultBatch completePositions(BitSet positions, Outcome outcome) {
    ResultBatch results = new ResultBatch(positions.cardinality());
    positions.stream().forEach(position -> results.addOutcome(position, outcome));
    deliverResults(results);
    return results;
  }
}
