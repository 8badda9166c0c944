package io.sunlog.server.monitoring;

import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.message.VoterState;
import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.state.ReplicaStatus;
import io.sunlog.core.tuning.Observation;
import java.util.Objects;

/** The state of one replica, in the view of the replica that created a status. */
public enum ReplicaState {
  LEADER,
  FOLLOWER,
  /** A healthy voter without contact with a leader. */
  NO_LEADER,
  /** A voter that is in contact with a leader, but lags or drains. */
  NOT_READY,
  DISK_STALLED,
  /** It has started, and its peers have not yet verified its disk. */
  LEARNER,
  /** Its disk was empty, damaged or old, and it has not yet rejoined. */
  DISK_FLAGGED,
  /** The viewer does not reach it, but a peer of the viewer does. */
  NO_LINK,
  /** Neither the viewer nor a peer of the viewer reaches it. */
  UNREACHABLE;

  public static ReplicaState classifyReplica(ReplicaStatus status, int replica) {
    ReplicaStatus.PeerStatus peer = status.peers().get(replica);
    Message.Heartbeat heartbeat = peer.getRecentHeartbeat();
    if (!peer.connected()) {
      return isReachedByPeer(status, replica) ? NO_LINK : UNREACHABLE;
    } else if (heartbeat == null) {
      return LEARNER;
    } else if (!peer.voter()) {
      return heartbeat.voterState() == VoterState.REJOIN_REQUIRED ? DISK_FLAGGED : LEARNER;
    } else if (heartbeat.diskStalled()) {
      return DISK_STALLED;
    } else if (replica == status.leader()) {
      return LEADER;
    } else if (heartbeat.serving()) {
      return FOLLOWER;
    }
    return heartbeat.leader() == Membership.NO_REPLICA ? NO_LEADER : NOT_READY;
  }

  private static boolean isReachedByPeer(ReplicaStatus status, int replica) {
    return status.peers().stream()
        .map(ReplicaStatus.PeerStatus::getRecentHeartbeat)
        .filter(Objects::nonNull)
        .anyMatch(heartbeat -> heartbeat.roundTripMicros()[replica] != Observation.UNREACHABLE);
  }
}
