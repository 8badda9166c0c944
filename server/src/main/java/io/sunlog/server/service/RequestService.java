package io.sunlog.server.service;

import io.sunlog.api.v1.RequestBatch;
import io.sunlog.api.v1.Response;
import io.sunlog.core.host.ReplicaStatus;
import io.sunlog.core.quorum.Membership;
import io.sunlog.core.request.Outcome;
import io.sunlog.core.request.Request;
import io.sunlog.core.request.RequestSubmitter;
import io.sunlog.node.NodeConfiguration;
import io.sunlog.node.SunlogNode;
import io.sunlog.node.loop.ProtocolClock;
import io.sunlog.server.monitoring.FeedMonitor;
import io.sunlog.server.monitoring.HealthChecks;
import io.sunlog.server.monitoring.StatusTranslator;
import io.sunlog.server.monitoring.TrafficHistory;
import io.sunlog.server.network.ClientNetwork;
import io.sunlog.server.network.MemoryAccount;
import io.sunlog.server.translation.ChangeTranslator;
import io.sunlog.server.translation.ExplanationTranslator;
import io.sunlog.server.translation.RequestTranslator;
import java.time.Instant;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Executes API requests on a replica, for the client event loops. It never blocks. */
public final class RequestService {
  private final SunlogNode node;

  private final FeedService feed;
  private final FeedMonitor feedMonitor;
  private final BackupService backups;
  private final ClientNetwork network;

  private final Map<Executor, RequestSubmitter> submitters = new ConcurrentHashMap<>();

  private final RequestTranslator requests;
  private final StatusTranslator statuses;
  private final byte[] overloadedResponse;
  private final ChangeTranslator changes;
  private volatile Supplier<CompletableFuture<?>> settingsRefresher =
      () -> CompletableFuture.completedFuture(true);

  public RequestService(
      SunlogNode node,
      NodeConfiguration configuration,
      FeedService feed,
      ClientNetwork network,
      TrafficHistory traffic) {

    this.network = network;
    this.node = node;
    this.feed = feed;
    feedMonitor = new FeedMonitor(node, configuration);
    backups = new BackupService(node, configuration.membership());
    Membership membership = configuration.membership();
    requests = new RequestTranslator(configuration.clusterId());
    overloadedResponse =
        requests
            .translateOutcome(0, new Outcome.Unknown(Outcome.Reason.OVERLOADED))
            .build()
            .toByteArray();
    statuses = new StatusTranslator(configuration.clusterId(), membership, traffic);
    changes = new ChangeTranslator(configuration.clusterId(), membership);
  }

  /** Each change of the policy waits for a result of {@code refresher}, which must not fail. */
  public void setSettingsRefresher(Supplier<CompletableFuture<?>> refresher) {
    settingsRefresher = refresher;
  }

  public BackupService getBackupService() {
    return backups;
  }

  public FeedService getFeedService() {
    return feed;
  }

  public boolean isReady() {
    return HealthChecks.checkReadiness(node) == null;
  }

  /** Returns the handler of a connection or call of the calling event loop. */
  public RequestHandler createHandler(ResponseSink sink, MemoryAccount account) {
    return new RequestHandler(this, getSubmitter(), requests, network, sink, account);
  }

  /** Counts the outcome "overloaded" of a request that is not known to be a read or a write. */
  public void recordOverload() {
    node.getCounters().recordOutcome(new Outcome.Unknown(Outcome.Reason.OVERLOADED));
  }

  /** Returns the encoded response to a request without a credit. */
  byte[] getOverloadedResponse() {
    return overloadedResponse;
  }

  BatchClock createClock(RequestBatch batch) {
    return new BatchClock(node, batch);
  }

  /**
   * Executes a feed read or an operator's request, and calls {@code callback} once, on any thread.
   *
   * @param receivedNanos the {@link ProtocolClock} when the server began to read {@code request}
   * @param pageCharge gets the size of a feed page, which the caller must release
   * @throws IllegalArgumentException if {@code request} is invalid
   */
  void executeUnbatched(
      io.sunlog.api.v1.Request request,
      long receivedNanos,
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
      default -> {
        Request.Administration change = changes.translateRequest(request, Instant.now());
        Runnable submitChange =
            () ->
                getSubmitter()
                    .submitRequest(
                        new Request.TimestampedControl(change, receivedNanos),
                        (_, _, outcome) ->
                            callback.accept(
                                changes.addResult(
                                    request, outcome, requests.translateOutcome(change, outcome))),
                        0);
        if (request.hasSetPolicy()) {
          // The change must hold on an edit of the file that no poll has seen yet.
          var _ = settingsRefresher.get().thenRunAsync(submitChange, network.getCurrentEventLoop());
        } else {
          submitChange.run();
        }
      }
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

  Response.Builder createStatus() {
    ReplicaStatus status = node.getStatus();
    Response.Builder response = statuses.translateStatus(status);
    response.getStatusBuilder().setFeed(feedMonitor.createStatus(status));
    return response;
  }
}
