package io.sunlog.server.network;

import io.netty.channel.DefaultSelectStrategyFactory;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoEventLoop;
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
import io.sunlog.node.loop.EventLoopMigrator;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** The event loops that serve clients, on epoll where it is available. */
public final class ClientNetwork implements AutoCloseable {
  /**
   * Four loops carry a sale's gateway at the design rate; further ones absorb uneven connections.
   */
  private static final int MAX_EVENT_LOOPS = 8;

  private static final int DEFAULT_EVENT_LOOPS = 4;

  private final PollPacer pacer;
  private final EventLoopGroup eventLoops;
  private final ConnectionLimiter limiter;
  private final int maxConnections;
  private final long memoryLimitBytes;

  public ClientNetwork(
      int maxConnections, EventLoopMigrator borrower, LongSupplier clusterIntervalNanos) {
    this(
        maxConnections,
        new ClientMemory(Runtime.getRuntime().maxMemory(), System::nanoTime),
        borrower,
        clusterIntervalNanos);
  }

  public ClientNetwork(
      int maxConnections,
      ClientMemory memory,
      EventLoopMigrator borrower,
      LongSupplier clusterIntervalNanos) {
    int coreCount = Runtime.getRuntime().availableProcessors();
    int threadCount =
        Math.clamp(
            coreCount - 1, 1, Math.clamp(coreCount / 2, DEFAULT_EVENT_LOOPS, MAX_EVENT_LOOPS));
    IoHandlerFactory handlers =
        Epoll.isAvailable()
            ? EpollIoHandler.newFactory(
                ClientLoop.MAX_EVENTS_PER_POLL, DefaultSelectStrategyFactory.INSTANCE)
            : NioIoHandler.newFactory();
    pacer = new PollPacer(System.nanoTime(), clusterIntervalNanos);
    eventLoops =
        new MultiThreadIoEventLoopGroup(
            threadCount, new DefaultThreadFactory("sunlog-client-io", true), handlers) {
          @Override
          protected IoEventLoop newChild(
              Executor executor, IoHandlerFactory factory, Object... arguments) {
            return new ClientLoop(this, executor, factory, pacer, borrower, memory);
          }
        };
    limiter = new ConnectionLimiter(maxConnections, memory);
    this.maxConnections = maxConnections;
    memoryLimitBytes = memory.getLimitBytes();
  }

  public EventLoopGroup getEventLoops() {
    return eventLoops;
  }

  /** Returns the request counter of the calling event loop. */
  public PollPacer.LoopCounter getCurrentLoopCounter() {
    return ((ClientLoop) getCurrentEventLoop()).getCounter();
  }

  /**
   * Returns an executor for the calling event loop's tasks that take more input. It runs them at
   * once, unless the protocol thread has run the loop for too long: a burst of requests would delay
   * its heartbeats. They then wait until the loop is back on its own thread.
   */
  public Executor getCurrentInputExecutor() {
    return ((ClientLoop) getCurrentEventLoop())::runUnlessTurnIsOver;
  }

  /**
   * Returns an executor that the calling event loop may use for the next slice of a long job. The
   * task runs on the loop's own thread, after the sockets have had their turn.
   */
  public Executor getCurrentAfterPollExecutor() {
    return ((ClientLoop) getCurrentEventLoop())::executeAfterPoll;
  }

  /** Returns whether requests arrive and overlap, as in a sale. Any thread may call it. */
  public boolean hasRequestLoad() {
    return pacer.getIntervalNanos(System.nanoTime()) > 0;
  }

  public int getMaxConnections() {
    return maxConnections;
  }

  /** Returns the limit of the {@link ClientMemory}. */
  public long getMemoryLimitBytes() {
    return memoryLimitBytes;
  }

  public ConnectionLimiter getConnectionLimiter() {
    return limiter;
  }

  public int getConnectionCount() {
    return limiter.getConnectionCount();
  }

  /** Returns the calling event loop. Its thread can change, so no state may be thread-local. */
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
    ServerChannel channel;
    if (Epoll.isAvailable()) {
      channel = new EpollServerSocketChannel();
      channel.config().setRecvByteBufAllocator(new AcceptBatchAllocator(() -> true));
    } else {
      channel = new NioServerSocketChannel();
    }
    channel.pipeline().addLast(limiter);
    return channel;
  }

  /** As {@link #createServerChannel}, for connections that start with a TLS handshake. */
  public ServerChannel createTlsServerChannel() {
    ServerChannel channel = createServerChannel();
    if (channel instanceof EpollServerSocketChannel listener) {
      TlsAcceptFilter filter = new TlsAcceptFilter(listener);
      listener.config().setRecvByteBufAllocator(new AcceptBatchAllocator(filter::canAcceptMore));
      listener.pipeline().addFirst(filter);
    }
    return channel;
  }

  /** Closes every channel and stops the threads. */
  @Override
  public void close() {
    eventLoops.shutdownGracefully(0, 2, TimeUnit.SECONDS).awaitUninterruptibly();
  }
}
