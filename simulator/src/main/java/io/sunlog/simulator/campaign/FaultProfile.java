package io.sunlog.simulator.campaign;

/** The mix of faults in a random run. */
public enum FaultProfile {
  /** A random subset of all faults. */
  STANDARD,

  /** Every third fault is a rollback to a recent copy, among crashes, pauses and partitions. */
  ROLLBACKS,

  /**
   * The standard faults, mostly on nine replicas. In the resumption phase, the replicas outside the
   * quorum have several faults, and any inside it have just restarted or have a slow disk.
   */
  OUTAGES,

  /** The standard faults, except stopped clocks, and reads that accept staleness. */
  STALE_READS,

  /** The standard faults, with transactions, channels, access codes, transfers and check-ins. */
  PRESALES,

  /** The standard faults, with scheduled openings and closings, and reads of totals. */
  SCHEDULED_SALES,

  /** The standard faults, with conditional appends to named streams. */
  STREAMS,

  /** The standard faults, with transactions, groups and reads across events. */
  TRANSACTIONS
}
