package io.sunlog.simulator.invariant;

import io.sunlog.core.quorum.Membership;
import io.sunlog.simulator.invariant.InvariantViolation.Kind;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Checks both sides of a term lease: a replica keeps each promise to withhold its vote, and a lease
 * is claimed only while the promises of a majority last. Together they imply that no replica with a
 * reliable clock claims a lease once a later leader has been elected.
 */
final class TermLeaseMonitor {
  private final Membership membership;
  private final Coverage coverage;
  private final List<MachineClock> clocks;

  /** By term, promising replica and recipient: the promise's end on the former's clock. */
  private final NavigableMap<Long, long[][]> promiseEndNanos = new TreeMap<>();

  TermLeaseMonitor(Membership membership, Coverage coverage, List<MachineClock> clocks) {
    this.membership = membership;
    this.coverage = coverage;
    this.clocks = clocks;
  }

  void observePromise(int sender, int recipient, long term, long durationNanos) {
    int count = membership.getReplicaCount();
    long endNanos = clocks.get(sender).getNanos() + durationNanos;
    long[] ends = promiseEndNanos.computeIfAbsent(term, _ -> new long[count][count])[sender];
    ends[recipient] = Math.max(ends[recipient], endNanos);
  }

  /** Checks a vote in {@code term} against the promises for earlier terms, of all starts. */
  void observeVote(int replica, long term) {
    long endNanos =
        promiseEndNanos.headMap(term).values().stream()
            .flatMapToLong(ends -> Arrays.stream(ends[replica]))
            .max()
            .orElse(0);
    long remainingNanos = endNanos - clocks.get(replica).getNanos();
    if (remainingNanos > 0) {
      throw new InvariantViolation(
          Kind.EARLY_VOTE,
          "%s voted %d ns before the end of its promise to withhold its vote"
              .formatted(membership.getId(replica), remainingNanos));
    }
  }

  /** Checks the claim of {@code replica} that it holds a lease on {@code term}. */
  void observeClaim(int replica, long term) {
    long[][] ends = promiseEndNanos.get(term);
    int withholdingCount = 1;
    for (int peer = 0; ends != null && peer < ends.length; peer++) {
      withholdingCount += ends[peer][replica] > clocks.get(peer).getNanos() ? 1 : 0;
    }
    if (withholdingCount <= membership.getReplicaCount() / 2) {
      reportExpiredClaim(
          replica, "term %d with the promises of %d replicas".formatted(term, withholdingCount));
    }
  }

  /** Only a clock that was frozen explains a claim of an expired lease. */
  void reportExpiredClaim(int replica, String subject) {
    if (clocks.get(replica).isReliable()) {
      throw new InvariantViolation(
          Kind.EXPIRED_LEASE_CONFIRMED, membership.getId(replica) + " confirmed " + subject);
    }
    coverage.countState(RareState.EXPIRED_LEASE_CONFIRMED_AFTER_FREEZE);
  }
}
