package io.sunlog.client;

import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.netty.channel.EventLoop;
import io.sunlog.api.v1.Response;
import io.sunlog.client.security.Credentials;
import io.sunlog.client.transport.Responses;
import io.sunlog.client.transport.Sockets;
import java.util.Objects;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A server-streaming call on its own connection, so that large pages delay no request. */
final class StreamingPageSource implements PageSource {
  private static final int PREFETCHED_PAGE_COUNT = 16;

  private final BlockingQueue<Response> responses =
      new ArrayBlockingQueue<>(PREFETCHED_PAGE_COUNT + 1);
  private final ManagedChannel channel;
  private final ClientCall<?, Response> call;
  private volatile boolean closed;

  <Q> StreamingPageSource(
      Endpoint endpoint,
      @Nullable Credentials credentials,
      EventLoop loop,
      MethodDescriptor<Q, Response> method,
      Q request) {
    channel =
        Sockets.createGrpcChannel(
            endpoint.host(), endpoint.port(), credentials, loop, Runnable::run);
    ClientCall<Q, Response> typedCall = channel.newCall(method, CallOptions.DEFAULT);
    call = typedCall;
    call.start(
        new ClientCall.Listener<>() {
          @Override
          public void onMessage(Response response) {
            if (!closed) {
              responses.add(response);
            }
          }

          @Override
          public void onClose(Status status, Metadata trailers) {
            responses.add(
                Objects.requireNonNullElse(
                    Sockets.findRefusal(status),
                    Responses.createUnreachable(Sockets.describeStatus(status))));
          }
        },
        new Metadata());
    call.request(PREFETCHED_PAGE_COUNT);
    typedCall.sendMessage(request);
    call.halfClose();
  }

  @Override
  public @Nullable Response pollResponse(long timeoutNanos) throws InterruptedException {
    Response response = responses.poll(timeoutNanos, TimeUnit.NANOSECONDS);
    if (response != null) {
      call.request(1);
    }
    return response;
  }

  @Override
  public void close() {
    closed = true;
    channel.shutdownNow();
    try {
      // A shutdown skips a stream that has ended, whose buffers gRPC releases only on delivery.
      call.request(Integer.MAX_VALUE);
    } catch (RejectedExecutionException stopped) {
      // The client was closed first, and has stopped its event loop.
    }
  }
}
