package io.sunlog.node.storage;

import io.sunlog.core.model.log.LogId;

/** The owner of a data directory. Storage refuses a directory that has another owner. */
public record StorageIdentity(String clusterId, String replicaId, LogId logId) {
  /** Names a replica whose configuration has no log id. */
  public StorageIdentity(String clusterId, String replicaId) {
    this(clusterId, replicaId, LogId.deriveFrom(clusterId));
  }

  public boolean hasConfiguredLogId() {
    return !logId.equals(LogId.deriveFrom(clusterId));
  }
}
