package io.sunlog.core.gateway;

import io.sunlog.core.consensus.leader.LeaderRole;
import io.sunlog.core.execution.Applier;
import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.model.request.Outcome;
import io.sunlog.core.model.support.ReplicaSets;
import io.sunlog.core.model.support.Timeouts;
import io.sunlog.core.recovery.Recovery;
import io.sunlog.core.state.LocalState;
import io.sunlog.core.state.context.ProtocolEvent;
import io.sunlog.core.state.context.ReplicaContext;
import io.sunlog.core.tuning.Observation;
import io.sunlog.statemachine.Pager;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Decides whether a gateway executes requests itself, or proxies them to a peer that can. */
public final class Router {
  /**
   * Where requests go.
   *
   * @param executor this replica, a proxy, or {@link Membership#NO_REPLICA} for a lone learner
   * @param leaderReachable whether a proposal from this replica may reach the leader of {@code
   *     term}
   */
  record Route(int executor, long term, boolean leaderReachable) {}

  /**
   * How far execution alone may be behind. After a burst every replica has the same entries to
   * apply, so a proxy would add work where there is none to spare. See journal/surge.md.
   */
  private static final long MAX_EXECUTION_LAG_NANOS = 4 * Timeouts.CONTACT_TIMEOUT_NANOS;

  private static final long REFUSAL_TIMEOUT_NANOS = Timeouts.REQUEST_TIMEOUT_NANOS / 2;

  private final ReplicaContext context;
  private final LocalState local;
  private final Recovery recovery;
  private final Applier applier;
  private final LeaderRole leaderRole;
  private final ProposalLossDetector lossDetector;
  private final ProxyOffers offers;

  // The replica is in sync if it commits each sampled commit index within the contact timeout,
  // and applies it within MAX_EXECUTION_LAG_NANOS.
  private final ReplicaContext.Stopwatch sinceSample;
  private long sampledCommitIndex;
  private boolean lagging = true;

  /**
   * Whether the last tick had no contact with a leader, so that no sample shows what was missed.
   */
  private boolean contactLost;

  private final ReplicaContext.Stopwatch sinceProxyChange;
  private int proxy = Membership.NO_REPLICA;

  /** The set of proxies that have failed, while this replica still needs one. */
  private int failedProxies = ReplicaSets.EMPTY;

  /** Whether the proxy has refused a batch since the last answer. */
  private boolean proxyRefusing;

  /** Whether one of those batches had writes, so that only the answer to a write ends that. */
  private boolean proxyRefusingWrites;

  private final ReplicaContext.Stopwatch sinceFirstRefusal;

  public Router(
      ReplicaContext context,
      LocalState local,
      Recovery recovery,
      Applier applier,
      LeaderRole leaderRole) {
    this.leaderRole = leaderRole;
    this.context = context;
    this.local = local;
    this.recovery = recovery;
    this.applier = applier;
    lossDetector = new ProposalLossDetector(context, local);
    offers = new ProxyOffers(context, local.peers());
    sinceSample = context.createStopwatch();
    sinceProxyChange = context.createStopwatch();
    sinceFirstRefusal = context.createStopwatch();
  }

  /** Returns whether this replica is a voter that is in contact, and in sync, with a leader. */
  public boolean isServing() {
    int leader = local.terms().getLeader();
    return recovery.isVoter()
        && !lagging
        && !hasMissedCommits()
        && !local.slowReplicas().hasSlowLinkTo(leader)
        && hasLeaderContact();
  }

  /** Returns whether writes have recently not reached the leader, although heartbeats do. */
  public boolean isLeaderLinkLossy() {
    return lossDetector.isLinkLossy();
  }

  /** Returns whether this replica has a proxy because of {@link #isLeaderLinkLossy}. */
  public boolean avoidsLeaderLink() {
    return proxy != Membership.NO_REPLICA && isLeaderLinkLossy();
  }

