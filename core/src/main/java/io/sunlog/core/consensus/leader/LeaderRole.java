package io.sunlog.core.consensus.leader;

import io.sunlog.core.admin.Tuner;
import io.sunlog.core.consensus.lease.Grantor;
import io.sunlog.core.consensus.lease.LeaseHolder;
import io.sunlog.core.consensus.replication.Handoff;
import io.sunlog.core.consensus.replication.Replicator;
import io.sunlog.core.execution.Applier;
import io.sunlog.core.execution.Snapshotter;
import io.sunlog.core.model.log.Payload;
import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.model.support.ReplicaSets;
import io.sunlog.core.model.support.Timeouts;
import io.sunlog.core.recovery.Recovery;
import io.sunlog.core.state.LocalState;
import io.sunlog.core.state.context.ProtocolEvent;
import io.sunlog.core.state.context.ReplicaContext;
import io.sunlog.core.state.durable.ReplicatedLog;
import io.sunlog.core.state.durable.TermState;
import io.sunlog.core.state.peer.PeerView;
import io.sunlog.core.state.peer.SlowReplicas;
import io.sunlog.core.tuning.Plan;
import java.util.Objects;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Starts and ends this replica's leaderships, and directs proposals to the present leader. */
public final class LeaderRole {
  private static final long[] NO_GRANTS = {};

  private static final Impairment DRAIN =
      Impairment.ofOwnFault("draining leader", "the leader is draining", false);

  private final ReplicaContext context;
  private final LocalState local;
  private final ReplicatedLog log;
  private final SlowReplicas slowReplicas;
  private final TermState terms;
  private final Recovery recovery;
  private final Applier applier;
  private final Snapshotter snapshotter;
  private final Handoff handoff;
  private final Tuner tuner;
  private final LeaseHolder holder;
  private final ProposalRouter proposals;
  private final AppendWindow window;
  private final ReplicaContext.Stopwatch sinceHandoff;

  /** Outlives a handoff, for as long as this replica retransmits its tail. */
  private @Nullable Leadership leadership;

  /** After a successor has taken over: commits the entries that are still in flight. */
  private @Nullable Replicator formerReplicator;

  public LeaderRole(
      ReplicaContext context,
      LocalState local,
      ReplicatedLog log,
      TermState terms,
      SlowReplicas slowReplicas,
      Recovery recovery,
      Applier applier,
      Snapshotter snapshotter,
      Tuner tuner,
      LeaseHolder holder) {
    this.context = context;
    this.local = local;
    this.log = log;
    this.slowReplicas = slowReplicas;
    this.terms = terms;
    this.recovery = recovery;
    this.applier = applier;
    this.snapshotter = snapshotter;
    this.tuner = tuner;
    this.holder = holder;
    handoff = new Handoff(context, local);
    log.addListener(handoff);
    proposals = new ProposalRouter(context, local, holder, applier);
    window = new AppendWindow(context, local, applier);
    sinceHandoff = context.createStopwatch();
  }

  /** Returns whether this replica is the one that may append to the current term. */
  public boolean isLeading() {
    return getActiveLeadership() != null;
  }

  /** Returns whether this replica leads and has committed an entry of its own. */
  public boolean isEstablished() {
    Leadership active = getActiveLeadership();
    return active != null && active.getReplicator().isEstablished();
  }

  /** Returns the replicator of the current term, which outlives a handoff, or null. */
  public @Nullable Replicator getReplicator() {
    return leadership != null && leadership.getReplicator().getTerm() == terms.getTerm()
        ? leadership.getReplicator()
        : null;
  }

  public ProposalQueue getProposals() {
    return proposals.getIncoming();
  }

  public void receiveProposals(int sender, Message.Propose propose) {
    propose.proposals().forEach(proposals.getIncoming()::addProposalEvictingOldest);
    if (leadership != null) {
      leadership.getHealth().getLinks().recordProposals(sender, propose);
    }
    if (sender == terms.getLeader() && getHandoffTarget() == Membership.NO_REPLICA) {
      propose.proposals().forEach(proposals::recordProposalFromLeader);
    }
  }

