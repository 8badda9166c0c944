package io.sunlog.client;

/** What {@link SunlogClient#resumeSession} needs: a client id and its first unused sequence. */
public record SessionState(String clientId, long nextSequence) {
  /** Checks both values. */
  public SessionState {
    if (clientId.isEmpty()) {
      throw new IllegalArgumentException("clientId must not be empty");
    }
    if (nextSequence < 1) {
      throw new IllegalArgumentException("nextSequence " + nextSequence + " must be at least 1");
    }
  }
}
