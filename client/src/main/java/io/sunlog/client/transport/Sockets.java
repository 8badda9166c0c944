package io.sunlog.client.transport;

import io.grpc.ManagedChannel;
import io.grpc.Status;
import io.grpc.netty.NettyChannelBuilder;
import io.netty.channel.EventLoop;
import io.netty.channel.IoEventLoop;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.util.concurrent.Executor;

/** The socket and gRPC channel settings that all transports share. */
public final class Sockets {
  /** The size limit of a response message or body. */
  static final int MAX_RESPONSE_BYTES = 64 << 20;

  private static final int FLOW_CONTROL_WINDOW_BYTES = 8 << 20;

  private Sockets() {}

  /**
   * Creates a channel whose I/O runs on {@code ioLoop} and whose events run on {@code executor}.
   */
  public static ManagedChannel createGrpcChannel(
      String host, int port, EventLoop ioLoop, Executor executor) {
    return NettyChannelBuilder.forAddress(host, port)
        .eventLoopGroup(ioLoop)
        .channelType(getChannelType(ioLoop))
        .executor(executor)
        .usePlaintext()
        .disableRetry()
        .disableServiceConfigLookUp()
        .flowControlWindow(FLOW_CONTROL_WINDOW_BYTES)
        .maxInboundMessageSize(MAX_RESPONSE_BYTES)
        .build();
  }

  /** Returns {@code status} and its cause as one line. */
  public static String describeStatus(Status status) {
    Throwable cause = status.getCause();
    String detail = cause == null ? status.getDescription() : cause.getMessage();
    return "gRPC status " + status.getCode() + (detail == null ? "" : " (" + detail + ")");
  }

  static Class<? extends SocketChannel> getChannelType(EventLoop loop) {
    return loop instanceof IoEventLoop ioLoop && ioLoop.isIoType(NioIoHandler.class)
        ? NioSocketChannel.class
        : EpollSocketChannel.class;
  }
}