  public void handleLinkProbeMessage(int sender, Message.LinkProbeMessage message) {
    switch (message) {
      case Message.LinkProbeRequest request ->
          LinkProbe.sendPadding(context, local, sender, request);
      case Message.LinkProbePadding padding ->
          context.sendMessage(
              sender,
              new Message.LinkProbeReceipt(padding.probeId(), padding.leader(), context.getSelf()));
      case Message.LinkProbeReceipt receipt -> {
        if (receipt.leader() != context.getSelf()) {
          context.sendMessage(receipt.leader(), receipt);
        } else if (leadership != null) {
          leadership.getHealth().getLinks().recordReceipt(receipt.recipient(), receipt.probeId());
        }
      }
      case Message.LinkProbeFailure _ -> slowReplicas.recordLinkBacklog();
    }
  }

  /** Returns the grantor while this replica leads, and null otherwise. */
  public @Nullable Grantor getGrantor() {
    Leadership active = getActiveLeadership();
    return active == null ? null : active.getGrantor();
  }

  /** Renews the grants if this replica leads, and returns their ascending indexes. */
  public long[] renewGrants() {
    Grantor grantor = getGrantor();
    return grantor == null ? NO_GRANTS : grantor.renewGrants();
  }

  public boolean isHandoffInProgress() {
    return handoff.isInProgress();
  }

  public int getHandoffTarget() {
    return handoff.getPendingTarget();
  }

  /** Starts to lead after an election, with {@code firstEntry}. */
  public void startAfterElection(Payload firstEntry) {
    startLeadership(firstEntry);
    tuner.startLeadership(false);
  }

  /** Takes over if the log ends with a handoff to this replica. */
  public void takeOverIfAddressed() {
    if (recovery.isVoter() && handoff.isAddressedToThisStart()) {
      startLeadership(new Payload.NoOp(context.getSelf()));
      tuner.startLeadership(true);
      context.reportEvent(ProtocolEvent.HANDOFF_COMPLETED, "at index " + log.getLastIndex());
    }
  }

  /**
   * Observes an append of the current term, and returns whether to handle it as a follower. Within
   * a term, the sender that took over at the highest index is the leader.
   */
  public boolean yieldToSender(Message.Append append) {
    Replicator replicator = getReplicator();
    if (replicator == null) {
      return true;
    }
    if (append.takeoverIndex() < replicator.getTakeoverIndex()) {
      replicator.commitForPredecessor(append.commitIndex());
      return false;
    }
    if (replicator.isLeading()) {
      recovery.stopAsReverted(
          "term %d has a second leader from index %d"
              .formatted(append.term(), append.takeoverIndex()));
      return false;
    }
    leadership = null;
    formerReplicator = replicator;
    return true;
  }

  /** Handles an acknowledgement of the current term. */
  public void handleAccepted(int sender, long senderBootId, Message.AppendAccepted reply) {
    Replicator replicator = leadership == null ? formerReplicator : leadership.getReplicator();
    if (replicator != null && replicator.getTerm() == reply.term()) {
      replicator.handleAccepted(sender, senderBootId, reply);
    }
  }

  /** Call this before the reply to the first heartbeat with another boot id of {@code peer}. */
  public void recordNewStart(int peer) {
    if (peer == terms.getLeader()) {
      // Leadership ends with the process, so this replica must not report that it serves.
      terms.forgetLeader();
    }
    if (leadership != null) {
      leadership.getReplicator().recordNewStart(peer);
    }
    if (formerReplicator != null) {
      formerReplicator.recordNewStart(peer);
    }
  }

  /** Raises the retention index to at most {@code firstIndex}, if this replica leads. */
  public void proposeRetention(long firstIndex) {
    Leadership active = getActiveLeadership();
    if (active != null && active.getReplicator().isEstablished()) {
      active.appendRetentionIfRaised(firstIndex);
    }
  }

