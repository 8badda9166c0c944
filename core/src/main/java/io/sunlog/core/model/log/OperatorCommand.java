package io.sunlog.core.model.log;

import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.tuning.TuningPolicy;
import io.sunlog.core.tuning.TuningPolicy.Setting;
import java.util.Collections;
import java.util.EnumMap;
import java.util.Map;

/** What an operator's change does, if it is valid at its log index. */
public sealed interface OperatorCommand {
  /** Throws {@link IllegalArgumentException} if this is invalid at every index. */
  default void validateFor(Membership membership) {
    switch (this) {
      case SetPolicy(Map<Setting, Integer> values) -> {
        for (Setting setting : values.keySet()) {
          if (!setting.isClusterWide()) {
            throw new IllegalArgumentException(
                setting.getKey() + " is set in each replica's configuration, and not in the log");
          }
        }
        TuningPolicy policy = TuningPolicy.AUTOMATIC.withValues(values);
        policy.validateFor(membership);
        policy.validateLeaders(membership);
      }
      case MoveLeader(int target) -> validateReplica(membership, target);
      case AnnounceSale sale -> validateReplica(membership, sale.replica());
      case CancelAnnouncements(int replica) -> validateReplica(membership, replica);
    }
  }

  /** Throws {@link IllegalArgumentException} unless {@code membership} has {@code replica}. */
  static void validateReplica(Membership membership, int replica) {
    if (replica < 0 || replica >= membership.getReplicaCount()) {
      throw new IllegalArgumentException("there is no replica with index " + replica);
    }
  }

  /** Sets all of the cluster-wide {@code values}, or none. */
  record SetPolicy(Map<Setting, Integer> values) implements OperatorCommand {
    public SetPolicy {
      if (values.isEmpty()) {
        throw new IllegalArgumentException("values must not be empty");
      }
      values = Collections.unmodifiableMap(new EnumMap<>(values));
    }
  }

  /** Records {@code target} as the replica to which the leader hands off. */
  record MoveLeader(int target) implements OperatorCommand {}

  /**
   * Announces a sale in the region whose first replica is {@code replica}.
   *
   * @param openingMillis the UTC time of the opening, since 1970
   */
  record AnnounceSale(int replica, long openingMillis) implements OperatorCommand {}

  /** Drops the announcements for the region whose first replica is {@code replica}. */
  record CancelAnnouncements(int replica) implements OperatorCommand {}
}
