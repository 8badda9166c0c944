package io.sunlog.core.consensus.lease;

import io.sunlog.core.consensus.replication.Replicator;
import io.sunlog.core.execution.Applier;
import io.sunlog.core.model.clock.ReplicaTime;
import io.sunlog.core.model.log.Grant;
import io.sunlog.core.model.log.GrantTable;
import io.sunlog.core.model.log.LogPosition;
import io.sunlog.core.model.log.Payload;
import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.support.ReplicaSets;
import io.sunlog.core.model.support.Timeouts;
import io.sunlog.core.state.LocalState;
import io.sunlog.core.state.context.ProtocolEvent;
import io.sunlog.core.state.context.ReplicaContext;
import io.sunlog.core.state.peer.PeerView;
import io.sunlog.core.tuning.GrantRequest;
import io.sunlog.core.tuning.Observation;
import io.sunlog.core.tuning.OpenGrant;
import io.sunlog.core.tuning.Plan;
import io.sunlog.core.tuning.ReadStrategy;
import io.sunlog.statemachine.StateMachine;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/** Appends, renews and revokes grants for one leadership. */
public final class Grantor {
  /** How long a connected holder may lag before its grants are revoked. */
  private static final long HOLDER_LAG_TIMEOUT_NANOS = 1000 * Timeouts.MILLISECOND;

  /** Beyond the holder's round trip, the time for which the grant and a proposal may be paced. */
  private static final long ACTIVATION_SLACK_NANOS = 20 * Timeouts.MILLISECOND;

  /**
   * A scope is not granted for this long after a global command has revoked it, as the next would
   * too.
   */
  private static final long GLOBAL_COMMAND_BACKOFF_NANOS = 10_000 * Timeouts.MILLISECOND;

  private static final int MAX_CONTESTED_SCOPE_COUNT = 65_536;

  private static final class Revocation {
    final ReplicaContext.MinimumWait releaseWait;
    final ReplicaContext.MinimumWait leaseWait;

    /** The set of witnesses that have released the grant. */
    int releasers = ReplicaSets.EMPTY;

    Revocation(ReplicaContext.MinimumWait releaseWait, ReplicaContext.MinimumWait leaseWait) {
      this.releaseWait = releaseWait;
      this.leaseWait = leaseWait;
    }
  }

  private final ReplicaContext context;
  private final LocalState local;
  private final Applier applier;
  private final Replicator replicator;
  private final GrantWitness ownWitness;
  private final ReplicaContext.Stopwatch sinceScan;
  private final ReplicaContext.Stopwatch sinceGlobalCommand;
  private final ReplicaContext.Stopwatch[] sinceInSync;
  private final ReplicaContext.Stopwatch[] sinceUnrequestedRelease;

  /**
   * The grants that are being revoked, by index. A predecessor may have renewed any leased grant
   * until its handoff, so its revocations start again.
   */
  private final Map<Long, Revocation> revocations = new HashMap<>();

  /** Lasts until all renewals so far have expired. A predecessor's may have any duration. */
  private final ReplicaContext.MinimumWait renewalWait;

  /** The inactive grants, by index, with the time since this leader first saw them. */
  private final Map<Long, ReplicaContext.Stopwatch> inactiveGrants = new HashMap<>();

  /** The scopes whose grants a split command has revoked, oldest first, with the time since. */
  private final SequencedMap<Long, ReplicaContext.Stopwatch> contestedScopes =
      new LinkedHashMap<>();

  /** The set of replicas that have been in sync at any time during this leadership. */
  private int replicasSeenInSync = ReplicaSets.EMPTY;

  public Grantor(
      ReplicaContext context,
      LocalState local,
      Applier applier,
      Replicator replicator,
      GrantWitness ownWitness) {
    this.context = context;
    this.local = local;
    this.applier = applier;
    this.replicator = replicator;
    this.ownWitness = ownWitness;
    sinceScan = context.createStopwatch();
    sinceGlobalCommand = context.createStopwatch();
    renewalWait = context.startMinimumWait(Timeouts.MAX_LEASE_NANOS);
    sinceInSync = new ReplicaContext.Stopwatch[context.getReplicaCount()];
    Arrays.setAll(sinceInSync, _ -> context.startStopwatch());
    sinceUnrequestedRelease = new ReplicaContext.Stopwatch[context.getReplicaCount()];
    Arrays.setAll(sinceUnrequestedRelease, _ -> context.createStopwatch());
  }

