package io.sunlog.core.model.message;

import io.sunlog.core.model.log.Payload.ClusterVersion;

/**
 * The versions of one start of a replica. Only the last two affect the protocol.
 *
 * @param supported the highest versions that its code implements
 * @param enabled the cluster version of its applied state
 */
public record VersionReport(
    String software,
    int minProtocol,
    int dataDirectoryFormat,
    int backupFormat,
    ClusterVersion supported,
    ClusterVersion enabled) {
  /** The report of a peer that has never replied. */
  public static final VersionReport NONE =
      new VersionReport("", 0, 0, 0, ClusterVersion.NONE, ClusterVersion.NONE);
}
