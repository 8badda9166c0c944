package io.sunlog.server.monitoring;

import static io.sunlog.server.translation.Responses.formatName;

import io.sunlog.core.model.log.Payload;
import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.message.VersionReport;
import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.model.request.Outcome;
import io.sunlog.core.state.ReplicaStatus;
import io.sunlog.core.state.context.ProtocolEvent;
import io.sunlog.core.tuning.GatewayLoad;
import io.sunlog.core.tuning.ReadStrategy;
import io.sunlog.node.NodeConfiguration;
import io.sunlog.node.SunlogNode;
import io.sunlog.node.loop.ProtocolClock;
import io.sunlog.node.tls.ReplicaTls;
import io.sunlog.server.translation.Responses;
import java.io.File;
import java.util.EnumSet;

/** Converts a replica's status and counters to metrics, at the time of a scrape. */
final class ReplicaMetrics {
  private final SunlogNode node;
  private final NodeConfiguration configuration;
  private final ReplicaStatus status;
  private final MetricWriter metrics;

  ReplicaMetrics(
      SunlogNode node,
      NodeConfiguration configuration,
      ReplicaStatus status,
      MetricWriter metrics) {
    this.node = node;
    this.configuration = configuration;
    this.status = status;
    this.metrics = metrics;
  }

  void writeMetrics() {
    writeHealth();
    IncidentMetrics.writeMetrics(
        status,
        Diagnosis.diagnoseCluster(configuration.membership(), status, ProtocolClock.readNanos()),
        metrics);
    writeVersions();
    writeQuorums();
    writeLeases();
    writeLog();
    new FeedMonitor(node, configuration).writeMetrics(status, metrics);
    writeMemory();
    writeRequests();
    writePeers();
    writeCertificate();
  }

  private void writeHealth() {
    metrics.addFlag("ready", "1 if /readyz succeeds.", HealthChecks.checkReadiness(node) == null);
    metrics.addFlag(
        "has_leader", "1 if the replica knows a leader.", status.leader() != Membership.NO_REPLICA);
    var roles = metrics.createGauge("role", "1 for the replica's present role.");
    for (ReplicaStatus.Role role : ReplicaStatus.Role.values()) {
      roles.addSeries(role == status.role() ? 1 : 0, "role", formatName(role));
    }
    metrics.addGauge("term", "The current term.", status.term());
    metrics.addGauge(
        "failures_tolerated",
        "How many more replicas can fail while an election stays possible; negative if none is"
            + " possible.",
        status.toleratedFailures());
    metrics.addFlag(
        "restart_safe",
        "1 if the other available replicas form an election quorum.",
        status.isRestartSafe(status.self()));
    var events =
        metrics.createCounter(
            "protocol_events", "Elections, handoffs, snapshots and the protocol's other events.");
    for (ProtocolEvent event : ProtocolEvent.values()) {
      events.addSeries(node.getCounters().getEventCount(event), "event", formatName(event));
    }
  }

  private void writeVersions() {
    VersionReport report = status.versions().get(status.self());
    metrics
        .createGauge("software_version", "1 for the release that runs.")
        .addSeries(1, "version", report.software());
    var supported =
        metrics.createGauge(
            "supported_version", "The highest version that the replica implements.");
    supported.addSeries(report.supported().protocol(), "component", "protocol");
    supported.addSeries(report.supported().stateMachine(), "component", "inventory");
    supported.addSeries(report.dataDirectoryFormat(), "component", "data_directory");
    supported.addSeries(report.backupFormat(), "component", "backup");
    var enabled =
        metrics.createGauge("cluster_version", "The version that the applied log has enabled.");
    enabled.addSeries(report.enabled().protocol(), "component", "protocol");
    enabled.addSeries(report.enabled().stateMachine(), "component", "inventory");
  }

  private void writeQuorums() {
    metrics.addGauge("replicas", "The size of the replica set.", status.peers().size());
    var quorums = metrics.createGauge("quorum_replicas", "The size of each quorum.");
    quorums.addSeries(status.quorums().replicationQuorum(), "quorum", "replication");
    quorums.addSeries(status.quorums().readQuorum(), "quorum", "read");
    quorums.addSeries(status.electionQuorum(), "quorum", "election");
    metrics.addFlag(
        "controller_paused",
        "1 if the controller only enforces the pins.",
        !status.policy().controllerEnabled());
  }

  private void writeLeases() {
    metrics.addFlag(
        "term_lease", "1 if the replica holds a lease on its term.", status.termLease());
    if (status.role() != ReplicaStatus.Role.LEADER) {
      return;
    }
    var grants = metrics.createGauge("open_grants", "The grants of each holder.");
    var scopes = metrics.createGauge("granted_scopes", "The events in each holder's open grants.");
    for (int replica = 0; replica < status.peers().size(); replica++) {
      String holder = configuration.membership().getId(replica);
      grants.addSeries(status.countGrants(replica), "holder", holder);
      scopes.addSeries(status.countGrantedScopes(replica), "holder", holder);
    }
  }

