package io.sunlog.controller;

import io.sunlog.core.model.message.CommitOffer;
import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.model.support.ReplicaSets;
import io.sunlog.core.tuning.GrantRequest;
import io.sunlog.core.tuning.Observation;
import io.sunlog.core.tuning.Observation.ReplicaObservation;
import io.sunlog.core.tuning.ReadStrategy;
import java.util.Arrays;
import java.util.List;

/** Predicts the latency of one operation, in milliseconds, from one observation. */
final class LatencyModel {
  /** The latency charged for an unreachable or unhealthy replica. */
  static final double UNREACHABLE_MS = 2000;

  /** Charged beyond a proxy's detour, as a gateway that is cut from the leader is not ready. */
  private static final double PROXY_PENALTY_MS = 100;

  /** A smaller saving is jitter, and justifies no grant. */
  private static final double MIN_READ_SAVING_MS = 1;

  /** The cost of registering an intent, even where the holder is on the write's way. */
  private static final double INTENT_OVERHEAD_MS = 0.3;

  /** The probability that a read conflicts with one pending write to its scope. */
  private static final double CONFLICTS_PER_INTENT = 0.01;

  /** Demand within a scope is uneven, so some reads never conflict. */
  private static final double MAX_CONFLICTING_SHARE = 0.5;

  private final Membership membership;
  private final ReadStrategy leaderReadStrategy;
  private final boolean offersEnabled;
  private final double[] syncTimes;
  private final double[][] roundTrips;

  /** The round trip of a gateway's requests to each leader, which may need a proxy. */
  private final double[][] requestRoundTrips;

  /** For each replica, the ascending times at which replies to its probe arrive. */
  private final double[][] replyTimes;

  /** For each replica, the ascending times at which its entry would be acknowledged. */
  private final double[][] acknowledgementTimes;

  /** For each gateway, the share of its reads that may use a lease. */
  private final double[] leaseShares;

  LatencyModel(Membership membership, Observation observation, double[] leaseShares) {
    this.leaseShares = leaseShares;
    this.membership = membership;
    leaderReadStrategy = observation.policy().getLeaderReadStrategy(membership);
    int count = membership.getReplicaCount();
    List<ReplicaObservation> replicas = observation.replicas();
    offersEnabled = !observation.policy().leasesEnabled();
    syncTimes = replicas.stream().mapToDouble(replica -> replica.syncMicros() / 1000.0).toArray();
    roundTrips = new double[count][count];
    replyTimes = new double[count][count];
    acknowledgementTimes = new double[count][count];
    for (int source = 0; source < count; source++) {
      ReplicaObservation sender = replicas.get(source);
      for (int target = 0; target < count; target++) {
        ReplicaObservation receiver = replicas.get(target);
        double roundTrip =
            sender.healthy() ? getRoundTripMs(sender, target) : getRoundTripMs(receiver, source);
        roundTrips[source][target] = source == target ? 0 : roundTrip;
        double reply = receiver.healthy() ? roundTrips[source][target] : UNREACHABLE_MS;
        replyTimes[source][target] = reply;
        acknowledgementTimes[source][target] = reply + syncTimes[target];
      }
      Arrays.sort(replyTimes[source]);
      Arrays.sort(acknowledgementTimes[source]);
    }
    requestRoundTrips = new double[count][count];
    for (int source = 0; source < count; source++) {
      int gateway = source;
      Arrays.setAll(requestRoundTrips[gateway], leader -> predictRoute(gateway, leader, replicas));
    }
  }

  /** A gateway without a link to {@code leader} uses its nearest peer that has one. */
  private double predictRoute(int gateway, int leader, List<ReplicaObservation> replicas) {
    double routeMs = roundTrips[gateway][leader];
    if (routeMs < UNREACHABLE_MS) {
      return routeMs;
    }
    double nearestMs = UNREACHABLE_MS;
    for (int proxy = 0; proxy < roundTrips.length; proxy++) {
      if (replicas.get(proxy).healthy()
          && roundTrips[proxy][leader] < UNREACHABLE_MS
          && roundTrips[gateway][proxy] < nearestMs) {
        nearestMs = roundTrips[gateway][proxy];
        routeMs = nearestMs + roundTrips[proxy][leader] + PROXY_PENALTY_MS;
      }
    }
    return routeMs;
  }

  double getRoundTrip(int source, int target) {
    return roundTrips[source][target];
  }

  double predictCommit(int leader, int replicationQuorum) {
    return acknowledgementTimes[leader][replicationQuorum - 1];
  }

  double predictWrite(int gateway, int leader, int replicationQuorum) {
    return requestRoundTrips[gateway][leader] + predictCommit(leader, replicationQuorum);
  }

