package io.sunlog.server.monitoring;

import io.sunlog.api.v1.Announcement;
import io.sunlog.api.v1.ClusterVersion;
import io.sunlog.api.v1.MemoryStatus;
import io.sunlog.api.v1.ReplicaVersions;
import io.sunlog.api.v1.Response;
import io.sunlog.controller.AnnouncedSales;
import io.sunlog.core.model.log.LogId;
import io.sunlog.core.model.log.Payload;
import io.sunlog.core.model.memory.MemoryUse;
import io.sunlog.core.model.message.Election;
import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.message.VersionReport;
import io.sunlog.core.model.message.VoterState;
import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.model.support.ReplicaSets;
import io.sunlog.core.state.ReplicaStatus;
import io.sunlog.core.tuning.ReadStrategy;
import io.sunlog.node.NodeConfiguration;
import io.sunlog.node.loop.ProtocolClock;
import io.sunlog.server.translation.PolicyTranslator;
import io.sunlog.server.translation.Responses;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.stream.IntStream;

/** Converts the core's status, which names replicas by index, to the API's. */
public final class StatusTranslator {
  private final String clusterId;
  private final LogId logId;
  private final Membership membership;
  private final TrafficHistory traffic;
  private final AnnouncedSales announcedSales;

  public StatusTranslator(NodeConfiguration configuration, TrafficHistory traffic) {
    clusterId = configuration.clusterId();
    logId = configuration.logId();
    membership = configuration.membership();
    this.traffic = traffic;
    announcedSales = new AnnouncedSales(membership);
  }

