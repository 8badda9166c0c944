package io.sunlog.server.network;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.ServerChannel;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.EventExecutor;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The event loops that serve clients, on epoll where it is available. */
public final class ClientNetwork implements AutoCloseable {
  private static final int MAX_EVENT_LOOPS = 4;

  private final EventLoopGroup eventLoops;
  private final ConnectionLimiter limiter;
  private final ReadPacer readPacer = new ReadPacer(System.nanoTime());

  public ClientNetwork(int maxConnections) {
    int threadCount =
        Math.clamp(Runtime.getRuntime().availableProcessors() - 1, 1, MAX_EVENT_LOOPS);
    IoHandlerFactory handlers =
        Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory();
    IoHandlerFactory pacedHandlers =
        executor -> new PacedIoHandler(handlers.newHandler(executor), readPacer);
    eventLoops =
        new MultiThreadIoEventLoopGroup(
            threadCount, new DefaultThreadFactory("sunlog-client-io", true), pacedHandlers);
    limiter = new ConnectionLimiter(maxConnections);
  }

  public EventLoopGroup getEventLoops() {
    return eventLoops;
  }

  public ReadPacer getReadPacer() {
    return readPacer;
  }

  public ConnectionLimiter getConnectionLimiter() {
    return limiter;
  }

  public int getConnectionCount() {
    return limiter.getConnectionCount();
  }

  /** Returns the event loop that runs the calling thread. */
  public Executor getCurrentEventLoop() {
    Executor eventLoop = findCurrentEventLoop();
    if (eventLoop == null) {
      throw new IllegalStateException(Thread.currentThread() + " is not a client event loop");
    }
    return eventLoop;
  }

  /** Returns the event loop that runs the calling thread, or null. */
  public @Nullable Executor findCurrentEventLoop() {
    for (EventExecutor eventLoop : eventLoops) {
      if (eventLoop.inEventLoop()) {
        return eventLoop;
      }
    }
    return null;
  }

  /** Creates a listening channel whose connections count toward the shared cap. */
  public ServerChannel createServerChannel() {
    ServerChannel channel =
        Epoll.isAvailable() ? new EpollServerSocketChannel() : new NioServerSocketChannel();
    channel.pipeline().addLast(limiter);
    return channel;
  }

  /** Closes every channel and stops the threads. */
  @Override
  public void close() {
    eventLoops.shutdownGracefully(0, 2, TimeUnit.SECONDS).awaitUninterruptibly();
  }
}
