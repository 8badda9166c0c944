package io.sunlog.core.read;

import io.sunlog.core.consensus.leader.LeaderRole;
import io.sunlog.core.consensus.lease.LeaseHolder;
import io.sunlog.core.consensus.lease.Leases;
import io.sunlog.core.consensus.replication.Replicator;
import io.sunlog.core.execution.Applier;
import io.sunlog.core.execution.machine.SelectedQueries;
import io.sunlog.core.model.log.LogPosition;
import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.model.request.QueryBatch;
import io.sunlog.core.model.support.Timeouts;
import io.sunlog.core.recovery.Recovery;
import io.sunlog.core.state.LocalState;
import io.sunlog.core.state.context.LoadMeter;
import io.sunlog.core.state.context.ReplicaContext;
import io.sunlog.core.tuning.ReadStrategy;
import io.sunlog.core.tuning.TuningPolicy;
import java.util.Collection;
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
 *
 * <p>The lease rule serves only the reads for which the gateway confirmed its lease. A round with
 * other reads also asks the replicas that a rule without clocks needs.
 */
public final class ReadCoordinator {
  private static final long LATENESS_SLACK_NANOS = 25 * Timeouts.MILLISECOND;
  private static final long BROADCAST_ROUND_INTERVAL_NANOS = 20 * Timeouts.MILLISECOND;

  private final ReplicaContext context;
  private final LocalState local;
  private final Applier applier;
  private final LeaderRole leaderRole;
  private final ReadExecutor executor;
  private final ProbeResponder responder;
  private final ProbeTargets targets;
  private final Leases leases;
  private final RegionalReads regionalReads;
  private final StaleReads staleReads;

  private final ReplicaContext.Stopwatch sinceRound;
  private final ReplicaContext.Stopwatch sinceBroadcastRound;

  /** The rounds whose reads the leader rule could still serve. */
  private final NavigableMap<Long, ReadRound> rounds = new TreeMap<>();

  private RoundReads newReads = new RoundReads();
  private long lastRound;

  /** The clock-free reads of the rounds up to this one have been served by the quorum rule. */
  private long lastQuorumRound;

  /** The same for the leased reads, which the quorum rule skips under a pin of the lease rule. */
  private long lastLeasedQuorumRound;

  /** The leased reads of the rounds up to this one have been served by the lease rule. */
  private long lastLeaseRound;

  private boolean broadcastRoundDue;

  /** The time that a round with only leased reads usually takes. */
  private long leasedRoundNanos;

  /** The time that any other round usually takes. */
  private long clockFreeRoundNanos;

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
    this.leaderRole = leaderRole;
    this.leases = leases;
    targets = new ProbeTargets(context, local, applier);

    regionalReads = new RegionalReads(context, local, applier, leases, holder);

