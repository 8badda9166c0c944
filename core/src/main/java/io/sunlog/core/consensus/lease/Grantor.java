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
import io.sunlog.core.tuning.GrantRequest;
import io.sunlog.core.tuning.OpenGrant;
import io.sunlog.core.tuning.Plan;
import io.sunlog.core.tuning.ReadStrategy;
import io.sunlog.statemachine.StateMachine;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Grants, renews and revokes regional leases for one leadership. */
public final class Grantor {
  /** How long a connected holder may lag before its grants are revoked. */
  private static final long HOLDER_LAG_TIMEOUT_NANOS = 1000 * Timeouts.MILLISECOND;

  /** Beyond the holder's round trip, the time for which the grant and a proposal may be paced. */
  private static final long ACTIVATION_SLACK_NANOS = 20 * Timeouts.MILLISECOND;

  /** No scope is granted for this long after a global command, as the next would revoke it. */
  private static final long GLOBAL_COMMAND_BACKOFF_NANOS = 10_000 * Timeouts.MILLISECOND;

  /** A holder that releases a grant unasked may be draining, which its next heartbeat shows. */
  private static final long RELEASE_BACKOFF_NANOS = 2 * Timeouts.HEARTBEAT_INTERVAL_NANOS;

  private final ReplicaContext context;
  private final LocalState local;
  private final Applier applier;
  private final Replicator replicator;
  private final LeaseHolder ownHolder;
  private final ReplicaContext.Stopwatch sinceScan;
  private final ReplicaContext.Stopwatch sinceGlobalCommand;
  private final ReplicaContext.Stopwatch[] sinceInSync;
  private final ReplicaContext.Stopwatch[] sinceUnrequestedRelease;

  /**
   * The grants that are no longer renewed, by index, with the wait for their expiry. A predecessor
   * may have renewed any grant until its handoff, so its revocations start again.
   */
  private final Map<Long, ReplicaContext.MinimumWait> revocations = new HashMap<>();

  /** Lasts until all renewals so far have expired. A predecessor's may have any duration. */
  private final ReplicaContext.MinimumWait renewalWait;

  /** The inactive grants, by index, with the time since this leader first saw them. */
  private final Map<Long, ReplicaContext.Stopwatch> inactiveGrants = new HashMap<>();

  /** The set of replicas that have been in sync at any time during this leadership. */
  private int replicasSeenInSync = ReplicaSets.EMPTY;

  public Grantor(
      ReplicaContext context,
      LocalState local,
      Applier applier,
      Replicator replicator,
      LeaseHolder ownHolder) {
    this.context = context;
    this.local = local;
    this.applier = applier;
    this.replicator = replicator;
    this.ownHolder = ownHolder;
    sinceScan = context.createStopwatch();
    sinceGlobalCommand = context.createStopwatch();
    renewalWait = context.startMinimumWait(Timeouts.MAX_LEASE_NANOS);
    sinceInSync = new ReplicaContext.Stopwatch[context.getReplicaCount()];
    Arrays.setAll(sinceInSync, _ -> context.startStopwatch());
    sinceUnrequestedRelease = new ReplicaContext.Stopwatch[context.getReplicaCount()];
    Arrays.setAll(sinceUnrequestedRelease, _ -> context.createStopwatch());
  }

  /** Renews the grants for the present lease duration, and returns their ascending indexes. */
  public long[] renewGrants() {
    renewalWait.extendTo(local.terms().getLeaseNanos());
    return getGrants().stream()
        .filter(grant -> !isRevoking(grant))
        .mapToLong(Grant::getIndex)
        .toArray();
  }

  public List<OpenGrant> describeGrants() {
    return getGrants().stream()
        .map(
            grant ->
                new OpenGrant(
                    grant.getIndex(), grant.getHolder(), grant.getScopes(), isRevoking(grant)))
        .toList();
  }