  /** Renews the leased grants for the present duration, and returns their ascending indexes. */
  public long[] renewGrants() {
    renewalWait.extendTo(local.terms().getLeaseNanos());
    return getGrants().stream()
        .filter(grant -> grant.isLeased() && !isRevoking(grant))
        .mapToLong(Grant::getIndex)
        .toArray();
  }

  public List<OpenGrant> describeGrants() {
    return getGrants().stream()
        .map(
            grant ->
                new OpenGrant(
                    grant.getIndex(),
                    grant.getHolder(),
                    grant.getWitnesses(),
                    grant.getScopes(),
                    isRevoking(grant)))
        .toList();
  }

  public boolean isRevoking(Grant grant) {
    return revocations.containsKey(grant.getIndex());
  }

  /** Returns whether no witness of a grant has released it, long after the first request. */
  public boolean isRevocationBlocked() {
    return revocations.values().stream()
        .anyMatch(
            revocation ->
                revocation.releasers == ReplicaSets.EMPTY && revocation.releaseWait.hasEnded());
  }

  /**
   * Returns whether a planned handoff should wait, for at most about 2 s, because a holder may have
   * failed. A successor would start the revocation again, and writes to the holder's scopes wait
   * for its end.
   */
  public boolean delaysHandoff() {
    return getGrants().stream()
        .anyMatch(
            grant ->
                !canReachHolder(grant)
                    || !ReplicaSets.contains(replicasSeenInSync, grant.getHolder()));
  }

  /** Starts the revocations, and appends the grants, of {@code plan} that are possible. */
  public void followPlan(Plan plan) {
    for (long index : plan.revokedGrants()) {
      Grant grant = findGrant(replicator.getTerm(), index);
      if (grant != null) {
        advanceRevocation(grant, ReplicaSets.EMPTY);
      }
    }
    plan.newGrants().forEach(this::appendGrant);
    if (!plan.revokedGrants().isEmpty()) {
      requestReleases();
    }
  }

  /**
   * Returns whether a command that can affect every scope may be appended, which needs all grants
   * to have ended. It starts their revocations.
   */
  public boolean admitGlobalCommand() {
    sinceGlobalCommand.restart();
    if (!getGrants().stream().allMatch(this::isRevoking)) {
      List.copyOf(getGrants()).forEach(grant -> advanceRevocation(grant, ReplicaSets.EMPTY));
      requestReleases();
    }
    return getGrants().isEmpty();
  }

  /**
   * Returns whether an intent under {@code kept} is enough for commands that touch the scopes of
   * {@code grantsByScope}. It starts to revoke the active grants of other holders among those.
   */
  public boolean admitSplitCommands(Grant kept, Map<Long, Grant> grantsByScope) {
    boolean admitted = true;
    boolean revocationStarted = false;
    for (Map.Entry<Long, Grant> touched : grantsByScope.entrySet()) {
      Grant grant = touched.getValue();
      if (grant.isActive() && !grant.sharesIntentsWith(kept)) {
        contestedScopes.putLast(touched.getKey(), context.startStopwatch());
        if (contestedScopes.size() > MAX_CONTESTED_SCOPE_COUNT) {
          contestedScopes.pollFirstEntry();
        }
        if (isOpen(grant) && !isRevoking(grant)) {
          revocationStarted = true;
          advanceRevocation(grant, ReplicaSets.EMPTY);
        }
        admitted &= !isOpen(grant);
      }
    }
    if (revocationStarted) {
      requestReleases();
    }
    return admitted;
  }

  private boolean isOpen(Grant grant) {
    return findGrant(replicator.getTerm(), grant.getIndex()) != null;
  }

  /**
   * Returns whether an open grant names another start of {@code replica}, which must then not
   * rejoin. As a voter it could release that grant, or end its term, while that start confirms it.
   */
  public boolean blocksRejoin(int replica) {
    return getGrants().stream()
        .anyMatch(
            grant ->
                ReplicaSets.contains(grant.getWitnesses(), replica)
                    && grant.getBootId(replica) != local.peers().getBootId(replica));
  }

  /** A later start of a witness releases a grant only if the one that it names has ended. */
  public void handleRelease(int sender, Message.Release release) {
    for (long index : release.grants()) {
      Grant grant = findGrant(release.term(), index);
      if (grant != null
          && ReplicaSets.contains(grant.getWitnesses(), sender)
          && (grant.getBootId(sender) == local.peers().getBootId(sender)
              || hasKeptDirectory(sender))) {
        if (!isRevoking(grant)) {
          sinceUnrequestedRelease[sender].restart();
        }
        advanceRevocation(grant, ReplicaSets.of(sender));
      }
    }
  }

