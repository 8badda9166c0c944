package io.sunlog.core.model.message;

import io.sunlog.core.model.log.LogPosition;
import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.model.support.Wire;

/**
 * A possible leader. The more up-to-date log is better; of equal ones that nearer to the last
 * leader, which was placed for the demand, and then the lower index.
 *
 * @param leaderDistanceMillis the round trip to the last leader, as {@code replica} itself reports
 *     it
 */
public record Candidacy(
    @Wire.Range(max = Membership.MAX_REPLICA_COUNT) int replica,
    LogPosition lastPosition,
    int leaderDistanceMillis) {
  /** The distance of a replica that has had no leader since its start. */
  public static final int UNKNOWN_DISTANCE = Integer.MAX_VALUE;

  /** Worse than any replica's candidacy. */
  public static final Candidacy NONE =
      new Candidacy(Membership.MAX_REPLICA_COUNT, LogPosition.ORIGIN, UNKNOWN_DISTANCE);

  public boolean isBetterThan(Candidacy other) {
    int order = lastPosition.compareTo(other.lastPosition);
    if (order == 0) {
      order = Integer.compare(other.leaderDistanceMillis, leaderDistanceMillis);
    }
    return order > 0 || (order == 0 && replica < other.replica);
  }
}
