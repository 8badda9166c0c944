package io.sunlog.core.consensus.leader;

import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.model.support.ReplicaSets;
import io.sunlog.core.state.peer.PeerView;

/**
 * A condition under which a leader should be replaced, whatever the controller and the pins say.
 *
 * @param label names the move in the controller's explanation
 * @param reason completes the log line of the handoff or the resignation
 * @param preferredSuccessors the set of peers that are known to be free of the condition
 * @param acceptableSuccessors the set of peers that are not known to share it
 * @param resigns whether the leader steps down if it has no successor
 */
record Impairment(
    String label,
    String reason,
    int preferredSuccessors,
    int acceptableSuccessors,
    boolean resigns) {

  /** Returns an impairment that any eligible peer ends. */
  static Impairment ofOwnFault(String label, String reason, boolean resigns) {
    return new Impairment(label, reason, ReplicaSets.EMPTY, ~ReplicaSets.EMPTY, resigns);
  }

  /** Returns an impairment that keeps a handoff's entry from being replicated. */
  static Impairment ofLostQuorum(String reason) {
    return new Impairment("", reason, ReplicaSets.EMPTY, ReplicaSets.EMPTY, true);
  }

  /**
   * Returns the nearest of the best peers in the set {@code eligible}, or no replica. One in the
   * set {@code excludedLeaders} is chosen only if no other is acceptable.
   */
  int selectSuccessor(PeerView peers, int eligible, int excludedLeaders) {
    int permitted = eligible & ~excludedLeaders;
    int[] tiers = {
      permitted & preferredSuccessors,
      permitted & acceptableSuccessors,
      eligible & acceptableSuccessors
    };
    for (int tier : tiers) {
      if (tier != ReplicaSets.EMPTY) {
        return peers.findNearestPeer(peer -> ReplicaSets.contains(tier, peer));
      }
    }
    return Membership.NO_REPLICA;
  }
}