  /** Takes the age of a batch of writes that this replica is about to propose again. */
  void recordUnansweredProposal(long ageNanos) {
    lossDetector.recordUnansweredProposal(ageNanos, applier.getAppliedIndex());
  }

  void recordOffer(int sender, Message.ProxyOffer offer) {
    offers.recordOffer(sender, offer);
  }

  /** Returns the replica that executes the requests which {@code sender} has proxied here. */
  int findExecutorFor(int sender) {
    return proxy != Membership.NO_REPLICA && offers.needsPath(sender, proxy)
        ? proxy
        : context.getSelf();
  }

  /** Returns whether {@code peer} reaches a serving follower other than this replica. */
  boolean reachesOtherProxy(int peer) {
    int proxies =
        local.peers().findPeers(other -> other != local.terms().getLeader() && canProxy(other));
    return local.peers().isConnected(peer, heartbeat -> ProxyOffers.reachesAny(heartbeat, proxies));
  }

  /** Returns the pager of this replica's state, or null if that is not paged. */
  @Nullable Pager getLocalPager() {
    return applier.getLoads().getPager();
  }

  /** Returns whether this replica acts for peers, which may have chosen it as a last resort. */
  boolean canActAsProxy() {
    return isServing()
        || (recovery.isVoter()
            && hasLeaderContact()
            && local.terms().getHighestKnownCommitIndex() > 0
            && applier.getState().getTerm() == local.terms().getTerm());
  }

  private boolean hasLeaderContact() {
    int leader = local.terms().getLeader();
    return local.terms().hasRecentLeaderMessage()
        && (leader == context.getSelf() || local.peers().isConnected(leader));
  }

  private boolean hasMissedCommits() {
    return contactLost && local.log().getCommitIndex() < findClusterCommitIndex();
  }

  /**
   * Heartbeats overtake the leader's appends, which may be in a long queue. The leader's own report
   * alone does not start a lag, as no proxy helps against a queue that all followers have.
   */
  private long findClusterCommitIndex() {
    long reportedIndex = local.terms().getHighestKnownCommitIndex();
    if (reportedIndex == 0) {
      // A client id needs a commit index that a leader has announced.
      return 0;
    }
    for (int peer = 0; peer < context.getReplicaCount(); peer++) {
      Message.Heartbeat heartbeat = local.peers().getLastHeartbeat(peer);
      if (heartbeat != null
          && heartbeat.serving()
          && heartbeat.term() == local.terms().getTerm()
          && local.peers().isConnected(peer)
          && (peer != local.terms().getLeader() || lagging || contactLost)) {
        reportedIndex = Math.max(reportedIndex, heartbeat.commitIndex());
      }
    }
    return reportedIndex;
  }

  /** Returns the peer that executes this replica's requests, or {@link Membership#NO_REPLICA}. */
  public int getProxy() {
    return proxy;
  }

  Route getRoute() {
    int executor = proxy == Membership.NO_REPLICA && recovery.isVoter() ? context.getSelf() : proxy;
    int leader = local.terms().getExpectedLeader();
    boolean leaderReachable =
        leader != Membership.NO_REPLICA
            && (leader == context.getSelf()
                || local.terms().hasRecentLeaderMessage()
                || local.peers().isConnected(leader));
    return new Route(executor, local.terms().getTerm(), leaderReachable);
  }

  /** Returns whether this replica reaches a leader, directly or through its proxy. */
  boolean isLeaderReachable() {
    return local.terms().hasRecentLeaderMessage() || proxy != Membership.NO_REPLICA;
  }

