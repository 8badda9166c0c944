package io.sunlog.core.model.request;

import java.util.Arrays;
import java.util.BitSet;

/**
 * The outcomes of some positions of one batch of queries or commands. One thread fills it, and it
 * does not change after its delivery. The outcomes of queries in one instance all have the same
 * type and the same read strategy.
 */
public final class ResultBatch {
  private int[] positions;
  private Outcome[] outcomes;
  private int count;

  public ResultBatch(int expectedCount) {
    positions = new int[expectedCount];
    outcomes = new Outcome[expectedCount];
  }

  public void addOutcome(int position, Outcome outcome) {
    if (count == positions.length) {
      positions = Arrays.copyOf(positions, 2 * count + 1);
      outcomes = Arrays.copyOf(outcomes, positions.length);
    }
    positions[count] = position;
    outcomes[count++] = outcome;
  }

  public int getCount() {
    return count;
  }

  /** Returns the request's position in its batch, for an {@code offset} below the count. */
  public int getPosition(int offset) {
    return positions[offset];
  }

  public Outcome getOutcome(int offset) {
    return outcomes[offset];
  }

  /** Returns the size of the state machine's result at {@code offset}, or 0 if it has none. */
  public int getResultBytes(int offset) {
    if (outcomes[offset] instanceof Outcome.Answered answer) {
      return answer.result().length;
    }
    return outcomes[offset] instanceof Outcome.Written written ? written.result().length : 0;
  }

  /** Returns the size of all results. */
  public long countResultBytes() {
    long sizeBytes = 0;
    for (int offset = 0; offset < count; offset++) {
      sizeBytes += getResultBytes(offset);
    }
    return sizeBytes;
  }

  /** Returns the size of the queries' results. */
  public long countAnswerBytes() {
    long sizeBytes = 0;
    for (int offset = 0;
        offset < count && outcomes[offset] instanceof Outcome.Answered answer;
        offset++) {
      sizeBytes += answer.result().length;
    }
    return sizeBytes;
  }

  /** Keeps only the outcomes whose positions are in {@code unanswered}, and clears those bits. */
  void claimPositions(BitSet unanswered) {
    int claimedCount = 0;
    for (int offset = 0; offset < count; offset++) {
      if (unanswered.get(positions[offset])) {
        unanswered.clear(positions[offset]);
        if (claimedCount != offset) {
          positions[claimedCount] = positions[offset];
          outcomes[claimedCount] = outcomes[offset];
        }
        claimedCount++;
      }
    }
    count = claimedCount;
  }
}
