package io.sunlog.baselines.frontend;

import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import io.sunlog.api.v1.Request;
import io.sunlog.api.v1.RequestBatch;
import io.sunlog.api.v1.Response;
import io.sunlog.api.v1.ResponseBatch;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.Supplier;

/** One {@code Execute} call. It stops reading while too many requests are unanswered. */
final class RequestStream implements StreamObserver<RequestBatch> {
  private static final int MAX_PENDING_COUNT = 131_072;
  private static final int MAX_RESPONSES_PER_BATCH = 2048;

  private record QueuedResponse(long requestId, Supplier<Response.Builder> response) {}

  private final ServerCallStreamObserver<ResponseBatch> call;
  private final Executor eventLoop;
  private final BiConsumer<Request, Backend.Reply> handler;
  private final Queue<QueuedResponse> responses = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean sendScheduled = new AtomicBoolean();
  private int pendingCount;
  private boolean batchRequested;

  RequestStream(
      ServerCallStreamObserver<ResponseBatch> call,
      Executor eventLoop,
      BiConsumer<Request, Backend.Reply> handler) {
    this.call = call;
    this.eventLoop = eventLoop;
    this.handler = handler;
    call.disableAutoRequest();
    call.setOnReadyHandler(this::sendResponses);
    call.setOnCancelHandler(responses::clear);
    requestBatch();
  }

  @Override
  public void onNext(RequestBatch batch) {
    batchRequested = false;
    pendingCount += batch.getRequestsCount();
    for (Request request : batch.getRequestsList()) {
      long requestId = request.getRequestId();
      handler.accept(request, response -> queueResponse(new QueuedResponse(requestId, response)));
    }
    requestBatch();
  }

  @Override
  public void onError(Throwable cause) {
    responses.clear();
  }

  @Override
  public void onCompleted() {
    call.onCompleted();
  }

  private void queueResponse(QueuedResponse response) {
    responses.add(response);
    if (!sendScheduled.get() && sendScheduled.compareAndSet(false, true)) {
      eventLoop.execute(this::sendResponses);
    }
  }

  private void sendResponses() {
    sendScheduled.set(false);
    while (call.isReady() && !responses.isEmpty()) {
      ResponseBatch.Builder batch = ResponseBatch.newBuilder();
      while (batch.getResponsesCount() < MAX_RESPONSES_PER_BATCH && !responses.isEmpty()) {
        QueuedResponse next = responses.remove();
        batch.addResponses(next.response().get().setRequestId(next.requestId()));
      }
      pendingCount -= batch.getResponsesCount();
      call.onNext(batch.build());
    }
    requestBatch();
  }

  private void requestBatch() {
    if (!batchRequested && pendingCount < MAX_PENDING_COUNT) {
      batchRequested = true;
      call.request(1);
    }
  }
}
