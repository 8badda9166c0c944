package io.sunlog.client;

import static io.sunlog.api.WriteIdentity.SESSION_WINDOW;

import io.sunlog.api.WriteIdentity;
import java.util.BitSet;

/**
 * The sequences of one client id whose results the server must keep.
 *
 * <p>A sequence in flight stops the window. One that ended as unknown stays unanswered, so that the
 * caller can resend it, until a new write needs its slot.
 */
final class SequenceWindow {
  private final String clientId;
  private final BitSet inFlight = new BitSet();
  private final BitSet unanswered = new BitSet();
  private long firstUnanswered;
  private long nextSequence;

  /** Starts at {@code state}. The outcomes of earlier sequences count as unknown. */
  SequenceWindow(SessionState state) {
    clientId = state.clientId();
    nextSequence = state.nextSequence();
    firstUnanswered = Math.max(1, nextSequence - SESSION_WINDOW);
    for (long sequence = firstUnanswered; sequence < nextSequence; sequence++) {
      unanswered.set(getSlot(sequence));
    }
  }

  SessionState getState() {
    return new SessionState(clientId, nextSequence);
  }

  boolean hasClientId(String otherClientId) {
    return clientId.equals(otherClientId);
  }

  boolean hasCapacity() {
    return !inFlight.get(getSlot(nextSequence));
  }

  /** Takes the next sequence. The window must have capacity. */
  WriteIdentity takeSequence() {
    if (!hasCapacity()) {
      throw new IllegalStateException("sequence " + nextSequence + " is outside the window");
    }
    long sequence = nextSequence++;
    inFlight.set(getSlot(sequence));
    unanswered.set(getSlot(sequence));
    firstUnanswered = Math.max(firstUnanswered, nextSequence - SESSION_WINDOW);
    skipAnsweredSequences();
    return new WriteIdentity(clientId, sequence, firstUnanswered);
  }

  /** Records that the caller resends {@code sequence}. */
  void recordResend(long sequence) {
    if (containsSequence(sequence)) {
      inFlight.set(getSlot(sequence));
    }
  }

  /** Records the end of a call with {@code sequence}, which is answered unless it is unknown. */
  void recordCompletion(long sequence, boolean answered) {
    if (containsSequence(sequence)) {
      inFlight.clear(getSlot(sequence));
      if (answered) {
        unanswered.clear(getSlot(sequence));
        skipAnsweredSequences();
      }
    }
  }

  private void skipAnsweredSequences() {
    while (firstUnanswered < nextSequence
        && !unanswered.get(getSlot(firstUnanswered))
        && !inFlight.get(getSlot(firstUnanswered))) {
      firstUnanswered++;
    }
  }

  private boolean containsSequence(long sequence) {
    return sequence >= firstUnanswered && sequence < nextSequence;
  }

  private static int getSlot(long sequence) {
    return (int) (sequence % SESSION_WINDOW);
  }
}
