package io.sunlog.bench.statistics;

/** How an operation ended. */
public enum Completion {
  OK,
  REJECTED,
  /** Refused as invalid. */
  FAILED,
  /** Timed out or shed, by a replica or by the generator. */
  UNKNOWN;

  /** Returns whether the cluster decided the operation in its history. */
  public boolean isAcknowledged() {
    return this == OK || this == REJECTED;
  }
}
