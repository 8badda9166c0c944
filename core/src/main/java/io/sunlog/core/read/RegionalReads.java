package io.sunlog.core.read;

import io.sunlog.core.consensus.lease.GrantWitness;
import io.sunlog.core.consensus.lease.LeaseHolder;
import io.sunlog.core.consensus.lease.Leases;
import io.sunlog.core.execution.Applier;
import io.sunlog.core.execution.machine.SelectedQueries;
import io.sunlog.core.model.log.Grant;
import io.sunlog.core.model.log.GrantTable;
import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.request.QueryBatch;
import io.sunlog.core.model.support.ReplicaSets;
import io.sunlog.core.state.LocalState;
import io.sunlog.core.state.context.ReplicaContext;
import io.sunlog.core.state.peer.PeerTable;
import io.sunlog.core.tuning.GrantRequest;
import io.sunlog.core.tuning.Observation;
import io.sunlog.core.tuning.ReadStrategy;
import io.sunlog.statemachine.StateMachine;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Offers a gateway's reads of granted scopes to their holders, where that is faster than a round.
 *
 * <p>All witnesses confirm the grant, or else two replicas confirm its lease: the gateway, which
 * also checks the caller's clock, and the holder or its nearest peer. The same reads also join a
 * round, so nothing here retries.
 */
final class RegionalReads {
  private static final long UNREACHABLE_NANOS = Long.MAX_VALUE;

  private final ReplicaContext context;
  private final LocalState local;
  private final Applier applier;
  private final Leases leases;
  private final LeaseHolder holder;
  private final GrantRounds rounds;
  private final NeighborReads neighborReads;

  RegionalReads(
      ReplicaContext context,
      LocalState local,
      Applier applier,
      Leases leases,
      GrantWitness witness,
      LeaseHolder holder) {
    this.context = context;
    this.local = local;
    this.applier = applier;
    this.leases = leases;
    this.holder = holder;
    rounds = new GrantRounds(context, local, leases, witness, holder);
    neighborReads = new NeighborReads(context, applier, leases, witness, rounds);
  }

  /** Offers the queries of {@code batch}, whose round takes {@code roundNanos}. */
  void offerBatch(QueryBatch batch, long roundNanos) {
    GrantTable grants = local.log().getGrants();
    long term = local.terms().getTerm();
    if (grants.getGrants(term).isEmpty()
        || !applier.getPolicy().allowsStrategy(ReadStrategy.REGIONAL)
        || !applier.getQueries().acceptsOptionalWork()) {
      return;
    }
    Map<Grant, BitSet> slotsByGrant = new LinkedHashMap<>();
    for (int slot = 0; slot < batch.getScopeCount(); slot++) {
      long scope = batch.getScope(slot);
      Grant grant = scope == StateMachine.GLOBAL_SCOPE ? null : grants.findByScope(term, scope);
      if (grant != null) {
        slotsByGrant.computeIfAbsent(grant, _ -> new BitSet()).set(slot);
      }
    }
    long maxNanos = roundNanos * GrantRequest.MAX_READ_LATENCY_PERCENT / 100;
    slotsByGrant.forEach(
        (grant, slots) -> offerReads(new SelectedQueries(batch, slots), grant, maxNanos));
  }

  void handleMessage(int sender, long senderBootId, Message.RegionalMessage message) {
    switch (message) {
      case Message.GrantProbe probe -> rounds.handleProbe(sender, senderBootId, probe);
      case Message.GrantConfirmation reply -> rounds.handleConfirmation(sender, reply);
      case Message.RegionalRead read -> neighborReads.handleReads(sender, senderBootId, read);
      case Message.RegionalReply reply -> neighborReads.handleReply(reply);
    }
  }

  void flush() {
    rounds.flush();
  }

  void advanceTime() {
    neighborReads.dropCompletedReads();
    rounds.advanceTime();
  }

  private void offerReads(SelectedQueries reads, Grant grant, long maxNanos) {
    if (!holder.canReachHolder(grant)) {
      return;
    }
    boolean leased =
        grant.isLeased()
            && applier.getPolicy().leasesEnabled()
            && leases.confirmsGrantAsGateway(
                grant.getPosition(),
                reads.batch().getCallerTime(),
                applier.getPolicy().leaseMode());
    PeerTable peers = local.peers();
    int otherWitnesses = grant.getWitnesses() & ~ReplicaSets.of(grant.getHolder());
    if (holder.isOwnGrant(grant)) {
      int confirmers = leased ? peers.findNearestPeers(1, peers::isConnectedVoter) : otherWitnesses;
      if ((!leased || confirmers != ReplicaSets.EMPTY)
          && peers.getLongestRoundTripNanos(confirmers) <= maxNanos) {
        rounds.addReads(reads, grant.getPosition(), confirmers, leased);
      }
      return;
    }
    long remainingNanos = maxNanos - peers.getRoundTripMicros(grant.getHolder()) * 1000L;
    int confirmers = leased ? ReplicaSets.EMPTY : otherWitnesses & context.getPeerSet();
    if (estimateConfirmationNanos(grant.getHolder(), confirmers) <= remainingNanos) {
      neighborReads.sendReads(grant, reads, leased);
    }
  }

  /** Returns the longest round trip that {@code peer} reports to the set {@code confirmers}. */
  private long estimateConfirmationNanos(int peer, int confirmers) {
    Message.Heartbeat heartbeat = local.peers().getLastHeartbeat(peer);
    long longestNanos = 0;
    for (int replica = 0; replica < context.getReplicaCount(); replica++) {
      if (ReplicaSets.contains(confirmers, replica)) {
        if (heartbeat == null || heartbeat.roundTripMicros()[replica] == Observation.UNREACHABLE) {
          return UNREACHABLE_NANOS;
        }
        longestNanos = Math.max(longestNanos, heartbeat.roundTripMicros()[replica] * 1000L);
      }
    }
    return longestNanos;
  }
}
