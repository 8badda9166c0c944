package io.sunlog.core.lease;

import io.sunlog.core.election.TermState;
import io.sunlog.core.host.ReplicaContext;
import io.sunlog.core.host.Timeouts;
import io.sunlog.core.log.LogPosition;
import io.sunlog.core.message.Message;
import io.sunlog.core.recovery.Recovery;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Tells whether this replica can confirm its term, or a grant, from its heartbeats' replies.
 *
 * <p>A promise is timed from when its heartbeat was sent, and so ends here before it does at the
 * replier. A clock that stops can still outlast it, which is why a read needs two confirmations.
 */
public final class Leases {
  /** The percentage of a promise that is used. The rest allows for clock drift. */
  private static final int USED_PERCENT = 90;

  /** What a peer has promised for {@code term}, until a time on this replica's clock. */
  private record Promise(long term, long expiryNanos) {
    boolean supersedes(@Nullable Promise other) {
      return other == null
          || term > other.term
          || (term == other.term && expiryNanos - other.expiryNanos > 0);
    }
  }

  private final ReplicaContext context;
  private final TermState terms;
  private final Recovery recovery;
  private final @Nullable Promise[] withheldVotes;
  private @Nullable Promise renewal;
  private long[] renewedGrants = {};

  public Leases(ReplicaContext context, TermState terms, Recovery recovery) {
    this.context = context;
    this.terms = terms;
    this.recovery = recovery;
    withheldVotes = new Promise[context.getReplicaCount()];
  }

  /** Returns the time that this replica promises in a heartbeat's reply. */
  public long getWithholdingNanos() {
    return recovery.isVoter() ? terms.getWithholdingNanos() : 0;
  }

  /** Records a reply to a heartbeat of this start of the replica. */
  public void handleReply(int sender, Message.HeartbeatReply reply) {
    Promise promise = createPromise(reply.term(), reply.sentNanos(), reply.withholdingNanos());
    if (promise.supersedes(withheldVotes[sender])) {
      withheldVotes[sender] = promise;
    }
    recordRenewal(reply.term(), reply.sentNanos(), reply.renewedGrants());
  }

  /** Records that a heartbeat is sent now, and that this replica renews {@code ownRenewals}. */
  public void recordHeartbeat(long[] ownRenewals) {
    recordRenewal(terms.getTerm(), context.getNowNanos(), ownRenewals);
  }

  /** Records that the leader renewed the ascending {@code grants} after {@code requestNanos}. */
  private void recordRenewal(long term, long requestNanos, long[] grants) {
    Promise promise = createPromise(term, requestNanos, Timeouts.VOTE_WITHHOLDING);
    if (grants.length > 0 && promise.supersedes(renewal)) {
      renewal = promise;
      renewedGrants = grants;
    }
  }

  /** Returns whether a majority of voters in this replica's term still withhold their votes. */
  public boolean holdsTermLease() {
    int withholdingCount = getWithholdingNanos() > 0 ? 1 : 0;
    for (Promise promise : withheldVotes) {
      withholdingCount += isValid(promise) ? 1 : 0;
    }
    return recovery.isVoter() && withholdingCount > context.getReplicaCount() / 2;
  }

  /** Returns whether neither a revocation nor a later leader can have ended {@code grant}. */
  public boolean confirmsGrant(LogPosition grant) {
    return grant.term() == terms.getTerm()
        && isValid(renewal)
        && Arrays.binarySearch(renewedGrants, grant.index()) >= 0
        && holdsTermLease();
  }

  private boolean isValid(@Nullable Promise promise) {
    return promise != null
        && promise.term() == terms.getTerm()
        && promise.expiryNanos() - context.getNowNanos() > 0;
  }

  private static Promise createPromise(long term, long requestNanos, long durationNanos) {
    return new Promise(term, requestNanos + durationNanos * USED_PERCENT / 100);
  }
}
