package io.sunlog.server.grpc;

import io.grpc.Status;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http2.Http2Stream;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;

/** Fails the calls of one connection whose only request has stopped arriving. */
final class IncompleteCalls extends ChannelInboundHandlerAdapter {
  /** The same as for an idle HTTP connection. */
  private static final long TIMEOUT_NANOS = Duration.ofMinutes(5).toNanos();

  private static final long CHECK_INTERVAL_SECONDS = 2;

  private static final Status TIMEOUT_STATUS =
      Status.DEADLINE_EXCEEDED.withDescription("no part of the request has arrived for 5 minutes");

  private final BiConsumer<Http2Stream, Status> failureSender;
  private final LongSupplier clock;
  private final Map<Http2Stream, Long> lastFrameNanosByStream = new HashMap<>(2);
  private boolean checkScheduled;

  IncompleteCalls(BiConsumer<Http2Stream, Status> failureSender, LongSupplier clock) {
    this.failureSender = failureSender;
    this.clock = clock;
  }

  /** Records a frame of {@code stream}, or its end. */
  void updateStream(Http2Stream stream, boolean awaitsRequest) {
    if (awaitsRequest) {
      lastFrameNanosByStream.put(stream, clock.getAsLong());
    } else {
      lastFrameNanosByStream.remove(stream);
    }
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    scheduleCheck(context);
    context.fireChannelReadComplete();
  }

  private void scheduleCheck(ChannelHandlerContext context) {
    if (!checkScheduled && !lastFrameNanosByStream.isEmpty() && context.channel().isActive()) {
      checkScheduled = true;
      var _ =
          context
              .executor()
              .schedule(() -> failExpiredCalls(context), CHECK_INTERVAL_SECONDS, TimeUnit.SECONDS);
    }
  }

  private void failExpiredCalls(ChannelHandlerContext context) {
    checkScheduled = false;
    long nowNanos = clock.getAsLong();
    List<Http2Stream> expired =
        lastFrameNanosByStream.entrySet().stream()
            .filter(entry -> nowNanos - entry.getValue() >= TIMEOUT_NANOS)
            .map(Map.Entry::getKey)
            .toList();
    for (Http2Stream stream : expired) {
      lastFrameNanosByStream.remove(stream);
      failureSender.accept(stream, TIMEOUT_STATUS);
    }
    scheduleCheck(context);
  }
}
