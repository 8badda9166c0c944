package io.sunlog.client.transport;

import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.Status;
import io.netty.channel.EventLoop;
import io.sunlog.api.v1.Request;
import io.sunlog.api.v1.RequestBatch;
import io.sunlog.api.v1.Response;
import io.sunlog.api.v1.ResponseBatch;
import io.sunlog.api.v1.SunlogGrpc;
import io.sunlog.client.security.Credentials;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/** One Execute stream. It batches the queued requests, and holds them while it is not writable. */
public final class StreamConnection implements Connection {
  private static final int MAX_BATCH_BYTES = 128 << 10;
  private static final int PREFETCHED_BATCH_COUNT = 64;

  private record UnsentRequest(Request request, long queuedNanos) {}

  private final ArrayDeque<UnsentRequest> unsentRequests = new ArrayDeque<>();
  private final Listener listener;
  private final ManagedChannel channel;
  private final ClientCall<RequestBatch, ResponseBatch> call;
  private boolean closed;

  /** Connects to {@code host:port}. I/O and events both run on {@code loop}. */
  public StreamConnection(
      String host, int port, @Nullable Credentials credentials, EventLoop loop, Listener listener) {
    this.listener = listener;
    channel = Sockets.createGrpcChannel(host, port, credentials, loop, loop);
    call = channel.newCall(SunlogGrpc.getExecuteMethod(), CallOptions.DEFAULT);
    call.start(new StreamListener(), new Metadata());
    call.request(PREFETCHED_BATCH_COUNT);
  }

  @Override
  public void sendRequest(Request request) {
    if (request.hasGetStatus()) {
      // A liveness probe must not wait behind a backlog.
      UnsentRequest oldest = unsentRequests.peek();
      unsentRequests.addFirst(
          new UnsentRequest(request, oldest == null ? System.nanoTime() : oldest.queuedNanos()));
    } else {
      unsentRequests.addLast(new UnsentRequest(request, System.nanoTime()));
    }
  }

  @Override
  public long getSendDelayNanos(long nowNanos) {
    UnsentRequest oldest = unsentRequests.peek();
    return oldest == null ? 0 : nowNanos - oldest.queuedNanos();
  }

  @Override
  public void flushRequests() {
    while (!closed && !unsentRequests.isEmpty() && call.isReady()) {
      RequestBatch batch = takeBatch();
      if (batch.getRequestsCount() > 0) {
        call.sendMessage(batch);
      }
    }
  }

  private RequestBatch takeBatch() {
    RequestBatch.Builder batch = RequestBatch.newBuilder();
    int batchBytes = 0;
    while (!unsentRequests.isEmpty()) {
      Request next = unsentRequests.element().request();
      if (listener.isPending(next.getRequestId())) {
        batchBytes += next.getSerializedSize();
        if (batchBytes > MAX_BATCH_BYTES && batch.getRequestsCount() > 0) {
          break;
        }
        batch.addRequests(next);
      }
      unsentRequests.remove();
    }
    return batch.build();
  }

  @Override
  public void close() {
    closed = true;
    unsentRequests.clear();
    channel.shutdownNow();
  }

  private final class StreamListener extends ClientCall.Listener<ResponseBatch> {
    @Override
    public void onReady() {
      flushRequests();
    }

    @Override
    public void onMessage(ResponseBatch batch) {
      call.request(1);
      for (Response response : batch.getResponsesList()) {
        listener.onResponse(response.getRequestId(), response);
      }
    }

    @Override
    public void onClose(Status status, Metadata trailers) {
      Response refusal = Sockets.findRefusal(status);
      if (refusal == null) {
        listener.onFailure(Sockets.describeStatus(status));
      } else {
        listener.onRefusal(refusal);
      }
    }
  }
}