  private void writeLog() {
    metrics.addGauge("last_index", "The index of the last entry in the log.", status.lastIndex());
    metrics.addGauge("commit_index", "The last index known to be committed.", status.commitIndex());
    metrics.addGauge("applied_index", "The last index applied.", status.appliedIndex());
    metrics.addGauge("snapshot_index", "The index of the latest snapshot.", status.snapshotIndex());
    metrics
        .createHistogram(
            "log_write_duration_seconds",
            "The time from submitting a batch of the log until it is fsynced.")
        .addSeries(status.measurements().logWrites());
    Message.Heartbeat heartbeat = status.peers().get(status.self()).heartbeat();
    metrics.addFlag(
        "disk_stalled",
        "1 if the disk has stopped completing writes.",
        heartbeat != null && heartbeat.diskStalled());
    File directory = configuration.dataDirectory().toFile();
    metrics.addGauge(
        "disk_available_bytes",
        "The free space for the data directory.",
        directory.getUsableSpace());
    metrics.addGauge(
        "disk_size_bytes",
        "The size of the data directory's file system.",
        directory.getTotalSpace());
  }

  private void writeMemory() {
    var used =
        metrics.createGauge("memory_used_bytes", "The modelled size of the replicated state.");
    used.addSeries(status.memory().stateBytes(), "state", "inventory");
    used.addSeries(status.memory().residentBytes(), "state", "resident");
    used.addSeries(status.memory().sessionBytes(), "state", "sessions");
    Payload.MemoryBudget budget = status.memory().budget();
    if (budget != null) {
      var limits =
          metrics.createGauge(
              "memory_budget_bytes",
              "The limit on the modelled size, from the smallest heap and disk.");
      limits.addSeries(budget.getTotalStateBytes(), "state", "inventory");
      limits.addSeries(budget.stateBytes(), "state", "resident");
      limits.addSeries(budget.sessionBytes(), "state", "sessions");
    }
  }

  private void writeRequests() {
    Message.Heartbeat heartbeat = status.peers().get(status.self()).heartbeat();
    GatewayLoad load = heartbeat == null ? GatewayLoad.NONE : heartbeat.telemetry().load();
    var arrivals =
        metrics.createCounter("requests", "Reads and writes of this replica's own clients.");
    long readCount = load.readCount() + node.getCounters().getCallerRefusalCount(false);
    long writeCount = load.writeCount() + node.getCounters().getCallerRefusalCount(true);
    arrivals.addSeries(readCount, "operation", "read");
    arrivals.addSeries(writeCount, "operation", "write");
    var completed =
        metrics.createCounter(
            "completed_requests", "Own clients' reads and writes that were ok or rejected.");
    completed.addSeries(load.answeredReadCount(), "operation", "read");
    completed.addSeries(load.answeredWriteCount(), "operation", "write");
    metrics
        .createCounter(
            "failed_requests", "Own clients' reads and writes that got the outcome unknown.")
        .addSeries(heartbeat == null ? 0 : heartbeat.telemetry().failedRequestCount());
    var tokenReads =
        metrics.createCounter(
            "reads", "Reads of this replica's own clients, by whether a clock token was usable.");
    tokenReads.addSeries(load.tokenReadCount(), "clock_token", "usable");
    tokenReads.addSeries(load.readCount() - load.tokenReadCount(), "clock_token", "none");
    var unknown =
        metrics.createCounter("unknown_outcomes", "Requests answered with the outcome unknown.");
    for (Outcome.Reason reason : EnumSet.complementOf(EnumSet.of(Outcome.Reason.LIMITED))) {
      unknown.addSeries(
          node.getCounters().getUnknownOutcomeCount(reason), "reason", formatName(reason));
    }
    unknown.addSeries(
        node.getCounters().getExpiredSessionCount(), "reason", Responses.SESSION_EXPIRED);
    metrics.addGauge(
        "pending_requests", "Requests that await an answer.", status.pendingRequestCount());
    metrics.addGauge(
        "active_clients",
        "An estimate of the client ids that wrote in the last second.",
        load.activeClientCount());
    metrics
        .createHistogram(
            "write_duration_seconds", "The time from a write's admission to its result.")
        .addSeries(status.measurements().requests().writes());
    var reads =
        metrics.createHistogram(
            "read_duration_seconds", "The time from a read's admission to its result.");
    for (ReadStrategy strategy : ReadStrategy.values()) {
      reads.addSeries(
          status.measurements().requests().getReads(strategy), "strategy", formatName(strategy));
    }
  }

  private void writeCertificate() {
    ReplicaTls tls = configuration.tls();
    if (tls != null) {
      metrics.addGauge(
          "certificate_expiry_timestamp_seconds",
          "When the certificate in use expires.",
          tls.getContexts().getCertificate().getNotAfter().toInstant().getEpochSecond());
    }
  }

  private void writePeers() {
    var connected =
        metrics.createGauge(
            "peer_connected", "1 if messages have recently passed to the peer and back.");
    var roundTrips =
        metrics.createGauge(
            "peer_round_trip_seconds", "The least of the latest round trips to a connected peer.");
    var lags =
        metrics.createGauge(
            "peer_lag_entries",
            "On the leader: the commit index minus the last index that the peer reported.");
    for (int replica = 0; replica < status.peers().size(); replica++) {
      if (replica == status.self()) {
        continue;
      }
      ReplicaStatus.PeerStatus peer = status.peers().get(replica);
      String id = configuration.membership().getId(replica);
      connected.addSeries(peer.connected() ? 1 : 0, "peer", id);
      if (peer.connected()) {
        roundTrips.addSeries(peer.roundTripMicros() / 1e6, "peer", id);
      }
      if (status.role() == ReplicaStatus.Role.LEADER) {
        lags.addSeries(peer.lagEntries(), "peer", id);
      }
    }
  }
}
