package io.sunlog.core.admin;

import static java.util.Objects.requireNonNull;

import io.sunlog.core.execution.Applier;
import io.sunlog.core.model.log.LogEntry;
import io.sunlog.core.model.log.Payload.ClusterVersion;
import io.sunlog.core.model.message.VersionReport;
import io.sunlog.core.model.support.ReportedMinimum;
import io.sunlog.core.model.support.Versions;
import io.sunlog.core.state.LocalState;
import io.sunlog.core.state.context.ReplicaContext;
import java.util.function.ToIntFunction;

/** The versions that the replicas report, and the cluster version that follows from them. */
public record ReportedVersions(ReplicaContext context, LocalState local, Applier applier) {
  /** Returns the last report of {@code replica}, which may be this one. */
  public VersionReport getReport(int replica) {
    return replica != context.getSelf()
        ? local.peers().getVersions(replica)
        : new VersionReport(
            context.getSoftwareVersion(),
            Versions.MIN_PROTOCOL,
            Versions.DATA_DIRECTORY_FORMAT,
            Versions.BACKUP_FORMAT,
            applier.getSupportedVersion(),
            applier.getState().getClusterVersion());
  }

  /** Returns the cluster version at the end of the log, committed or not. */
  public ClusterVersion findLoggedVersion() {
    ClusterVersion version = applier.getState().getClusterVersion();
    long index = applier.getAppliedIndex();
    while (index < local.log().getLastIndex()
        && !version.includesVersion(applier.getSupportedVersion())) {
      LogEntry entry = local.log().getEntry(index + 1);
      version = version.advanceTo(entry);
      index = entry.getLastIndex();
    }
    return version;
  }

  /**
   * Returns the version that should follow {@code current}, or an equal one if that should stay.
   * {@link Versions#MIN_PROTOCOL} does not wait for absent replicas, as no older one can connect.
   */
  public ClusterVersion computeNextVersion(ClusterVersion current) {
    return current.includesVersion(applier.getSupportedVersion())
        ? current
        : new ClusterVersion(
            Math.max(Versions.MIN_PROTOCOL, computeNextNumber(current, ClusterVersion::protocol)),
            computeNextNumber(current, ClusterVersion::stateMachine));
  }

  /** An earlier report does not count, because the replica may have been rolled back since. */
  boolean hasCurrentReport(int replica) {
    return replica == context.getSelf() || local.peers().isConnected(replica);
  }

  /**
   * A log without a version is new, or from a release whose replicas must all stop for the upgrade.
   * No older code runs then, so the first version does not wait for absent replicas.
   */
  private int computeNextNumber(ClusterVersion current, ToIntFunction<ClusterVersion> number) {
    ReportedMinimum minimum =
        requireNonNull(
            ReportedMinimum.findMinimum(
                context.getReplicaCount(),
                replica ->
                    hasCurrentReport(replica)
                        ? number.applyAsInt(getReport(replica).supported())
                        : ReportedMinimum.NOT_REPORTED));
    int currentNumber = number.applyAsInt(current);
    return minimum.allReported() || currentNumber == 0
        ? Math.max(currentNumber, (int) minimum.value())
        : currentNumber;
  }
}
