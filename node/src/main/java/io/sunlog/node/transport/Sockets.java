package io.sunlog.node.transport;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.channel.unix.IntegerUnixChannelOption;
import io.netty.channel.unix.RawUnixChannelOption;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/**
 * Chooses epoll or NIO, and sets the socket options. Buffer sizes are left to the kernel, because a
 * fixed size disables the automatic tuning that a link with a long round trip needs.
 */
public final class Sockets {
  /** SO_RCVLOWAT at level SOL_SOCKET, on Linux. */
  private static final ChannelOption<Integer> RECEIVE_LOW_WATERMARK =
      new IntegerUnixChannelOption("SO_RCVLOWAT", 1, 18);

  private static final int TCP_CA_NAME_MAX = 16;

  /** TCP_CONGESTION at level IPPROTO_TCP, on Linux. */
  private static final ChannelOption<ByteBuffer> CONGESTION_CONTROL =
      new RawUnixChannelOption("TCP_CONGESTION", 6, 13, TCP_CA_NAME_MAX);

  private static final int INITIAL_RECEIVE_WINDOW_BYTES = 2 << 20;

  private Sockets() {}

  /** Returns the I/O handler of an event loop that a {@link Transport} can use. */
  public static IoHandlerFactory createIoHandlerFactory() {
    return Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory();
  }

  /** Returns the host of the other end of {@code channel}, without the port. */
  static String getRemoteHost(Channel channel) {
    return channel.remoteAddress() instanceof InetSocketAddress address
        ? address.getHostString()
        : "an unknown host";
  }

  static Bootstrap createClientBootstrap(EventLoop eventLoop) {
    return new Bootstrap()
        .group(eventLoop)
        .channelFactory(
            () -> Epoll.isAvailable() ? new EpollSocketChannel() : new NioSocketChannel())
        .disableResolver()
        // Connection applies its own timeout, which does not count a pause of this process.
        .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, 0)
        .option(ChannelOption.TCP_NODELAY, true);
  }

  static ServerBootstrap createServerBootstrap(EventLoop eventLoop) {
    return new ServerBootstrap()
        .group(eventLoop)
        .channelFactory(
            () ->
                Epoll.isAvailable() ? new EpollServerSocketChannel() : new NioServerSocketChannel())
        .option(ChannelOption.SO_REUSEADDR, true)
        .childOption(ChannelOption.TCP_NODELAY, true);
  }

  /**
   * Opens the receive window of an accepted connection before it is needed. The kernel's tuning
   * keeps it at about 100 KB between followers, which throttles a distant new leader for a second.
   * A raised low watermark grows the buffer; unlike SO_RCVBUF it is not capped by rmem_max, and the
   * automatic tuning continues.
   */
  static void enlargeReceiveWindow(Channel channel) {
    if (channel instanceof EpollSocketChannel) {
      channel.config().setOption(RECEIVE_LOW_WATERMARK, INITIAL_RECEIVE_WINDOW_BYTES);
      channel.config().setOption(RECEIVE_LOW_WATERMARK, 1);
    }
  }

  /**
   * Selects CUBIC for an unconnected socket, or Reno, which Linux always allows. Both transmit at
   * once what fits in the congestion window. BBR delays bursts, and stalls for 200 ms every 10 s.
   */
  static void selectCongestionControl(Channel channel) {
    if (channel instanceof EpollSocketChannel && !trySetCongestionControl(channel, "cubic")) {
      trySetCongestionControl(channel, "reno");
    }
  }

  private static boolean trySetCongestionControl(Channel channel, String algorithm) {
    byte[] name = Arrays.copyOf(algorithm.getBytes(StandardCharsets.US_ASCII), TCP_CA_NAME_MAX);
    try {
      return channel.config().setOption(CONGESTION_CONTROL, ByteBuffer.wrap(name));
    } catch (ChannelException e) {
      return false;
    }
  }

  /** Resolves the host of {@code address} again. This may block. */
  static InetSocketAddress resolveAddress(InetSocketAddress address) throws UnknownHostException {
    return new InetSocketAddress(
        HostNameCache.resolveName(address.getHostString()), address.getPort());
  }

  static String formatAddress(InetSocketAddress address) {
    return address.getHostString() + ":" + address.getPort();
  }
}