  /**
   * Returns whether the present start of {@code peer} has the data directory of its earlier ones,
   * whose lock shows that they have ended. A new, old or copied one may be on another machine.
   */
  private boolean hasKeptDirectory(int peer) {
    PeerView peers = local.peers();
    return peers.isConnectedVoter(peer)
        || (peers.hasConfirmedStart(peer, peers.getBootId(peer))
            && peers.hasReliableDisk(peer)
            && peers.isConnected(
                peer,
                heartbeat -> !local.metadata().getPeerWatermark(peer).isAfter(heartbeat.mark())));
  }

  /** Activates grants, revokes those of failed holders, and repeats the requests for releases. */
  public void advanceTime() {
    if (!sinceScan.restartIfElapsed(Timeouts.HEARTBEAT_INTERVAL_NANOS / 2)) {
      return;
    }
    for (int replica = 0; replica < sinceInSync.length; replica++) {
      if (isInSync(replica)) {
        sinceInSync[replica].restart();
        replicasSeenInSync |= ReplicaSets.of(replica);
      }
    }
    for (Grant grant : List.copyOf(getGrants())) {
      if (isRevoking(grant) || isUnusable(grant)) {
        advanceRevocation(grant, ReplicaSets.EMPTY);
      } else {
        activateIfDue(grant);
      }
    }
    requestReleases();
  }

  private boolean isUnusable(Grant grant) {
    return !isAllowed()
        || grant.isLeased() != applier.getPolicy().leasesEnabled()
        || ownWitness.hasReleased(grant)
        || !canReachHolder(grant)
        || sinceInSync[grant.getHolder()].hasElapsed(HOLDER_LAG_TIMEOUT_NANOS);
  }

  private boolean canReachHolder(Grant grant) {
    return ownWitness.canReachWitness(grant, grant.getHolder());
  }

  private Collection<Grant> getGrants() {
    return local.log().getGrants().getGrants(replicator.getTerm());
  }

  private @Nullable Grant findGrant(long term, long index) {
    return term == replicator.getTerm()
        ? local.log().getGrants().findByPosition(new LogPosition(term, index))
        : null;
  }

  private boolean isAllowed() {
    return applier.getPolicy().allowsStrategy(ReadStrategy.REGIONAL);
  }

  /** Acknowledgements share a connection with intents, so they show that those can arrive too. */
  private boolean isInSync(int replica) {
    return replica == context.getSelf()
        ? !local.drain().isStarted()
        : local.peers().isConnected(replica, Message.Heartbeat::serving)
            && replicator.isCaughtUp(replica)
            && !local.slowReplicas().isSlow(replica);
  }

  private void appendGrant(GrantRequest request) {
    int holder = request.holder();
    if (!isAllowed()
        || !sinceGlobalCommand.hasElapsed(GLOBAL_COMMAND_BACKOFF_NANOS)
        || !hasUsableWitnesses(request)
        || getGrants().size() >= Grant.MAX_OPEN_COUNT) {
      return;
    }
    while (!contestedScopes.isEmpty()
        && contestedScopes.firstEntry().getValue().hasElapsed(GLOBAL_COMMAND_BACKOFF_NANOS)) {
      contestedScopes.pollFirstEntry();
    }
    GrantTable grants = local.log().getGrants();
    long[] scopes =
        Arrays.stream(request.scopes())
            .distinct()
            .filter(
                scope ->
                    scope != StateMachine.GLOBAL_SCOPE
                        && !contestedScopes.containsKey(scope)
                        && grants.findByScope(replicator.getTerm(), scope) == null)
            .limit(Grant.MAX_SCOPE_COUNT)
            .toArray();
    if (scopes.length > 0) {
      long index = replicator.appendEntry(createEntry(request, scopes));
      context.reportEvent(
          ProtocolEvent.GRANT_APPENDED,
          scopes.length + " scopes to " + context.getReplicaId(holder) + " at index " + index);
    }
  }

  /** Every election quorum must include a witness. */
  private boolean hasUsableWitnesses(GrantRequest request) {
    int holder = request.holder();
    int witnesses = request.witnesses();
    if (holder < 0
        || holder >= context.getReplicaCount()
        || !ReplicaSets.contains(witnesses, holder)
        || (witnesses & ~ReplicaSets.ofAll(context.getReplicaCount())) != 0
        || ReplicaSets.countMembers(witnesses)
            != context.getMembership().getTermConfirmationQuorum()) {
      return false;
    }
    return witnesses
        == ReplicaSets.filterMembers(
            witnesses,
            witness ->
                isInSync(witness)
                    // One that released unasked may be draining, which its next heartbeat shows.
                    && sinceUnrequestedRelease[witness].hasElapsed(
                        Timeouts.MAX_HEARTBEAT_INTERVAL_NANOS)
                    && (holder == context.getSelf()
                        || local
                            .peers()
                            .isConnected(
                                holder,
                                heartbeat ->
                                    heartbeat.roundTripMicros()[witness]
                                        != Observation.UNREACHABLE)));
  }

