package io.sunlog.server.network;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler.Sharable;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.net.SocketAddress;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Caps the client connections, so that they cannot use up the descriptors that the log and the
 * peers need. A connection beyond the cap is an excess connection: it may ask only for health
 * checks and metrics, and is closed after a timeout or to make room for later ones.
 *
 * <p>This handler belongs in the pipeline of listening channels.
 */
@Sharable
@SuppressWarnings("FutureReturnValueIgnored") // Listeners of closeFuture release the resources.
public final class ConnectionLimiter extends ChannelInboundHandlerAdapter {
  /** Includes the excess connections that are being closed. */
  static final int MAX_EXCESS_CONNECTIONS = 64;

  private static final Logger LOGGER = LoggerFactory.getLogger(ConnectionLimiter.class);
  private static final int MAX_OPEN_EXCESS_CONNECTIONS = 48;
  private static final int EXCESS_TIMEOUT_SECONDS = 3;

  /** Identifies a connection where gRPC does not expose its channel. */
  private record Endpoints(@Nullable SocketAddress local, @Nullable SocketAddress remote) {}

  private final int maxConnections;
  private final Semaphore permits;
  private final SequencedMap<Endpoints, Channel> excessChannels = new LinkedHashMap<>();
  private volatile boolean hasExcessChannels;
  private long refusalCount;

  ConnectionLimiter(int maxConnections) {
    this.maxConnections = maxConnections;
    permits = new Semaphore(maxConnections);
  }

  /** Returns whether the connection from {@code remote} to {@code local} is beyond the cap. */
  public boolean isExcessConnection(@Nullable SocketAddress local, @Nullable SocketAddress remote) {
    if (!hasExcessChannels) {
      return false;
    }
    synchronized (this) {
      return excessChannels.containsKey(new Endpoints(local, remote));
    }
  }

  /** Returns the message for a request that is refused on an excess connection. */
  public String describeRefusal() {
    return "the replica is at its cap of " + maxConnections + " client connections";
  }

  int getConnectionCount() {
    return maxConnections - permits.availablePermits();
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    Channel accepted = (Channel) message;
    if (permits.tryAcquire()) {
      accepted.closeFuture().addListener(_ -> permits.release());
      context.fireChannelRead(accepted);
    } else {
      acceptExcessConnection(context, accepted);
    }
  }

  private synchronized void acceptExcessConnection(
      ChannelHandlerContext context, Channel accepted) {
    if (Long.bitCount(++refusalCount) == 1) {
      LOGGER.warn(
          "{} client connections have exceeded the cap of {}", refusalCount, maxConnections);
    }
    if (excessChannels.size() == MAX_EXCESS_CONNECTIONS) {
      // The channel has no event loop yet, which an ordinary close needs.
      accepted.unsafe().closeForcibly();
      return;
    }
    Endpoints endpoints = new Endpoints(accepted.localAddress(), accepted.remoteAddress());
    excessChannels.putLast(endpoints, accepted);
    hasExcessChannels = true;
    var timeout =
        context
            .executor()
            .schedule(
                () -> {
                  accepted.close();
                },
                EXCESS_TIMEOUT_SECONDS,
                TimeUnit.SECONDS);
    accepted
        .closeFuture()
        .addListener(
            _ -> {
              timeout.cancel(false);
              removeExcessConnection(endpoints, accepted);
            });
    context.fireChannelRead(accepted);
    excessChannels.values().stream()
        .limit(Math.max(0, excessChannels.size() - MAX_OPEN_EXCESS_CONNECTIONS))
        .toList()
        .forEach(Channel::close);
  }

  private synchronized void removeExcessConnection(Endpoints endpoints, Channel channel) {
    excessChannels.remove(endpoints, channel);
    hasExcessChannels = !excessChannels.isEmpty();
  }
}
