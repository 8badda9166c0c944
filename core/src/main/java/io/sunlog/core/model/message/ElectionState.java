package io.sunlog.core.model.message;

import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.model.support.Wire;

/**
 * A replica's part in a fast election, as its heartbeats report it.
 *
 * @param suspect the leader of the sender's term that it considers failed, or {@link
 *     Membership#NO_REPLICA}. It is the sender itself if that knows no leader, and wrote its last
 *     entry in a leadership whose first entry it has committed
 * @param fastTerm whether a fast ballot began the sender's term
 * @param allowanceMillis the silence of a leader that the sender's own stalls would explain
 */
public record ElectionState(
    @Wire.ReplicaIndex(optional = true) int suspect, boolean fastTerm, int allowanceMillis) {
  public static final ElectionState NONE = new ElectionState(Membership.NO_REPLICA, false, 0);
}
