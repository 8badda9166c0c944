package io.sunlog.server.grpc;

import io.grpc.BindableService;
import io.grpc.Server;
import io.grpc.ServerInterceptors;
import io.grpc.health.v1.HealthCheckResponse.ServingStatus;
import io.grpc.netty.GrpcSslContexts;
import io.grpc.netty.NettyServerBuilder;
import io.grpc.protobuf.services.HealthStatusManager;
import io.grpc.protobuf.services.ProtoReflectionService;
import io.grpc.protobuf.services.ProtoReflectionServiceV1;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.ssl.SslContext;
import io.sunlog.api.v1.SunlogGrpc;
import io.sunlog.server.network.ClientNetwork;
import io.sunlog.server.security.ClientSecurity;
import io.sunlog.server.service.ApiService;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;
import java.util.logging.Level;
import java.util.logging.Logger;

/** Serves the API, reflection and the standard health service over gRPC. */
public final class GrpcServer implements AutoCloseable {
  static final int MAX_MESSAGE_BYTES = 4 << 20;
  static final int MAX_CALLS_PER_CONNECTION = 4096;
  private static final int HEALTH_INTERVAL_MILLIS = 100;

  /**
   * A fixed window turns off gRPC's estimate of the bandwidth-delay product, which answers received
   * data with a PING: two more packets for each request on a connection that forms no batches.
   */
  private static final int FLOW_CONTROL_WINDOW_BYTES = 1 << 20;

  /** Logs a stack trace for each failed TLS handshake. A level lasts while this is referenced. */
  private static final Logger CONNECTION_LOGGER =
      Logger.getLogger("io.grpc.netty.NettyServerTransport.connections");

  /** Logs a stack trace for each call that has unsent frames when its connection closes. */
  private static final Logger STREAM_LOGGER = Logger.getLogger("io.grpc.netty.NettyServerHandler");

  static {
    STREAM_LOGGER.setFilter(
        line ->
            !(line.getThrown() instanceof Http2Exception cause
                && cause.error() == Http2Error.STREAM_CLOSED));
    CONNECTION_LOGGER.setLevel(Level.WARNING);
  }

  private final Server server;
  private final SunlogService sunlogService;
  private final ScheduledFuture<?> healthUpdates;

  /** Listens on {@code address}. */
  public GrpcServer(
      InetSocketAddress address, ApiService service, ClientNetwork network, ClientSecurity security)
      throws IOException {
    HealthStatusManager health = new HealthStatusManager();
    updateHealth(health, service);
    sunlogService = new SunlogService(service, network);
    NettyServerBuilder builder =
        NettyServerBuilder.forAddress(address)
            .channelFactory(network::createServerChannel)
            .bossEventLoopGroup(network.getEventLoops())
            .workerEventLoopGroup(network.getEventLoops())
            .directExecutor()
            .flowControlWindow(FLOW_CONTROL_WINDOW_BYTES)
            .maxInboundMessageSize(MAX_MESSAGE_BYTES)
            .maxConcurrentCallsPerConnection(MAX_CALLS_PER_CONNECTION)
            .keepAliveTime(1, TimeUnit.MINUTES)
            // Clients ping when they receive data, and gRPC does not see unary responses.
            .permitKeepAliveTime(0, TimeUnit.SECONDS)
            .permitKeepAliveWithoutCalls(true)
            .addTransportFilter(GrpcConnection.createFilter(service, network, security))
            // The last interceptor runs first.
            .intercept(new ConnectionCapInterceptor(network.getConnectionLimiter()))
            .intercept(
                new AuthenticationInterceptor(
                    service.getClusterId(), security, network.getConnectionLimiter()))
            .intercept(new GuardedCall.Interceptor(service::recordOverload));
    addService(builder, sunlogService);
    addService(builder, health.getHealthService());
    SslContext sslContext = security.createSslContext(GrpcSslContexts::configure);
    if (sslContext != null) {
      builder.sslContext(sslContext).channelFactory(network::createTlsServerChannel);
    }
    addReflection(builder);
    server = builder.build().start();
    healthUpdates =
        network
            .getEventLoops()
            .scheduleAtFixedRate(
                () -> updateHealth(health, service),
                0,
                HEALTH_INTERVAL_MILLIS,
                TimeUnit.MILLISECONDS);
  }

  /** Stops listening, sends GOAWAY, and ends each request stream after its pending answers. */
  public void startDrain() {
    server.shutdown();
    sunlogService.drainStreams();
  }

  @Override
  public void close() {
    healthUpdates.cancel(false);
    server.shutdownNow();
  }

  @SuppressWarnings("deprecation") // Many tools still speak only the v1alpha reflection protocol.
  private static void addReflection(NettyServerBuilder builder) {
    addService(builder, ProtoReflectionServiceV1.newInstance());
    addService(builder, ProtoReflectionService.newInstance());
  }

  /** The interceptors get the messages of {@code service} before they are parsed. */
  private static void addService(NettyServerBuilder builder, BindableService service) {
    builder.addService(ServerInterceptors.useInputStreamMessages(service.bindService()));
  }

  private static void updateHealth(HealthStatusManager health, ApiService service) {
    ServingStatus status = service.isReady() ? ServingStatus.SERVING : ServingStatus.NOT_SERVING;
    health.setStatus(HealthStatusManager.SERVICE_NAME_ALL_SERVICES, status);
    health.setStatus(SunlogGrpc.SERVICE_NAME, status);
  }
}
