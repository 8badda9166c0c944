package io.sunlog.client;

import com.google.protobuf.Descriptors.FieldDescriptor;
import io.grpc.MethodDescriptor;
import io.grpc.Server;
import io.grpc.ServerServiceDefinition;
import io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.ServerCalls;
import io.grpc.stub.StreamObserver;
import io.sunlog.api.ClockFields;
import io.sunlog.api.v1.ClientResult;
import io.sunlog.api.v1.Outcome;
import io.sunlog.api.v1.ReadLogRequest;
import io.sunlog.api.v1.ReplicaStatus;
import io.sunlog.api.v1.Request;
import io.sunlog.api.v1.RequestBatch;
import io.sunlog.api.v1.Response;
import io.sunlog.api.v1.ResponseBatch;
import io.sunlog.api.v1.SunlogGrpc;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;

/** A gRPC server on loopback that answers status and id requests, and scripts the others. */
final class FakeReplica implements AutoCloseable {
  /** A request that the test answers. */
  record Exchange(Request request, Consumer<Response> responder) {
    void respondWith(Response response) {
      responder.accept(response);
    }
  }

  static final int CLOCK_MIN_AGE_MILLIS = 200;
  static final Response OK =
      Response.newBuilder().setOutcome(Outcome.OUTCOME_OK).setIndex(7).build();

  final BlockingQueue<Exchange> exchanges = new LinkedBlockingQueue<>();
  final List<Long> feedStartIndexes = new CopyOnWriteArrayList<>();
  final AtomicInteger issuedClientIdCount = new AtomicInteger();
  final AtomicInteger probeCount = new AtomicInteger();
  final AtomicInteger seatStreamCount = new AtomicInteger();
  final AtomicInteger streamCount = new AtomicInteger();

  /** If set, answers requests in place of {@link #exchanges}. */
  volatile Function<Request, Response> handler;

  volatile Function<ReadLogRequest, List<Response>> feedHandler = request -> List.of();
  volatile List<Response> seatResponses = List.of(OK);
  volatile List<Response> backupResponses = List.of();
  volatile long commitIndex;
  volatile boolean ready = true;
  volatile String role = "";

  /** Runs before the responses to a backup request. */
  volatile Runnable backupAction = () -> {};

  /** Whether a status has a clock token: the id, a slash, and its {@link System#nanoTime}. */
  volatile boolean issuesClockTokens;

  private final String id;
  private final long statusDelayMillis;
  private final Server server;
  private volatile CompletableFuture<Void> resumption = CompletableFuture.completedFuture(null);

  FakeReplica(String id, long statusDelayMillis) throws IOException {
    this.id = id;
    this.statusDelayMillis = statusDelayMillis;
    server =
        NettyServerBuilder.forAddress(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
            .addService(defineService())
            .build()
            .start();
  }

  String getAddress() {
    return "127.0.0.1:" + server.getPort();
  }

  Exchange takeExchange() throws InterruptedException {
    return exchanges.take();
  }

  /** Holds every request without closing a connection, like a stopped process. */
  void pauseRequests() {
    resumption = new CompletableFuture<>();
  }

  void resumeRequests() {
    resumption.complete(null);
  }

  @SuppressWarnings("unchecked")
  private ServerServiceDefinition defineService() {
    var service = ServerServiceDefinition.builder(SunlogGrpc.SERVICE_NAME);
    service.addMethod(
        SunlogGrpc.getExecuteMethod(), ServerCalls.asyncBidiStreamingCall(this::openStream));
    service.addMethod(
        SunlogGrpc.getStreamLogMethod(), ServerCalls.asyncServerStreamingCall(this::streamLog));
    service.addMethod(
        SunlogGrpc.getStreamSeatsMethod(),
        ServerCalls.asyncServerStreamingCall(
            (request, responses) -> {
              seatStreamCount.incrementAndGet();
              seatResponses.forEach(responses::onNext);
            }));
    service.addMethod(
        SunlogGrpc.getStreamBackupMethod(),
        ServerCalls.asyncServerStreamingCall(
            (request, responses) -> {
              backupAction.run();
              backupResponses.forEach(responses::onNext);
            }));
    for (var method : SunlogGrpc.getServiceDescriptor().getMethods()) {
      if (method.getType() == MethodDescriptor.MethodType.UNARY) {
        String name = method.getBareMethodName().replaceAll("(?<=.)([A-Z])", "_$1");
        FieldDescriptor field =
            Request.getDescriptor().findFieldByName(name.toLowerCase(Locale.ROOT));
        service.addMethod(
            (MethodDescriptor<Object, Response>) method,
            ServerCalls.asyncUnaryCall(
                (message, responses) ->
                    receiveRequest(
                        Request.newBuilder().setField(field, message).build(),
                        response -> {
                          responses.onNext(response);
                          responses.onCompleted();
                        })));
      }
    }
    return service.build();
  }

  private void streamLog(ReadLogRequest request, StreamObserver<Response> responses) {
    feedStartIndexes.add(request.getFrom());
    feedHandler.apply(request).forEach(responses::onNext);
  }

  private StreamObserver<RequestBatch> openStream(StreamObserver<ResponseBatch> responses) {
    streamCount.incrementAndGet();
    Object lock = new Object();
    return new StreamObserver<>() {
      @Override
      public void onNext(RequestBatch batch) {
        ClockFields clock = ClockFields.readFrom(batch);
        for (Request request : batch.getRequestsList()) {
          receiveRequest(
              (clock == null ? request : clock.applyTo(request))
                  .toBuilder().clearRequestId().build(),
              response -> {
                var matched = response.toBuilder().setRequestId(request.getRequestId());
                synchronized (lock) {
                  responses.onNext(ResponseBatch.newBuilder().addResponses(matched).build());
                }
              });
        }
      }

      @Override
      public void onError(Throwable failure) {}

      @Override
      public void onCompleted() {}
    };
  }

  private void receiveRequest(Request request, Consumer<Response> responder) {
    var unused = resumption.thenRun(() -> handleRequest(request, responder));
  }

  private void handleRequest(Request request, Consumer<Response> responder) {
    if (request.hasGetStatus()) {
      probeCount.incrementAndGet();
      var status = ReplicaStatus.newBuilder().setId(id).setReady(ready).setCommitIndex(commitIndex);
      Response.Builder response = OK.toBuilder().setStatus(status.setRole(role));
      if (issuesClockTokens) {
        response.setClockToken(id + "/" + System.nanoTime()).setClockMinAgeMs(CLOCK_MIN_AGE_MILLIS);
      }
      CompletableFuture.delayedExecutor(statusDelayMillis, TimeUnit.MILLISECONDS, Runnable::run)
          .execute(() -> responder.accept(response.build()));
    } else if (request.hasCreateClient()) {
      var client =
          ClientResult.newBuilder().setClientId(id + "-" + issuedClientIdCount.incrementAndGet());
      responder.accept(OK.toBuilder().setClient(client).build());
    } else if (handler != null) {
      responder.accept(handler.apply(request));
    } else {
      exchanges.add(new Exchange(request, responder));
    }
  }

  @Override
  public void close() {
    server.shutdownNow();
  }
}