  /** Appends {@code payload} as the leader. */
  void appendEntry(Payload payload) {
    Objects.requireNonNull(getActiveLeadership()).appendEntry(payload);
  }

  /** Returns what prevents a handoff to {@code target}, or null. */
  @Nullable String findMoveRefusalReason(int target) {
    return handoff.findRefusalReason(
        Objects.requireNonNull(getActiveLeadership()).getReplicator(), target);
  }

  /** Hands off to {@code target} for an operator, unless it or a grant prevents that now. */
  void moveLeaderIfPossible(int target) {
    Leadership active = Objects.requireNonNull(getActiveLeadership());
    if (target != context.getSelf()
        && findMoveRefusalReason(target) == null
        && !active.getGrantor().delaysHandoff()) {
      tuner.recordManualMove(target);
      handOff(active.getReplicator(), target, "an operator asked for it");
      context.requestFlushBy(context.getNowNanos());
    }
  }

  /** Ends the leadership, if any, of a replica that has become a learner again. */
  public void stepDownAsLearner() {
    formerReplicator = null;
    if (leadership != null) {
      stepDown(leadership.getReplicator(), "it is no longer a voter");
    }
  }

  public void advanceTime() {
    Leadership active = getActiveLeadership();
    window.advanceTime(active == null ? null : active.getHealth().getLinks());
    if (leadership == null) {
      return;
    }
    Replicator replicator = leadership.getReplicator();
    boolean termEnded = replicator.getTerm() != terms.getTerm();
    if (replicator.isHandoffUnreplicated()
        && (termEnded || sinceHandoff.hasElapsed(Timeouts.CONTACT_TIMEOUT_NANOS))) {
      // That entry gives this replica the longest log, so it would win the next election.
      recovery.recordUnreplicatedHandoff(replicator.getTerm());
    }
    if (termEnded) {
      stepDown(replicator, "term " + terms.getTerm() + " has begun");
      return;
    }
    replicator.advanceTime();
    if (replicator.isLeading()) {
      runLeaderTasks(leadership);
    } else if (sinceHandoff.hasElapsed(Timeouts.LEADER_CHANGE_TIMEOUT_NANOS)) {
      stepDown(replicator, "the target did not take over");
    }
  }

  /** Commits, appends or forwards the queued proposals, and sends the appends that are due. */
  public void flush() {
    if (formerReplicator != null && !formerReplicator.commitForSuccessor()) {
      formerReplicator = null;
    }
    Replicator replicator = getReplicator();
    if (replicator != null) {
      replicator.advanceCommitIndex();
      replicator.advanceOffer(applier.getPolicy().leasesEnabled());
    }
    Leadership active = getActiveLeadership();
    if (active != null) {
      terms.recordLeaderMessage();
      if (active.isPolicyCurrent()) {
        active.getQuorumChanger().appendNextStep();
      }
      active.proposeDueCommands(proposals);
      proposals.appendProposals(active, window);
    }
    if (replicator != null) {
      replicator.sendAppends();
    }
    if (active == null) {
      proposals.forwardProposals();
    }
    proposals.sendProposals();
  }

  private @Nullable Leadership getActiveLeadership() {
    Replicator replicator = getReplicator();
    return replicator != null && replicator.isLeading() ? leadership : null;
  }

  private void startLeadership(Payload firstEntry) {
    Replicator replicator = new Replicator(context, local, log, terms, recovery, snapshotter);
    LeaderHealth health =
        new LeaderHealth(context, local, slowReplicas, applier, replicator, window, firstEntry);
    leadership =
        new Leadership(context, local, applier, replicator, holder, window, health, firstEntry);
    log.discardInheritedGain();
    recovery.getOwnEntries().recordTakeover(replicator.getTakeoverIndex());
    terms.observeLeader(context.getSelf(), replicator.getTakeoverIndex());
    terms.recordLeaderMessage();
  }