  private Payload.GrantScopes createEntry(GrantRequest request, long[] scopes) {
    List<Payload.GrantScopes.Witness> starts = new ArrayList<>();
    for (int replica = 0; replica < context.getReplicaCount(); replica++) {
      if (ReplicaSets.contains(request.witnesses(), replica)) {
        long bootId =
            replica == context.getSelf() ? context.getBootId() : local.peers().getBootId(replica);
        starts.add(
            replica == request.holder() ? 0 : starts.size(),
            new Payload.GrantScopes.Witness(replica, bootId));
      }
    }
    long streamsId =
        request.holder() == context.getSelf()
            ? local.peers().getStreamsId()
            : Objects.requireNonNull(local.peers().getLastHeartbeat(request.holder())).streamsId();
    return new Payload.GrantScopes(starts, streamsId, applier.getPolicy().leasesEnabled(), scopes);
  }

  /** Waits for the commands that the holder's region sent before it received {@code grant}. */
  private void activateIfDue(Grant grant) {
    if (grant.isActive()) {
      inactiveGrants.remove(grant.getIndex());
      return;
    }
    long roundTripNanos = local.peers().getLongestRoundTripNanos(ReplicaSets.of(grant.getHolder()));
    if (inactiveGrants
        .computeIfAbsent(grant.getIndex(), _ -> context.startStopwatch())
        .hasElapsed(roundTripNanos + ACTIVATION_SLACK_NANOS)) {
      replicator.appendEntry(new Payload.ActivateGrant(grant.getIndex()));
    }
  }

  private Revocation startRevocation(Grant grant) {
    // An expiry rests on one clock, so it also allows for a step that the capped clock counts.
    long waitNanos = renewalWait.getRemainingNanos() + ReplicaTime.MAX_STEP_NANOS;
    Revocation revocation =
        new Revocation(
            context.startMinimumWait(Timeouts.FAILURE_TIMEOUT_NANOS),
            context.startMinimumWait(waitNanos));
    if (ReplicaSets.contains(grant.getWitnesses(), context.getSelf())
        && ownWitness.releaseGrant(grant.getPosition())) {
      revocation.releasers = ReplicaSets.of(context.getSelf());
    }
    return revocation;
  }

  /**
   * Starts or continues the revocation of {@code grant}, which the set {@code releasers} has just
   * released. Any release ends the witnessed reads, but only the holder's or the expiry ends the
   * leased ones.
   */
  private void advanceRevocation(Grant grant, int releasers) {
    Revocation revocation =
        revocations.computeIfAbsent(grant.getIndex(), _ -> startRevocation(grant));
    revocation.releasers |= releasers;
    if (revocation.releasers == ReplicaSets.EMPTY) {
      return;
    }
    if (!grant.isLeased() || ReplicaSets.contains(revocation.releasers, grant.getHolder())) {
      appendRevocation(grant, ProtocolEvent.GRANT_RELEASED);
    } else if (revocation.leaseWait.hasEnded()) {
      appendRevocation(grant, ProtocolEvent.GRANT_EXPIRED);
    }
  }

  private void requestReleases() {
    for (int peer = 0; peer < context.getReplicaCount() && !revocations.isEmpty(); peer++) {
      int witness = peer;
      long[] indexes =
          getGrants().stream()
              .filter(
                  grant -> ReplicaSets.contains(grant.getWitnesses(), witness) && isRevoking(grant))
              .mapToLong(Grant::getIndex)
              .toArray();
      if (indexes.length > 0 && witness != context.getSelf()) {
        context.sendMessage(witness, new Message.ReleaseRequest(replicator.getTerm(), indexes));
      }
    }
  }

  private void appendRevocation(Grant grant, ProtocolEvent event) {
    revocations.remove(grant.getIndex());
    inactiveGrants.remove(grant.getIndex());
    replicator.appendEntry(new Payload.RevokeGrant(grant.getIndex()));
    context.reportEvent(
        event, "of " + context.getReplicaId(grant.getHolder()) + " from index " + grant.getIndex());
  }
}
