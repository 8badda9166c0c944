package io.sunlog.core.state.peer;

import io.sunlog.core.model.support.Timeouts;

/** Decides, from successive comparisons, for how long one replica counts as slow. */
final class SlownessHistory {
  /** Exceeds the time for which a single stall stays in a {@link ResponseWindow}. */
  private static final long REQUIRED_EVIDENCE_NANOS =
      ResponseWindow.DURATION_NANOS + 500 * Timeouts.MILLISECOND;

  /** The part of that evidence which fewer than half of the observers can give. */
  private static final long MAX_REPORTED_EVIDENCE_NANOS = 1500 * Timeouts.MILLISECOND;

  /** A period with late responses outweighs a period without that is this many times as long. */
  private static final int LATE_PERIOD_WEIGHT = 4;

  private static final long MIN_RECOVERY_TIME_NANOS = 5000 * Timeouts.MILLISECOND;
  private static final long MAX_RECOVERY_TIME_NANOS = 32 * MIN_RECOVERY_TIME_NANOS;

  /**
   * Only another leadership can show whether a link has recovered, and writes fail if it has not.
   */
  private static final long MIN_BACKLOG_RECOVERY_TIME_NANOS = 8 * MIN_RECOVERY_TIME_NANOS;

  /** A replica that becomes slow again within this time needs twice as long to recover. */
  private static final long RECURRENCE_PERIOD_NANOS = 60_000 * Timeouts.MILLISECOND;

  private long evidenceNanos;
  private long reportedEvidenceNanos;
  private long recoveryNanos = MIN_RECOVERY_TIME_NANOS;
  private long remainingRecoveryNanos;
  private long remainingRecurrenceNanos;

  boolean isSlow() {
    return remainingRecoveryNanos > 0;
  }

  void recordLatePeriod(long durationNanos) {
    evidenceNanos = Math.min(REQUIRED_EVIDENCE_NANOS, evidenceNanos + durationNanos);
    if (isSlow()) {
      remainingRecoveryNanos =
          Math.min(recoveryNanos, remainingRecoveryNanos + LATE_PERIOD_WEIGHT * durationNanos);
    } else if (evidenceNanos + reportedEvidenceNanos >= REQUIRED_EVIDENCE_NANOS) {
      startSlowness(MIN_RECOVERY_TIME_NANOS);
    }
  }

  void recordLinkBacklog() {
    startSlowness(MIN_BACKLOG_RECOVERY_TIME_NANOS);
  }

  private void startSlowness(long minRecoveryNanos) {
    recoveryNanos =
        remainingRecurrenceNanos > 0
            ? Math.clamp(2 * recoveryNanos, minRecoveryNanos, MAX_RECOVERY_TIME_NANOS)
            : minRecoveryNanos;
    remainingRecoveryNanos = recoveryNanos;
    remainingRecurrenceNanos = RECURRENCE_PERIOD_NANOS;
  }

  /** Records a period in which some observers, but fewer than half, had late responses. */
  void recordReportedPeriod(long durationNanos) {
    reportedEvidenceNanos =
        Math.min(MAX_REPORTED_EVIDENCE_NANOS, reportedEvidenceNanos + durationNanos);
  }

  void recordNormalPeriod(long durationNanos) {
    reportedEvidenceNanos = Math.max(0, reportedEvidenceNanos - durationNanos);
    evidenceNanos = Math.max(0, evidenceNanos - durationNanos / LATE_PERIOD_WEIGHT);
    if (isSlow()) {
      remainingRecoveryNanos = Math.max(0, remainingRecoveryNanos - durationNanos);
    } else {
      remainingRecurrenceNanos = Math.max(0, remainingRecurrenceNanos - durationNanos);
    }
  }
}