  private void runLeaderTasks(Leadership active) {
    Replicator replicator = active.getReplicator();
    IntPredicate isEligible = peer -> handoff.findRefusalReason(replicator, peer) == null;
    if (recovery.getEpochGuard().isIdentificationDue()) {
      resignLeadership(
          active, "all replicas will elect a leader, which gives the upgraded log its epoch");
    } else if (!leaveIfImpaired(active, active.getHealth().findImpairment(), isEligible)
        && !leaveIfImpaired(active, findBlockedRevocation(active), isEligible)
        && replicator.isEstablished()) {
      active.appendDueEntries();
      active.getGrantor().advanceTime();
      boolean draining = local.drain().isStarted() && !active.getGrantor().delaysHandoff();
      if (!leaveIfImpaired(active, draining ? DRAIN : null, isEligible)
          && active.isPolicyCurrent()) {
        followPlan(active, isEligible);
      }
    }
  }

  /**
   * Writes to a grant's scopes wait for a release, and a peer that reaches an election quorum
   * reaches one of the witnesses.
   */
  private @Nullable Impairment findBlockedRevocation(Leadership active) {
    return active.getGrantor().isRevocationBlocked()
        ? Impairment.ofOwnFault(
            "unreachable witnesses",
            "no witness of a grant replies to the leader",
            local.peers().canElectWithoutThisReplica())
        : null;
  }

  /** Returns whether it has handed off or stepped down. */
  private boolean leaveIfImpaired(
      Leadership active, @Nullable Impairment impairment, IntPredicate isEligible) {
    if (impairment == null) {
      return false;
    }
    PeerView peers = local.peers();
    int target =
        impairment.selectSuccessor(
            peers, peers.findPeers(isEligible), applier.getPolicy().excludedLeaders());
    if (target != Membership.NO_REPLICA) {
      tuner.recordForcedMove(target, impairment.label());
      handOff(active.getReplicator(), target, impairment.reason());
    } else if (impairment.resigns()) {
      recovery.recordResignation();
      resignLeadership(active, impairment.reason());
    }
    return !isLeading();
  }

  /** Steps down so that another replica is elected, although this one has the longest log. */
  private void resignLeadership(Leadership active, String reason) {
    slowReplicas.recordStepDown();
    stepDown(active.getReplicator(), reason);
    if (active.getHealth().getLinks().delaysElection()) {
      // Heartbeats carry the term past the queued appends, which the followers then ignore.
      terms.observeTerm(terms.getTerm() + 1);
    }
  }

  private void followPlan(Leadership active, IntPredicate isEligible) {
    Plan plan = tuner.choosePlanIfDue(isEligible, active.getGrantor()::describeGrants);
    if (plan == null) {
      return;
    }
    terms.setQuorumReaders(plan.quorumReaders());
    if (plan.leader() != context.getSelf()
        && isEligible.test(plan.leader())
        && !active.getGrantor().delaysHandoff()) {
      handOff(active.getReplicator(), plan.leader(), "the controller chose it");
    } else {
      PeerView peers = local.peers();
      // A quorum that needs a lagging follower would block all commits until it has caught up.
      int caughtUpCount =
          peers.countPeers(
              peer -> peers.isHealthy(peer) && active.getReplicator().isCaughtUp(peer));
      active.getQuorumChanger().setTarget(plan.replicationQuorum(), 1 + caughtUpCount);
      active.getGrantor().followPlan(plan);
    }
  }

  private void handOff(Replicator replicator, int target, String reason) {
    tuner.sendState(ReplicaSets.of(target));
    handoff.appendHandoff(replicator, target, reason);
    sinceHandoff.restart();
  }

  private void stepDown(Replicator replicator, String reason) {
    leadership = null;
    if (terms.getLeader() == context.getSelf()) {
      terms.forgetLeader();
    }
    context.reportEvent(
        replicator.isLeading()
            ? ProtocolEvent.LEADER_STEPPED_DOWN
            : ProtocolEvent.HANDOFF_INTERRUPTED,
        reason);
  }
}
