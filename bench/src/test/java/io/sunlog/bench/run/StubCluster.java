package io.sunlog.bench.run;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.internal.ThreadExecutorMap;
import io.sunlog.api.WriteIdentity;
import io.sunlog.api.v1.ClientResult;
import io.sunlog.api.v1.EventSummary;
import io.sunlog.api.v1.HoldResult;
import io.sunlog.api.v1.LogEntry;
import io.sunlog.api.v1.LogPage;
import io.sunlog.api.v1.OrderResult;
import io.sunlog.api.v1.Outcome;
import io.sunlog.api.v1.ReadLogRequest;
import io.sunlog.api.v1.ReplicaStatus;
import io.sunlog.api.v1.Request;
import io.sunlog.api.v1.RequestBatch;
import io.sunlog.api.v1.Response;
import io.sunlog.api.v1.ResponseBatch;
import io.sunlog.api.v1.Seat;
import io.sunlog.api.v1.SeatRange;
import io.sunlog.api.v1.SeatState;
import io.sunlog.api.v1.SunlogGrpc;
import io.sunlog.api.v1.WriteEntry;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Nine endpoints in one process that give constant answers of realistic sizes, to measure the load
 * generator without a cluster. It serves one run of {@code sunlog bench --endpoints}, whose check
 * fails. Argument: the first of nine consecutive ports.
 */
final class StubCluster {
  private static final List<String> REPLICA_IDS =
      List.of(
          "tokyo-1",
          "tokyo-2",
          "seoul-1",
          "frankfurt-1",
          "frankfurt-2",
          "london-1",
          "london-2",
          "virginia-1",
          "virginia-2");
  private static final int LOOP_COUNT = 11;
  private static final long READ_DELAY_MILLIS = 1;
  private static final long WRITE_DELAY_MILLIS = 30;
  private static final long PAGE_INTERVAL_MILLIS = 5;
  private static final int PAGE_ENTRY_COUNT = 1000;
  private static final EventSummary SALE_SUMMARY = createSummary(60);
  private static final EventSummary CATALOG_SUMMARY = createSummary(2);
  private static final String SEAT_STATES = "sshhsssfss".repeat(10);

  private final BlockingQueue<LogEntry> unsentEntries = new ArrayBlockingQueue<>(1 << 20);
  private final AtomicInteger clientCount = new AtomicInteger();
  private volatile long lastIndex = 1;

  public static void main(String[] arguments) throws IOException, InterruptedException {
    StubCluster cluster = new StubCluster();
    var loops = new MultiThreadIoEventLoopGroup(LOOP_COUNT, EpollIoHandler.newFactory());
    int port = Integer.parseInt(arguments[0]);
    for (String id : REPLICA_IDS) {
      NettyServerBuilder.forAddress(new InetSocketAddress(InetAddress.getLoopbackAddress(), port++))
          .bossEventLoopGroup(loops)
          .workerEventLoopGroup(loops)
          .channelType(EpollServerSocketChannel.class)
          .directExecutor()
          .flowControlWindow(4 << 20)
          .addService(cluster.new Replica(id))
          .build()
          .start();
    }
    Thread.currentThread().join();
  }

  private Response.Builder createOk() {
    return Response.newBuilder().setOutcome(Outcome.OUTCOME_OK).setIndex(lastIndex);
  }

  private static EventSummary createSummary(int sectionCount) {
    EventSummary.Builder summary = EventSummary.newBuilder().setEventId("tokyo-sale-0");
    for (int index = 0; index < sectionCount; index++) {
      summary
          .addSectionsBuilder()
          .setName("s" + index)
          .setFirstSeat(1000 * index)
          .setSeats(1000)
          .setFree(500 + index)
          .setHeld(20)
          .setSold(480 - index);
    }
    return summary.build();
  }