  /** As {@link #predictWrite}, but a gateway other than the first two holders may commit it. */
  double predictConditionalWrite(int gateway, int leader, int replicationQuorum) {
    double writeMs = predictWrite(gateway, leader, replicationQuorum);
    if (!offersEnabled || replicationQuorum != CommitOffer.REPLICATION_QUORUM) {
      return writeMs;
    }
    double offerMs = predictCommit(leader, replicationQuorum - 1);
    double gatewayMs = roundTrips[gateway][leader] + syncTimes[gateway];
    return gatewayMs <= offerMs ? writeMs : Math.min(writeMs, gatewayMs + offerMs);
  }

  /** Returns the share of the reads of {@code gateway} that may use a lease. */
  double getLeaseShare(int gateway) {
    return leaseShares[gateway];
  }

  /** Returns the strategy of most of the reads for which {@code gateway} asks the leader. */
  ReadStrategy getLeaderReadStrategy(int gateway) {
    return leaseShares[gateway] >= 0.5 ? leaderReadStrategy : ReadStrategy.LEADER;
  }

  /** Returns the mean latency of the reads for which {@code gateway} asks the leader. */
  double predictLeaderRead(int gateway, int leader) {
    return leaseShares[gateway] * predictLeasedRead(gateway, leader)
        + (1 - leaseShares[gateway]) * predictClockFreeRead(gateway, leader);
  }

  /** The same as {@link #predictLeaderRead}, for the reads that may use no lease. */
  double predictClockFreeRead(int gateway, int leader) {
    return predictConfirmedRead(gateway, leader, ReadStrategy.LEADER);
  }

  /** The same as {@link #predictLeaderRead}, for the reads that may use a lease. */
  double predictLeasedRead(int gateway, int leader) {
    return predictConfirmedRead(gateway, leader, leaderReadStrategy);
  }

  private double predictConfirmedRead(int gateway, int leader, ReadStrategy strategy) {
    int confirmationCount =
        strategy == ReadStrategy.LEASE
            ? membership.getLeaseConfirmationQuorum()
            : membership.getTermConfirmationQuorum();
    return Math.max(requestRoundTrips[gateway][leader], replyTimes[gateway][confirmationCount - 1]);
  }

  /** Returns the latency of a read at {@code holder} that a lease confirms. */
  double predictLeasedRegionalRead(int gateway, int holder) {
    return gateway == holder
        ? replyTimes[holder][membership.getLeaseConfirmationQuorum() - 1]
        : roundTrips[gateway][holder];
  }

  /** Returns the latency of a read at {@code holder} that the set {@code witnesses} confirms. */
  double predictWitnessedRead(int gateway, int holder, int witnesses) {
    double confirmationMs = witnesses == ReplicaSets.EMPTY ? UNREACHABLE_MS : 0;
    for (int witness = 0; witness < roundTrips.length; witness++) {
      if (witness != gateway && ReplicaSets.contains(witnesses, witness)) {
        confirmationMs = Math.max(confirmationMs, roundTrips[holder][witness]);
      }
    }
    return roundTrips[gateway][holder] + confirmationMs;
  }

  /** Returns the time that a read saves, which is 0 if its gateway would not use the grant. */
  static double computeReadSaving(double regionalMs, double ungrantedMs) {
    return ungrantedMs - regionalMs > MIN_READ_SAVING_MS
            && 100 * regionalMs <= GrantRequest.MAX_READ_LATENCY_PERCENT * ungrantedMs
        ? ungrantedMs - regionalMs
        : 0;
  }

  /** Returns the latency that a write gains by passing through {@code holder}. */
  double predictDetour(int gateway, int holder, int leader) {
    double extraMs =
        roundTrips[gateway][holder] + roundTrips[holder][leader] - roundTrips[gateway][leader];
    return INTENT_OVERHEAD_MS + Math.max(0, extraMs / 2);
  }

  /** Returns the share of a granted scope's reads that conflict with no pending intent. */
  static double predictLocalReadShare(double scopeWriteRate, double intentLifetimeMs) {
    double conflictCount = CONFLICTS_PER_INTENT * scopeWriteRate * intentLifetimeMs / 1000;
    return 1 - conflictCount / (1 + conflictCount / MAX_CONFLICTING_SHARE);
  }

  /** Returns the duration of a quorum read's round, without any wait for a conflicting entry. */
  double predictQuorumRound(int gateway, int replicationQuorum) {
    return replyTimes[gateway][membership.getReplicaCount() - replicationQuorum];
  }

  private static double getRoundTripMs(ReplicaObservation reporter, int peer) {
    int[] micros = reporter.roundTripMicros();
    return peer >= micros.length || micros[peer] < 0 ? UNREACHABLE_MS : micros[peer] / 1000.0;
  }
}
