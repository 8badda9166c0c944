package io.sunlog.client.transport;

import io.grpc.CallOptions;
import io.grpc.ClientStreamTracer;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.netty.NettyChannelBuilder;
import io.netty.channel.EventLoop;
import io.netty.channel.IoEventLoop;
import io.netty.channel.ReflectiveChannelFactory;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandle;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.sunlog.api.v1.Response;
import io.sunlog.client.security.Credentials;
import java.security.cert.CertificateException;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The socket and gRPC channel settings that all transports share. */
public final class Sockets {
  /** The size limit of a response message or body. */
  static final int MAX_RESPONSE_BYTES = 64 << 20;

  private static final int FLOW_CONTROL_WINDOW_BYTES = 8 << 20;

  private Sockets() {}

  /**
   * Creates a channel whose I/O runs on {@code ioLoop} and whose events run on {@code executor}.
   * {@code payloadListener} runs on {@code ioLoop}; see {@link PayloadObserver}.
   */
  public static ManagedChannel createGrpcChannel(
      String host,
      int port,
      @Nullable Credentials credentials,
      Supplier<String> clusterHeader,
      EventLoop ioLoop,
      Executor executor,
      Runnable payloadListener) {
    NettyChannelBuilder builder = NettyChannelBuilder.forAddress(host, port);
    if (credentials == null) {
      builder.usePlaintext();
    } else {
      builder.sslContext(credentials.getGrpcContext()).intercept(new TokenInterceptor(credentials));
    }
    var socketFactory = new ReflectiveChannelFactory<SocketChannel>(getChannelType(ioLoop));
    return builder
        .eventLoopGroup(ioLoop)
        .channelFactory(
            () -> {
              SocketChannel socket = socketFactory.newChannel();
              socket.pipeline().addFirst(new PayloadObserver(payloadListener));
              return socket;
            })
        .intercept(new ClusterInterceptor(clusterHeader))
        .executor(executor)
        .disableRetry()
        .disableServiceConfigLookUp()
        .flowControlWindow(FLOW_CONTROL_WINDOW_BYTES)
        .maxInboundMessageSize(MAX_RESPONSE_BYTES)
        .build();
  }

  /**
   * Returns options with which a call runs {@code listener}, on its I/O thread, for each part of a
   * message that it reads.
   */
  public static CallOptions observeInboundBytes(Runnable listener) {
    return CallOptions.DEFAULT.withStreamTracerFactory(
        new ClientStreamTracer.Factory() {
          @Override
          public ClientStreamTracer newClientStreamTracer(
              ClientStreamTracer.StreamInfo info, Metadata headers) {
            return new ClientStreamTracer() {
              @Override
              public void inboundWireSize(long byteCount) {
                listener.run();
              }
            };
          }
        });
  }

  /** Returns {@code status} and its cause as one line. */
  public static String describeStatus(Status status) {
    Throwable cause = status.getCause();
    String detail = cause == null ? status.getDescription() : cause.getMessage();
    return "gRPC status " + status.getCode() + (detail == null ? "" : " (" + detail + ")");
  }

  /** Returns the response to report if {@code status} is a refusal of credentials, or null. */
  public static @Nullable Response findRefusal(Status status) {
    return status.getCode() == Status.Code.UNAUTHENTICATED
        ? Responses.createInvalid("unauthenticated", String.valueOf(status.getDescription()))
        : findRefusal(status.getCause());
  }

  /**
   * Returns the response to report if the replica's certificate caused {@code failure}, or null.
   */
  static @Nullable Response findRefusal(@Nullable Throwable failure) {
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      if (cause instanceof CertificateException) {
        return Responses.createInvalid(
            "untrusted_certificate",
            "the replica's certificate is not valid for this CA file and host: "
                + cause.getMessage());
      }
    }
    return null;
  }

  static Class<? extends SocketChannel> getChannelType(EventLoop loop) {
    return loop instanceof IoEventLoop ioLoop && ioLoop.isCompatible(NioIoHandle.class)
        ? NioSocketChannel.class
        : EpollSocketChannel.class;
  }
}
