package io.sunlog.baselines.frontend;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.sunlog.api.v1.Outcome;
import io.sunlog.api.v1.PolicyResult;
import io.sunlog.api.v1.ReadLogRequest;
import io.sunlog.api.v1.ReplicaStatus;
import io.sunlog.api.v1.Request;
import io.sunlog.api.v1.RequestBatch;
import io.sunlog.api.v1.Response;
import io.sunlog.api.v1.ResponseBatch;
import io.sunlog.api.v1.SunlogGrpc;
import io.sunlog.server.translation.Responses;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;

/**
 * Serves the batching stream and the change feed over gRPC, and over HTTP the health and status
 * that a local cluster polls. It has no authentication.
 */
public final class FrontEnd extends SunlogGrpc.SunlogImplBase {
  private static final Duration FEED_POLL_INTERVAL = Duration.ofMillis(50);
  private static final int FLOW_CONTROL_WINDOW_BYTES = 16 << 20;

  private final ReplicaConfiguration configuration;
  private final BaselineSettings settings;
  private final EventLoops loops;
  private final Backend backend;

  public FrontEnd(
      ReplicaConfiguration configuration,
      BaselineSettings settings,
      EventLoops loops,
      Backend backend) {
    this.configuration = configuration;
    this.settings = settings;
    this.loops = loops;
    this.backend = backend;
  }

  /** Listens until the process ends. */
  public void startListeners() throws IOException {
    NettyServerBuilder.forAddress(
            ReplicaConfiguration.resolveAddress(configuration.listen().grpc()))
        .channelType(EpollServerSocketChannel.class)
        .bossEventLoopGroup(loops.group())
        .workerEventLoopGroup(loops.group())
        .directExecutor()
        .flowControlWindow(FLOW_CONTROL_WINDOW_BYTES)
        .addService(this)
        .build()
        .start();
    HttpServer http =
        HttpServer.create(ReplicaConfiguration.resolveAddress(configuration.listen().http()), 0);
    http.createContext("/", this::answerHttpRequest);
    http.start();
  }

  @Override
  public StreamObserver<RequestBatch> execute(StreamObserver<ResponseBatch> call) {
    return new RequestStream(
        (ServerCallStreamObserver<ResponseBatch>) call, loops.selectLoop(), this::executeRequest);
  }

  @Override
  public void streamLog(ReadLogRequest request, StreamObserver<Response> observer) {
    var call = (ServerCallStreamObserver<Response>) observer;
    call.setOnCancelHandler(() -> {});
    Thread.ofPlatform().daemon().name("feed").start(() -> streamFeed(request.getFrom(), call));
  }

  private void streamFeed(long firstIndex, ServerCallStreamObserver<Response> call) {
    long nextIndex = firstIndex;
    while (!call.isCancelled()) {
      if (call.isReady()) {
        Response page = backend.readFeedPage(nextIndex).build();
        call.onNext(page);
        if (page.getOutcome() != Outcome.OUTCOME_OK) {
          call.onCompleted();
          return;
        }
        nextIndex = page.getLogPage().getNextIndex();
        if (nextIndex <= page.getIndex()) {
          continue;
        }
        LockSupport.parkNanos(FEED_POLL_INTERVAL.toNanos());
      } else {
        LockSupport.parkNanos(FEED_POLL_INTERVAL.toNanos() / 50);
      }
    }
  }

  private void executeRequest(Request request, Backend.Reply reply) {
    try {
      switch (request.getOperationCase()) {
        case GET_STATUS -> reply.sendResponse(() -> Responses.createOk().setStatus(getStatus()));
        // The client reads the revision before a move, and no backend compares it.
        case GET_POLICY ->
            reply.sendResponse(
                () -> Responses.createOk().setPolicyResult(PolicyResult.getDefaultInstance()));
        case MOVE_LEADER ->
            backend.moveLeader(
                configuration.getMember(request.getMoveLeader().getReplicaId()).id(), reply);
        default -> backend.executeRequest(request, reply);
      }
    } catch (IllegalArgumentException invalid) {
      reply.sendResponse(() -> Responses.createInvalid(invalid));
    }
  }

  private ReplicaStatus getStatus() {
    Backend.State state = backend.getState();
    String id = configuration.replicaId();
    boolean leads = state.leader().equals(id);
    int majority = configuration.replicas().size() / 2 + 1;
    return ReplicaStatus.newBuilder()
        .setId(id)
        .setRegion(configuration.getMember(id).region())
        .setClusterId(configuration.clusterId())
        .setRole(leads ? "leader" : "follower")
        .setTerm(state.term())
        .setLeader(state.leader())
        .setReplicationQuorum(majority)
        .setElectionQuorum(majority)
        .setReadQuorum(majority)
        .setCommitIndex(state.commitIndex())
        .setAppliedIndex(state.appliedIndex())
        .setVoter(true)
        .setWallClockMicros(ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now()))
        .setReady(settings.leaderIsOnlyGateway() ? leads : !state.leader().isEmpty())
        .build();
  }

  private void answerHttpRequest(HttpExchange exchange) throws IOException {
    try (exchange) {
      Backend.State state = backend.getState();
      int code =
          switch (exchange.getRequestURI().getPath()) {
            case "/livez", "/v1/status" -> HttpURLConnection.HTTP_OK;
            case "/readyz" ->
                state.leader().isEmpty()
                    ? HttpURLConnection.HTTP_UNAVAILABLE
                    : HttpURLConnection.HTTP_OK;
            default -> HttpURLConnection.HTTP_NOT_FOUND;
          };
      byte[] body =
          new ObjectMapper()
              .writeValueAsBytes(Map.of("term", state.term(), "leader", state.leader()));
      exchange.sendResponseHeaders(code, body.length);
      exchange.getResponseBody().write(body);
    }
  }
}
