package io.sunlog.server.network;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * Keeps callers that replace each connection at a timeout from sustaining an overload. While the
 * event loops lag, new connections wait in the kernel, so that the open ones stay responsive. Once
 * callers give up there, the old ones are closed before they cost a handshake. See
 * journal/single-requests.md.
 *
 * <p>This handler belongs in the pipeline of one listening channel.
 */
@SuppressWarnings("FutureReturnValueIgnored") // The timer ends with the event loop.
final class AcceptPacer extends ChannelInboundHandlerAdapter {
  /** A lagging server still accepts a few connections at this interval. */
  private static final long PAUSE_MILLIS = 100;

  private static final long MAX_WAIT_MILLIS = 50;
  private static final long WINDOW_NANOS = Duration.ofSeconds(1).toNanos();

  /** A script may half-close a connection, but this many in a window do not. */
  static final int MIN_ABANDONED_COUNT = 32;

  private static final int TCP_CLOSE_WAIT = 8;

  private final BooleanSupplier lagging;
  private final EpollTcpInfo socketState = new EpollTcpInfo();
  private long windowStartNanos = System.nanoTime();
  private int abandonedCount;
  private int previousAbandonedCount;
  private boolean accepted;

  AcceptPacer(BooleanSupplier lagging) {
    this.lagging = lagging;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    if (message instanceof EpollSocketChannel socket) {
      socket.tcpInfo(socketState);
      boolean closed = socketState.state() == TCP_CLOSE_WAIT;
      if (!admitConnection(socketState.lastDataRecv(), closed, System.nanoTime())) {
        ((Channel) message).unsafe().closeForcibly();
        return;
      }
    }
    accepted = true;
    context.fireChannelRead(message);
  }

  /** Decides about a connection that has waited for {@code waitMillis} since its last bytes. */
  boolean admitConnection(long waitMillis, boolean closedByCaller, long nowNanos) {
    long elapsedNanos = nowNanos - windowStartNanos;
    if (elapsedNanos >= WINDOW_NANOS) {
      previousAbandonedCount = elapsedNanos < 2 * WINDOW_NANOS ? abandonedCount : 0;
      abandonedCount = 0;
      windowStartNanos = nowNanos;
    }
    if (waitMillis <= MAX_WAIT_MILLIS) {
      return true;
    }
    abandonedCount += closedByCaller ? 1 : 0;
    return Math.max(abandonedCount, previousAbandonedCount) < MIN_ABANDONED_COUNT;
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    if (accepted && lagging.getAsBoolean()) {
      context.channel().config().setAutoRead(false);
      context
          .executor()
          .schedule(
              () -> context.channel().config().setAutoRead(true),
              PAUSE_MILLIS,
              TimeUnit.MILLISECONDS);
    }
    accepted = false;
    context.fireChannelReadComplete();
  }
}
