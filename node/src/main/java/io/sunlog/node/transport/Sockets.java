package io.sunlog.node.transport;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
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
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;

/**
 * Chooses epoll or NIO, and sets the socket options. Buffer sizes are left to the kernel, because a
 * fixed size disables the automatic tuning that a link with a long round trip needs.
 */
public final class Sockets {
  private Sockets() {}

  /** Returns the I/O handler of an event loop that a {@link Transport} can use. */
  public static IoHandlerFactory createIoHandlerFactory() {
    return Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory();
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

  /** Resolves the host of {@code address} again. This may block. */
  static InetSocketAddress resolveAddress(InetSocketAddress address) throws UnknownHostException {
    return new InetSocketAddress(InetAddress.getByName(address.getHostString()), address.getPort());
  }

  static String formatAddress(InetSocketAddress address) {
    return address.getHostString() + ":" + address.getPort();
  }
}
