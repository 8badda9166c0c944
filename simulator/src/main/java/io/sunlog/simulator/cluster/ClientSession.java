package io.sunlog.simulator.cluster;

import io.sunlog.api.WriteIdentity;
import io.sunlog.api.v1.Request;

/** A client id and its sequences. */
public final class ClientSession {
  private final String clientId;
  private long lastSequence;

  public ClientSession(String clientId) {
    this.clientId = clientId;
  }

  /**
   * Returns {@code write} with this id and the next sequence. To retry, submit the result again.
   */
  public Request assignSequence(Request write) {
    return new WriteIdentity(clientId, ++lastSequence, 0).applyTo(write);
  }
}
