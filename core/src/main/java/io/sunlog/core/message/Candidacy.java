package io.sunlog.core.message;

import io.sunlog.core.log.LogPosition;
import io.sunlog.core.quorum.Membership;

/** A possible leader. The more up-to-date log is better, and of equal ones the lower index. */
public record Candidacy(int replica, LogPosition lastPosition) {
  /** Worse than any replica's candidacy. */
  public static final Candidacy NONE =
      new Candidacy(Membership.MAX_REPLICA_COUNT, LogPosition.ORIGIN);

  public boolean isBetterThan(Candidacy other) {
    int order = lastPosition.compareTo(other.lastPosition);
    return order > 0 || (order == 0 && replica < other.replica);
  }
}
