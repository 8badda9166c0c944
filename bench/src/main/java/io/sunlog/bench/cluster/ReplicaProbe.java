package io.sunlog.bench.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Queries replicas over HTTP, with a timeout short enough to skip those that hang. */
final class ReplicaProbe {
  private static final int TIMEOUT_MS = 1_000;
  private static final int MAX_BODY_BYTES = 1 << 20;

  /** The fields of {@code /v1/status} that name the leader. An unknown id is empty. */
  record Status(String id, long term, String leader, String handoffTarget) {}

  private ReplicaProbe() {}

  /** Returns whether a GET of {@code path} is answered with status 200. */
  static boolean checkHealth(Endpoint endpoint, String path) {
    return fetchBody(endpoint, path).isPresent();
  }

  /** Queries the replicas in parallel. The result is empty if none knows a leader. */
  static Optional<Leadership> findLeadership(List<Endpoint> endpoints) {
    List<CompletableFuture<Optional<Status>>> queries =
        endpoints.stream()
            .map(
                endpoint ->
                    CompletableFuture.supplyAsync(
                        () -> fetchStatus(endpoint), Thread::startVirtualThread))
            .toList();
    return selectLeadership(queries.stream().flatMap(query -> query.join().stream()).toList());
  }

  /**
   * In the highest term that has a leader, a handoff in progress takes precedence, then a replica
   * that names itself, then the leader that most replicas name.
   */
  static Optional<Leadership> selectLeadership(List<Status> statuses) {
    return statuses.stream()
        .filter(status -> !status.leader.isEmpty() || !status.handoffTarget.isEmpty())
        .max(
            Comparator.comparingLong(Status::term)
                .thenComparing(status -> !status.handoffTarget.isEmpty())
                .thenComparing(status -> status.leader.equals(status.id))
                .thenComparingLong(
                    status ->
                        statuses.stream()
                            .filter(each -> each.leader.equals(status.leader))
                            .count()))
        .map(ReplicaProbe::toLeadership);
  }

  private static Leadership toLeadership(Status status) {
    if (status.handoffTarget.isEmpty()) {
      return new Leadership(status.leader, null);
    }
    // The old leader may already name its target as the leader.
    boolean namesOldLeader =
        !status.leader.isEmpty() && !status.leader.equals(status.handoffTarget);
    return new Leadership(namesOldLeader ? status.leader : status.id, status.handoffTarget);
  }

  private static Optional<Status> fetchStatus(Endpoint endpoint) {
    Optional<byte[]> body = fetchBody(endpoint, "/v1/status");
    if (body.isEmpty()) {
      return Optional.empty();
    }
    try {
      JsonNode status = JsonFiles.MAPPER.readTree(body.get());
      return Optional.of(
          new Status(
              endpoint.replicaId(),
              status.path("term").asLong(),
              status.path("leader").asText(""),
              status.path("handoff_target").asText("")));
    } catch (IOException _) {
      return Optional.empty();
    }
  }

  private static Optional<byte[]> fetchBody(Endpoint endpoint, String path) {
    try {
      HttpURLConnection connection =
          (HttpURLConnection)
              URI.create(endpoint.http() + path).toURL().openConnection(Proxy.NO_PROXY);
      connection.setConnectTimeout(TIMEOUT_MS);
      connection.setReadTimeout(TIMEOUT_MS);
      connection.setInstanceFollowRedirects(false);
      try (InputStream body = connection.getInputStream()) {
        return connection.getResponseCode() == HttpURLConnection.HTTP_OK
            ? Optional.of(body.readNBytes(MAX_BODY_BYTES))
            : Optional.empty();
      } finally {
        connection.disconnect();
      }
    } catch (IOException _) {
      return Optional.empty();
    }
  }
}
