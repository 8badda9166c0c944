package io.sunlog.server.network;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.io.Closer;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.sunlog.node.loop.EventLoopMigrator;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

/** Runs an echo server on a real event loop, and a thread in the role of the protocol thread. */
@Timeout(120)
class ClientLoopTest {
  private static final int TIMEOUT_SECONDS = 30;
  private static final int SLOW_REQUEST = 255;

  private final Thread protocolThread = new Thread(this::runProtocolThread);
  private final EventLoopMigrator borrower =
      new EventLoopMigrator(() -> LockSupport.unpark(protocolThread));
  private final ClientNetwork network = new ClientNetwork(10, borrower, () -> 0);
  private final EventLoop loop = network.getEventLoops().next();
  private final Socket socket = new Socket();
  private final AtomicInteger useCount = new AtomicInteger();
  private final AtomicInteger threadChangeCount = new AtomicInteger();
  private final AtomicInteger slowBorrowedCount = new AtomicInteger();
  private volatile boolean returningAtRandom;
  private volatile boolean stopped;
  private volatile boolean lastUseBorrowed;

  /** Equals {@link #useCount} only if each use of the loop happens before the next. */
  private int unsynchronizedUseCount;

  @BeforeEach
  void startEchoServer() throws Exception {
    protocolThread.start();
    ChannelInboundHandlerAdapter echo =
        new ChannelInboundHandlerAdapter() {
          @Override
          public boolean isSharable() {
            return true;
          }

          @Override
          public void channelRead(ChannelHandlerContext context, Object message) {
            recordUse();
            if (((ByteBuf) message).getUnsignedByte(0) == SLOW_REQUEST) {
              exceedTurnIfBorrowed();
            }
            // Many requests in flight make the loop poll.
            for (int count = 0; count < 20; count++) {
              network.getCurrentLoopCounter().recordRequest();
            }
            var _ = context.writeAndFlush(message);
          }
        };
    socket.connect(
        new ServerBootstrap()
            .group(loop)
            .channelFactory(network::createServerChannel)
            .childHandler(echo)
            .bind(InetAddress.getLoopbackAddress(), 0)
            .sync()
            .channel()
            .localAddress());
    socket.setSoTimeout(TIMEOUT_SECONDS * 1000);
  }

