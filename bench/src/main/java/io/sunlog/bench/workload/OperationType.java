package io.sunlog.bench.workload;

/** The operations that a workload can ask for. */
public enum OperationType {
  SEAT,
  RANGE,
  SUMMARY,
  HOLD,
  PURCHASE,
  RELEASE,
  REFUND;

  public boolean isRead() {
    return this == SEAT || this == RANGE || this == SUMMARY;
  }
}
