package io.sunlog.controller;

import io.sunlog.core.quorum.Membership;
import io.sunlog.core.tuning.Observation;
import io.sunlog.core.tuning.Observation.ReplicaObservation;
import java.util.Arrays;
import java.util.List;

/** Predicts the latency of one operation, in milliseconds, from one observation. */
final class LatencyModel {
  /** The latency charged for an unreachable or unhealthy replica. */
  static final double UNREACHABLE_MS = 2000;

  private final Membership membership;
  private final double[][] roundTrips;

  /** For each replica, the ascending times at which replies to its probe arrive. */
  private final double[][] replyTimes;

  /** For each replica, the ascending times at which its entry would be acknowledged. */
  private final double[][] acknowledgementTimes;

  LatencyModel(Membership membership, Observation observation) {
    this.membership = membership;
    int count = membership.getReplicaCount();
    List<ReplicaObservation> replicas = observation.replicas();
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
        acknowledgementTimes[source][target] = reply + receiver.syncMicros() / 1000.0;
      }
      Arrays.sort(replyTimes[source]);
      Arrays.sort(acknowledgementTimes[source]);
    }
  }

  double predictCommit(int leader, int replicationQuorum) {
    return acknowledgementTimes[leader][replicationQuorum - 1];
  }

  double predictWrite(int gateway, int leader, int replicationQuorum) {
    return roundTrips[gateway][leader] + predictCommit(leader, replicationQuorum);
  }

  double predictLeaderRead(int gateway, int leader) {
    return Math.max(
        roundTrips[gateway][leader],
        replyTimes[gateway][membership.getTermConfirmationQuorum() - 1]);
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