    staleReads = new StaleReads(context, local, recovery);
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
    sinceBroadcastRound = context.createStopwatch();
  }

  /** Adds {@code batch} to the next round. A holder may answer some of its queries sooner. */
  public void addBatch(QueryBatch batch) {
    SelectedQueries reads = new SelectedQueries(batch, null);
    TuningPolicy policy = applier.getPolicy();
    if (policy.getLeaderReadStrategy(context.getMembership()) == ReadStrategy.LEASE
        && leases.confirmsTermAsGateway(batch.getCallerTime(), policy.leaseMode())) {
      newReads.leased().add(reads);
      regionalReads.offerBatch(batch, leasedRoundNanos);
    } else {
      newReads.clockFree().add(reads);
      regionalReads.offerBatch(batch, clockFreeRoundNanos);
    }
  }

  public StaleReads getStaleReads() {
    return staleReads;
  }

  /** Answers {@code batch} from the present state, or returns false if its age is unknown. */
  public boolean tryExecuteStale(QueryBatch batch) {
    ReadStrategy strategy = staleReads.findConfirmingStrategy();
    if (strategy != null) {
      executor.executeAtPosition(
          List.of(new SelectedQueries(batch, null)), LogPosition.ORIGIN, strategy);
    }
    return strategy != null;
  }

  public void handleMessage(int sender, long senderBootId, Message.ReadMessage message) {
    switch (message) {
      case Message.ReadProbe probe -> responder.handleProbe(probe);
      case Message.ProbeReply reply -> handleReply(sender, reply);
      case Message.RegionalMessage regional ->
          regionalReads.handleMessage(sender, senderBootId, regional);
    }
  }

  private void handleReply(int sender, Message.ProbeReply reply) {
    Replicator replicator = leaderRole.getReplicator();
    if (replicator != null) {
      replicator.getTermConfirmer().recordReply(sender, reply);
    }
    ReadRound round =
        reply.gatewayBootId() == context.getBootId() ? rounds.get(reply.round()) : null;
    if (round == null) {
      return;
    }
    round.addReply(sender, reply);
    Membership membership = context.getMembership();
    serveByLeaseRule(
        round.getLeasedLeaderReply(context.getSelf(), membership.getLeaseConfirmationQuorum()));
    serveByLeaderRule(round.getConfirmedLeaderReply(membership.getTermConfirmationQuorum()));
    serveByQuorumRule(reply.round(), round.getQuorumPosition());
  }

  /** Serves the leased reads of the round of {@code leaderReply}, and of all earlier ones. */
  private void serveByLeaseRule(Message.@Nullable ProbeReply leaderReply) {
    if (leaderReply == null
        || leaderReply.round() <= lastLeaseRound
        || !applier.getPolicy().allowsStrategy(ReadStrategy.LEASE)) {
      return;
    }
    Collection<ReadRound> served =
        rounds.subMap(lastLeaseRound, false, leaderReply.round(), true).values();
    for (ReadRound round : served) {
      executor.executeAtPosition(
          round.reads.leased(), leaderReply.getReadPosition(), ReadStrategy.LEASE);
    }
    lastLeaseRound = leaderReply.round();
    // A wide round is still needed while an earlier round has clock-free reads.
    served.removeIf(
        round ->
            round.reads.areAllLeased()
                && (!round.wide || round.equals(rounds.firstEntry().getValue())));
  }

  /** Serves the round of {@code leaderReply}, and all earlier ones. */
  private void serveByLeaderRule(Message.@Nullable ProbeReply leaderReply) {
    if (leaderReply == null || !allowsClockFreeRule(ReadStrategy.LEADER)) {
      return;
    }
    LogPosition position = leaderReply.getReadPosition();
    Map<Long, ReadRound> served = rounds.headMap(leaderReply.round(), true);
    served.forEach(
        (number, round) -> {
          executor.executeAtPosition(round.reads.clockFree(), position, ReadStrategy.LEADER);
          if (number > lastLeaseRound) {
            executor.executeAtPosition(round.reads.leased(), position, ReadStrategy.LEADER);
          }
        });
    served.clear();
  }

  /**
   * Serves the rounds up to {@code roundNumber}, if its read quorum has given a {@code position}.
   */
  private void serveByQuorumRule(long roundNumber, @Nullable LogPosition position) {
    if (position == null || !allowsClockFreeRule(ReadStrategy.QUORUM)) {
      return;
    }
    if (roundNumber > lastQuorumRound) {
      for (ReadRound round : rounds.subMap(lastQuorumRound, false, roundNumber, true).values()) {
        executor.executeAfterConflicts(round.reads.clockFree(), position);
      }
      lastQuorumRound = roundNumber;
    }
    TuningPolicy policy = applier.getPolicy();
    if (roundNumber <= lastLeasedQuorumRound || !policy.allowsStrategy(ReadStrategy.QUORUM)) {
      return;
    }
    Map<Long, ReadRound> served = rounds.subMap(lastLeasedQuorumRound, false, roundNumber, true);
    served.forEach(
        (number, round) -> {
          if (number > lastLeaseRound) {
            executor.executeAfterConflicts(round.reads.leased(), position);
          }
        });
    lastLeasedQuorumRound = roundNumber;
    if (policy.pinnedReadStrategy() == ReadStrategy.QUORUM) {
      served.clear();
    }
  }

  /** A pin of the lease rule cannot exclude the others, as some reads may not use a lease. */
  private boolean allowsClockFreeRule(ReadStrategy strategy) {
    TuningPolicy policy = applier.getPolicy();
    return policy.allowsStrategy(strategy) || policy.pinnedReadStrategy() == ReadStrategy.LEASE;
  }

  public void advanceTime() {
    long nowNanos = context.getNowNanos();
    while (!rounds.isEmpty() && isObsolete(rounds.firstEntry().getValue())) {
      rounds.pollFirstEntry();
    }
    Map.Entry<Long, ReadRound> oldestUnserved =
        applier.getPolicy().allowsStrategy(ReadStrategy.QUORUM)
            ? rounds.higherEntry(lastLeasedQuorumRound)
            : rounds.firstEntry();
    if (oldestUnserved != null && nowNanos - oldestUnserved.getValue().lateNanos >= 0) {
      broadcastRoundDue |= sinceBroadcastRound.restartIfElapsed(BROADCAST_ROUND_INTERVAL_NANOS);
    }

    QueryBatch barrier = staleReads.advanceBarriers();
    if (barrier != null) {
      newReads.clockFree().add(new SelectedQueries(barrier, null));
    }
    executor.dropCompletedReads();

    regionalReads.advanceTime();
    leasedRoundNanos = targets.estimateRoundNanos(targets.choosePeers(true));
    clockFreeRoundNanos = targets.estimateRoundNanos(targets.choosePeers(false));
  }

  /** Starts a round for the reads that have arrived, and answers the reads that are ready. */
  public void flush() {

    responder.answerDeferredProbes();
    long expectedRoundNanos = newReads.areAllLeased() ? leasedRoundNanos : clockFreeRoundNanos;
    if (broadcastRoundDue
        || (!newReads.isEmpty()
            && sinceRound.hasElapsedOrRequestFlush(
                Timeouts.getBatchInterval(expectedRoundNanos)))) {
      sinceRound.restart();
      startRound();
    }
    regionalReads.flush();
    executor.answerReadyReads();
  }

  /** Returns the set of gateways that ask a read quorum first. */
  public int getQuorumReaders() {
    return targets.getQuorumReaders();
  }

  private boolean isObsolete(ReadRound round) {
    return context.getNowNanos() - round.startNanos >= Timeouts.REQUEST_TIMEOUT_NANOS;
  }

  private void startRound() {
    int leaderSet = targets.getLeaderSet();
    int recipients =
        broadcastRoundDue ? context.getPeerSet() : targets.choosePeers(newReads.areAllLeased());
    long nowNanos = context.getNowNanos();
    long expectedNanos = local.peers().getLongestRoundTripNanos(recipients);
    lastRound++;
    rounds.put(
        lastRound,
        new ReadRound(
            newReads,
            broadcastRoundDue,
            context.getReplicaCount(),
            nowNanos,
            nowNanos + expectedNanos * 5 / 4 + LATENESS_SLACK_NANOS));
    newReads = new RoundReads();
    broadcastRoundDue = false;
    Message.ReadProbe probe =
        new Message.ReadProbe(context.getSelf(), context.getBootId(), lastRound, false, 0);
    context.multicastMessage(recipients & ~leaderSet, probe);
    context.multicastMessage(
        leaderSet,
        new Message.ReadProbe(context.getSelf(), context.getBootId(), lastRound, true, 0));
    responder.handleProbe(probe);
  }
}
