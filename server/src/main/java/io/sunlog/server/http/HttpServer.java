package io.sunlog.server.http;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.ServerChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.timeout.IdleStateHandler;
import io.sunlog.server.network.ClientConnection;
import io.sunlog.server.network.ClientNetwork;
import io.sunlog.server.security.ClientSecurity;
import io.sunlog.server.service.ApiService;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Map;

/** Serves the API over HTTP/JSON. */
public final class HttpServer implements AutoCloseable {
  private static final int IDLE_TIMEOUT_SECONDS = 300;

  private final Channel listener;
  private volatile boolean draining;

  /** Listens on {@code address}. {@code resources} maps paths to what is served besides the API. */
  public HttpServer(
      InetSocketAddress address,
      ApiService service,
      Map<String, HttpResource> resources,
      ClientNetwork network,
      ClientSecurity security)
      throws IOException {
    SslContext sslContext = security.createSslContext(builder -> builder);
    HttpAccessControl accessControl =
        new HttpAccessControl(
            security,
            new BrowserGuard(address, security.corsOrigins()),
            new Cors(security.corsOrigins()));
    Map<String, HttpResource> allResources = OpenApiDocument.addResource(resources);
    io.netty.channel.ChannelFactory<ServerChannel> channelFactory =
        sslContext == null ? network::createServerChannel : network::createTlsServerChannel;
    ChannelFuture binding =
        new ServerBootstrap()
            .group(network.getEventLoops())
            .channelFactory(channelFactory)
            .childOption(ChannelOption.TCP_NODELAY, true)
            .childOption(ChannelOption.ALLOW_HALF_CLOSURE, true)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    ClientConnection connection = channel.pipeline().get(ClientConnection.class);
                    if (sslContext != null) {
                      channel.pipeline().addLast(sslContext.newHandler(channel.alloc()));
                    }
                    channel
                        .pipeline()
                        .addLast(
                            new IdleStateHandler(0, 0, IDLE_TIMEOUT_SECONDS),
                            // Not HttpServerCodec, which closes a deeply pipelined connection.
                            new MeteredRequestDecoder(connection),
                            new HttpConnection(
                                service,
                                allResources,
                                accessControl,
                                network.getConnectionLimiter(),
                                connection,
                                () -> draining));
                  }
                })
            .bind(address)
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      throw new IOException("Failed to bind to address " + address, binding.cause());
    }
    listener = binding.channel();
  }

  /** Stops listening, and closes each connection after its next response. */
  public void startDrain() {
    draining = true;
    close();
  }

  /** Stops listening. Open connections close with the {@link ClientNetwork}. */
  @Override
  public void close() {
    listener.close().awaitUninterruptibly();
  }
}
