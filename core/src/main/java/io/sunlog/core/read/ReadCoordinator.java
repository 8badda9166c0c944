package io.sunlog.core.read;

import io.sunlog.core.apply.Applier;
import io.sunlog.core.host.LocalState;
import io.sunlog.core.host.ReplicaContext;
import io.sunlog.core.host.Timeouts;
import io.sunlog.core.leader.LeaderRole;
import io.sunlog.core.lease.LeaseHolder;
import io.sunlog.core.lease.Leases;
import io.sunlog.core.log.LogPosition;
import io.sunlog.core.message.Message;
import io.sunlog.core.peer.PeerTable;
import io.sunlog.core.quorum.Membership;
import io.sunlog.core.recovery.Recovery;
import io.sunlog.core.request.PendingRead;
import io.sunlog.core.support.ReplicaSets;
import io.sunlog.core.tuning.LoadMeter;
import io.sunlog.core.tuning.ReadStrategy;
import io.sunlog.core.tuning.TuningPolicy;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Runs a gateway's read rounds.
 *
 * <p>Rounds are pipelined. A round serves every read that arrived before it began, so its
 * completion also serves the reads of earlier rounds, and a late round needs no retry of its own: a
 * new round that asks all replicas covers it.
 */
public final class ReadCoordinator {
  private static final long LATENESS_SLACK = 25 * Timeouts.MILLISECOND;
  private static final long WIDE_ROUND_INTERVAL = 20 * Timeouts.MILLISECOND;

  private final ReplicaContext context;
  private final LocalState local;
  private final Applier applier;
  private final ReadExecutor executor;
  private final ProbeResponder responder;
  private final Leases leases;
  private final RegionalReads regionalReads;
  private final ReplicaContext.Stopwatch sinceRound;
  private final ReplicaContext.Stopwatch sinceWideRound;

  /** The rounds whose reads the leader rule could still serve. */
  private final NavigableMap<Long, ReadRound> rounds = new TreeMap<>();

  private List<PendingRead> newReads = new ArrayList<>();
  private long lastRound;

  /** The reads of the rounds up to this one have been served by the quorum rule. */
  private long lastQuorumRound;

  private boolean wideRoundDue;

  /** The time that a round to the usual replicas takes. */
  private long usualRoundNanos;

  public ReadCoordinator(
      ReplicaContext context,
      LocalState local,
      Recovery recovery,
      Applier applier,
      LeaderRole leaderRole,
      Leases leases,
      LeaseHolder holder,
      LoadMeter loadMeter) {
    this.context = context;
    this.local = local;
    this.applier = applier;
    this.leases = leases;
    regionalReads = new RegionalReads(context, local, applier, leases, holder);
    executor = new ReadExecutor(local.log(), applier, loadMeter);
    responder =
        new ProbeResponder(
            context,
            local,
            recovery,
            leaderRole,
            leases,
            reply -> handleReply(context.getSelf(), reply));
    sinceRound = context.createStopwatch();
    sinceWideRound = context.createStopwatch();
  }

  public void addRead(PendingRead read) {
    newReads.add(read);
  }

  /** Adds the gateway's request {@code requestId}, which a lease holder may answer sooner. */
  public void addRequest(long requestId, PendingRead read) {
    addRead(read);
    regionalReads.offerRead(requestId, read, usualRoundNanos);
  }

  public void handleMessage(int sender, long senderBootId, Message.ReadMessage message) {
    switch (message) {
      case Message.ReadProbe probe -> responder.handleProbe(probe);
      case Message.ProbeReply reply -> handleReply(sender, reply);
      case Message.GrantProbe probe -> regionalReads.handleProbe(sender, senderBootId, probe);
      case Message.GrantConfirmation confirmation -> regionalReads.handleConfirmation(confirmation);
      case Message.RegionalRead read -> regionalReads.handlePeerRead(sender, senderBootId, read);
    }
  }

  private void handleReply(int sender, Message.ProbeReply reply) {
    ReadRound round =
        reply.gatewayBootId() == context.getBootId() ? rounds.get(reply.round()) : null;
    if (round == null) {
      return;
    }
    round.addReply(sender, reply);
    TuningPolicy policy = applier.getPolicy();
    Membership membership = context.getMembership();
    if (serveAtLeaderIndex(
            round.getConfirmedLeaderReply(membership.getTermConfirmationQuorum()),
            ReadStrategy.LEADER)
        || serveAtLeaderIndex(
            round.getLeasedLeaderReply(membership.getLeaseConfirmationQuorum()),
            ReadStrategy.LEASE)) {
      return;
    }
    LogPosition position = round.getQuorumPosition();
    if (position != null
        && policy.allowsStrategy(ReadStrategy.QUORUM)
        && reply.round() > lastQuorumRound) {
      Map<Long, ReadRound> served = rounds.subMap(lastQuorumRound, false, reply.round(), true);
      served.values().forEach(earlier -> executor.executeAfterConflicts(earlier.reads, position));
      lastQuorumRound = reply.round();
      if (policy.pinnedReadStrategy() == ReadStrategy.QUORUM) {
        served.clear();
      }
    }
  }

