package io.sunlog.server.network;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.io.Closer;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoop;
import io.sunlog.node.loop.EventLoopMigrator;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

/** HANG-171. Sockets connect on the listener's event loop, so that none is accepted meanwhile. */
@Timeout(60)
@EnabledOnOs(OS.LINUX)
class TlsAcceptFilterTest {
  private static final int SOCKET_COUNT = 2 * TlsAcceptFilter.SHORT_BACKLOG;

  private final ClientNetwork network =
      new ClientNetwork(1000, new EventLoopMigrator(() -> {}), () -> 0);
  private final EventLoop loop = network.getEventLoops().next();
  private final AtomicInteger acceptedCount = new AtomicInteger();
  private final Closer closer = Closer.create();
  private Channel listener;

  @BeforeEach
  void startListener() throws InterruptedException {
    listener =
        new ServerBootstrap()
            .group(loop)
            .channelFactory(network::createTlsServerChannel)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    acceptedCount.incrementAndGet();
                  }
                })
            .bind(InetAddress.getLoopbackAddress(), 0)
            .sync()
            .channel();
  }

  @AfterEach
  void closeResources() throws IOException {
    closer.close();
    network.close();
  }

  @Test
  void fewClosedConnectionsAreDroppedAndLeaveTheAcceptQueueLong() throws Exception {
    queueClosedConnections(TlsAcceptFilter.MAX_CLOSED_COUNT);

    assertThat(acceptedCount).hasValue(1);
    assertThat(loop.submit(this::countQueuedConnections).get()).isEqualTo(SOCKET_COUNT);
  }

  @Test
  void manyClosedConnectionsShortenTheAcceptQueueForAWhile() throws Exception {
    // The end of one interval may divide these.
    queueClosedConnections(2 * TlsAcceptFilter.MAX_CLOSED_COUNT + 2);

    assertThat(loop.submit(this::countQueuedConnections).get()).isLessThan(SOCKET_COUNT);
    await()
        .atMost(Duration.ofSeconds(40))
        .pollInterval(Duration.ofSeconds(1))
        .until(() -> loop.submit(this::countQueuedConnections).get() == SOCKET_COUNT);
  }

  /** Returns once the listener has accepted an open connection behind them. */
  private void queueClosedConnections(int closedCount) throws Exception {
    loop.submit(
            () -> {
              for (int count = 0; count < closedCount; count++) {
                connectSocket().close();
              }
              return connectSocket();
            })
        .get();
    await().until(() -> acceptedCount.get() > 0);
  }

  /** Returns how many of {@link #SOCKET_COUNT} new connections the accept queue takes. */
  private int countQueuedConnections() throws IOException {
    for (int count = 0; count < SOCKET_COUNT; count++) {
      try {
        connectSocket();
      } catch (SocketTimeoutException ignoredByKernel) {
        return count;
      }
    }
    return SOCKET_COUNT;
  }

  private Socket connectSocket() throws IOException {
    Socket socket = closer.register(new Socket());
    socket.connect(listener.localAddress(), 500);
    return socket;
  }
}
