package io.sunlog.server.service;

import io.sunlog.api.v1.RequestBatch;
import io.sunlog.api.v1.Response;
import io.sunlog.core.host.ReplicaStatus;
import io.sunlog.core.quorum.Membership;
import io.sunlog.core.request.Outcome;
import io.sunlog.core.request.Request;
import io.sunlog.node.NodeConfiguration;
import io.sunlog.node.RequestSubmitter;
import io.sunlog.node.SunlogNode;
import io.sunlog.server.monitoring.FeedMonitor;
import io.sunlog.server.monitoring.HealthChecks;
import io.sunlog.server.network.ClientNetwork;
import io.sunlog.server.network.ReadPacer;
import io.sunlog.server.translation.ChangeTranslator;
import io.sunlog.server.translation.ExplanationTranslator;
import io.sunlog.server.translation.RequestTranslator;
import io.sunlog.server.translation.Responses;
import io.sunlog.server.translation.StatusTranslator;
import java.time.Instant;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/** Executes API requests on a replica. It is thread-safe and never blocks. */
public final class RequestService {
  private final SunlogNode node;

  private final FeedService feed;
  private final FeedMonitor feedMonitor;
  private final BackupService backups;
  private final ReadPacer readPacer;

  @SuppressWarnings("ThreadLocalUsage") // Each value belongs to this service's node.
  private final ThreadLocal<RequestSubmitter> submitters;

  private final RequestTranslator requests;
  private final StatusTranslator statuses;
  private final ChangeTranslator changes;

  public RequestService(
      SunlogNode node, NodeConfiguration configuration, FeedService feed, ClientNetwork network) {
    readPacer = network.getReadPacer();
    submitters =
        ThreadLocal.withInitial(
            () -> {
              Executor eventLoop = network.findCurrentEventLoop();
              return eventLoop == null ? node::submit : node.createSubmitter(eventLoop);
            });
    this.node = node;
    this.feed = feed;
    feedMonitor = new FeedMonitor(node, configuration);
    backups = new BackupService(node, configuration.membership());
    Membership membership = configuration.membership();
    requests = new RequestTranslator(configuration.clusterId());
    statuses = new StatusTranslator(configuration.clusterId(), membership);
    changes = new ChangeTranslator(configuration.clusterId(), membership);
  }

  public BackupService getBackupService() {
    return backups;
  }

  public boolean isReady() {
    return HealthChecks.checkReadiness(node) == null;
  }

  /** Calls {@code callback} exactly once, on any thread. It must not block. */
  public void executeRequest(io.sunlog.api.v1.Request request, Consumer<Reply> callback) {
    executeRequest(request, new BatchClock(node, RequestBatch.getDefaultInstance()), callback);
  }

  /** Returns the executor of the requests of {@code batch}, which has arrived, for one thread. */
  public RequestExecutor createBatchExecutor(RequestBatch batch) {
    BatchClock clock = new BatchClock(node, batch);
    return (request, callback) -> executeRequest(request, clock, callback);
  }

  private void executeRequest(
      io.sunlog.api.v1.Request request, BatchClock clock, Consumer<Reply> callback) {
    try {
      switch (request.getOperationCase()) {
        case GET_STATUS -> clock.attachToken(callback).accept(Reply.wrapResponse(createStatus()));
        case READ_LOG -> feed.readPage(request.getReadLog(), callback);
        case MOVE_LEADER, SET_POLICY, ANNOUNCE_SALE, RECOVER -> submitChange(request, callback);
        case EXPLAIN_CONTROLLER -> submitRequest(new Request.ExplainPlan(), callback);
        default -> {
          Request translated = requests.translateRequest(request);
          if (translated instanceof Request.Read read) {
            submitRequest(
                new Request.Read(read.query(), clock.parseCallerTime(request)),
                clock.attachTokenOnce(callback));
          } else {
            submitRequest(translated, callback);
          }
        }
      }
    } catch (IllegalArgumentException invalid) {
      callback.accept(Reply.wrapResponse(Responses.createInvalid(invalid)));
    }
  }

  private void submitRequest(Request request, Consumer<Reply> callback) {
    readPacer.recordRequest();
    submitters
        .get()
        .submitRequest(
            request,
            outcome -> {
              readPacer.recordReply();
              callback.accept(createReply(request, outcome));
            });
  }

  private void submitChange(io.sunlog.api.v1.Request request, Consumer<Reply> callback) {
    Request change = changes.translateRequest(request, Instant.now());
    node.submit(
        change,
        outcome ->
            callback.accept(
                new Reply(
                    0,
                    () ->
                        changes.addResult(
                            request, outcome, requests.translateOutcome(change, outcome)))));
  }

  private Reply createReply(Request request, Outcome outcome) {
    int byteCount = outcome instanceof Outcome.Answered answered ? answered.result().length : 0;
    return new Reply(byteCount, () -> buildResponse(request, outcome));
  }

  private Response.Builder buildResponse(Request request, Outcome outcome) {
    Response.Builder response = requests.translateOutcome(request, outcome);
    if (outcome instanceof Outcome.Completed completed && request instanceof Request.ExplainPlan) {
      response.setExplanation(ExplanationTranslator.translateExplanation(completed.detail()));
    }
    return response;
  }

  private Response.Builder createStatus() {
    ReplicaStatus status = node.getStatus();
    Response.Builder response = statuses.translateStatus(status);
    response.getStatusBuilder().setFeed(feedMonitor.createStatus(status));
    return response;
  }
}
