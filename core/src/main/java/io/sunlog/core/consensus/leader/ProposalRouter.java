package io.sunlog.core.consensus.leader;

import static io.sunlog.core.model.support.Invariants.checkInvariant;

import io.sunlog.core.consensus.lease.LeaseHolder;
import io.sunlog.core.consensus.lease.RoutedProposals;
import io.sunlog.core.consensus.replication.Pacing;
import io.sunlog.core.execution.Applier;
import io.sunlog.core.model.log.CommandBatch;
import io.sunlog.core.model.log.Grant;
import io.sunlog.core.model.log.IntentId;
import io.sunlog.core.model.memory.LoadSizes;
import io.sunlog.core.model.message.Proposal;
import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.model.support.Timeouts;
import io.sunlog.core.state.LocalState;
import io.sunlog.core.state.context.ReplicaContext;
import io.sunlog.statemachine.StateMachine;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.LongFunction;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Moves each batch toward the log: through its scopes' lease holder, if there is one, and then to
 * the leader. Only the leader's view of the grants matters for safety. A batch whose scopes belong
 * to different grants is split.
 */
final class ProposalRouter {
  private static final long NO_GRANT = 0;
  private static final long ALL_GRANTS = -1;

  /** Each batch that is found to need loads takes several microseconds of the flush. */
  private static final int MAX_FLUSH_AWAITING_COUNT = 1024;

  private final ReplicaContext context;
  private final LocalState local;
  private final LeaseHolder holder;
  private final RoutedProposals routed;
  private final Function<byte[], long[]> splitScopeLister;
  private final LongFunction<@Nullable Grant> grantFinder = this::findGrant;
  private final ProposalQueue incoming;

  /** Batches that wait for a grant's entry or revocation, without delaying any other. */
  private final ProposalQueue deferred;

  /** For each size class, the batches of one scope that wait for the {@link LoadWindow}. */
  private final ProposalQueue[] awaitingLoads = new ProposalQueue[LoadSizes.CLASS_COUNT];

  private final ProposalQueue[] outgoing;
  private final ReplicaContext.Stopwatch[] sinceSend;
  private final ReplicaContext.Stopwatch sinceRetry;
  private final ReplicaContext.Stopwatch sinceForwardByLeader;
  private long observedChangeCount;

  /** The batches that the present flush has added to {@link #awaitingLoads}. */
  private int flushAwaitingCount;

  /** The queues of {@link #awaitingLoads}, and then {@link #incoming}, take turns to go first. */
  private int firstQueueNumber;

  ProposalRouter(ReplicaContext context, LocalState local, LeaseHolder holder, Applier applier) {
    splitScopeLister = applier::listSplitScopes;
    this.context = context;
    this.local = local;
    this.holder = holder;
    routed = new RoutedProposals(context, holder.getWitness());
    incoming = new ProposalQueue(context);
    deferred = new ProposalQueue(context);
    Arrays.setAll(awaitingLoads, _ -> new ProposalQueue(context));
    outgoing = new ProposalQueue[context.getReplicaCount()];
    Arrays.setAll(outgoing, _ -> new ProposalQueue(context));
    sinceSend = new ReplicaContext.Stopwatch[outgoing.length];
    Arrays.setAll(sinceSend, _ -> context.createStopwatch());
    sinceRetry = context.createStopwatch();
    sinceForwardByLeader = context.createStopwatch();
  }

  ProposalQueue getIncoming() {
    return incoming;
  }

  /** Passes {@code action} the scopes of the scheduled commands that wait for room in the log. */
  void forEachScheduledScope(LongConsumer action) {
    incoming.forEachScheduledScope(action);
    for (ProposalQueue queue : awaitingLoads) {
      queue.forEachScheduledScope(action);
    }
  }

  /**
   * Notes {@code proposal} from the leader. Unless it is for a holder, the leader has handed off to
   * this replica, and the proposal has overtaken a handoff entry that passes through a relay.
   */
  void recordProposalFromLeader(Proposal proposal) {
    IntentId intent = proposal.intent();
    if (intent == null || isRegistered(intent)) {
      sinceForwardByLeader.restart();
    }
  }

  /** Appends the queued batches, or routes them to their holders, while the log has room. */
  void appendProposals(Leadership leadership, AppendWindow window) {
    requeueProposals();
    IndexWindow indexWindow = leadership.getIndexWindow();
    long flushEndIndex = leadership.computeFlushEndIndex();
    flushAwaitingCount = 0;
    int queueCount = awaitingLoads.length + 1;
    for (int step = 0, first = firstQueueNumber; step < queueCount; step++) {
      int number = (first + step) % queueCount;
      long lastIndex = local.log().getLastIndex();
      appendQueued(
          number < awaitingLoads.length ? awaitingLoads[number] : incoming,
          leadership,
          flushEndIndex);
      if (local.log().getLastIndex() > lastIndex) {
        firstQueueNumber = (number + 1) % queueCount;
      }
    }
    long waitingCount = incoming.getCommandCount();
    for (ProposalQueue queue : awaitingLoads) {
      waitingCount += queue.getCommandCount();
    }
    indexWindow.resizeForDemand(waitingCount);
    if (isFlushFull(flushEndIndex)) {
      context.requestFlushBy(context.getNowNanos());
    } else if (waitingCount > 0) {
      incoming.reorderIfDelayed(window::estimateWork);
      for (ProposalQueue queue : awaitingLoads) {
        queue.reorderIfDelayed(window::estimateWork);
      }
      leadership.requestFlushAfterExecution();
    }
  }

