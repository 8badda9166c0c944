package io.sunlog.server.network;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;
import io.netty.channel.unix.Socket;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * Keeps a TLS listener from spending its time on callers that give up. It drops the connections
 * that were closed in the kernel's accept queue. That queue is first in, first out, so if there are
 * many, the open ones are about to time out too. It then shortens the queue for a while, and the
 * kernel ignores the excess at no cost. See journal/hang-171-handshake-storm.md.
 */
final class TlsAcceptFilter extends ChannelInboundHandlerAdapter {
  /** In one {@link #COUNT_INTERVAL_NANOS}. Health checks that only connect stay far below it. */
  static final int MAX_CLOSED_COUNT = 256;

  static final int SHORT_BACKLOG = AcceptBatchAllocator.MAX_ACCEPTS_PER_POLL;

  private static final long COUNT_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();

  /** A patient caller waits a second for each ignored attempt, so the long queue returns. */
  private static final int SHORT_BACKLOG_SECONDS = 5;

  private static final int TCP_ESTABLISHED = 1;

  private final EpollServerSocketChannel listener;
  private final EpollTcpInfo tcpInfo = new EpollTcpInfo();
  private long intervalStartNanos = System.nanoTime();
  private int closedCount;
  private boolean lastWasClosed;
  private boolean backlogShort;

  TlsAcceptFilter(EpollServerSocketChannel listener) {
    this.listener = listener;
  }

  /** Returns false while further connections would only wait for their handshakes. */
  boolean canAcceptMore() {
    return lastWasClosed || ((ClientLoop) listener.eventLoop()).getHandshakeQueue().isEmpty();
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) throws IOException {
    EpollSocketChannel accepted = (EpollSocketChannel) message;
    lastWasClosed = accepted.tcpInfo(tcpInfo).state() != TCP_ESTABLISHED;
    if (lastWasClosed) {
      // The channel has no event loop yet, which an ordinary close needs.
      accepted.unsafe().closeForcibly();
      recordClosedConnection();
    } else {
      context.fireChannelRead(accepted);
    }
  }

  private void recordClosedConnection() throws IOException {
    long nowNanos = System.nanoTime();
    if (nowNanos - intervalStartNanos > COUNT_INTERVAL_NANOS) {
      intervalStartNanos = nowNanos;
      closedCount = 0;
    }
    if (++closedCount > MAX_CLOSED_COUNT && !backlogShort) {
      setBacklogShort(true);
      var _ =
          listener
              .eventLoop()
              .schedule(
                  () -> {
                    setBacklogShort(false);
                    return null;
                  },
                  SHORT_BACKLOG_SECONDS,
                  TimeUnit.SECONDS);
    }
  }

  /** Linux lets a listening socket change its backlog, and keeps the queued connections. */
  private void setBacklogShort(boolean isShort) throws IOException {
    backlogShort = isShort;
    if (listener.isOpen()) {
      ((Socket) listener.fd()).listen(isShort ? SHORT_BACKLOG : listener.config().getBacklog());
    }
  }
}
