package io.sunlog.server.monitoring;

import io.sunlog.core.model.message.VoterState;
import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.state.Drain;
import io.sunlog.core.state.ReplicaStatus;
import io.sunlog.node.SunlogNode;
import io.sunlog.node.loop.ProtocolClock;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The one definition of liveness and readiness, for HTTP, gRPC, the status and the metrics. */
public final class HealthChecks {
  private static final Duration READINESS_TIMEOUT = Duration.ofNanos(ReplicaStatus.MAX_AGE_NANOS);

  /** Long enough for loading a large snapshot, because a failed liveness check ends the process. */
  private static final Duration LIVENESS_TIMEOUT = Duration.ofSeconds(60);

  /** A failed check, and what an operator needs to know about it. */
  public record Failure(String reason, String message) {}

  private static final Failure STOPPED = new Failure("stopped", "the replica has stopped");

  private HealthChecks() {}

  /** Returns why the process should be restarted, or null. */
  public static @Nullable Failure checkLiveness(SunlogNode node) {
    return node.getTerminationFuture().isDone()
        ? STOPPED
        : checkProgress(node.getStatus(), ProtocolClock.readNanos(), LIVENESS_TIMEOUT);
  }

  /** Returns why clients should prefer another replica, or null. */
  public static @Nullable Failure checkReadiness(SunlogNode node) {
    return node.getTerminationFuture().isDone()
        ? STOPPED
        : checkReadiness(node.getStatus(), ProtocolClock.readNanos());
  }

  /** Returns why the replica of {@code status} is not ready at {@code nowNanos}, or null. */
  public static @Nullable Failure checkReadiness(ReplicaStatus status, long nowNanos) {
    Failure stall = checkProgress(status, nowNanos, READINESS_TIMEOUT);
    if (stall != null) {
      return stall;
    }
    if (status.ready()) {
      return hasIsolatedDiskStall(status)
          ? new Failure("disk_stalled", "the replica's disk completes no writes")
          : null;
    }
    if (status.drainPhase() != Drain.Phase.NONE) {
      return new Failure("draining", "the replica is about to stop");
    }
    if (status.voterState() != VoterState.VOTER) {
      return new Failure(
          "learner",
          "the replica is a learner, in state "
              + status.voterState().name().toLowerCase(Locale.ROOT));
    }
    if (status.leader() == Membership.NO_REPLICA
        || !status.peers().get(status.leader()).connected()) {
      return new Failure(
          "no_leader", "the replica has no contact with a leader in term " + status.term());
    }
    ReplicaStatus.PeerStatus self = status.peers().get(status.self());
    if (self.isAvailable() && !self.hasCompleteFeed()) {
      return new Failure(
          "feed_incomplete",
          "the replica is fetching change feed records that have fewer than "
              + status.getRequiredFeedCopies()
              + " copies");
    }
    return new Failure(
        "lagging",
        "the replica is not in sync with its leader; its applied index is "
            + status.appliedIndex());
  }

  /**
   * Returns whether this replica's disk has stalled while the leader and a majority are available.
   * In a wider stall it stays ready, because too few other gateways would remain.
   */
  private static boolean hasIsolatedDiskStall(ReplicaStatus status) {
    List<ReplicaStatus.PeerStatus> peers = status.peers();
    return ReplicaState.classifyReplica(status, status.self()) == ReplicaState.DISK_STALLED
        && status.leader() != Membership.NO_REPLICA
        && peers.get(status.leader()).isAvailable()
        && peers.stream().filter(ReplicaStatus.PeerStatus::isAvailable).count() > peers.size() / 2;
  }

  /** Returns whether {@code status} is too old at {@code nowNanos} to describe the replica. */
  static boolean isStalled(ReplicaStatus status, long nowNanos) {
    return checkProgress(status, nowNanos, READINESS_TIMEOUT) != null;
  }

  private static @Nullable Failure checkProgress(
      ReplicaStatus status, long nowNanos, Duration timeout) {
    Duration age = Duration.ofNanos(nowNanos - status.createdNanos());
    return age.compareTo(timeout) > 0
        ? new Failure("stalled", "the protocol thread has not run for " + age.toMillis() + " ms")
        : null;
  }
}
