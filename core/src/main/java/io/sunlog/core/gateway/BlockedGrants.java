package io.sunlog.core.gateway;

import io.sunlog.core.execution.Applier;
import io.sunlog.core.model.log.CommandBatch;
import io.sunlog.core.model.log.Grant;
import io.sunlog.core.model.log.LogPosition;
import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.model.support.Timeouts;
import io.sunlog.core.state.LocalState;
import io.sunlog.core.state.context.ReplicaContext;
import io.sunlog.core.state.peer.PeerView;
import io.sunlog.core.tuning.Observation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;

/**
 * Finds the grants that stay open although the leader has lost their holders. Their writes wait for
 * a witness and not for capacity, so they show nothing about the load or about a route. See
 * journal/hang-367-waiting-writes-shed-other-events.md.
 */
final class BlockedGrants {
  /** A revocation, or an election in its place, ends a grant sooner. */
  private static final long REVOCATION_TIMEOUT_NANOS = Timeouts.LEADER_CHANGE_TIMEOUT_NANOS;

  private final ReplicaContext context;
  private final LocalState local;
  private final Applier applier;

  /** The grants without a holder, each with the time since that began or a write completed. */
  private Map<LogPosition, ReplicaContext.Stopwatch> holderlessGrants = Map.of();

  private List<Grant> blockedGrants = List.of();
  private BlockedScopes scopes = BlockedScopes.NONE;

  BlockedGrants(ReplicaContext context, LocalState local, Applier applier) {
    this.context = context;
    this.local = local;
    this.applier = applier;
  }

  BlockedScopes getScopes() {
    return scopes;
  }

  boolean blocksBatch(CommandBatch commands) {
    return scopes.blocksBatch(commands, applier::listSplitScopes);
  }

  /** Returns whether writes may be waiting for a grant that does not count as blocked yet. */
  boolean isAwaitingRevocation() {
    return holderlessGrants.size() > blockedGrants.size();
  }

  /** Takes an answered batch. Its grants work, or have ended beyond this replica's log. */
  void recordAnswer(CommandBatch commands) {
    for (int slot = 0; !holderlessGrants.isEmpty() && slot < commands.getScopeCount(); slot++) {
      Grant grant =
          local.log().getGrants().findByScope(local.terms().getTerm(), commands.getScope(slot));
      if (grant != null) {
        holderlessGrants.computeIfPresent(grant.getPosition(), (_, _) -> context.startStopwatch());
      }
    }
  }

  /** Updates the blocked grants, and returns whether they have changed. */
  boolean scanGrants(boolean leaderReachable) {
    Map<LogPosition, ReplicaContext.Stopwatch> holderless = new HashMap<>();
    List<Grant> blocked = new ArrayList<>();
    for (Grant grant : local.log().getGrants().getGrants(local.terms().getTerm())) {
      if (leaderReachable && !canLeaderReachHolder(grant)) {
        ReplicaContext.Stopwatch sinceUsable =
            Objects.requireNonNullElseGet(
                holderlessGrants.get(grant.getPosition()), context::startStopwatch);
        holderless.put(grant.getPosition(), sinceUsable);
        if (sinceUsable.hasElapsed(REVOCATION_TIMEOUT_NANOS)) {
          blocked.add(grant);
        }
      }
    }
    holderlessGrants = holderless;
    if (blocked.equals(blockedGrants)) {
      return false;
    }
    blockedGrants = blocked;
    scopes = new BlockedScopes(blocked);
    return true;
  }

  /** Without a report of the leader, it counts as reaching what any peer reaches. */
  private boolean canLeaderReachHolder(Grant grant) {
    PeerView peers = local.peers();
    int holder = grant.getHolder();
    boolean own = holder == context.getSelf();
    if ((own || peers.isConnected(holder))
        && (own ? context.getBootId() : peers.getBootId(holder)) != grant.getBootId(holder)) {
      return false;
    }
    int leader = local.terms().getLeader();
    if (leader == context.getSelf()) {
      return own || peers.isConnected(holder);
    }
    Predicate<Message.Heartbeat> reachesHolder =
        heartbeat -> heartbeat.roundTripMicros()[holder] != Observation.UNREACHABLE;
    return (leader != Membership.NO_REPLICA && peers.isConnected(leader))
        ? peers.isConnected(leader, reachesHolder)
        : peers.hasConnectedPeer(reachesHolder);
  }
}
