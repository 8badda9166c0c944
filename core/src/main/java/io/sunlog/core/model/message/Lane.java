package io.sunlog.core.model.message;

/**
 * A class of traffic with its own connection, so that it cannot queue behind another class. A lane
 * should keep the order of its messages. It may lose them, and safety depends on neither.
 */
public enum Lane {
  /** Heartbeats and votes. */
  CONTROL,
  /** Entries, proposals, read probes and proxied requests. */
  DATA,
  /** Snapshot transfer. */
  BULK
}
