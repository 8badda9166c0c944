package io.sunlog.core.consensus.lease;

import io.sunlog.core.execution.Applier;
import io.sunlog.core.model.log.Grant;
import io.sunlog.core.model.log.LogPosition;
import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.model.support.ReplicaSets;
import io.sunlog.core.model.support.Timeouts;
import io.sunlog.core.recovery.Recovery;
import io.sunlog.core.state.LocalState;
import io.sunlog.core.state.context.ReplicaContext;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Confirms and releases the grants that name this replica as a witness. A holder is one too.
 *
 * <p>A read needs the confirmations of all witnesses, and a revocation the release of one. Every
 * election quorum includes a witness, so no clock is involved. Releases are kept only in memory,
 * because no later start confirms the grant. See journal/witnessed-grants.md.
 */
public final class GrantWitness {
  /** Only a replica that lags by several generations of grants has more. It then releases none. */
  private static final int MAX_RELEASE_COUNT = 4 * Grant.MAX_OPEN_COUNT;

  /**
   * Witnesses that have heard no leader for this long may have been replaced. It is the promised
   * bound of an election, which ends their grants too.
   */
  private static final long LEADERLESS_TIMEOUT_NANOS = 10_000_000_000L;

  private final ReplicaContext context;
  private final LocalState local;
  private final Recovery recovery;
  private final Applier applier;
  private final ReplicaContext.Stopwatch sinceAnnouncement;

  /** The released grants whose end this replica has not applied. Its log may lack them. */
  private final Set<LogPosition> releases = new HashSet<>();

  public GrantWitness(
      ReplicaContext context, LocalState local, Recovery recovery, Applier applier) {
    this.context = context;
    this.local = local;
    this.recovery = recovery;
    this.applier = applier;
    sinceAnnouncement = context.createStopwatch();
  }

  /** Returns the grant at {@code position} if it is open in this replica's log and term. */
  public @Nullable Grant findOpenGrant(LogPosition position) {
    return position.term() == local.terms().getTerm()
        ? local.log().getGrants().findByPosition(position)
        : null;
  }

  /** Returns whether this replica is a witness that has done nothing to end the grant. */
  public boolean confirmsGrant(LogPosition position) {
    Grant grant = findOpenGrant(position);
    return grant != null && isWitness(grant) && recovery.isVoter() && !hasReleased(grant);
  }

  /** Returns whether this replica is a witness that will never again confirm {@code grant}. */
  public boolean hasReleased(Grant grant) {
    return isWitness(grant)
        && (releases.contains(grant.getPosition())
            || grant.getBootId(context.getSelf()) != context.getBootId()
            || (isHolder(grant) && grant.getHolderStreamsId() != local.peers().getStreamsId()));
  }

  /** Returns whether the start of {@code witness} that {@code grant} names is within reach. */
  public boolean canReachWitness(Grant grant, int witness) {
    return witness == context.getSelf()
        ? context.getBootId() == grant.getBootId(witness)
        : local.peers().isConnected(witness)
            && local.peers().getBootId(witness) == grant.getBootId(witness);
  }

  /** Releases the grant at {@code position}, unless too many releases are kept. */
  public boolean releaseGrant(LogPosition position) {
    if (releases.size() < MAX_RELEASE_COUNT || findOpenGrant(position) != null) {
      releases.add(position);
    }
    return releases.contains(position);
  }

  /** Releases all open grants, and returns whether this replica holds any of them. */
  public boolean releaseAllGrants() {
    releaseGrantsIf(_ -> true);
    return getOpenGrants().stream().anyMatch(this::isHolder);
  }

  /** Releases the grants whose reads need the data stream of {@code peer}, which has closed. */
  public void releaseGrantsSharedWith(int peer) {
    releaseGrantsIf(grant -> ReplicaSets.contains(getPartners(grant), peer));
  }

  /** Answers {@code request}, which is of the current term. */
  public void handleReleaseRequest(int leader, Message.ReleaseRequest request) {
    long[] indexes =
        Arrays.stream(request.grants())
            .filter(index -> releaseGrant(new LogPosition(request.term(), index)))
            .toArray();
    context.sendMessage(leader, new Message.Release(request.term(), indexes));
  }

  /** Releases the grants that can or should serve no read, so that the leader replaces them. */
  public void advanceTime() {
    if (sinceAnnouncement.hasElapsed(Timeouts.HEARTBEAT_INTERVAL_NANOS)) {
      releases.removeIf(this::hasEnded);
      boolean leaderless = local.terms().isLeaderSilentFor(LEADERLESS_TIMEOUT_NANOS);
      releaseGrantsIf(grant -> leaderless || !recovery.isVoter() || lacksPartner(grant));
      announceReleases();
    }
  }

  private boolean lacksPartner(Grant grant) {
    return ReplicaSets.filterMembers(getPartners(grant), peer -> !canReachWitness(grant, peer))
        != ReplicaSets.EMPTY;
  }

  /** Returns the set of witnesses with which this one exchanges confirmations. */
  private int getPartners(Grant grant) {
    return isHolder(grant)
        ? grant.getWitnesses() & context.getPeerSet()
        : ReplicaSets.of(grant.getHolder());
  }

  private void releaseGrantsIf(Predicate<Grant> condition) {
    boolean released = false;
    for (Grant grant : getOpenGrants()) {
      if (isWitness(grant) && !hasReleased(grant) && condition.test(grant)) {
        released |= releaseGrant(grant.getPosition());
      }
    }
    if (released) {
      announceReleases();
    }
  }

  /** Repeats until the revocation arrives, as a later leader knows of no earlier release. */
  private void announceReleases() {
    sinceAnnouncement.restart();
    int leader = local.terms().getLeader();
    long[] indexes =
        getOpenGrants().stream().filter(this::hasReleased).mapToLong(Grant::getIndex).toArray();
    if (indexes.length > 0 && leader != Membership.NO_REPLICA && leader != context.getSelf()) {
      context.sendMessage(leader, new Message.Release(local.terms().getTerm(), indexes));
    }
  }

  /** The log is no evidence, as a snapshot can replace it with a prefix that has the grant open. */
  private boolean hasEnded(LogPosition position) {
    return position.term() < local.terms().getTerm() || applier.getState().hasEndedGrant(position);
  }

  private Collection<Grant> getOpenGrants() {
    return local.log().getGrants().getGrants(local.terms().getTerm());
  }

  private boolean isWitness(Grant grant) {
    return ReplicaSets.contains(grant.getWitnesses(), context.getSelf());
  }

  private boolean isHolder(Grant grant) {
    return grant.getHolder() == context.getSelf();
  }
}
