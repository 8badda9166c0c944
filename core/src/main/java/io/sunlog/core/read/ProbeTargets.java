package io.sunlog.core.read;

import io.sunlog.core.execution.Applier;
import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.model.support.ReplicaSets;
import io.sunlog.core.model.support.Timeouts;
import io.sunlog.core.state.LocalState;
import io.sunlog.core.state.context.ReplicaContext;
import io.sunlog.core.state.peer.PeerView;
import io.sunlog.core.tuning.ReadStrategy;

/** Chooses whom a gateway's rounds ask first. That decides their latency, and nothing more. */
final class ProbeTargets {
  private final ReplicaContext context;
  private final LocalState local;
  private final PeerView peers;
  private final Applier applier;

  ProbeTargets(ReplicaContext context, LocalState local, Applier applier) {
    this.context = context;
    this.local = local;
    this.peers = local.peers();
    this.applier = applier;
  }

  /** Returns the set of gateways that ask a read quorum first. */
  int getQuorumReaders() {
    return switch (applier.getPolicy().pinnedReadStrategy()) {
      case null -> local.terms().getQuorumReaders();
      case LEADER, LEASE, REGIONAL -> ReplicaSets.EMPTY;
      case QUORUM -> ReplicaSets.ofAll(context.getReplicaCount());
    };
  }

  /** Returns the set of the leader, or none if that is this replica or need not be asked. */
  int getLeaderSet() {
    int leader = local.terms().getLeader();
    return leader == Membership.NO_REPLICA
            || applier.getPolicy().pinnedReadStrategy() == ReadStrategy.QUORUM
        ? ReplicaSets.EMPTY
        : ReplicaSets.of(leader) & context.getPeerSet();
  }

  /** Returns the set of peers for a round whose reads are {@code allLeased}, or not. */
  int choosePeers(boolean allLeased) {
    if (ReplicaSets.contains(getQuorumReaders(), context.getSelf())) {
      return chooseReadQuorum();
    }
    Membership membership = context.getMembership();
    if (allLeased) {
      return chooseConfirmers(membership.getLeaseConfirmationQuorum());
    }
    int confirmers = chooseConfirmers(membership.getTermConfirmationQuorum());
    // Under this pin the controller does not choose between the two rules without clocks.
    return applier.getPolicy().pinnedReadStrategy() == ReadStrategy.LEASE
            && estimateRoundNanos(chooseReadQuorum()) < estimateRoundNanos(confirmers)
        ? confirmers | chooseReadQuorum()
        : confirmers;
  }

  /** Returns the time in which all of the set {@code recipients} reply. */
  long estimateRoundNanos(int recipients) {
    int disconnectedCount =
        peers.countPeers(
            peer -> ReplicaSets.contains(recipients, peer) && !peers.isConnected(peer));
    return disconnectedCount > 0
        ? Timeouts.REQUEST_TIMEOUT_NANOS
        : peers.getLongestRoundTripNanos(recipients);
  }

  private int chooseReadQuorum() {
    return peers.findNearestPeers(
        local.log().getQuorums().readQuorum() - 1, peers::isConnectedVoter);
  }

  private int chooseConfirmers(int confirmationQuorum) {
    int leaderSet = getLeaderSet();
    int missingCount = confirmationQuorum - 1 - ReplicaSets.countMembers(leaderSet);
    return leaderSet
        | peers.findNearestPeers(
            missingCount,
            peer -> !ReplicaSets.contains(leaderSet, peer) && peers.isConnectedVoter(peer));
  }
}