  public Response.Builder translateStatus(ReplicaStatus status) {
    Response.Builder response = Responses.createOk().setIndex(status.appliedIndex());
    HealthChecks.Failure failure = HealthChecks.checkReadiness(status, ProtocolClock.readNanos());
    VersionReport versions = status.versions().get(status.self());
    Message.Heartbeat heartbeat = status.peers().get(status.self()).heartbeat();
    var message = response.getStatusBuilder();
    message
        .setId(membership.getId(status.self()))
        .setRegion(membership.getRegion(status.self()))
        .setClusterId(clusterId)
        .setLogId(logId.toString())
        .setRestored(!status.lostIndexes().isEmpty())
        .setEpoch(
            heartbeat == null || heartbeat.epoch().isNone() ? "" : heartbeat.epoch().toString())
        .setBootstrapPermitted(heartbeat != null && heartbeat.bootstrapPermitted())
        .setWallClockMicros(ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now()))
        .setRole(Responses.formatName(status.role()))
        .setTerm(status.term())
        .setLeader(formatReplica(status.leader()))
        .setHandoffTarget(formatReplica(status.handoffTarget()))
        .setProxyTarget(formatReplica(status.proxy()))
        .setReplicationQuorum(status.quorums().replicationQuorum())
        .setElectionQuorum(status.electionQuorum())
        .setReadQuorum(status.quorums().readQuorum())
        .setCommitIndex(status.commitIndex())
        .setAppliedIndex(status.appliedIndex())
        .setLastIndex(status.lastIndex())
        .setSnapshotIndex(status.snapshotIndex())
        .setVoter(status.voterState() == VoterState.VOTER)
        .setReady(failure == null)
        .setNotReadyReason(failure == null ? "" : failure.reason())
        .setRestartSafe(status.isRestartSafe(status.self()))
        .setTermLease(status.termLease())
        .setSuspectsLeader(status.suspectsLeader())
        .setPolicy(new PolicyTranslator(membership).formatPolicy(status.policy()))
        .setMemory(formatMemory(status.memory()))
        .setVersions(formatVersions(versions))
        .setClusterVersion(
            ClusterVersion.newBuilder()
                .setProtocol(versions.enabled().protocol())
                .setInventory(versions.enabled().stateMachine()))
        .addAllAnnouncements(listAnnouncements(status))
        .setFailuresTolerated(status.toleratedFailures())
        .setPendingRequests(status.pendingRequestCount());
    for (int replica = 0; replica < membership.getReplicaCount(); replica++) {
      // A region reports quorum reads if any of its gateways uses them.
      String region = membership.getRegion(replica);
      if (ReplicaSets.contains(status.quorumReaders(), replica)) {
        message.putReadStrategies(region, Responses.formatName(ReadStrategy.QUORUM));
      } else if (!message.containsReadStrategies(region)) {
        message.putReadStrategies(
            region, Responses.formatName(status.policy().getLeaderReadStrategy(membership)));
      }
      if (status.countGrants(replica) > 0) {
        int holder = replica;
        message
            .addLeaseHoldersBuilder()
            .setId(membership.getId(replica))
            .setGrants(status.countGrants(replica))
            .setScopes(status.countGrantedScopes(replica))
            .addAllWitnesses(
                IntStream.range(0, membership.getReplicaCount())
                    .filter(witness -> status.isWitnessOf(witness, holder))
                    .mapToObj(membership::getId)
                    .toList());
      }
      if (replica != status.self()) {
        ReplicaStatus.PeerStatus peer = status.peers().get(replica);
        message
            .addPeersBuilder()
            .setId(membership.getId(replica))
            .setRegion(region)
            .setConnected(peer.connected())
            .setVoter(peer.voter())
            .setState(Responses.formatName(ReplicaState.classifyReplica(status, replica)))
            .setRestartSafe(status.isRestartSafe(replica))
            .setRoundTripMs(Math.max(0, peer.roundTripMicros()) / 1000.0)
            .setLag(peer.lagEntries());
      }
    }
    addDiagnosis(status, message);
    status.elections().forEach(election -> addElection(election, message));
    for (var peer : message.getPeersBuilderList()) {
      VersionReport report = status.versions().get(membership.findReplica(peer.getId()));
      if (!report.equals(VersionReport.NONE)) {
        peer.setVersions(formatVersions(report));
      }
    }
    return response;
  }

  private void addDiagnosis(ReplicaStatus status, io.sunlog.api.v1.ReplicaStatus.Builder message) {
    Diagnosis diagnosis = Diagnosis.diagnoseCluster(membership, status, ProtocolClock.readNanos());
    message
        .getDiagnosisBuilder()
        .setState(Responses.formatName(diagnosis.state()))
        .setSummary(diagnosis.summary())
        .setAdvice(diagnosis.advice())
        .addAllReplicas(diagnosis.replicas().stream().map(membership::getId).toList())
        .setLeader(formatReplica(diagnosis.leader()))
        .setStale(!diagnosis.state().hasCurrentView());
    if (diagnosis.state().hasCurrentView()) {
      message
          .setLag(status.peers().get(status.self()).lagEntries())
          .setRequestRates(traffic.getRequestRates());
    }
  }

  private void addElection(Election election, io.sunlog.api.v1.ReplicaStatus.Builder message) {
    message
        .addElectionsBuilder()
        .setTerm(election.term())
        .setLeader(formatReplica(election.winner()))
        .setPreviousLeader(formatReplica(election.loss().leader()))
        .setCause(Responses.formatName(election.loss().cause()))
        .setDescription(ElectionText.describeCause(membership, election.loss()))
        .setAgeMs(election.ageMillis())
        .setLeaderlessMs(election.loss().silenceMillis());
  }

  private List<Announcement> listAnnouncements(ReplicaStatus status) {
    return announcedSales.listSales(status.controllerState(), ProtocolClock.readNanos()).stream()
        .map(
            sale ->
                Announcement.newBuilder()
                    .setRegion(sale.region())
                    .setOpensInMs(Math.round(1000 * sale.opensInSeconds()))
                    .setConflict(
                        status.policy().describeAnnouncementConflict(membership, sale.region()))
                    .build())
        .toList();
  }

  private static ReplicaVersions.Builder formatVersions(VersionReport report) {
    return ReplicaVersions.newBuilder()
        .setSoftware(report.software())
        .setMinProtocol(report.minProtocol())
        .setProtocol(report.supported().protocol())
        .setInventory(report.supported().stateMachine())
        .setDataDirectoryFormat(report.dataDirectoryFormat())
        .setBackupFormat(report.backupFormat());
  }

  private MemoryStatus.Builder formatMemory(MemoryUse use) {
    MemoryStatus.Builder memory =
        MemoryStatus.newBuilder()
            .setInventoryBytes(use.stateBytes())
            .setResidentBytes(use.residentBytes())
            .setSessionBytes(use.sessionBytes());
    Payload.MemoryBudget budget = use.budget();
    return budget == null
        ? memory
        : memory
            .setInventoryBudgetBytes(budget.getTotalStateBytes())
            .setWorkingSetBudgetBytes(budget.stateBytes())
            .setSessionBudgetBytes(budget.sessionBytes())
            .setLimitingReplica(formatReplica(budget.replica()));
  }

  private String formatReplica(int replica) {
    return replica == Membership.NO_REPLICA ? "" : membership.getId(replica);
  }
}
