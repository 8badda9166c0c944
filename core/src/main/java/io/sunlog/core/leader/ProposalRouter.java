package io.sunlog.core.leader;

import io.sunlog.core.apply.Applier;
import io.sunlog.core.host.LocalState;
import io.sunlog.core.host.ReplicaContext;
import io.sunlog.core.host.Timeouts;
import io.sunlog.core.lease.LeaseHolder;
import io.sunlog.core.log.Grant;
import io.sunlog.core.log.GrantTable;
import io.sunlog.core.log.IntentId;
import io.sunlog.core.log.Payload;
import io.sunlog.core.message.Proposal;
import io.sunlog.core.quorum.Membership;
import io.sunlog.core.replication.Pacing;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Moves each command toward the log: through its scope's lease holder, if there is one, and then to
 * the leader. Only the leader's view of the grants matters for safety.
 */
final class ProposalRouter {
  private final ReplicaContext context;
  private final LocalState local;
  private final Applier applier;
  private final LeaseHolder holder;
  private final ProposalQueue incoming;

  /** Commands that wait for a grant's entry or revocation, without delaying any other. */
  private final ProposalQueue deferred;

  private final ProposalQueue[] outgoing;
  private final ReplicaContext.Stopwatch[] sinceSend;
  private final ReplicaContext.Stopwatch sinceRetry;
  private long observedChangeCount;

  ProposalRouter(ReplicaContext context, LocalState local, Applier applier, LeaseHolder holder) {
    this.context = context;
    this.local = local;
    this.applier = applier;
    this.holder = holder;
    incoming = new ProposalQueue(context);
    deferred = new ProposalQueue(context);
    outgoing = new ProposalQueue[context.getReplicaCount()];
    Arrays.setAll(outgoing, _ -> new ProposalQueue(context));
    sinceSend = new ReplicaContext.Stopwatch[outgoing.length];
    Arrays.setAll(sinceSend, _ -> context.createStopwatch());
    sinceRetry = context.createStopwatch();
  }

  ProposalQueue getIncoming() {
    return incoming;
  }

  /** Appends the queued commands, or routes them to their holders, while the log has room. */
  void appendProposals(Leadership leadership) {
    requeueProposals();
    while (!incoming.isEmpty() && leadership.acceptsCommands()) {
      appendOrRoute(incoming.removeFirst(), leadership);
    }
  }

  /** Routes the queued commands on a replica that does not lead. */
  void forwardProposals() {
    requeueProposals();
    while (!incoming.isEmpty()) {
      forwardProposal(incoming.removeFirst());
    }
  }

  void sendProposals() {
    for (int peer = 0; peer < outgoing.length; peer++) {
      if (!outgoing[peer].isEmpty()
          && sinceSend[peer].hasElapsedOrRequestFlush(
              Pacing.computeProposalIntervalNanos(context, local.peers(), peer))) {
        sinceSend[peer].restart();
        outgoing[peer].sendTo(peer);
      }
    }
  }

  private void requeueProposals() {
    holder.resendIntents(incoming::addProposal);
    long changeCount = local.log().getGrants().getChangeCount();
    if (sinceRetry.restartIfElapsed(Timeouts.HEARTBEAT_INTERVAL)
        || changeCount != observedChangeCount) {
      observedChangeCount = changeCount;
      while (!deferred.isEmpty()) {
        incoming.addProposal(deferred.removeFirst());
      }
    }
  }

  private void appendOrRoute(Proposal proposal, Leadership leadership) {
    Grant grant = findGrant(proposal.command());
    IntentId intent = proposal.intent();
    if (grant == null) {
      leadership.appendCommand(proposal.command(), null);
    } else if (intent != null
        && isRegistered(intent)
        && intent.grant().equals(grant.getPosition())) {
      // The holder drops every intent up to the last one that it applies.
      if (intent.number() > grant.getLastIntentNumber()) {
        leadership.appendCommand(proposal.command(), intent);
      }
    } else if (!grant.isActive()) {
      // Its gateway sent it before hearing of the grant, and a detour would double its latency.
      leadership.appendCommand(proposal.command(), null);
    } else if (holder.isOwnGrant(grant)) {
      registerIntent(grant, proposal);
    } else if (leadership.getGrantor().isRevoking(grant) || !holder.canReachHolder(grant)) {
      deferred.addProposal(proposal);
    } else {
      sendToHolder(grant, proposal);
    }
  }

  private void forwardProposal(Proposal proposal) {
    IntentId intent = proposal.intent();
    if (intent != null && isRegistered(intent)) {
      sendToLeader(proposal.command(), intent, proposal.hopCount());
      return;
    }
    Grant grant = findGrant(proposal.command());
    if (intent != null
        && intent.grant().term() == local.terms().getTerm()
        && intent.grant().index() > local.log().getLastIndex()) {
      deferred.addProposal(proposal);
    } else if (grant != null && holder.isOwnGrant(grant)) {
      registerIntent(grant, proposal);
    } else if (grant != null && proposal.hopCount() == 0 && holder.canReachHolder(grant)) {
      sendToHolder(grant, proposal);
    } else {
      sendToLeader(proposal.command(), null, proposal.hopCount());
    }
  }

  private static boolean isRegistered(IntentId intent) {
    return intent.number() != IntentId.UNREGISTERED;
  }

  private @Nullable Grant findGrant(Payload.Command command) {
    GrantTable grants = local.log().getGrants();
    long term = local.terms().getTerm();
    return grants.getGrants(term).isEmpty()
        ? null
        : grants.findByScope(term, applier.getCommandScope(command.command()));
  }

  /** The intent joins the queue behind any earlier one, as the leader needs them in order. */
  private void registerIntent(Grant grant, Proposal proposal) {
    Proposal registered = holder.registerIntent(grant, proposal.command());
    if (registered != null) {
      incoming.addProposal(registered);
    }
  }

  private void sendToHolder(Grant grant, Proposal proposal) {
    IntentId request = new IntentId(grant.getPosition(), IntentId.UNREGISTERED);
    outgoing[grant.getHolder()].addProposal(
        new Proposal(proposal.command(), request, proposal.hopCount() + 1));
  }

  /** Drops {@code command} if no leader is known. */
  private void sendToLeader(Payload.Command command, @Nullable IntentId intent, int hopCount) {
    int leader = local.terms().getLeader();
    if (leader != Membership.NO_REPLICA) {
      outgoing[leader].addProposal(new Proposal(command, intent, hopCount + 1));
    }
  }
}
