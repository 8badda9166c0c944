package io.sunlog.core.tuning;

import java.util.List;

/**
 * Chooses the {@link Plan}. It is deterministic, and only the protocol thread calls it. No decision
 * can violate safety.
 */
public interface Controller {
  int MAX_ANNOUNCEMENT_COUNT = 64;

  /** How far ahead a sale can be announced. */
  long MAX_SALE_DELAY_MILLIS = 30L * 24 * 3600 * 1000;

  /** How long before its opening an announced sale gets the leader, at the earliest. */
  long SALE_LEAD_MILLIS = 2000;

  /** How long after its opening an unconfirmed sale keeps the leader. */
  long SALE_HOLD_MILLIS = 5000;

  /** A second announcement for the same region, this close to the first, replaces it. */
  long DUPLICATE_SALE_MILLIS = 5000;

  /**
   * Returns the plan to follow now, pins included. A leader calls this about every 100 ms, and at
   * once starts a handoff if the plan names another eligible leader. A change of {@code w} that is
   * due at the same time is left to the new leader.
   */
  Plan choosePlan(Observation observation);

  /** Reports, to the leader, the demand for each scope at {@code gateway}. */
  default void recordScopeDemand(int gateway, ScopeDemand demand, long nowNanos) {}

  /**
   * Reports that this replica became the leader.
   *
   * @param inheritedState the latest result of a former leader's {@link #exportState} that reached
   *     this replica: fresh after a handoff, possibly old after an election, or empty
   * @param stateAgeNanos an estimate of the time since that export
   * @param handoff whether the leadership came by a handoff, and not by an election
   */
  void startLeadership(byte[] inheritedState, long stateAgeNanos, boolean handoff, long nowNanos);

  /** Reports that an operator is moving the leader to {@code target}, before the export. */
  void recordManualMove(int target, long nowNanos);

  /** Reports that the leader hands off to {@code target} for {@code reason}, before the export. */
  default void recordForcedMove(int target, String reason) {}

  /**
   * Reports that a sale opens in {@code region} after {@code delayNanos}. Returns false if {@link
   * #MAX_ANNOUNCEMENT_COUNT} are pending, or if this controller takes none.
   */
  default boolean announceSale(String region, long delayNanos, long nowNanos) {
    return false;
  }

  /** Drops the announcements for {@code region}. */
  default void cancelAnnouncements(String region) {}

  /** Returns the state that a successor needs, in at most 64 KiB and without clock readings. */
  byte[] exportState(long nowNanos);

  /** Returns the reasons for the present plan, in the controller's own encoding. */
  byte[] explainPlan(long nowNanos);

  /** Like {@link #explainPlan(long)}, and also lists {@code pendingSales}. */
  default byte[] explainPlan(List<PendingSale> pendingSales, long nowNanos) {
    return explainPlan(nowNanos);
  }
}
