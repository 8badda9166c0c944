package io.sunlog.core.read;

import io.sunlog.core.consensus.lease.GrantWitness;
import io.sunlog.core.consensus.lease.HeldReads;
import io.sunlog.core.consensus.lease.LeaseHolder;
import io.sunlog.core.consensus.lease.Leases;
import io.sunlog.core.execution.Applier;
import io.sunlog.core.execution.machine.SelectedQueries;
import io.sunlog.core.model.log.Grant;
import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.request.QueryBatch;
import io.sunlog.core.model.support.ReplicaSets;
import io.sunlog.core.state.LocalState;
import io.sunlog.core.state.context.ReplicaContext;
import io.sunlog.core.state.peer.PeerView;
import io.sunlog.core.tuning.GrantRequest;
import io.sunlog.core.tuning.Observation;
import io.sunlog.core.tuning.ReadStrategy;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;

/**
 * Offers a gateway's reads of granted scopes to their holders, where that is faster than a round.
 *
 * <p>All witnesses confirm the grant, or else two replicas confirm its lease: the gateway, which
 * also checks the caller's clock, and the holder or its nearest peer. The same reads also join a
 * round, so nothing here retries.
 */
final class RegionalReads {

  /** The part of a batch that goes to one holder, and the grants that this replica confirms. */
  private record Route(int holder, boolean leased, BitSet slots, GrantIndexes confirmed) {}

  private final ReplicaContext context;
  private final LocalState local;
  private final Applier applier;
  private final Leases leases;
  private final GrantWitness witness;
  private final LeaseHolder holder;
  private final GrantRounds rounds;
  private final NeighborReads neighborReads;

  RegionalReads(
      ReplicaContext context,
      LocalState local,
      Applier applier,
      Leases leases,
      LeaseHolder holder) {
    this.context = context;
    this.local = local;
    this.applier = applier;
    this.leases = leases;
    this.holder = holder;
    witness = holder.getWitness();
    rounds = new GrantRounds(context, local, leases, witness, holder);
    neighborReads = new NeighborReads(context, applier, holder, rounds);
  }

  /** Offers the queries of {@code batch}, whose round takes {@code roundNanos}. */
  void offerBatch(QueryBatch batch, long roundNanos) {
    if (local.log().getGrants().getGrants(local.terms().getTerm()).isEmpty()
        || !applier.getPolicy().allowsStrategy(ReadStrategy.REGIONAL)
        || !applier.getQueries().acceptsOptionalWork()) {
      return;
    }
    long maxNanos = roundNanos * GrantRequest.MAX_READ_LATENCY_PERCENT / 100;
    List<Route> routes = new ArrayList<>();
    for (int slot = 0; slot < batch.getScopeCount(); slot++) {
      Grant grant = holder.findGrant(batch.getScope(slot));
      if (grant == null || !holder.canReachHolder(grant)) {
        continue;
      }
      boolean leased = confirmsLease(grant, batch);
      if (estimateReadNanos(grant, leased) <= maxNanos) {
        Route route = findOrAddRoute(routes, grant.getHolder(), leased);
        route.slots().set(slot);
        if (route.holder() != context.getSelf()
            && (leased || witness.confirmsGrant(grant.getPosition()))) {
          route.confirmed().addGrant(grant);
        }
      }
    }
    routes.forEach(route -> offerReads(new SelectedQueries(batch, route.slots()), route));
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

  private boolean confirmsLease(Grant grant, QueryBatch batch) {
    return grant.isLeased()
        && applier.getPolicy().leasesEnabled()
        && leases.confirmsGrantAsGateway(
            grant.getPosition(), batch.getCallerTime(), applier.getPolicy().leaseMode());
  }

  private static Route findOrAddRoute(List<Route> routes, int holder, boolean leased) {
    for (Route route : routes) {
      if (route.holder() == holder && route.leased() == leased) {
        return route;
      }
    }
    routes.add(new Route(holder, leased, new BitSet(), new GrantIndexes()));
    return routes.getLast();
  }

  private void offerReads(SelectedQueries queries, Route route) {
    if (route.holder() != context.getSelf()) {
      long[] grants = route.confirmed().getIndexes();
      neighborReads.sendReads(
          route.holder(), queries, local.terms().getTerm(), grants, route.leased());
      return;
    }
    HeldReads reads = holder.admitReads(queries, route.leased());
    int confirmers =
        route.leased() ? findLeaseConfirmer() : reads.getWitnesses() & context.getPeerSet();
    if (!route.leased() || confirmers != ReplicaSets.EMPTY) {
      rounds.addReads(reads, confirmers);
    }
  }

  /** Returns the set of the nearest voter, or the empty set. */
  private int findLeaseConfirmer() {
    return local.peers().findNearestPeers(1, local.peers()::isConnectedVoter);
  }

  private long estimateReadNanos(Grant grant, boolean leased) {
    PeerView peers = local.peers();
    int peer = grant.getHolder();
    int confirmers = grant.getWitnesses() & context.getPeerSet() & ~ReplicaSets.of(peer);
    if (peer == context.getSelf()) {
      return peers.getLongestRoundTripNanos(leased ? findLeaseConfirmer() : confirmers);
    }
    int[] roundTripMicros = Objects.requireNonNull(peers.getLastHeartbeat(peer)).roundTripMicros();
    long confirmationMicros = 0;
    for (int replica = 0; replica < roundTripMicros.length && !leased; replica++) {
      if (ReplicaSets.contains(confirmers, replica)) {
        if (roundTripMicros[replica] == Observation.UNREACHABLE) {
          return Long.MAX_VALUE;
        }
        confirmationMicros = Math.max(confirmationMicros, roundTripMicros[replica]);
      }
    }
    return (peers.getRoundTripMicros(peer) + confirmationMicros) * 1000;
  }
}
