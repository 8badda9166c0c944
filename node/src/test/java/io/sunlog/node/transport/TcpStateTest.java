package io.sunlog.node.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

final class TcpStateTest {
  @Test
  void treatsAnUnreportedWindowAsUnavailableAndNotAsFull() {
    assertThat(TcpState.decodeTcpInfo(ByteBuffer.allocate(TcpState.TCP_INFO_BYTES))).isNull();
  }

  /** Loopback's initial congestion window has ten packets, each half of this receive window. */
  @Test
  void offersNoMoreThanThePeersReceiveWindow() throws Exception {
    assumeTrue(Epoll.isAvailable());
    int receiveBufferBytes = 32 << 10;
    EventLoopGroup group = new MultiThreadIoEventLoopGroup(1, Sockets.createIoHandlerFactory());
    try (ServerSocket peer = new ServerSocket()) {
      peer.setReceiveBufferSize(receiveBufferBytes);
      peer.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
      Channel channel =
          Sockets.createClientBootstrap(group.next())
              .handler(new ChannelInboundHandlerAdapter())
              .connect(peer.getLocalSocketAddress())
              .sync()
              .channel();

      assertThat(measureFreeBytes(channel)).isBetween(1L, 2L * receiveBufferBytes);

      var _ = channel.writeAndFlush(Unpooled.wrappedBuffer(new byte[4 << 20]));
      assertThat(group.submit(() -> measureFreeBytes(channel)).get()).isZero();
    } finally {
      group.shutdownGracefully(0, 1, TimeUnit.SECONDS).sync();
    }
  }

  private static long measureFreeBytes(Channel channel) {
    return Objects.requireNonNull(TcpState.readFrom(channel)).freeWindowBytes();
  }
}
