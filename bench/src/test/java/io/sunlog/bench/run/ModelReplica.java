package io.sunlog.bench.run;

import io.grpc.Server;
import io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import io.sunlog.api.WriteIdentity;
import io.sunlog.api.v1.ClientResult;
import io.sunlog.api.v1.LogEntry;
import io.sunlog.api.v1.LogPage;
import io.sunlog.api.v1.NoOpEntry;
import io.sunlog.api.v1.Outcome;
import io.sunlog.api.v1.ReadLogRequest;
import io.sunlog.api.v1.ReplicaStatus;
import io.sunlog.api.v1.Request;
import io.sunlog.api.v1.RequestBatch;
import io.sunlog.api.v1.Response;
import io.sunlog.api.v1.ResponseBatch;
import io.sunlog.api.v1.Seat;
import io.sunlog.api.v1.SeatState;
import io.sunlog.api.v1.SunlogGrpc;
import io.sunlog.api.v1.WriteEntry;
import io.sunlog.checker.InventoryModel;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A one-replica cluster in memory that serves the checker's model over the stream API. */
final class ModelReplica extends SunlogGrpc.SunlogImplBase implements AutoCloseable {
  private final InventoryModel model = new InventoryModel();
  private final List<LogEntry> log = new ArrayList<>();
  private final Map<String, Response> resultByIdentity = new HashMap<>();
  private final Map<StreamObserver<Response>, Long> nextIndexBySubscriber = new HashMap<>();
  private final boolean corruptSeatReads;
  private final Server server;
  private int clientCount;

  ModelReplica(boolean corruptSeatReads) throws IOException {
    this.corruptSeatReads = corruptSeatReads;
    log.add(
        LogEntry.newBuilder()
            .setIndex(1)
            .setTerm(1)
            .setNoOp(NoOpEntry.newBuilder().setLeader("only-1"))
            .build());
    server =
        NettyServerBuilder.forAddress(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
            .directExecutor()
            .addService(this)
            .build()
            .start();
  }

  String getAddress() {
    return "127.0.0.1:" + server.getPort();
  }

  synchronized int getClientCount() {
    return clientCount;
  }

  synchronized List<WriteEntry> getWrites() {
    return log.stream().filter(LogEntry::hasWrite).map(LogEntry::getWrite).toList();
  }

  @Override
  public StreamObserver<RequestBatch> execute(StreamObserver<ResponseBatch> responses) {
    return new StreamObserver<>() {
      @Override
      public void onNext(RequestBatch batch) {
        responses.onNext(executeBatch(batch));
      }

      @Override
      public void onError(Throwable failure) {}

      @Override
      public void onCompleted() {
        responses.onCompleted();
      }
    };
  }

  @Override
  public synchronized void streamLog(ReadLogRequest request, StreamObserver<Response> pages) {
    ((ServerCallStreamObserver<Response>) pages).setOnCancelHandler(() -> {});
    nextIndexBySubscriber.put(pages, request.getFrom());
    publishEntries();
  }

  @Override
  public void close() {
    server.shutdownNow();
  }

  private synchronized ResponseBatch executeBatch(RequestBatch batch) {
    ResponseBatch.Builder responses = ResponseBatch.newBuilder();
    for (Request request : batch.getRequestsList()) {
      responses.addResponses(executeRequest(request).setRequestId(request.getRequestId()));
    }
    publishEntries();
    return responses.build();
  }

  private Response.Builder executeRequest(Request request) {
    Response.Builder success =
        Response.newBuilder().setOutcome(Outcome.OUTCOME_OK).setIndex(log.size());
    if (request.hasGetStatus()) {
      return success.setStatus(
          ReplicaStatus.newBuilder()
              .setId("only-1")
              .setRegion("only")
              .setRole("leader")
              .setLeader("only-1")
              .setReady(true)
              .setVoter(true)
              .setTerm(1)
              .setWallClockMicros((System.currentTimeMillis() - 3_600_000) * 1000)
              .setReplicationQuorum(1)
              .setReadQuorum(1)
              .setLastIndex(log.size())
              .setCommitIndex(log.size())
              .setAppliedIndex(log.size()));
    }
    if (request.hasCreateClient()) {
      return success.setClient(ClientResult.newBuilder().setClientId("client-" + clientCount++));
    }
    if (WriteIdentity.isWrite(request)) {
      WriteIdentity identity = WriteIdentity.readFrom(request);
      return resultByIdentity
          .computeIfAbsent(
              identity.clientId() + "/" + identity.sequence(), _ -> appendWrite(identity, request))
          .toBuilder();
    }
    if (corruptSeatReads && request.hasGetSeat()) {
      return success.setSeat(
          Seat.newBuilder().setState(SeatState.SEAT_STATE_SOLD).setOrderId("o1"));
    }
    return model.executeRead(request).toBuilder().setIndex(log.size()).setReadStrategy("leader");
  }

  private Response appendWrite(WriteIdentity identity, Request request) {
    long index = log.size() + 1L;
    Response result = model.applyWrite(index, 0, request).toBuilder().setIndex(index).build();
    WriteEntry.Builder write =
        WriteEntry.newBuilder()
            .setClientId(identity.clientId())
            .setSequence(identity.sequence())
            .setRequest(request)
            .setResult(result);
    log.add(LogEntry.newBuilder().setIndex(index).setTerm(1).setWrite(write).build());
    return result;
  }

  private void publishEntries() {
    nextIndexBySubscriber.replaceAll(
        (subscriber, nextIndex) -> {
          if (nextIndex <= log.size()) {
            LogPage.Builder page =
                LogPage.newBuilder()
                    .addAllEntries(log.subList(nextIndex.intValue() - 1, log.size()))
                    .setNextIndex(log.size() + 1L);
            subscriber.onNext(
                Response.newBuilder()
                    .setOutcome(Outcome.OUTCOME_OK)
                    .setIndex(log.size())
                    .setLogPage(page)
                    .build());
          }
          return log.size() + 1L;
        });
  }
}
