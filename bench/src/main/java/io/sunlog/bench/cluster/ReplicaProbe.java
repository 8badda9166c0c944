package io.sunlog.bench.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.sunlog.client.security.Credentials;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;

/** Queries replicas over HTTP, with a timeout short enough to skip those that hang. */
final class ReplicaProbe {
  private static final int TIMEOUT_MS = 1_000;
  private static final int MAX_BODY_BYTES = 1 << 20;

  /** The fields of {@code /v1/status} that name the leader. An unknown id is empty. */
  record Status(String id, long term, String leader, String handoffTarget) {}

  private final @Nullable Credentials credentials;
  private final @Nullable SSLSocketFactory socketFactory;

  ReplicaProbe(CredentialPaths paths) throws IOException {
    credentials = paths.readAdminCredentials();
    socketFactory = credentials == null ? null : createSocketFactory(paths);
  }

  private static SSLSocketFactory createSocketFactory(CredentialPaths paths) throws IOException {
    SslContextBuilder builder =
        SslContextBuilder.forClient()
            .sslProvider(SslProvider.JDK)
            .trustManager(paths.getClientCaFile().toFile());
    return ((JdkSslContext) builder.build()).context().getSocketFactory();
  }

  /** Returns whether a GET of {@code path} is answered with status 200. */
  boolean checkHealth(Endpoint endpoint, String path) {
    return fetchBody(endpoint, path).isPresent();
  }

  /** Queries the replicas in parallel. The result is empty if none knows a leader. */
  Optional<Leadership> findLeadership(List<Endpoint> endpoints) {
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

  private Optional<Status> fetchStatus(Endpoint endpoint) {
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

  private Optional<byte[]> fetchBody(Endpoint endpoint, String path) {
    try {
      HttpURLConnection connection =
          (HttpURLConnection)
              URI.create(endpoint.http() + path).toURL().openConnection(Proxy.NO_PROXY);
      if (credentials != null && connection instanceof HttpsURLConnection https) {
        https.setSSLSocketFactory(socketFactory);
        https.setRequestProperty("Authorization", credentials.getAuthorization());
      }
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