  private Response.Builder executeOperation(Request request) {
    Response.Builder response = createOk();
    switch (request.getOperationCase()) {
      case GET_SEAT ->
          response.setSeat(
              Seat.newBuilder().setState(SeatState.SEAT_STATE_SOLD).setOrderId("o" + lastIndex));
      case GET_SEAT_RANGE -> response.setSeatRange(SeatRange.newBuilder().setStates(SEAT_STATES));
      case GET_EVENT ->
          response.setEvent(
              request.getGetEvent().getEventId().contains("sale") ? SALE_SUMMARY : CATALOG_SUMMARY);
      case CREATE_HOLD ->
          response.setHoldResult(
              HoldResult.newBuilder().setHoldId("h" + lastIndex).addSeats(200).addSeats(201));
      case PURCHASE_HOLD ->
          response.setOrderResult(
              OrderResult.newBuilder().setOrderId("o" + lastIndex).addSeats(200).addSeats(201));
      default -> {}
    }
    if (!WriteIdentity.isWrite(request)) {
      return response.setReadStrategy("lease");
    }
    appendWrite(WriteEntry.newBuilder().setRequest(request).setResult(response).build());
    return response;
  }

  private synchronized void appendWrite(WriteEntry write) {
    long index = lastIndex + 1;
    unsentEntries.add(LogEntry.newBuilder().setIndex(index).setTerm(1).setWrite(write).build());
    lastIndex = index;
  }

  private final class Replica extends SunlogGrpc.SunlogImplBase {
    private final String id;

    Replica(String id) {
      this.id = id;
    }

    @Override
    public StreamObserver<RequestBatch> execute(StreamObserver<ResponseBatch> responses) {
      EventExecutor loop = ThreadExecutorMap.currentExecutor();
      ((ServerCallStreamObserver<ResponseBatch>) responses).setOnCancelHandler(() -> {});
      return new StreamObserver<>() {
        @Override
        public void onNext(RequestBatch batch) {
          ResponseBatch.Builder reads = ResponseBatch.newBuilder();
          ResponseBatch.Builder writes = ResponseBatch.newBuilder();
          for (Request request : batch.getRequestsList()) {
            (WriteIdentity.isWrite(request) ? writes : reads)
                .addResponses(executeRequest(request).setRequestId(request.getRequestId()));
          }
          sendAfterDelay(reads.build(), READ_DELAY_MILLIS);
          sendAfterDelay(writes.build(), WRITE_DELAY_MILLIS);
        }

        private void sendAfterDelay(ResponseBatch batch, long delayMillis) {
          if (batch.getResponsesCount() > 0) {
            var _ = loop.schedule(() -> responses.onNext(batch), delayMillis, MILLISECONDS);
          }
        }

        @Override
        public void onError(Throwable failure) {}

        @Override
        public void onCompleted() {}
      };
    }

    @Override
    public void streamLog(ReadLogRequest request, StreamObserver<Response> pages) {
      var task =
          Executors.newSingleThreadScheduledExecutor()
              .scheduleWithFixedDelay(
                  () -> sendPages(pages), 0, PAGE_INTERVAL_MILLIS, MILLISECONDS);
      ((ServerCallStreamObserver<Response>) pages).setOnCancelHandler(() -> task.cancel(false));
    }

    private void sendPages(StreamObserver<Response> pages) {
      List<LogEntry> entries = new ArrayList<>();
      do {
        entries.clear();
        if (unsentEntries.drainTo(entries, PAGE_ENTRY_COUNT) > 0) {
          LogPage.Builder page = LogPage.newBuilder().addAllEntries(entries);
          page.setNextIndex(entries.getLast().getIndex() + 1);
          pages.onNext(createOk().setLogPage(page).build());
        }
      } while (entries.size() == PAGE_ENTRY_COUNT);
    }

    private Response.Builder executeRequest(Request request) {
      if (request.hasCreateClient()) {
        String clientId = "client-%025d".formatted(clientCount.incrementAndGet());
        return createOk().setClient(ClientResult.newBuilder().setClientId(clientId));
      }
      return request.hasGetStatus()
          ? createOk().setStatus(createStatus())
          : executeOperation(request);
    }

    private ReplicaStatus.Builder createStatus() {
      String leaderId = REPLICA_IDS.getFirst();
      return ReplicaStatus.newBuilder()
          .setId(id)
          .setRegion(id.substring(0, id.indexOf('-')))
          .setRole(id.equals(leaderId) ? "leader" : "follower")
          .setLeader(leaderId)
          .setReady(true)
          .setVoter(true)
          .setTerm(1)
          .setReplicationQuorum(3)
          .setReadQuorum(7)
          .setLastIndex(lastIndex)
          .setCommitIndex(lastIndex)
          .setAppliedIndex(lastIndex);
    }
  }
}
