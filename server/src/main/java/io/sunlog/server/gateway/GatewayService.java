package io.sunlog.server.gateway;

import io.netty.channel.EventLoop;
import io.netty.util.concurrent.EventExecutor;
import io.sunlog.api.v1.BackupRequest;
import io.sunlog.api.v1.Outcome;
import io.sunlog.api.v1.ReplicaStatus;
import io.sunlog.api.v1.Request;
import io.sunlog.api.v1.Response;
import io.sunlog.client.ClientOptions;
import io.sunlog.client.ForwardingCallback;
import io.sunlog.client.ReplicaView;
import io.sunlog.client.SunlogClient;
import io.sunlog.server.monitoring.GatewayMetrics;
import io.sunlog.server.network.ClientNetwork;
import io.sunlog.server.network.MemoryAccount;
import io.sunlog.server.network.PollPacer;
import io.sunlog.server.service.ApiService;
import io.sunlog.server.service.BackupService;
import io.sunlog.server.service.PendingRequestBudget;
import io.sunlog.server.service.RequestExecutor;
import io.sunlog.server.service.RequestForwarder;
import io.sunlog.server.service.ResponseSink;
import io.sunlog.server.stream.StreamHub;
import io.sunlog.server.translation.Responses;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;

/** Executes API requests at the replicas, through clients that batch and retry them. */
public final class GatewayService
    implements ApiService, GatewayMetrics.Source, StreamHub.FailureRecorder, AutoCloseable {
  /** Carries the streams, on a thread of its own. */
  private final SunlogClient client;

  /** Each event loop forwards its own requests, so that none changes its thread. */
  private final Map<Executor, SunlogClient> clientsByLoop = new HashMap<>();

  private final ClientNetwork network;
  private final StreamHub streams;
  private final PendingRequestBudget pendingRequestBudget;
  private final String clusterId;
  private final String gatewayId;
  private final Map<Outcome, LongAdder> outcomeCounts = new EnumMap<>(Outcome.class);
  private volatile boolean draining;

  public GatewayService(
      String clusterId, String gatewayId, ClientOptions upstream, ClientNetwork network) {
    this.clusterId = clusterId;
    this.gatewayId = gatewayId;
    for (Outcome outcome : EnumSet.range(Outcome.OUTCOME_OK, Outcome.OUTCOME_UNKNOWN)) {
      outcomeCounts.put(outcome, new LongAdder());
    }
    this.network = network;
    pendingRequestBudget = new PendingRequestBudget(Math.toIntExact(network.getMemoryLimitBytes()));
    client = SunlogClient.connect(upstream);
    for (EventExecutor loop : network.getEventLoops()) {
      clientsByLoop.put(loop, SunlogClient.connect(upstream.setEventLoopGroup((EventLoop) loop)));
    }
    streams = new StreamHub(new UpstreamSource(client, new OpeningQueue()), network, this);
  }

  @Override
  public RequestExecutor createHandler(ResponseSink sink, MemoryAccount account) {
    SunlogClient upstream =
        Objects.requireNonNull(clientsByLoop.get(network.getCurrentEventLoop()));
    PollPacer.LoopCounter counter = network.getCurrentLoopCounter();
    return new RequestForwarder(
        (request, callback) -> forwardRequest(request, upstream, counter, callback),
        this::recordOverload,
        sink,
        account,
        pendingRequestBudget);
  }

  private void forwardRequest(
      Request request,
      SunlogClient upstream,
      PollPacer.LoopCounter counter,
      ForwardingCallback callback) {
    if (request.hasGetStatus()) {
      callback.onResponse(request, createStatus());
      return;
    }
    counter.recordRequest();
    upstream.forwardRequest(
        request,
        new ForwardingCallback() {
          @Override
          public void onResponse(Request forwarded, Response response) {
            counter.recordReply();
            recordOutcome(response.getOutcome());
            callback.onResponse(forwarded, response);
          }

          @Override
          public long getRemainingNanos() {
            return callback.getRemainingNanos();
          }

          @Override
          public boolean isCancelled() {
            return callback.isCancelled();
          }
        });
  }

  /** Returns the nearest replica's latest status, so that clients' probes cause no request. */
  private Response createStatus() {
    List<ReplicaView> replicas = client.getReachableReplicas();
    ReplicaStatus.Builder status =
        replicas.isEmpty()
            ? ReplicaStatus.newBuilder().setNotReadyReason("no replica is reachable")
            : replicas.getFirst().status().toBuilder();
    if (draining) {
      status.setReady(false).setNotReadyReason("draining");
    }
    return Responses.createOk()
        .setStatus(status.setClusterId(clusterId).setId(gatewayId).setRole("gateway"))
        .build();
  }

  private void recordOutcome(Outcome outcome) {
    LongAdder count = outcomeCounts.get(outcome);
    if (count != null) {
      count.increment();
    }
  }

  /** Returns the number of responses by the API's name of their outcome. */
  @Override
  public Map<String, Long> getOutcomeCounts() {
    Map<String, Long> counts = new LinkedHashMap<>();
    outcomeCounts.forEach(
        (outcome, count) ->
            counts.put(Responses.formatName(outcome).replace("outcome_", ""), count.sum()));
    return counts;
  }

  @Override
  public StreamHub getStreamHub() {
    return streams;
  }

  @Override
  public void streamBackup(BackupRequest request, BackupService.Receiver receiver) {
    receiver.sendResponse(
        Responses.createInvalid(Responses.NOT_ENABLED, "a gateway serves no backup; use a replica")
            .build());
    receiver.endStream();
  }

  @Override
  public <T> CompletableFuture<T> convertPage(Response page, Function<Response, T> converter) {
    return CompletableFuture.supplyAsync(() -> converter.apply(page));
  }

  @Override
  public String getClusterId() {
    return clusterId;
  }

  @Override
  public boolean isReady() {
    return !draining
        && client.getReachableReplicas().stream().anyMatch(view -> view.status().getReady());
  }

  @Override
  public void recordOverload() {
    recordOutcome(Outcome.OUTCOME_UNKNOWN);
  }

  @Override
  public void recordTimeout() {
    recordOutcome(Outcome.OUTCOME_UNKNOWN);
  }

  /** See {@link SunlogClient#replaceEndpoints}. */
  public void replaceReplicas(List<String> addresses) {
    client.replaceEndpoints(addresses);
    clientsByLoop.values().forEach(each -> each.replaceEndpoints(addresses));
  }

  public void startDrain() {
    draining = true;
  }

  @Override
  public int getInFlightCount() {
    return clientsByLoop.values().stream().mapToInt(SunlogClient::getInFlightCount).sum();
  }

  @Override
  public void close() {
    clientsByLoop.values().forEach(SunlogClient::close);
    client.close();
  }
}
