package io.sunlog.client;

import static io.sunlog.api.WriteIdentity.SESSION_WINDOW;

import io.sunlog.api.WriteIdentity;

/**
 * The sequences of one client id whose results the server must keep.
 *
 * <p>A sequence in flight stops the window. One that ended as unknown stays unanswered, so that the
 * caller can resend it, until a new write needs its slot.
 */
final class SequenceWindow {
  private static final long IN_FLIGHT = 1;
  private static final long UNANSWERED = 2;
  private static final int FLAG_COUNT = 2;

  private final String clientId;

  /** The flags of each slot are adjacent bits, so that a write touches one cache line. */
  private final long[] flags = new long[FLAG_COUNT * SESSION_WINDOW / Long.SIZE];

  private long firstUnanswered;
  private long nextSequence;

  /** Starts at {@code state}. The outcomes of earlier sequences count as unknown. */
  SequenceWindow(SessionState state) {
    clientId = state.clientId();
    nextSequence = state.nextSequence();
    firstUnanswered = Math.max(1, nextSequence - SESSION_WINDOW);
    for (long sequence = firstUnanswered; sequence < nextSequence; sequence++) {
      setFlags(sequence, UNANSWERED);
    }
  }

  SessionState getState() {
    return new SessionState(clientId, nextSequence);
  }

  boolean hasClientId(String otherClientId) {
    return clientId.equals(otherClientId);
  }

  boolean hasCapacity() {
    return !hasAnyFlag(nextSequence, IN_FLIGHT);
  }

  /** Takes the next sequence. The window must have capacity. */
  WriteIdentity takeSequence() {
    if (!hasCapacity()) {
      throw new IllegalStateException("sequence " + nextSequence + " is outside the window");
    }
    long sequence = nextSequence++;
    setFlags(sequence, IN_FLIGHT | UNANSWERED);
    firstUnanswered = Math.max(firstUnanswered, nextSequence - SESSION_WINDOW);
    skipAnsweredSequences();
    return new WriteIdentity(clientId, sequence, firstUnanswered);
  }

  /** Records that the caller resends {@code sequence}. */
  void recordResend(long sequence) {
    if (containsSequence(sequence)) {
      setFlags(sequence, IN_FLIGHT);
    }
  }

  /** Records the end of a call with {@code sequence}, which is answered unless it is unknown. */
  void recordCompletion(long sequence, boolean answered) {
    if (containsSequence(sequence)) {
      clearFlags(sequence, IN_FLIGHT);
      if (answered) {
        clearFlags(sequence, UNANSWERED);
        skipAnsweredSequences();
      }
    }
  }

  private void skipAnsweredSequences() {
    while (firstUnanswered < nextSequence && !hasAnyFlag(firstUnanswered, IN_FLIGHT | UNANSWERED)) {
      firstUnanswered++;
    }
  }

  private boolean containsSequence(long sequence) {
    return sequence >= firstUnanswered && sequence < nextSequence;
  }

  private boolean hasAnyFlag(long sequence, long mask) {
    int bit = getFirstBit(sequence);
    return (flags[bit / Long.SIZE] & (mask << bit)) != 0;
  }

  private void setFlags(long sequence, long mask) {
    int bit = getFirstBit(sequence);
    flags[bit / Long.SIZE] |= mask << bit;
  }

  private void clearFlags(long sequence, long mask) {
    int bit = getFirstBit(sequence);
    flags[bit / Long.SIZE] &= ~(mask << bit);
  }

  private static int getFirstBit(long sequence) {
    return FLAG_COUNT * (int) (sequence % SESSION_WINDOW);
  }
}
