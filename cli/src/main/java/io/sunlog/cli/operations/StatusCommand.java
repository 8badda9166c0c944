package io.sunlog.cli.operations;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import io.sunlog.api.v1.MemoryStatus;
import io.sunlog.api.v1.Policy;
import io.sunlog.api.v1.ReplicaStatus;
import io.sunlog.api.v1.Response;
import io.sunlog.cli.remote.ProtoJson;
import io.sunlog.cli.remote.RemoteOptions;
import io.sunlog.cli.remote.TextTable;
import io.sunlog.client.Endpoint;
import io.sunlog.client.Result;
import io.sunlog.client.SunlogClient;
import io.sunlog.client.SunlogException;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code sunlog status}. It fails only if no replica answers. */
@Command(name = "status", description = "Show the leader, the quorums and every replica's state.")
public final class StatusCommand implements Callable<Integer> {
  /** Orders statuses by how current their view of the cluster is. */
  private static final Comparator<ReplicaStatus> RECENCY =
      Comparator.comparing(IncidentSummary::hasCurrentView)
          .thenComparingLong(ReplicaStatus::getTerm)
          .thenComparing(status -> status.getRole().equals("leader"))
          .thenComparingLong(ReplicaStatus::getCommitIndex);

  @Mixin private RemoteOptions remote = new RemoteOptions();

  @Override
  public Integer call() throws IOException {
    Map<Endpoint, Result<ReplicaStatus>> results = new LinkedHashMap<>();
    try (SunlogClient client = remote.connectClient()) {
      List<Endpoint> endpoints = client.getEndpoints();
      var futures = endpoints.stream().map(client.getAdmin()::getStatus).toList();
      for (int index = 0; index < endpoints.size(); index++) {
        results.put(endpoints.get(index), futures.get(index).join());
      }
    }
    Optional<ReplicaStatus> newest =
        results.values().stream()
            .filter(Result.Ok.class::isInstance)
            .map(Result::getValueOrThrow)
            .max(RECENCY);
    if (remote.isJson()) {
      remote.printLine(formatJson(results, newest));
    } else if (newest.isPresent()) {
      String summary = IncidentSummary.formatLines(newest.get()) + formatSummary(newest.get());
      summary.lines().map(TextTable::escapeText).forEach(remote::printLine);
      Stream.concat(
              VersionSummary.formatLines(newest.get()).stream(), formatAnnouncements(newest.get()))
          .map(TextTable::escapeText)
          .forEach(remote::printLine);
      remote.printLine("");
      remote.printLine(ReplicaTable.formatReplicas(results, newest.get()));
    }
    if (newest.isEmpty()) {
      var failure = new SunlogException(results.values().iterator().next().response());
      throw new IOException("no replica answered; " + failure.getMessage());
    }
    return 0;
  }

  private static String formatJson(
      Map<Endpoint, Result<ReplicaStatus>> results, Optional<ReplicaStatus> newest) {
    var document = JsonNodeFactory.instance.objectNode();
    if (newest.isPresent()) {
      document.setAll(
          ProtoJson.convertResponse(Response.newBuilder().setStatus(newest.get()).build()));
      document.remove("outcome");
    }
    var replicas = document.putArray("replicas");
    results.forEach(
        (endpoint, result) ->
            replicas
                .addObject()
                .put("endpoint", endpoint.toString())
                .setAll(ProtoJson.convertResponse(result.response())));
    return document.toString();
  }

  private static String formatSummary(ReplicaStatus status) {
    String strategies =
        new TreeMap<>(status.getReadStrategiesMap())
            .entrySet().stream().map(Object::toString).collect(Collectors.joining(", "));
    return String.format(
        Locale.ROOT,
        """
        Leader:             %s (term %d)
        Log:                %s, epoch %s
        Quorums:            replication %d, read %d, election %d
        Failures tolerated: %s
        Read strategies:    %s
        Leases:             %s
        Controller:         %s
        Inventory memory:   %s
        Change feed:        %s
        """,
        IncidentSummary.formatLeader(status),
        status.getTerm(),
        status.getLogId(),
        status.getEpoch().isEmpty() ? "none" : status.getEpoch(),
        status.getReplicationQuorum(),
        status.getReadQuorum(),
        status.getElectionQuorum(),
        formatTolerance(status),
        strategies.isEmpty() ? "-" : strategies,
        formatLeases(status),
        formatPolicy(status.getPolicy()),
        formatMemory(status.getMemory()),
        FeedSummary.formatCoverage(status.getFeed()));
  }

  private static String formatTolerance(ReplicaStatus status) {
    if (!IncidentSummary.hasCurrentView(status)) {
      return "unknown";
    }
    int tolerated = status.getFailuresTolerated();
    String voters =
        String.format(
            Locale.ROOT,
            "%d of %d replicas are healthy voters",
            tolerated + status.getElectionQuorum(),
            status.getPeersCount() + 1);
    return tolerated >= 0
        ? tolerated + " more (" + voters + ")"
        : "none, and no election is possible (" + voters + ")";
  }

  private static String formatMemory(MemoryStatus memory) {
    String used = (memory.getInventoryBytes() >> 20) + " MiB";
    return memory.getLimitingReplica().isEmpty()
        ? used + ", no budget yet"
        : "%s of %s MiB; %s MiB of %s MiB in memory, limited by the heap of %s"
            .formatted(
                used,
                memory.getInventoryBudgetBytes() >> 20,
                memory.getResidentBytes() >> 20,
                memory.getWorkingSetBudgetBytes() >> 20,
                memory.getLimitingReplica());
  }

  private static String formatLeases(ReplicaStatus status) {
    String holders =
        status.getLeaseHoldersList().stream()
            .map(
                holder ->
                    "%s=%d (witnesses %s)"
                        .formatted(
                            holder.getId(),
                            holder.getScopes(),
                            String.join(" ", holder.getWitnessesList())))
            .collect(Collectors.joining(", "));
    return (status.getTermLease() ? "term lease held; " : "no term lease; ")
        + (holders.isEmpty() ? "no events granted" : "events granted: " + holders);
  }

  private static Stream<String> formatAnnouncements(ReplicaStatus status) {
    return status.getAnnouncementsList().stream()
        .map(
            sale ->
                "Announced sale:     %s at %s%s"
                    .formatted(
                        sale.getRegion(),
                        Instant.ofEpochSecond(
                            Math.round(
                                status.getWallClockMicros() / 1e6 + sale.getOpensInMs() / 1e3)),
                        sale.getConflict().isEmpty() ? "" : "; " + sale.getConflict()));
  }

  private static String formatPolicy(Policy policy) {
    List<String> parts = new ArrayList<>(List.of(policy.getPaused() ? "paused" : "running"));
    if (!policy.getPinnedLeader().isEmpty()) {
      parts.add("leader pinned to " + policy.getPinnedLeader());
    }
    if (!policy.getExcludedLeaders().isEmpty()) {
      parts.add(policy.getExcludedLeaders() + " excluded from leading");
    }
    if (policy.getPinnedReplicationQuorum() != 0) {
      parts.add("replication quorum pinned to " + policy.getPinnedReplicationQuorum());
    }
    if (policy.getMinReplicationQuorum() != 0) {
      parts.add("replication quorum at least " + policy.getMinReplicationQuorum());
    }
    if (!policy.getPinnedReadStrategy().isEmpty()) {
      parts.add("read strategy pinned to " + policy.getPinnedReadStrategy());
    }
    if (policy.getObjective().equals("mean")) {
      parts.add("minimises the mean latency");
    }
    return String.join(", ", parts);
  }
}
