package io.sunlog.simulator.invariant;

import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.model.request.Outcome;
import io.sunlog.core.model.support.ReplicaSets;
import io.sunlog.core.tuning.ReadStrategy;
import io.sunlog.simulator.invariant.InvariantViolation.Kind;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Checks both sides of a term lease: a replica keeps each promise to withhold its vote, and a lease
 * is claimed only while the promises of a majority last. Together they imply that no replica with a
 * reliable clock claims a lease once a later leader has been elected. No read is answered under an
 * expired lease, however many replicas have unreliable clocks.
 */
public final class TermLeaseMonitor {
  private final Membership membership;
  private final Coverage coverage;
  private final List<MachineClock> clocks;

  /** By term, promising replica and recipient: the promise's end on the former's clock. */
  private final NavigableMap<Long, long[][]> promiseEndNanos = new TreeMap<>();

  private int lastExpiredClaimant = Membership.NO_REPLICA;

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

  /** Counts a win after which a replica outside {@code voters} still holds a lease. */
  void observeFastWin(long term, int voters) {
    for (int replica = 0; replica < membership.getReplicaCount(); replica++) {
      if (!ReplicaSets.contains(voters, replica)
          && countVoteLeases(replica, term - 1, readClocks()) > membership.getReplicaCount() / 2) {
        coverage.countState(RareState.FAST_ELECTION_WON_DURING_LEASE);
      }
    }
  }

  /** Checks the claim of {@code replica} that it holds a lease on {@code term}. */
  void observeClaim(int replica, long term) {
    int withholdingCount = countVoteLeases(replica, term, readClocks());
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
    if (lastExpiredClaimant != replica
        && lastExpiredClaimant != Membership.NO_REPLICA
        && !clocks.get(lastExpiredClaimant).isReliable()) {
      coverage.countState(RareState.EXPIRED_LEASE_CONFIRMED_BY_TWO_REPLICAS);
    }
    lastExpiredClaimant = replica;
  }

  /**
   * Returns the check for the outcome of a read that a caller with a reliable clock submits at this
   * instant. An answer under a lease needs a token, and promises that had not ended by now.
   */
  public Consumer<Outcome> createReadCheck(int gateway, boolean hasToken) {
    long[] submissionNanos = readClocks();
    return outcome -> {
      if (!(outcome instanceof Outcome.Answered answer)
          || answer.strategy() == ReadStrategy.LEADER
          || answer.strategy() == ReadStrategy.QUORUM) {
        return;
      }
      int withholdingCount =
          promiseEndNanos.keySet().stream()
              .mapToInt(term -> countVoteLeases(gateway, term, submissionNanos))
              .max()
              .orElse(1);
      if (!hasToken || withholdingCount <= membership.getReplicaCount() / 2) {
        throw new InvariantViolation(
            Kind.INVALID_LEASE_READ,
            "%s answered a %s read %s a clock token, with the promises of %d replicas"
                .formatted(
                    membership.getId(gateway),
                    answer.strategy(),
                    hasToken ? "with" : "without",
                    withholdingCount));
      }
    };
  }

  /**
   * Counts {@code recipient}, and the peers whose promises to it outlast their {@code clockNanos}.
   */
  private int countVoteLeases(int recipient, long term, long[] clockNanos) {
    long[][] ends = promiseEndNanos.get(term);
    int withholdingCount = 1;
    for (int peer = 0; ends != null && peer < ends.length; peer++) {
      withholdingCount += ends[peer][recipient] > clockNanos[peer] ? 1 : 0;
    }
    return withholdingCount;
  }

  private long[] readClocks() {
    return clocks.stream().mapToLong(MachineClock::getNanos).toArray();
  }
}