  public boolean isRevoking(Grant grant) {
    return revocations.containsKey(grant.getIndex());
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
                !ownHolder.canReachHolder(grant)
                    || !ReplicaSets.contains(replicasSeenInSync, grant.getHolder()));
  }

  /** Starts the revocations, and appends the grants, of {@code plan} that are possible. */
  public void followPlan(Plan plan) {
    for (long index : plan.revokedGrants()) {
      Grant grant = findGrant(replicator.getTerm(), index);
      if (grant != null) {
        startRevocation(grant);
      }
    }
    plan.newGrants().forEach(this::appendGrant);
    requestReleases();
  }

  /**
   * Returns whether a command that can affect every scope may be appended, which needs all grants
   * to have ended. It starts their revocations.
   */
  public boolean admitGlobalCommand() {
    sinceGlobalCommand.restart();
    if (!getGrants().stream().allMatch(this::isRevoking)) {
      List.copyOf(getGrants()).forEach(this::startRevocation);
      requestReleases();
    }
    return getGrants().isEmpty();
  }

  public void handleRelease(int sender, long senderBootId, Message.Release release) {
    for (long index : release.grants()) {
      Grant grant = findGrant(release.term(), index);
      if (grant != null && grant.getHolder() == sender && grant.getHolderBootId() == senderBootId) {
        if (!isRevoking(grant)) {
          sinceUnrequestedRelease[sender].restart();
        }
        appendRevocation(grant, ProtocolEvent.GRANT_RELEASED);
      }
    }
  }

  /**
   * Activates grants, revokes those of failed holders, and ends the revocations whose leases have
   * expired.
   */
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
      ReplicaContext.MinimumWait revocation = revocations.get(grant.getIndex());
      if (ownHolder.hasReleased(grant)) {
        appendRevocation(grant, ProtocolEvent.GRANT_RELEASED);
      } else if (revocation != null && revocation.hasEnded()) {
        appendRevocation(grant, ProtocolEvent.GRANT_EXPIRED);
      } else if (!isAllowed()
          || !ownHolder.canReachHolder(grant)
          || sinceInSync[grant.getHolder()].hasElapsed(HOLDER_LAG_TIMEOUT_NANOS)) {
        startRevocation(grant);
      } else if (revocation == null) {
        activateIfDue(grant);
      }
    }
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
        || holder < 0
        || holder >= context.getReplicaCount()
        || !isInSync(holder)
        || !sinceUnrequestedRelease[holder].hasElapsed(RELEASE_BACKOFF_NANOS)
        || getGrants().size() >= Grant.MAX_OPEN_COUNT) {
      return;
    }
    GrantTable grants = local.log().getGrants();
    long[] scopes =
        Arrays.stream(request.scopes())
            .distinct()
            .filter(
                scope ->
                    scope != StateMachine.GLOBAL_SCOPE
                        && grants.findByScope(replicator.getTerm(), scope) == null)
            .limit(Grant.MAX_SCOPE_COUNT)
            .toArray();
    if (scopes.length > 0) {
      long bootId =
          holder == context.getSelf() ? context.getBootId() : local.peers().getBootId(holder);
      long index =
          local
              .log()
              .appendNew(replicator.getTerm(), new Payload.GrantScopes(holder, bootId, scopes));
      context.reportEvent(
          ProtocolEvent.GRANT_APPENDED,
          scopes.length + " scopes to " + context.getReplicaId(holder) + " at index " + index);
    }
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
      local.log().appendNew(replicator.getTerm(), new Payload.ActivateGrant(grant.getIndex()));
    }
  }

  private void startRevocation(Grant grant) {
    // A revocation rests on one clock, so it also allows for a step that the capped clock counts.
    long waitNanos = renewalWait.getRemainingNanos() + ReplicaTime.MAX_STEP_NANOS;
    revocations.computeIfAbsent(grant.getIndex(), _ -> context.startMinimumWait(waitNanos));
    ownHolder.releaseGrant(grant.getPosition());
  }

  private void requestReleases() {
    for (int peer = 0; peer < context.getReplicaCount() && !revocations.isEmpty(); peer++) {
      int holder = peer;
      long[] indexes =
          getGrants().stream()
              .filter(grant -> grant.getHolder() == holder && isRevoking(grant))
              .mapToLong(Grant::getIndex)
              .toArray();
      if (indexes.length > 0 && holder != context.getSelf()) {
        context.sendMessage(holder, new Message.ReleaseRequest(replicator.getTerm(), indexes));
      }
    }
  }

  private void appendRevocation(Grant grant, ProtocolEvent event) {
    revocations.remove(grant.getIndex());
    inactiveGrants.remove(grant.getIndex());
    local.log().appendNew(replicator.getTerm(), new Payload.RevokeGrant(grant.getIndex()));
    context.reportEvent(
        event, "of " + context.getReplicaId(grant.getHolder()) + " from index " + grant.getIndex());
  }
}