  private void appendQueued(ProposalQueue queue, Leadership leadership, long flushEndIndex) {
    while (!queue.isEmpty()
        && !isFlushFull(flushEndIndex)
        && leadership.acceptsCommands()
        && leadership.getIndexWindow().admitsCommands(queue.getFirstCommandCount())) {
      Proposal proposal = queue.removeFirst();
      if (ProposalQueue.isExpired(proposal)) {
        continue;
      }
      if (!queue.equals(incoming) && mustAwaitLoads(leadership.measureLoads(proposal.batch()))) {
        queue.restoreFirst(proposal);
        return;
      }
      appendOrRoute(proposal, leadership, queue);
    }
  }

  private boolean isFlushFull(long flushEndIndex) {
    return local.log().getLastIndex() >= flushEndIndex
        || flushAwaitingCount >= MAX_FLUSH_AWAITING_COUNT;
  }

  private static boolean mustAwaitLoads(LoadWindow.@Nullable Demand loads) {
    return loads != null && loads.getAdmittedCount() == 0;
  }

  /** Routes the queued batches on a replica that does not lead. */
  void forwardProposals() {
    requeueProposals();
    for (ProposalQueue queue : awaitingLoads) {
      while (!queue.isEmpty()) {
        incoming.addProposal(queue.removeFirst());
      }
    }
    while (!incoming.isEmpty()
        && !local.terms().holdsProposals()
        && sinceForwardByLeader.hasElapsed(Timeouts.HEARTBEAT_INTERVAL_NANOS)) {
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
    routed.resendLostProposals(incoming::addProposal);
    long changeCount = local.log().getGrants().getChangeCount();
    if (sinceRetry.restartIfElapsed(Timeouts.HEARTBEAT_INTERVAL_NANOS)
        || changeCount != observedChangeCount) {
      observedChangeCount = changeCount;
      while (!deferred.isEmpty()) {
        incoming.addProposal(deferred.removeFirst());
      }
    }
  }

  /** {@code proposal} is the last one removed from {@code source}, or a part of that. */
  private void appendOrRoute(Proposal proposal, Leadership leadership, ProposalQueue source) {
    CommandBatch batch = proposal.batch();
    GlobalCommands globals = inspectBatch(batch);
    Grant grant = findRoutingGrant(batch.getScope(0), globals);
    IntentId intent = proposal.intent();
    if (grant != null
        && intent != null
        && isRegistered(intent)
        && intent.grant().equals(grant.getPosition())) {
      // The holder drops every intent up to the last one that it applies.
      if (intent.number() > grant.getLastIntentNumber()) {
        checkInvariant(
            !needsSplit(batch, globals),
            "intent %d has a scope outside grant %d",
            intent.number(),
            grant.getIndex());
        if (admitCommands(globals, grant, leadership)) {
          leadership.appendAdmittedCommands(proposal, intent, null, source);
        } else {
          // Later intents may be appended first, so the batch will need a new one.
          deferred.addProposal(
              new Proposal(batch, null, proposal.hopCount(), proposal.ageMillis()));
        }
      }
    } else if (!leadership.hasAppended(batch)) {
      appendOrRouteUnregistered(proposal, globals, grant, leadership, source);
    }
  }

  /** {@code grant} is that of the first scope of {@code proposal}. */
  private void appendOrRouteUnregistered(
      Proposal proposal,
      GlobalCommands globals,
      @Nullable Grant grant,
      Leadership leadership,
      ProposalQueue source) {
    if (needsSplit(proposal.batch(), globals)) {
      splitProposal(proposal, globals).forEach(part -> appendOrRoute(part, leadership, source));
    } else if (!admitCommands(globals, grant, leadership)) {
      deferred.addProposal(proposal);
    } else if (grant == null) {
      appendOrAwaitLoads(proposal, leadership, source);
    } else if (!grant.isActive() && !globals.hasActiveGrant()) {
      // Its gateway sent it before receiving the grant, and a detour would double its latency.
      appendOrAwaitLoads(proposal, leadership, source);
    } else if (holder.isOwnGrant(grant)) {
      registerIntent(grant, proposal);
    } else if (leadership.getGrantor().isRevoking(grant) || !holder.canReachHolder(grant)) {
      deferred.addProposal(proposal);
    } else {
      sendToHolder(grant, proposal);
    }
  }

  /** The scopes that need no load pass those that must wait. */
  private void appendOrAwaitLoads(Proposal proposal, Leadership leadership, ProposalQueue source) {
    LoadWindow.Demand loads = leadership.measureLoads(proposal.batch());
    if (loads != null && loads.isBlocked() && proposal.batch().getScopeCount() > 1) {
      splitProposal(proposal, loads::getScopeNumber)
          .forEach(part -> appendOrRoute(part, leadership, source));
    } else if (loads != null && mustAwaitLoads(loads)) {
      flushAwaitingCount++;
      awaitingLoads[loads.getBlockedClass()].addProposalEvictingOldest(proposal);
    } else {
      leadership.appendAdmittedCommands(proposal, null, loads, source);
    }
  }

  private void forwardProposal(Proposal proposal) {
    IntentId intent = proposal.intent();
    if (intent != null && isRegistered(intent)) {
      sendToLeader(proposal.createNextHop(intent));
      return;
    }
    GlobalCommands globals = inspectBatch(proposal.batch());
    Grant grant = findRoutingGrant(proposal.batch().getScope(0), globals);
    if (intent != null
        && intent.grant().term() == local.terms().getTerm()
        && intent.grant().index() > local.log().getLastIndex()) {
      deferred.addProposal(proposal);
    } else if (needsSplit(proposal.batch(), globals)) {
      splitProposal(proposal, globals).forEach(this::forwardProposal);
    } else if (grant != null && holder.isOwnGrant(grant)) {
      registerIntent(grant, proposal);
    } else if (grant != null && proposal.hopCount() == 0 && holder.canReachHolder(grant)) {
      sendToHolder(grant, proposal);
    } else {
      sendToLeader(proposal.createNextHop(null));
    }
  }

  private GlobalCommands inspectBatch(CommandBatch batch) {
    return GlobalCommands.inspectBatch(batch, splitScopeLister, grantFinder);
  }

  /** Returns whether {@code globals} need no intent but one under {@code grant}. */
  private static boolean admitCommands(
      GlobalCommands globals, @Nullable Grant grant, Leadership leadership) {
    if (globals.unbounded()) {
      return leadership.getGrantor().admitGlobalCommand();
    }
    return grant == null
        || globals.grantsByScope().isEmpty()
        || leadership.getGrantor().admitSplitCommands(grant, globals.grantsByScope());
  }

  private static boolean isRegistered(IntentId intent) {
    return intent.number() != IntentId.UNREGISTERED;
  }

  private @Nullable Grant findGrant(long scope) {
    return local.log().getGrants().findByScope(local.terms().getTerm(), scope);
  }

  private @Nullable Grant findRoutingGrant(long scope, GlobalCommands globals) {
    return scope == StateMachine.GLOBAL_SCOPE ? globals.findRoutingGrant() : findGrant(scope);
  }

  private long findGrantIndex(long scope, GlobalCommands globals) {
    if (scope == StateMachine.GLOBAL_SCOPE && globals.unbounded()) {
      return ALL_GRANTS;
    }
    Grant grant = findRoutingGrant(scope, globals);
    return grant == null ? NO_GRANT : grant.getIndex();
  }

  private boolean needsSplit(CommandBatch batch, GlobalCommands globals) {
    if (local.log().getGrants().getGrants(local.terms().getTerm()).isEmpty()) {
      return false;
    }
    long firstGrantIndex = findGrantIndex(batch.getScope(0), globals);
    for (int slot = 1; slot < batch.getScopeCount(); slot++) {
      if (findGrantIndex(batch.getScope(slot), globals) != firstGrantIndex) {
        return true;
      }
    }
    return false;
  }

  private List<Proposal> splitProposal(Proposal proposal, GlobalCommands globals) {
    return splitProposal(proposal, scope -> findGrantIndex(scope, globals));
  }

  /** An intent covers a whole batch, so the parts have none. */
  private static List<Proposal> splitProposal(Proposal proposal, LongUnaryOperator groupOfScope) {
    return proposal.batch().split(groupOfScope).stream()
        .map(part -> new Proposal(part, null, proposal.hopCount(), proposal.ageMillis()))
        .toList();
  }

  /** The intent joins the queue behind any earlier one, as the leader needs them in order. */
  private void registerIntent(Grant grant, Proposal proposal) {
    Proposal registered = holder.registerIntent(grant, proposal.batch());
    if (registered != null) {
      incoming.addProposal(registered);
    }
  }

  private void sendToHolder(Grant grant, Proposal proposal) {
    routed.addProposal(grant, proposal);
    IntentId request = new IntentId(grant.getPosition(), IntentId.UNREGISTERED);
    outgoing[grant.getHolder()].addProposal(proposal.createNextHop(request));
  }

  /** Drops {@code proposal} if no leader is known. */
  private void sendToLeader(Proposal proposal) {
    int leader = local.terms().getExpectedLeader();
    if (leader != Membership.NO_REPLICA) {
      outgoing[leader].addProposal(proposal);
    }
  }
}
