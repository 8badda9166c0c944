package io.sunlog.core.consensus.election;

import io.sunlog.core.model.log.LogPosition;
import io.sunlog.core.model.message.Candidacy;
import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.model.support.Timeouts;
import io.sunlog.core.recovery.Recovery;
import io.sunlog.core.state.FailureDetector;
import io.sunlog.core.state.LocalState;
import io.sunlog.core.state.context.ReplicaContext;
import io.sunlog.core.state.durable.TermState;
import io.sunlog.core.state.peer.PeerView;
import org.jspecify.annotations.Nullable;

/** Suspects the leader if that seems to have failed, and finds the replicas that agree. */
public final class LeaderSuspicion {
  private final ReplicaContext context;
  private final LocalState local;
  private final TermState terms;
  private final PeerView peers;
  private final FailureDetector detector;
  private final Recovery recovery;
  private long lastSuspicionTerm = -1;

  public LeaderSuspicion(
      ReplicaContext context,
      LocalState local,
      TermState terms,
      FailureDetector detector,
      Recovery recovery) {
    this.context = context;
    this.local = local;
    this.terms = terms;
    this.peers = local.peers();
    this.detector = detector;
    this.recovery = recovery;
  }

  /** Returns whether a fast ballot for the next term may rest on this replica's suspicion. */
  boolean hasSuspectedInCurrentTerm() {
    return lastSuspicionTerm == terms.getTerm();
  }

  /** Returns whether enough voters answer promptly for a ballot that needs no lease to end. */
  boolean isFastQuorumAvailable() {
    return 1 + peers.countPeers(peer -> peer != terms.getSuspect() && detector.isPromptVoter(peer))
        >= context.getMembership().getFastElectionQuorum();
  }

  void updateSuspect() {
    int leader = detector.findFailedLeader();
    terms.setSuspect(Membership.NO_REPLICA);
    if (leader != Membership.NO_REPLICA
        && isAbleToVote()
        && !recovery.getEpochGuard().isIdentificationDue()) {
      terms.setSuspect(leader);
      lastSuspicionTerm = terms.getTerm();
      detector.recordSuspicion(leader);
    }
  }

  /**
   * Returns the best electable one of the replicas that share this one's suspicion. Returns null if
   * they are too few for a ballot, or if one of them would refuse that candidate's log.
   */
  @Nullable Candidacy findAgreedCandidacy(Candidate self) {
    int suspect = terms.getSuspect();
    if (suspect == Membership.NO_REPLICA) {
      return null;
    }
    Candidacy best = self.isElectable() ? self.getCandidacy() : Candidacy.NONE;
    LogPosition latestPosition = local.log().getLastPosition();
    int count = 1;
    for (int peer = 0; peer < context.getReplicaCount(); peer++) {
      Message.Heartbeat heartbeat = peers.getLastHeartbeat(peer);
      if (heartbeat != null
          && peer != suspect
          && heartbeat.term() == terms.getTerm()
          && heartbeat.election().suspect() == suspect
          // An older heartbeat no longer shows that its sender suspects the leader.
          && peers.getHeartbeatAgeNanos(peer) < Timeouts.SUSPICION_TIMEOUT_NANOS
          && peers.isConnected(peer)) {
        count++;
        if (heartbeat.electable() && heartbeat.getCandidacy(peer).isBetterThan(best)) {
          best = heartbeat.getCandidacy(peer);
        }
        if (heartbeat.lastPosition().isAfter(latestPosition)) {
          latestPosition = heartbeat.lastPosition();
        }
      }
    }
    return isEnoughForBallot(count)
            && best.replica() != Candidacy.NONE.replica()
            && !latestPosition.isAfter(best.lastPosition())
        ? best
        : null;
  }

  /** One follower that still hears the leader delays a ballot until its suspicion is overdue. */
  private boolean isEnoughForBallot(int suspicionCount) {
    Membership membership = context.getMembership();
    return suspicionCount >= membership.getFastElectionQuorum()
        || (suspicionCount >= membership.getElectionQuorum()
            && (!isFastQuorumAvailable() || detector.areSuspicionsOverdue()));
  }

  /** A ballot deposes the leader, so it must not start if this replica would refuse it. */
  private boolean isAbleToVote() {
    return recovery.mayVoteIn(terms.getTerm() + 1)
        && recovery.mayElectLog(local.log().getLastPosition())
        && !local.disk().isStalled();
  }
}
