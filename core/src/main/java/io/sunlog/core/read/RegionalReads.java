package io.sunlog.core.read;

import io.sunlog.core.consensus.lease.LeaseHolder;
import io.sunlog.core.consensus.lease.Leases;
import io.sunlog.core.execution.Applier;
import io.sunlog.core.execution.machine.SelectedQueries;
import io.sunlog.core.model.log.Grant;
import io.sunlog.core.model.log.GrantTable;
import io.sunlog.core.model.log.LogPosition;
import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.model.request.QueryBatch;
import io.sunlog.core.model.support.Timeouts;
import io.sunlog.core.state.LocalState;
import io.sunlog.core.state.context.ReplicaContext;
import io.sunlog.core.tuning.ReadStrategy;
import io.sunlog.statemachine.StateMachine;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Offers reads of granted scopes to their holders, where that is faster than a round.
 *
 * <p>Two replicas confirm the grant: the holder, and either the gateway that sends it the read or,
 * for its own clients, its nearest peer. The gateway also checks the caller's clock. The same reads
 * also join a round, so nothing here retries.
 */
final class RegionalReads {
  /** A regional read must be expected to take at most this percentage of a round's time. */
  private static final int MAX_LATENCY_PERCENT = 80;

  private static final int MAX_ROUND_COUNT = 1024;

  private record OwnRead(SelectedQueries queries, LogPosition grant) {}

  private record Round(long number, long startNanos, List<OwnRead> reads) {}

  private final ReplicaContext context;
  private final LocalState local;
  private final Applier applier;
  private final Leases leases;
  private final LeaseHolder holder;
  private final ArrayDeque<Round> rounds = new ArrayDeque<>();
  private final NeighborReads neighborReads;
  private List<OwnRead> newReads = new ArrayList<>();
  private long lastRound;

  RegionalReads(
      ReplicaContext context,
      LocalState local,
      Applier applier,
      Leases leases,
      LeaseHolder holder,
      NeighborReads neighborReads) {
    this.context = context;
    this.local = local;
    this.applier = applier;
    this.leases = leases;
    this.holder = holder;
    this.neighborReads = neighborReads;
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
    slotsByGrant.forEach(
        (grant, slots) -> offerReads(new SelectedQueries(batch, slots), grant, roundNanos));
  }

  private void offerReads(SelectedQueries reads, Grant grant, long roundNanos) {
    if (!holder.canReachHolder(grant)
        || !leases.confirmsGrantAsGateway(
            grant.getPosition(), reads.batch().getCallerTime(), applier.getPolicy().leaseMode())) {
      return;
    }
    boolean own = holder.isOwnGrant(grant);
    int peer = own ? findConfirmer() : grant.getHolder();
    if (peer == Membership.NO_REPLICA
        || local.peers().getRoundTripMicros(peer) * 1000L
            > roundNanos * MAX_LATENCY_PERCENT / 100) {
      return;
    }
    if (own) {
      newReads.add(new OwnRead(reads, grant.getPosition()));
    } else {
      neighborReads.sendReads(peer, grant.getPosition(), reads);
    }
  }

  void flush() {
    if (!newReads.isEmpty()) {
      startRound();
    }
  }

  /** Asks the nearest peer to confirm the grants of the holder's own new reads. */
  private void startRound() {
    List<OwnRead> reads = newReads;
    newReads = new ArrayList<>();
    long term = local.terms().getTerm();
    reads.removeIf(read -> read.grant().term() != term);
    int confirmer = findConfirmer();
    if (confirmer != Membership.NO_REPLICA && rounds.size() < MAX_ROUND_COUNT) {
      rounds.addLast(new Round(++lastRound, context.getNowNanos(), reads));
      context.sendMessage(confirmer, new Message.GrantProbe(lastRound, term, listGrants(reads)));
    }
  }

  /** Returns the ascending indexes of the few distinct grants of {@code reads}. */
  private static long[] listGrants(List<OwnRead> reads) {
    long[] indexes = {};
    for (OwnRead read : reads) {
      if (Arrays.binarySearch(indexes, read.grant().index()) < 0) {
        indexes = Arrays.copyOf(indexes, indexes.length + 1);
        indexes[indexes.length - 1] = read.grant().index();
        Arrays.sort(indexes);
      }
    }
    return indexes;
  }

  void handleProbe(int sender, long senderBootId, Message.GrantProbe probe) {
    long[] confirmed = new long[probe.grants().length];
    int confirmedCount = 0;
    for (long index : probe.grants()) {
      if (leases.confirmsGrant(new LogPosition(probe.term(), index))) {
        confirmed[confirmedCount++] = index;
      }
    }
    context.sendMessage(
        sender,
        new Message.GrantConfirmation(
            senderBootId, probe.round(), Arrays.copyOf(confirmed, confirmedCount)));
  }

  void handleConfirmation(Message.GrantConfirmation confirmation) {
    if (confirmation.holderBootId() != context.getBootId()) {
      return;
    }
    while (!rounds.isEmpty() && rounds.getFirst().number() <= confirmation.round()) {
      Round round = rounds.removeFirst();
      for (OwnRead read : round.reads()) {
        if (round.number() == confirmation.round()
            && Arrays.binarySearch(confirmation.grants(), read.grant().index()) >= 0) {
          holder.offerReads(read.queries(), read.grant());
        }
      }
    }
  }

  void advanceTime() {
    while (!rounds.isEmpty()
        && context.getNowNanos() - rounds.getFirst().startNanos()
            >= Timeouts.CONTACT_TIMEOUT_NANOS) {
      rounds.removeFirst();
    }
  }

  private int findConfirmer() {
    return local.peers().findNearestPeer(local.peers()::isConnectedVoter);
  }
}
