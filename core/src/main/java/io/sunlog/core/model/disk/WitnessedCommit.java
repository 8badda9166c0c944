package io.sunlog.core.model.disk;

import io.sunlog.core.model.log.LogPosition;

/**
 * A {@code position} that was reported as committed in the epoch that began in {@code epochTerm}.
 */
public record WitnessedCommit(long epochTerm, LogPosition position) {
  public static final WitnessedCommit NONE = new WitnessedCommit(0, LogPosition.ORIGIN);
}
