package io.sunlog.server.service;

import io.sunlog.api.ProtoOutput;
import io.sunlog.api.v1.BackupRequest;
import io.sunlog.api.v1.RequestBatch;
import io.sunlog.api.v1.Response;
import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.model.request.Outcome;
import io.sunlog.core.model.request.Request;
import io.sunlog.core.model.request.RequestSubmitter;
import io.sunlog.core.state.ReplicaStatus;
import io.sunlog.node.NodeConfiguration;
import io.sunlog.node.SunlogNode;
import io.sunlog.server.monitoring.FeedMonitor;
import io.sunlog.server.monitoring.HealthChecks;
import io.sunlog.server.monitoring.StatusCache;
import io.sunlog.server.monitoring.StatusTranslator;
import io.sunlog.server.monitoring.TrafficHistory;
import io.sunlog.server.network.ClientNetwork;
import io.sunlog.server.network.MemoryAccount;
import io.sunlog.server.stream.StreamHub;
import io.sunlog.server.translation.ChangeTranslator;
import io.sunlog.server.translation.ClientIdCodec;
import io.sunlog.server.translation.ExplanationTranslator;
import io.sunlog.server.translation.RequestTranslator;
import java.time.Instant;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;

/** Executes API requests on a replica, for the client event loops. It never blocks. */
public final class RequestService implements ApiService {
  private final SunlogNode node;
  private final String clusterId;

  private final FeedService feed;
  private final StreamHub streams;
  private final FeedMonitor feedMonitor;
  private final BackupService backups;
  private final ClientNetwork network;

  private final Map<Executor, RequestSubmitter> submitters = new ConcurrentHashMap<>();

  private final RequestTranslator requests;
  private final StatusTranslator statuses;
  private final StatusCache statusCache = new StatusCache(this::translateStatus);
  private final byte[] overloadedResponse;
  private final ChangeTranslator changes;

  public RequestService(
      SunlogNode node,
      NodeConfiguration configuration,
      FeedService feed,
      ClientNetwork network,
      TrafficHistory traffic) {

    this.network = network;
    this.node = node;
    clusterId = configuration.clusterId();
    this.feed = feed;
    streams = new StreamHub(feed.getStreamSource(), network, new ServiceFailures(node));
    feedMonitor = new FeedMonitor(node, configuration);
    backups = new BackupService(node, configuration);
    Membership membership = configuration.membership();
    requests =
        new RequestTranslator(
            new ClientIdCodec(configuration.clusterId(), () -> node.getStatus().formerClusterId()),
            membership.members());
    overloadedResponse =
        requests
            .translateOutcome(0, new Outcome.Unknown(Outcome.Reason.OVERLOADED))
            .build()
            .toByteArray();
    statuses = new StatusTranslator(configuration, traffic);
    changes = new ChangeTranslator(configuration.clusterId(), membership);
  }

  @Override
  public void streamBackup(BackupRequest request, BackupService.Receiver receiver) {
    backups.streamBackup(request, receiver);
  }

  @Override
  public <T> CompletableFuture<T> convertPage(Response page, Function<Response, T> converter) {
    return feed.convertPage(page, converter);
  }

  @Override
  public StreamHub getStreamHub() {
    return streams;
  }

  @Override
  public String getClusterId() {
    return clusterId;
  }

  @Override
  public boolean isReady() {
    return HealthChecks.checkReadiness(node) == null;
  }

  @Override
  public RequestHandler createHandler(ResponseSink sink, MemoryAccount account) {
    return new RequestHandler(this, getSubmitter(), requests, network, sink, account);
  }

  @Override
  public void recordOverload() {
    node.getCounters().recordOutcome(new Outcome.Unknown(Outcome.Reason.OVERLOADED));
  }

  /** Returns the encoded response to a request without a credit. */
  byte[] getOverloadedResponse() {
    return overloadedResponse;
  }

  /** See {@link SunlogNode#measureStalenessMillis}. */
  int measureStalenessMillis(int maxMillis) {
    return node.measureStalenessMillis(maxMillis);
  }

  BatchClock createClock(RequestBatch batch) {
    return new BatchClock(node, batch);
  }

  /**
   * Executes a feed read or an operator's request, and calls {@code callback} once, on any thread.
   *
   * @param pageCharge gets the size of a feed page, which the caller must release
   * @throws IllegalArgumentException if {@code request} is invalid
   */
  void executeUnbatched(
      io.sunlog.api.v1.Request request,
      MemoryAccount.Charge pageCharge,
      Consumer<Response.Builder> callback) {
    switch (request.getOperationCase()) {
      case READ_LOG -> feed.readPage(request.getReadLog(), pageCharge, callback);
      case EXPLAIN_CONTROLLER ->
          getSubmitter()
              .submitRequest(
                  new Request.ExplainPlan(),
                  (_, _, outcome) -> callback.accept(createExplanation(outcome)),
                  0);
      default ->
          getSubmitter()
              .submitRequest(
                  changes.translateRequest(request, Instant.now()),
                  (_, _, outcome) -> callback.accept(changes.translateOutcome(request, outcome)),
                  0);
    }
  }

  private RequestSubmitter getSubmitter() {
    return submitters.computeIfAbsent(network.getCurrentEventLoop(), node::createSubmitter);
  }

  private Response.Builder createExplanation(Outcome outcome) {
    Response.Builder response = requests.translateOutcome(new Request.ExplainPlan(), outcome);
    if (outcome instanceof Outcome.Completed completed) {
      response.setExplanation(ExplanationTranslator.translateExplanation(completed.detail()));
    }
    return response;
  }

  void encodeStatus(boolean cached, ProtoOutput output) {
    if (cached) {
      statusCache.encodeResponse(node.getStatus(), output);
    } else {
      output.writeFields(translateStatus(node.getStatus()).build());
    }
  }

  private Response.Builder translateStatus(ReplicaStatus status) {
    Response.Builder response = statuses.translateStatus(status);
    response.getStatusBuilder().setFeed(feedMonitor.createStatus(status));
    return response;
  }
}
