package io.sunlog.client;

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

  /** A replica sends a page every second, so after a longer gap pages may have been held up. */
  private static final long MAX_GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(2500);

  private record Arrival(Response response, long timeNanos, boolean delayed) {}

  private final BlockingQueue<Arrival> responses =
      new ArrayBlockingQueue<>(PREFETCHED_PAGE_COUNT + 1);
  private final ManagedChannel channel;
  private final ClientCall<?, Response> call;
  private volatile boolean closed;
  private volatile boolean receivingResponse;
  private volatile long firstBytesNanos;
  private volatile long lastBytesNanos;
  private long responseNanos = System.nanoTime();
  private boolean fallenBehind;

  <Q> StreamingPageSource(
      Endpoint endpoint,
      @Nullable Credentials credentials,
      String clusterHeader,
      EventLoop loop,
      MethodDescriptor<Q, Response> method,
      Q request) {
    channel =
        Sockets.createGrpcChannel(
            endpoint.host(),
            endpoint.port(),
            credentials,
            () -> clusterHeader,
            loop,
            Runnable::run,
            () -> lastBytesNanos = System.nanoTime());
    ClientCall<Q, Response> typedCall =
        channel.newCall(method, Sockets.observeInboundBytes(this::recordBytes));
    call = typedCall;
    call.start(
        new ClientCall.Listener<>() {
          private long timeNanos = System.nanoTime();
          private boolean delayed;

          @Override
          public void onMessage(Response response) {
            receivingResponse = false;
            if (!closed) {
              long nowNanos = System.nanoTime();
              delayed |= nowNanos - timeNanos > MAX_GAP_NANOS;
              timeNanos = delayed ? timeNanos : nowNanos;
              responses.add(new Arrival(response, timeNanos, delayed));
              // Further responses wait in the transport's buffers for an unknown time.
              delayed |= responses.size() >= PREFETCHED_PAGE_COUNT;
            }
          }

          @Override
          public void onClose(Status status, Metadata trailers) {
            responses.add(
                new Arrival(
                    Objects.requireNonNullElse(
                        Sockets.findRefusal(status),
                        Responses.createUnreachable(Sockets.describeStatus(status))),
                    timeNanos,
                    delayed));
          }
        },
        new Metadata());
    call.request(PREFETCHED_PAGE_COUNT);
    typedCall.sendMessage(request);
    call.halfClose();
  }

  @Override
  public @Nullable Response pollResponse(long timeoutNanos) throws InterruptedException {
    Arrival arrival = responses.poll(timeoutNanos, TimeUnit.NANOSECONDS);
    if (arrival == null) {
      return null;
    }
    call.request(1);
    responseNanos = arrival.timeNanos();
    fallenBehind = arrival.delayed();
    return arrival.response();
  }

  @Override
  public long getResponseNanos() {
    return responseNanos;
  }

  @Override
  public boolean hasFallenBehind() {
    return fallenBehind;
  }

  @Override
  public long getTransferNanos() {
    return receivingResponse ? PageSource.measureTransfer(firstBytesNanos, lastBytesNanos) : 0;
  }

  private void recordBytes() {
    lastBytesNanos = System.nanoTime();
    if (!receivingResponse) {
      firstBytesNanos = lastBytesNanos;
      receivingResponse = true;
    }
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
