package io.sunlog.client;

import io.netty.channel.EventLoopGroup;
import io.sunlog.client.security.Credentials;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/** The settings of a {@link SunlogClient}, which reads them once, when it connects. */
public final class ClientOptions {
  private static final int DEFAULT_HTTP_CONNECTION_COUNT = 1024;

  private final List<Endpoint> endpoints;
  private final Map<Endpoint, Integer> connectionsByEndpoint = new HashMap<>();
  private Transport transport = Transport.STREAM;
  private Duration timeout = Duration.ofSeconds(15);
  private int maxInFlightRequests = 200_000;
  private int connectionsPerReplica;
  private @Nullable EventLoopGroup eventLoopGroup;
  private @Nullable Credentials credentials;
  private @Nullable String clusterId;
  private boolean clockTokensEnabled = true;
  private boolean readSharingEnabled = true;
  private boolean connectionRotationEnabled;

  /** Creates the default options for the replicas at {@code endpoints}, each {@code HOST:PORT}. */
  public ClientOptions(List<String> endpoints) {
    if (endpoints.isEmpty()) {
      throw new IllegalArgumentException("endpoints must not be empty");
    }
    this.endpoints = endpoints.stream().map(Endpoint::parseAddress).distinct().toList();
  }

  /** Sets the wire protocol. The default is {@link Transport#STREAM}. */
  public ClientOptions setTransport(Transport transport) {
    this.transport = transport;
    return this;
  }

  /** Sets the time from a request's submission to its result, retries included. Default: 15 s. */
  public ClientOptions setTimeout(Duration timeout) {
    if (timeout.isNegative() || timeout.isZero() || timeout.compareTo(Duration.ofDays(1)) > 0) {
      throw new IllegalArgumentException("timeout " + timeout + " must be above 0, at most 1 day");
    }
    this.timeout = timeout;
    return this;
  }

  /** Sets the number of unanswered requests past which a new one is refused. Default: 200,000. */
  public ClientOptions setMaxInFlightRequests(int maxInFlightRequests) {
    this.maxInFlightRequests = requirePositive("maxInFlightRequests", maxInFlightRequests);
    return this;
  }

  /**
   * Sets the maximum number of connections to one replica, which are opened on demand. The default
   * is 1 for gRPC, and 1,024 for HTTP, where a connection carries one request at a time. Probes may
   * use one more. If a further socket cannot be opened, requests wait for the open ones.
   */
  public ClientOptions setConnectionsPerReplica(int connectionsPerReplica) {
    this.connectionsPerReplica = requirePositive("connectionsPerReplica", connectionsPerReplica);
    return this;
  }

  /** Overrides the maximum number of connections for one of the endpoints. */
  public ClientOptions setConnectionsPerReplica(String endpoint, int connectionsPerReplica) {
    Endpoint parsed = Endpoint.parseAddress(endpoint);
    if (!endpoints.contains(parsed)) {
      throw new IllegalArgumentException("endpoint " + endpoint + " is not in " + endpoints);
    }
    connectionsByEndpoint.put(
        parsed, requirePositive("connectionsPerReplica", connectionsPerReplica));
    return this;
  }

  /**
   * Runs the client on a shared NIO or epoll group, which the caller shuts down after closing the
   * client. By default the client owns one thread.
   */
  public ClientOptions setEventLoopGroup(EventLoopGroup eventLoopGroup) {
    this.eventLoopGroup = eventLoopGroup;
    return this;
  }

  /** Uses TLS and sends a token, as a secured cluster requires. The default, null, does neither. */
  public ClientOptions setCredentials(@Nullable Credentials credentials) {
    this.credentials = credentials;
    return this;
  }

  /**
   * Uses only the endpoints that serve the cluster with this {@code cluster_id}. By default the
   * client takes the id from its endpoints, and follows a restore. Without TLS, it first waits up
   * to 1 s for most of them to agree.
   */
  public ClientOptions setClusterId(String clusterId) {
    if (clusterId.isEmpty()) {
      throw new IllegalArgumentException("clusterId must not be empty");
    }
    this.clusterId = clusterId;
    return this;
  }

  @Nullable String getClusterId() {
    return clusterId;
  }

  /**
   * Sets whether reads return clock tokens, which let them use leases. Default: true. Turn it off
   * if one pause can stop this machine's clocks together with those of two replicas.
   */
  public ClientOptions setClockTokensEnabled(boolean clockTokensEnabled) {
    this.clockTokensEnabled = clockTokensEnabled;
    return this;
  }

  boolean areClockTokensEnabled() {
    return clockTokensEnabled;
  }

  /**
   * Sets whether equal reads of a large event's summary may wait up to 4 ms to share one request.
   * Default: true. The answers are linearizable either way.
   */
  public ClientOptions setReadSharingEnabled(boolean readSharingEnabled) {
    this.readSharingEnabled = readSharingEnabled;
    return this;
  }

  boolean isReadSharingEnabled() {
    return readSharingEnabled;
  }

  /**
   * Sets whether HTTP requests open all permitted connections and use them in turn, as independent
   * callers would. It is for load tests, and off by default since it only adds cost. See
   * journal/single-requests.md.
   */
  public ClientOptions setConnectionRotationEnabled(boolean connectionRotationEnabled) {
    this.connectionRotationEnabled = connectionRotationEnabled;
    return this;
  }

  boolean isConnectionRotationEnabled() {
    return connectionRotationEnabled;
  }

  @Nullable Credentials getCredentials() {
    return credentials;
  }

  List<Endpoint> getEndpoints() {
    return endpoints;
  }

  Transport getTransport() {
    return transport;
  }

  Duration getTimeout() {
    return timeout;
  }

  int getMaxInFlightRequests() {
    return maxInFlightRequests;
  }

  /** Returns the value that was set, or else the default of the transport. */
  public int getConnectionsPerReplica() {
    if (connectionsPerReplica > 0) {
      return connectionsPerReplica;
    }
    return transport == Transport.HTTP ? DEFAULT_HTTP_CONNECTION_COUNT : 1;
  }

  ToIntFunction<Endpoint> getConnectionLimits() {
    Map<Endpoint, Integer> overrides = Map.copyOf(connectionsByEndpoint);
    int defaultLimit = getConnectionsPerReplica();
    return endpoint -> overrides.getOrDefault(endpoint, defaultLimit);
  }

  @Nullable EventLoopGroup getEventLoopGroup() {
    return eventLoopGroup;
  }

  private static int requirePositive(String name, int value) {
    if (value < 1) {
      throw new IllegalArgumentException(name + " " + value + " must be at least 1");
    }
    return value;
  }
}
