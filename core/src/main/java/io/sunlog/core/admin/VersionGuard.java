package io.sunlog.core.admin;

import io.sunlog.core.model.disk.UnsupportedVersionException;
import io.sunlog.core.model.log.LogPosition;
import io.sunlog.core.model.log.Payload;
import io.sunlog.core.model.log.Payload.ClusterVersion;
import io.sunlog.core.model.message.VersionReport;
import io.sunlog.core.model.support.Timeouts;
import io.sunlog.core.state.context.ReplicaContext;
import io.sunlog.core.state.durable.LogListener;
import io.sunlog.statemachine.StateMachine;
import java.util.List;
import java.util.StringJoiner;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Stops a replica that is too old for the cluster version, and publishes the {@link VersionGate} of
 * one that is newer.
 */
public final class VersionGuard implements LogListener {
  /** Bounds the wait for a version that is due, since the leader may reach fewer replicas. */
  private static final long ENABLING_TIMEOUT_NANOS = 2000 * Timeouts.MILLISECOND;

  private final ReportedVersions reports;
  private final ReplicaContext context;
  private final ClusterVersion supported;
  private final BooleanSupplier serving;
  private final Consumer<VersionGate> gateListener;
  private final ReplicaContext.Stopwatch sinceOutOfSync;

  /** The highest version that a peer has applied. */
  private ClusterVersion peerVersion = ClusterVersion.NONE;

  private boolean allEnabled;
  private boolean startComplete;

  /** {@code serving} tells whether the replica is in sync with a leader. */
  public VersionGuard(
      ReportedVersions reports, BooleanSupplier serving, Consumer<VersionGate> gateListener) {
    this.reports = reports;
    this.serving = serving;
    this.gateListener = gateListener;
    context = reports.context();
    supported = reports.applier().getSupportedVersion();
    sinceOutOfSync = context.startStopwatch();
  }

  public VersionReport createOwnReport() {
    return reports.getReport(context.getSelf());
  }

  /** Returns each replica's last report, by index. */
  public List<VersionReport> listReports() {
    return IntStream.range(0, context.getReplicaCount()).mapToObj(reports::getReport).toList();
  }

  /** Returns false from the start until the replica first serves with no higher version due. */
  public boolean isStartComplete() {
    return startComplete;
  }

  public void handleReport(int peer, VersionReport report) {
    if (!peerVersion.includesVersion(report.enabled())) {
      requireSupport("replica " + context.getReplicaId(peer), report.enabled());
      peerVersion = report.enabled();
    }
  }

  @Override
  public void onProtocolEntryAppended(LogPosition position, Payload payload) {
    if (payload instanceof ClusterVersion version) {
      requireSupport("log entry " + position.index(), version);
    }
  }

  /** Publishes the gate for the present state. Call it after entries were applied. */
  public void publishGate() {
    if (allEnabled) {
      return;
    }
    ClusterVersion applied = reports.applier().getState().getClusterVersion();
    ClusterVersion enabled = applied.includesVersion(peerVersion) ? applied : peerVersion;

    allEnabled = enabled.includesVersion(supported);
    boolean inSync = serving.getAsBoolean();
    if (!inSync) {
      sinceOutOfSync.restart();
    }
    boolean stable = inSync && enabled.includesVersion(reports.computeNextVersion(enabled));
    int number = Math.max(StateMachine.INITIAL_VERSION, enabled.stateMachine());
    gateListener.accept(
        number >= supported.stateMachine()
            ? VersionGate.OPEN
            : new VersionGate(number, stable ? describeOlderReplicas(number) : null));
    startComplete |= allEnabled || stable || sinceOutOfSync.hasElapsed(ENABLING_TIMEOUT_NANOS);
  }

  private String describeOlderReplicas(int enabledNumber) {
    StringJoiner text = new StringJoiner(", ");
    for (int replica = 0; replica < context.getReplicaCount(); replica++) {
      if (!reports.hasCurrentReport(replica)) {
        text.add(context.getReplicaId(replica) + " (not connected)");
      } else if (reports.getReport(replica).supported().stateMachine() <= enabledNumber) {
        text.add(context.getReplicaId(replica) + " (not upgraded)");
      }
    }
    return text.toString();
  }

  private void requireSupport(String source, ClusterVersion version) {
    try {
      UnsupportedVersionException.requireSupport(source, version, supported);
    } catch (UnsupportedVersionException e) {
      throw new IllegalStateException(e.getMessage(), e);
    }
  }
}