  /**
   * Avoids a proxy that has failed a request, as its heartbeats do not show a queue on its links.
   * The first proxy also gets requests that have already waited. Later ones are kept for a whole
   * timeout, as each change makes duplicate entries during an overload.
   */
  void recordTimeout(int executor) {
    long minProxyDurationNanos =
        failedProxies == ReplicaSets.EMPTY
            ? Timeouts.REQUEST_TIMEOUT_NANOS / 2
            : Timeouts.REQUEST_TIMEOUT_NANOS;
    if (proxy != Membership.NO_REPLICA
        && executor == proxy
        && sinceProxyChange.hasElapsed(minProxyDurationNanos)) {
      failedProxies |= ReplicaSets.of(executor);
      int nextProxy = chooseProxy();
      if (nextProxy != Membership.NO_REPLICA && isFailedProxy(nextProxy)) {
        // No untried peer is better, and those that failed earlier may have recovered.
        failedProxies = ReplicaSets.of(executor);
      }
    }
  }

  /**
   * Treats {@link #REFUSAL_TIMEOUT_NANOS} of refusals without an answer as a timeout. No request
   * times out at a proxy whose own clients hold all its credits.
   */
  void recordRefusal(int executor, boolean writes) {
    if (executor != proxy) {
      return;
    }
    proxyRefusingWrites = writes || (proxyRefusing && proxyRefusingWrites);
    if (!proxyRefusing) {
      proxyRefusing = true;
      sinceFirstRefusal.restart();
    } else if (sinceFirstRefusal.hasElapsed(REFUSAL_TIMEOUT_NANOS)) {
      recordTimeout(executor);
    }
  }

  /** Records an answer to a request of this replica's own clients. */
  void recordAnswer(boolean writes) {
    proxyRefusing &= proxyRefusingWrites && !writes;
  }

  private boolean isFailedProxy(int peer) {
    return ReplicaSets.contains(failedProxies, peer);
  }

  Outcome createTimeoutOutcome() {
    return new Outcome.Unknown(
        isLeaderReachable() ? Outcome.Reason.TIMEOUT : Outcome.Reason.NO_LEADER);
  }

  /** Returns whether {@code executor} is connected to the leader, and this replica to it. */
  boolean isPathToLeaderIntact(int executor) {
    int leader = local.terms().getLeader();
    if (executor == context.getSelf()) {
      return leader == executor
          || (leader != Membership.NO_REPLICA
              && local.peers().isConnected(leader)
              && !avoidsLeaderLink());
    }
    return canProxy(executor)
        || offers.hasOffer(executor)
        || (leader != Membership.NO_REPLICA
            && local
                .peers()
                .isConnected(
                    executor,
                    heartbeat -> heartbeat.roundTripMicros()[leader] != Observation.UNREACHABLE));
  }

  void advanceTime() {
    updateLag();
    int earlierProxy = proxy;
    if (isServing() && isLeaderLinkLossy()) {
      // The direct link still carries reads and small writes, so it beats any other proxy.
      if (proxy == Membership.NO_REPLICA || !isPreferredProxy(proxy)) {
        proxy = local.peers().findNearestPeer(this::isPreferredProxy);
      }
    } else if (isServing() || local.terms().getLeader() == context.getSelf()) {
      proxy = Membership.NO_REPLICA;
      failedProxies = ReplicaSets.EMPTY;
    } else if (proxy == Membership.NO_REPLICA
        ? !isAwaitingHandoff() && !isAwaitingElection()
        : !isPreferredProxy(proxy)) {
      proxy = chooseProxy();
    }
    lossDetector.advanceTime(proxy == Membership.NO_REPLICA && isServing());
    offers.sendOffers(proxy);
    if (proxy != earlierProxy) {
      sinceProxyChange.restart();
      proxyRefusing = false;
      context.reportEvent(
          ProtocolEvent.ROUTE_CHANGED,
          proxy == Membership.NO_REPLICA
              ? "stopped proxying"
              : "proxying to " + context.getReplicaId(proxy));
    }
  }

  /**
   * Every replica waits for a handoff's target, so a proxy would only receive a copy of the queue.
   */
  private boolean isAwaitingHandoff() {
    return recovery.isVoter() && leaderRole.isHandoffInProgress();
  }

  /** A fast election ends before the peers' heartbeats have stopped offering service. */
  private boolean isAwaitingElection() {
    return recovery.isVoter() && local.terms().isElectionInProgress();
  }

