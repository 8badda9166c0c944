package io.sunlog.bench.fault;

import io.sunlog.api.v1.ReplicaStatus;
import io.sunlog.bench.cluster.Leadership;
import io.sunlog.bench.monitor.StatusMonitor;
import io.sunlog.bench.workload.Fault.Trigger;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Recognizes the first handoff or quorum change in a stream of statuses. Thread-safe. */
final class TriggerMatcher {
  private final Trigger trigger;
  private @Nullable ReplicaStatus baseline;

  /** {@code baseline} is the leader's status when the trigger is armed, or null if none leads. */
  TriggerMatcher(Trigger trigger, @Nullable ReplicaStatus baseline) {
    this.trigger = trigger;
    this.baseline = baseline;
  }

  /** Returns the leadership at the moment of the event, if {@code status} shows one. */
  synchronized Optional<Leadership> matchStatus(ReplicaStatus status) {
    ReplicaStatus previous = baseline;
    if (previous != null && status.getTerm() < previous.getTerm()) {
      return Optional.empty();
    }
    String oldLeader = previous == null ? status.getId() : previous.getId();
    if (trigger == Trigger.HANDOFF
        && status.getId().equals(oldLeader)
        && !status.getHandoffTarget().isEmpty()) {
      return Optional.of(new Leadership(oldLeader, status.getHandoffTarget()));
    }
    if (!StatusMonitor.isLeader(status)) {
      return Optional.empty();
    }
    if (previous == null) {
      baseline = status;
      return Optional.empty();
    }
    if (status.getTerm() == previous.getTerm() && status.getLastIndex() < previous.getLastIndex()) {
      return Optional.empty();
    }
    baseline = status;
    return switch (trigger) {
      // A new leader in the same term means a handoff that was completed between two polls.
      case HANDOFF ->
          status.getTerm() == previous.getTerm() && !status.getId().equals(oldLeader)
              ? Optional.of(new Leadership(oldLeader, status.getId()))
              : Optional.empty();
      case QUORUM_CHANGE ->
          status.getReplicationQuorum() != previous.getReplicationQuorum()
                  || status.getReadQuorum() != previous.getReadQuorum()
              ? Optional.of(new Leadership(status.getId(), null))
              : Optional.empty();
    };
  }
}
