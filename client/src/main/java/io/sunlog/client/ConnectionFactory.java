package io.sunlog.client;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.sunlog.client.security.Credentials;
import io.sunlog.client.transport.Connection;
import io.sunlog.client.transport.HttpConnectionPool;
import io.sunlog.client.transport.StreamConnection;
import io.sunlog.client.transport.UnaryConnection;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/** Opens the connections of one client, whose events all run on {@code loop}. */
record ConnectionFactory(
    Transport transport,
    ToIntFunction<Endpoint> connectionLimits,
    EventLoopGroup group,
    EventLoop loop,
    @Nullable Credentials credentials,
    boolean clockTokensEnabled,
    boolean connectionRotationEnabled) {

  /** Returns the number of links to a replica. An HTTP link is a whole pool. */
  int getLinkCount(Endpoint endpoint) {
    return transport == Transport.HTTP ? 1 : connectionLimits.applyAsInt(endpoint);
  }

  Connection openConnection(Endpoint endpoint, Connection.Listener listener) {
    String host = endpoint.host();
    int port = endpoint.port();
    return switch (transport) {
      case STREAM -> new StreamConnection(host, port, credentials, loop, listener);
      case GRPC -> new UnaryConnection(host, port, credentials, group.next(), loop, listener);
      case HTTP ->
          new HttpConnectionPool(
              host,
              port,
              credentials,
              connectionLimits.applyAsInt(endpoint),
              connectionRotationEnabled,
              group,
              loop,
              listener);
    };
  }
}
