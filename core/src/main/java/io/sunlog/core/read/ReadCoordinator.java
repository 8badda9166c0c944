package io.sunlog.core.read;

import io.sunlog.core.apply.Applier;
import io.sunlog.core.host.LocalState;
import io.sunlog.core.host.ReplicaContext;
import io.sunlog.core.host.Timeouts;
import io.sunlog.core.leader.LeaderRole;
import io.sunlog.core.log.LogPosition;
import io.sunlog.core.message.Message;
import io.sunlog.core.peer.PeerTable;
import io.sunlog.core.quorum.Membership;
import io.sunlog.core.recovery.Recovery;
import io.sunlog.core.support.ReplicaSets;
import io.sunlog.core.tuning.LoadMeter;
import io.sunlog.core.tuning.ReadStrategy;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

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
  private final ReplicaContext.Stopwatch sinceWideRound;

  /** The rounds whose reads the leader rule could still serve. */
  private final NavigableMap<Long, ReadRound> rounds = new TreeMap<>();

  private List<PendingRead> newReads = new ArrayList<>();
  private long lastRound;

  /** The reads of the rounds up to this one have been served by the quorum rule. */
  private long lastQuorumRound;

  private boolean wideRoundDue;

  public ReadCoordinator(
      ReplicaContext context,
      LocalState local,
      Recovery recovery,
      Applier applier,
      LeaderRole leaderRole,
      LoadMeter loadMeter) {
    this.context = context;
    this.local = local;
    this.applier = applier;
    executor = new ReadExecutor(local.log(), applier, loadMeter);
    responder =
        new ProbeResponder(
            context, local, recovery, leaderRole, reply -> handleReply(context.getSelf(), reply));
    sinceWideRound = context.createStopwatch();
  }

  public void addRead(PendingRead read) {
    newReads.add(read);
  }

  public void handleProbe(Message.ReadProbe probe) {
    responder.handleProbe(probe);
  }

  public void handleReply(int sender, Message.ProbeReply reply) {
    ReadRound round =
        reply.gatewayBootId() == context.getBootId() ? rounds.get(reply.round()) : null;
    if (round == null) {
      return;
    }
    round.addReply(sender, reply);
    ReadStrategy pinned = applier.getPolicy().pinnedReadStrategy();
    Message.ProbeReply leaderReply =
        round.getConfirmedLeaderReply(context.getMembership().getTermConfirmationQuorum());
    if (leaderReply != null && pinned != ReadStrategy.QUORUM) {
      Map<Long, ReadRound> served = rounds.headMap(reply.round(), true);
      served
          .values()
          .forEach(
              earlier -> executor.executeAtIndex(earlier.reads, leaderReply.leaderCommitIndex()));
      served.clear();
      return;
    }
    LogPosition position = round.getQuorumPosition();
    if (position != null && pinned != ReadStrategy.LEADER && reply.round() > lastQuorumRound) {
      Map<Long, ReadRound> served = rounds.subMap(lastQuorumRound, false, reply.round(), true);
      served.values().forEach(earlier -> executor.executeAfterConflicts(earlier.reads, position));
      lastQuorumRound = reply.round();
      if (pinned == ReadStrategy.QUORUM) {
        served.clear();
      }
    }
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
  }

  /** Starts a round for the reads that have arrived, and answers the reads that are ready. */
  public void flush() {
    responder.answerDeferredProbes();
    if (!newReads.isEmpty() || wideRoundDue) {
      startRound();
    }
    executor.answerReadyReads();
  }

  /** Returns the set of gateways that ask a read quorum first. */
  public int getQuorumReaders() {
    return switch (applier.getPolicy().pinnedReadStrategy()) {
      case null -> local.terms().getQuorumReaders();
      case LEADER -> ReplicaSets.EMPTY;
      case QUORUM -> ReplicaSets.ofAll(context.getReplicaCount());
    };
  }

  private boolean isObsolete(ReadRound round) {
    return context.getNowNanos() - round.startNanos >= Timeouts.REQUEST;
  }

  private void startRound() {
    int leader =
        applier.getPolicy().pinnedReadStrategy() == ReadStrategy.QUORUM
            ? Membership.NO_REPLICA
            : local.terms().getLeader();
    int leaderSet =
        leader == Membership.NO_REPLICA
            ? ReplicaSets.EMPTY
            : ReplicaSets.of(leader) & context.getPeerSet();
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
    int missingCount =
        context.getMembership().getTermConfirmationQuorum()
            - 1
            - ReplicaSets.countMembers(leaderSet);
    return leaderSet
        | peers.findNearestPeers(
            missingCount,
            peer -> !ReplicaSets.contains(leaderSet, peer) && peers.isConnectedVoter(peer));
  }
}
