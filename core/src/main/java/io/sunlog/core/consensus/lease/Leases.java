package io.sunlog.core.consensus.lease;

import io.sunlog.core.model.clock.CallerTime;
import io.sunlog.core.model.clock.ReplicaTime;
import io.sunlog.core.model.log.LogPosition;
import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.support.Timeouts;
import io.sunlog.core.recovery.Recovery;
import io.sunlog.core.state.context.ReplicaContext;
import io.sunlog.core.state.durable.TermView;
import io.sunlog.core.tuning.LeaseMode;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Tells whether this replica can confirm its term, or a grant, from its heartbeats' replies.
 *
 * <p>A promise is timed from when its heartbeat was sent, and so ends here before it does at the
 * replier. Clocks that stop can still outlast it, which is why a read needs two confirmations, and
 * its gateway checks the caller's clock too.
 */
public final class Leases {
  private record Promise(long term, Lease lease) {
    boolean supersedes(@Nullable Promise other) {
      return other == null
          || term > other.term
          || (term == other.term && lease.expiryNanos() > other.lease.expiryNanos());
    }
  }

  private final ReplicaContext context;
  private final TermView terms;
  private final Recovery recovery;
  private final @Nullable Promise[] withheldVotes;

  /** When the heartbeats of the last lease duration were sent, newest first. */
  private final ArrayDeque<ReplicaTime> heartbeatTimes = new ArrayDeque<>();

  /** Element i is the lease of the i + 1 peers that withhold longest in {@link #rankedTerm}. */
  private final List<Lease> rankedLeases = new ArrayList<>();

  private long rankedTerm;
  private @Nullable Promise renewal;
  private long[] renewedGrants = {};

  public Leases(ReplicaContext context, TermView terms, Recovery recovery) {
    this.context = context;
    this.terms = terms;
    this.recovery = recovery;
    withheldVotes = new Promise[context.getReplicaCount()];
  }

  /** Returns the time that this replica promises in a heartbeat's reply. */
  public long getVoteLeaseNanos() {
    return recovery.isVoter() ? terms.getVoteLeaseNanos() : 0;
  }

  /** Records that a heartbeat is sent now, and that this replica renews {@code ownRenewals}. */
  public void recordHeartbeat(long[] ownRenewals) {
    ReplicaTime now = context.getTime();
    heartbeatTimes.addFirst(now);
    while (now.leaseNanos() - heartbeatTimes.getLast().leaseNanos() > Timeouts.MAX_LEASE_NANOS) {
      heartbeatTimes.removeLast();
    }
    recordRenewal(terms.getTerm(), now, terms.getLeaseNanos(), ownRenewals);
  }

  /** Records a reply to a heartbeat of this start of the replica. */
  public void handleReply(int sender, Message.HeartbeatReply reply) {
    ReplicaTime requestTime = findHeartbeatTime(reply.sentNanos());
    if (requestTime == null) {
      return;
    }
    Promise promise =
        new Promise(reply.term(), Lease.fromPromise(requestTime, reply.voteLeaseNanos()));
    if (promise.supersedes(withheldVotes[sender])) {
      withheldVotes[sender] = promise;
      rankPromises();
    }
    recordRenewal(reply.term(), requestTime, reply.leaseNanos(), reply.renewedGrants());
  }

  /** Returns whether a majority of voters in this replica's term still withhold their votes. */
  public boolean holdsTermLease() {
    return holdsNow(findTermLease());
  }

  /** Returns whether neither a revocation nor a later leader can have ended {@code grant}. */
  public boolean confirmsGrant(LogPosition grant) {
    return holdsNow(findRenewal(grant)) && holdsTermLease();
  }

  /** As {@link #holdsTermLease}, for the gateway of a read that has {@code callerTime}. */
  public boolean confirmsTermAsGateway(@Nullable CallerTime callerTime, LeaseMode mode) {
    return holdsForRead(findTermLease(), callerTime, mode);
  }

  /** As {@link #confirmsGrant}, for the gateway of a read that has {@code callerTime}. */
  public boolean confirmsGrantAsGateway(
      LogPosition grant, @Nullable CallerTime callerTime, LeaseMode mode) {
    return holdsForRead(findRenewal(grant), callerTime, mode)
        && confirmsTermAsGateway(callerTime, mode);
  }

  private boolean holdsNow(@Nullable Lease lease) {
    return lease != null && lease.holdsAt(context.getTime());
  }

  private boolean holdsForRead(
      @Nullable Lease lease, @Nullable CallerTime callerTime, LeaseMode mode) {
    if (lease == null || !holdsNow(lease)) {
      return false;
    }
    return mode == LeaseMode.ALWAYS
        || (callerTime != null
            && callerTime.isUsableBy(context.getBootId())
            && !callerTime.isBehind(context.getTime())
            && lease.holdsAt(callerTime));
  }

  private @Nullable Lease findTermLease() {
    if (!recovery.isVoter()) {
      return null;
    }
    if (rankedTerm != terms.getTerm()) {
      rankPromises();
    }
    long ownVoteLeaseNanos = getVoteLeaseNanos();
    int requiredPeerCount = context.getReplicaCount() / 2 + (ownVoteLeaseNanos > 0 ? 0 : 1);
    if (requiredPeerCount <= 0) {
      return Lease.fromPromise(context.getTime(), ownVoteLeaseNanos);
    }
    return requiredPeerCount <= rankedLeases.size()
        ? rankedLeases.get(requiredPeerCount - 1)
        : null;
  }

  private @Nullable Lease findRenewal(LogPosition grant) {
    return renewal != null
            && renewal.term() == terms.getTerm()
            && grant.term() == terms.getTerm()
            && Arrays.binarySearch(renewedGrants, grant.index()) >= 0
        ? renewal.lease()
        : null;
  }

  private void rankPromises() {
    rankedTerm = terms.getTerm();
    rankedLeases.clear();
    for (Promise promise : withheldVotes) {
      if (promise != null && promise.term() == rankedTerm) {
        rankedLeases.add(promise.lease());
      }
    }
    rankedLeases.sort(Comparator.comparingLong(Lease::expiryNanos).reversed());
    for (int rank = 1; rank < rankedLeases.size(); rank++) {
      rankedLeases.set(rank, rankedLeases.get(rank).intersectWith(rankedLeases.get(rank - 1)));
    }
  }

  /** Records that the leader renewed the ascending {@code grants} after {@code requestTime}. */
  private void recordRenewal(
      long term, ReplicaTime requestTime, long durationNanos, long[] grants) {
    Promise promise = new Promise(term, Lease.fromPromise(requestTime, durationNanos));
    if (grants.length > 0 && promise.supersedes(renewal)) {
      renewal = promise;
      renewedGrants = grants;
    }
  }

  /**
   * Returns the time of the last recorded heartbeat up to {@code sentNanos} on the boot clock, or
   * null if its promises have expired.
   */
  private @Nullable ReplicaTime findHeartbeatTime(long sentNanos) {
    for (ReplicaTime time : heartbeatTimes) {
      if (sentNanos - time.bootNanos() >= 0) {
        return time;
      }
    }
    return null;
  }
}