  @AfterEach
  void stopEchoServer() throws Exception {
    socket.close();
    network.close();
    stopProtocolThread();
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void runsItsTasksBetweenThePartsOfABacklog() throws Exception {
    int socketCount = ClientLoop.MAX_EVENTS_PER_POLL + 50;
    AtomicInteger readCount = new AtomicInteger();
    BlockingQueue<Integer> readCountsAtTasks = new LinkedBlockingQueue<>();
    SocketAddress address =
        new ServerBootstrap()
            .group(loop)
            .channel(EpollServerSocketChannel.class)
            .childHandler(
                new SimpleChannelInboundHandler<ByteBuf>() {
                  @Override
                  public boolean isSharable() {
                    return true;
                  }

                  @Override
                  protected void channelRead0(ChannelHandlerContext context, ByteBuf input) {
                    readCount.incrementAndGet();
                    loop.execute(() -> readCountsAtTasks.add(readCount.get()));
                  }
                })
            .bind(InetAddress.getLoopbackAddress(), 0)
            .sync()
            .channel()
            .localAddress();
    List<Socket> sockets = new ArrayList<>();
    try (Closer closer = Closer.create()) {
      while (sockets.size() < socketCount) {
        sockets.add(closer.register(new Socket()));
        sockets.getLast().connect(address);
        sockets.getLast().getOutputStream().write(1);
        readCountsAtTasks.take();
      }
      loop.submit(
              () -> {
                readCount.set(0);
                for (Socket each : sockets) {
                  each.getOutputStream().write(2);
                }
                return null;
              })
          .sync();

      assertThat(readCountsAtTasks.take()).isLessThanOrEqualTo(ClientLoop.MAX_EVENTS_PER_POLL);
      for (int count = 2; count < socketCount; count++) {
        readCountsAtTasks.take();
      }
      assertThat(readCountsAtTasks.take()).isEqualTo(socketCount);
    }
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void acceptsABatchOfConnectionsInEachPoll() throws Exception {
    int socketCount = AcceptBatchAllocator.MAX_ACCEPTS_PER_POLL + 10;
    BlockingQueue<Integer> batchSizes = new LinkedBlockingQueue<>();
    Channel listener =
        new ServerBootstrap()
            .group(loop)
            .channelFactory(network::createServerChannel)
            .childHandler(new ChannelInboundHandlerAdapter())
            .bind(InetAddress.getLoopbackAddress(), 0)
            .sync()
            .channel();
    listener
        .pipeline()
        .addFirst(
            new ChannelInboundHandlerAdapter() {
              private int acceptCount;

              @Override
              public void channelRead(ChannelHandlerContext context, Object accepted) {
                acceptCount++;
                ((Channel) accepted).unsafe().closeForcibly();
              }

              @Override
              public void channelReadComplete(ChannelHandlerContext context) {
                batchSizes.add(acceptCount);
                acceptCount = 0;
              }
            });
    try (Closer closer = Closer.create()) {
      // The loop connects, so that its next poll finds all connections in the accept queue.
      loop.submit(
              () -> {
                for (int count = 0; count < socketCount; count++) {
                  closer.register(new Socket()).connect(listener.localAddress());
                }
                return null;
              })
          .sync();

      assertThat(batchSizes.take()).isEqualTo(AcceptBatchAllocator.MAX_ACCEPTS_PER_POLL);
      assertThat(batchSizes.take()).isEqualTo(10);
    }
  }

  @Test
  void readsItsSocketsBetweenSlowTasks() throws Exception {
    exchangeByte(socket, 1);
    CompletableFuture<Void> inputSent = new CompletableFuture<>();
    CompletableFuture<Void> tasksStarted = new CompletableFuture<>();
    loop.execute(
        () -> {
          tasksStarted.complete(null);
          inputSent.join();
        });
    for (int count = 0; count < 20; count++) {
      loop.execute(() -> LockSupport.parkNanos(11_000_000));
    }
    var countAfterTasks = loop.submit(useCount::get);
    tasksStarted.join();

    socket.getOutputStream().write(2);
    inputSent.complete(null);

    assertThat(countAfterTasks.get()).isEqualTo(2);
  }

  @Test
  void losesNoInputOrTaskWhileTheLoopChangesThreads() throws Exception {
    returningAtRandom = true;
    CompletableFuture<Void> finished = new CompletableFuture<>();
    FutureTask<Void> submissions =
        new FutureTask<>(
            () -> {
              while (!finished.isDone()) {
                loop.submit(this::recordUse).get(TIMEOUT_SECONDS, SECONDS);
              }
              return null;
            });
    new Thread(submissions).start();

    try {
      for (int value = 1; threadChangeCount.get() < 500; value++) {
        exchangeByte(socket, value % SLOW_REQUEST);
        if (value % 200 == 0) {
          // An idle loop blocks on its sockets, where a lost wake-up would stop the tasks.
          Thread.sleep(40);
          loop.submit(this::recordUse).get(TIMEOUT_SECONDS, SECONDS);
        }
      }
    } finally {
      finished.complete(null);
    }

    submissions.get();
    assertThat(loop.submit(() -> unsynchronizedUseCount).get()).isEqualTo(useCount.get());
  }

  @Test
  void returnsToItsOwnThreadIfTheProtocolThreadHangs() throws Exception {
    exchangeUntilBorrowed();

    stopProtocolThread();
    exchangeByte(socket, 1);

    assertThat(lastUseBorrowed).isFalse();
  }

  @Test
  void reportsItsLoanToOtherThreads() throws Exception {
    ClientLoop clientLoop = (ClientLoop) loop;
    while (!clientLoop.isLent()) {
      exchangeByte(socket, 0);
    }

    stopProtocolThread();

    await().until(() -> !clientLoop.isLent());
  }

  @Test
  void returnsToItsOwnThreadWhenRequestsEnd() throws Exception {
    exchangeUntilBorrowed();

    await().until(() -> !loop.submit(Thread::currentThread).get().equals(protocolThread));
  }

  @Test
  void takesNoFurtherInputOnTheProtocolThreadAfterALongTurn() throws Exception {
    CompletableFuture<Thread> inputThread = new CompletableFuture<>();
    Callable<Boolean> longTask =
        () -> {
          boolean borrowed = Thread.currentThread().equals(protocolThread);
          if (borrowed) {
            exceedTurnIfBorrowed();
            network
                .getCurrentInputExecutor()
                .execute(() -> inputThread.complete(Thread.currentThread()));
          }
          return borrowed;
        };

    do {
      exchangeByte(socket, 0);
    } while (!loop.submit(longTask).get());

    assertThat(inputThread.get()).isNotSameAs(protocolThread);
  }

  @Test
  void readsNoFurtherSocketOnTheProtocolThreadAfterALongTurn() throws Exception {
    List<Socket> sockets = new ArrayList<>();
    try {
      while (sockets.size() < 8) {
        sockets.add(new Socket(socket.getInetAddress(), socket.getPort()));
        sockets.getLast().setSoTimeout(TIMEOUT_SECONDS * 1000);
        exchangeByte(sockets.getLast(), 0);
      }
      // The loop writes, so that its next poll finds all sockets readable.
      Callable<Void> burst =
          () -> {
            for (Socket each : sockets) {
              each.getOutputStream().write(SLOW_REQUEST);
            }
            return null;
          };
      while (slowBorrowedCount.get() == 0) {
        exchangeByte(socket, 0);
        loop.submit(burst).get();
        for (Socket each : sockets) {
          assertThat(each.getInputStream().read()).isEqualTo(SLOW_REQUEST);
        }
      }
    } finally {
      for (Socket each : sockets) {
        each.close();
      }
    }

    assertThat(slowBorrowedCount).hasValue(1);
  }

  @Test
  void runsNoFurtherTaskOnTheProtocolThreadAfterALongTurn() throws Exception {
    while (slowBorrowedCount.get() == 0) {
      exchangeByte(socket, 0);
      CountDownLatch completed = new CountDownLatch(1);
      loop.execute(
          () -> {
            loop.execute(this::exceedTurnIfBorrowed);
            loop.execute(this::exceedTurnIfBorrowed);
            loop.execute(this::exceedTurnIfBorrowed);
            loop.execute(completed::countDown);
          });
      completed.await();
    }

    assertThat(slowBorrowedCount).hasValue(1);
  }

  @Test
  void closesItsConnectionsWhenShutDownDuringALoan() throws Exception {
    exchangeUntilBorrowed();

    Future<?> termination = loop.shutdownGracefully(0, 0, SECONDS);

    termination.get(TIMEOUT_SECONDS, SECONDS);
    assertThat(socket.getInputStream().read()).isEqualTo(-1);
  }

  private void exceedTurnIfBorrowed() {
    if (Thread.currentThread().equals(protocolThread)) {
      slowBorrowedCount.incrementAndGet();
      // Without this, the loop could be lent again for its remaining work.
      stopped = true;
      long startNanos = System.nanoTime();
      while (System.nanoTime() - startNanos <= EventLoopMigrator.MAX_TURN_NANOS) {
        LockSupport.parkNanos(EventLoopMigrator.MAX_TURN_NANOS);
      }
    }
  }

  private void exchangeUntilBorrowed() throws IOException {
    while (!lastUseBorrowed) {
      exchangeByte(socket, 0);
    }
  }

  private static void exchangeByte(Socket socket, int value) throws IOException {
    assertThat(Thread.interrupted()).as("the test has timed out").isFalse();
    socket.getOutputStream().write(value);
    assertThat(socket.getInputStream().read()).isEqualTo(value);
  }

  private void recordUse() {
    assertThat(network.getCurrentEventLoop()).isSameAs(loop);
    int earlierCount = unsynchronizedUseCount;
    boolean borrowed = Thread.currentThread().equals(protocolThread);
    threadChangeCount.addAndGet(borrowed == lastUseBorrowed ? 0 : 1);
    lastUseBorrowed = borrowed;
    useCount.incrementAndGet();
    unsynchronizedUseCount = earlierCount + 1;
  }

  private void runProtocolThread() {
    while (!stopped) {
      borrower.recordLoad(0);
      if (borrower.hasCapacity(0) && !borrower.hasQueuedTasks()) {
        LockSupport.parkNanos(borrower.getPollDelayNanos());
      }
      borrower.pollSockets();
      borrower.runQueuedTasks();
      if (returningAtRandom
          && borrower.hasCapacity(0)
          && ThreadLocalRandom.current().nextInt(4) == 0) {
        borrower.returnLoops();
      }
    }
  }

  private void stopProtocolThread() throws InterruptedException {
    stopped = true;
    LockSupport.unpark(protocolThread);
    protocolThread.join();
  }
}