  /**
   * A peer in contact with the leader prevents an election, so each of them is a possible proxy.
   */
  private int chooseProxy() {
    List<IntPredicate> conditions =
        List.of(
            this::isPreferredProxy,
            this::isRecoveredFollower,
            this::canProxy,
            this::offersService,
            peer -> !isFailedProxy(peer) && isLastResortProxy(peer),
            this::isLastResortProxy);
    for (IntPredicate condition : conditions) {
      int peer =
          local.peers().findNearestPeer(condition.and(other -> !hasStaleLeaderContact(other)));
      if (peer != Membership.NO_REPLICA) {
        return peer;
      }
    }
    return Membership.NO_REPLICA;
  }

  /**
   * A distant peer's heartbeats say that it serves for some time after the leader has failed. Each
   * such peer would get a copy of the queue, and propose it to the next leader.
   */
  private boolean hasStaleLeaderContact(int peer) {
    long silenceNanos = local.terms().getLeaderSilenceNanos();
    return silenceNanos >= Timeouts.CONTACT_TIMEOUT_NANOS / 2
        && local.peers().getLeaderSilenceNanos(peer)
            >= silenceNanos - Timeouts.HEARTBEAT_INTERVAL_NANOS;
  }

  /** The leader's replies would queue behind the entries with which this replica catches up. */
  private boolean isPreferredProxy(int peer) {
    return peer != local.terms().getLeader() && !isFailedProxy(peer) && canProxy(peer);
  }

  /** A replica counts as slow for up to minutes after its last late response. */
  private boolean isRecoveredFollower(int peer) {
    return peer != local.terms().getLeader()
        && !isFailedProxy(peer)
        && offersService(peer)
        && !local.slowReplicas().hasLateResponses(peer);
  }

  private boolean canProxy(int peer) {
    return offersService(peer) && !local.slowReplicas().isSlow(peer);
  }

  private boolean offersService(int peer) {
    return local.peers().isConnected(peer, Message.Heartbeat::serving);
  }

  /**
   * A voter that prefers a proxy itself still executes what it is sent. A draining one is not
   * electable.
   */
  private boolean isLastResortProxy(int peer) {
    return !(recovery.isVoter() && hasLeaderContact())
        && (offers.hasOffer(peer)
            || local
                .peers()
                .isConnected(
                    peer,
                    heartbeat -> {
                      int leader = heartbeat.leader();
                      return heartbeat.electable()
                          && leader != Membership.NO_REPLICA
                          && heartbeat.roundTripMicros()[leader] != Observation.UNREACHABLE;
                    }));
  }

  /**
   * A snapshot brings no results, so reaching a sample by one does not show that this replica can
   * answer its clients. The next sample must be reached by entries.
   */
  void recordSnapshotInstall() {
    lagging = true;
    sampledCommitIndex = Math.max(findClusterCommitIndex(), applier.getAppliedIndex() + 1);
    sinceSample.restart();
  }

  private void updateLag() {
    long clusterCommitIndex = findClusterCommitIndex();
    if (hasLeaderContact() && hasMissedCommits()) {
      lagging = true;
      sampledCommitIndex = clusterCommitIndex;
      sinceSample.restart();
    }
    contactLost = !hasLeaderContact();
    boolean late = sinceSample.hasElapsed(Timeouts.CONTACT_TIMEOUT_NANOS);
    // The highest known commit index falls when a recovery has lost entries.
    if (applier.getAppliedIndex() >= Math.min(sampledCommitIndex, clusterCommitIndex)) {
      lagging = sampledCommitIndex == 0 || (lagging && late);
      sampledCommitIndex = clusterCommitIndex;
      sinceSample.restart();
    } else {
      lagging |=
          local.log().getCommitIndex() < sampledCommitIndex
              ? late
              : sinceSample.hasElapsed(MAX_EXECUTION_LAG_NANOS);
    }
  }
}