  /** Serves the round of {@code leaderReply} and all earlier ones, if {@code strategy} may. */
  private boolean serveAtLeaderIndex(
      Message.@Nullable ProbeReply leaderReply, ReadStrategy strategy) {
    if (leaderReply == null || !applier.getPolicy().allowsStrategy(strategy)) {
      return false;
    }
    Map<Long, ReadRound> served = rounds.headMap(leaderReply.round(), true);
    served
        .values()
        .forEach(
            round ->
                executor.executeAtIndex(round.reads, leaderReply.leaderCommitIndex(), strategy));
    served.clear();
    return true;
  }

  public void advanceTime() {
    long nowNanos = context.getNowNanos();
    while (!rounds.isEmpty() && isObsolete(rounds.firstEntry().getValue())) {
      rounds.pollFirstEntry();
    }
    Map.Entry<Long, ReadRound> oldestUnserved = rounds.higherEntry(lastQuorumRound);
    if (oldestUnserved != null && nowNanos - oldestUnserved.getValue().lateNanos >= 0) {
      wideRoundDue |= sinceWideRound.restartIfElapsed(WIDE_ROUND_INTERVAL);
    }
    executor.dropCompletedReads();
    regionalReads.advanceTime();
    int leaderSet = getLeaderSet();
    int usualPeers = choosePeers(leaderSet);
    usualRoundNanos =
        local
                    .peers()
                    .countPeers(
                        peer ->
                            ReplicaSets.contains(usualPeers, peer)
                                && !local.peers().isConnected(peer))
                > 0
            ? Timeouts.REQUEST
            : local.peers().getLongestRoundTripNanos(usualPeers);
  }

  /** Starts a round for the reads that have arrived, and answers the reads that are ready. */
  public void flush() {
    responder.answerDeferredProbes();
    if (wideRoundDue
        || (!newReads.isEmpty()
            && sinceRound.hasElapsedOrRequestFlush(Timeouts.getBatchInterval(usualRoundNanos)))) {
      sinceRound.restart();
      startRound();
    }
    regionalReads.flush();
    executor.answerReadyReads();
  }

  /** Returns the set of gateways that ask a read quorum first. */
  public int getQuorumReaders() {
    return switch (applier.getPolicy().pinnedReadStrategy()) {
      case null -> local.terms().getQuorumReaders();
      case LEADER, LEASE, REGIONAL -> ReplicaSets.EMPTY;
      case QUORUM -> ReplicaSets.ofAll(context.getReplicaCount());
    };
  }

  private boolean isObsolete(ReadRound round) {
    return context.getNowNanos() - round.startNanos >= Timeouts.REQUEST;
  }

  /** Returns the set of the leader, or none if that is this replica or need not be asked. */
  private int getLeaderSet() {
    int leader = local.terms().getLeader();
    return leader == Membership.NO_REPLICA
            || applier.getPolicy().pinnedReadStrategy() == ReadStrategy.QUORUM
        ? ReplicaSets.EMPTY
        : ReplicaSets.of(leader) & context.getPeerSet();
  }

  private void startRound() {
    int leaderSet = getLeaderSet();
    int recipients = wideRoundDue ? context.getPeerSet() : choosePeers(leaderSet);
    wideRoundDue = false;
    long nowNanos = context.getNowNanos();
    long expectedNanos = local.peers().getLongestRoundTripNanos(recipients);
    lastRound++;
    rounds.put(
        lastRound,
        new ReadRound(
            newReads,
            context.getReplicaCount(),
            nowNanos,
            nowNanos + expectedNanos * 5 / 4 + LATENESS_SLACK));
    newReads = new ArrayList<>();
    Message.ReadProbe probe =
        new Message.ReadProbe(context.getSelf(), context.getBootId(), lastRound, false, 0);
    context.multicastMessage(recipients & ~leaderSet, probe);
    context.multicastMessage(
        leaderSet,
        new Message.ReadProbe(context.getSelf(), context.getBootId(), lastRound, true, 0));
    responder.handleProbe(probe);
  }

  /** The gateway's own view of the configuration chooses whom to ask, and nothing more. */
  private int choosePeers(int leaderSet) {
    PeerTable peers = local.peers();
    if (ReplicaSets.contains(getQuorumReaders(), context.getSelf())) {
      return peers.findNearestPeers(
          local.log().getQuorums().readQuorum() - 1, peers::isConnectedVoter);
    }
    int confirmationQuorum =
        applier.getPolicy().allowsStrategy(ReadStrategy.LEASE) && leases.holdsTermLease()
            ? context.getMembership().getLeaseConfirmationQuorum()
            : context.getMembership().getTermConfirmationQuorum();
    int missingCount = confirmationQuorum - 1 - ReplicaSets.countMembers(leaderSet);
    return leaderSet
        | peers.findNearestPeers(
            missingCount,
            peer -> !ReplicaSets.contains(leaderSet, peer) && peers.isConnectedVoter(peer));
  }
}
