package io.sunlog.server.grpc;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2Error;
import io.sunlog.server.network.MemoryAccount;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Drops the input of a connection whose socket is full of cancelled unary calls. Decoding such a
 * call costs half as much as answering one, and a socket holds over 100,000. A GOAWAY frame names
 * the last call that has started, so the client may repeat the later ones on a new connection.
 * Window updates still pass, for the responses. See journal/hang-170-cancelled-backlog.md.
 *
 * <p>This handler precedes the HTTP/2 decoder.
 */
@SuppressWarnings("FutureReturnValueIgnored") // The timeout closes the channel after any outcome.
final class CancelledBacklog extends ChannelInboundHandlerAdapter {
  /** Decoding this many takes a few milliseconds, several times the cost of a new connection. */
  private static final int MAX_CANCELLED_COUNT = 1024;

  /** A call waits for at most half of this, and its request then takes at most the rest. */
  private static final int CLOSE_TIMEOUT_SECONDS = 10;

  /** Twice the largest frame. Without a frame's end in these, window updates are dropped too. */
  private static final int MAX_SEARCHED_BYTES = 32 << 10;

  private final Http2ConnectionHandler handler;
  private final MemoryAccount account;

  /** The calls cancelled before their start, in consecutive polls that each had one. */
  private int cancelledCount;

  private int previousCancelledCount;
  private int lastStartedStreamId;
  private int streamingCallCount;
  private boolean frameEnded;
  private int searchedBytes;
  private boolean dropping;
  private @Nullable WindowUpdateFilter filter;

  CancelledBacklog(Http2ConnectionHandler handler, MemoryAccount account) {
    this.handler = handler;
    this.account = account;
  }

  void recordCancellation() {
    cancelledCount++;
  }

  void recordFrameEnd() {
    frameEnded = true;
  }

  void recordStart(int streamId) {
    lastStartedStreamId = Math.max(lastStartedStreamId, streamId);
  }

  /** A streaming call needs further input, so none is dropped while one is open. */
  void addStreamingCalls(int addedCount) {
    streamingCallCount += addedCount;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf input = (ByteBuf) message;
    while (!dropping && isOverLimit() && input.isReadable()) {
      searchFrameEnd(context, input);
    }
    if (!dropping) {
      context.fireChannelRead(input);
      return;
    }
    try {
      if (filter != null) {
        filter.filterInput(input, context::fireChannelRead);
      }
    } finally {
      input.release();
    }
  }

  private boolean isOverLimit() {
    return cancelledCount > MAX_CANCELLED_COUNT && streamingCallCount == 0;
  }

  /** Only the decoder knows where a frame ends, so it gets single bytes until one does. */
  private void searchFrameEnd(ChannelHandlerContext context, ByteBuf input) {
    frameEnded = false;
    context.fireChannelRead(input.readRetainedSlice(1));
    if (isOverLimit() && (frameEnded || ++searchedBytes > MAX_SEARCHED_BYTES)) {
      dropping = true;
      filter = frameEnded ? new WindowUpdateFilter(lastStartedStreamId) : null;
      sendGoAway(context.pipeline().context(handler));
    }
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    if (cancelledCount == previousCancelledCount) {
      cancelledCount = 0;
    }
    previousCancelledCount = cancelledCount;
    context.fireChannelReadComplete();
  }

  /** Netty also closes the streams after {@link #lastStartedStreamId}, so they never start. */
  private void sendGoAway(ChannelHandlerContext context) {
    handler.goAway(
        context,
        lastStartedStreamId,
        Http2Error.NO_ERROR.code(),
        Unpooled.EMPTY_BUFFER,
        context.newPromise());
    handler.flush(context);
    var timeout =
        context
            .executor()
            .schedule(account::closeConnection, CLOSE_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    context.channel().closeFuture().addListener(_ -> timeout.cancel(false));
  }
}
