package io.sunlog.server.network;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler.Sharable;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.sunlog.server.security.Caller;
import io.sunlog.server.security.CpuBudget;
import java.net.SocketAddress;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Caps the client connections, so that they cannot use up the descriptors that the log and the
 * peers need. A connection beyond the cap is an excess connection: it may ask only for health
 * checks and metrics, and is closed after a timeout or to make room for later ones. If it presents
 * a valid token, it replaces the oldest connection that has presented none or is idle.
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
  private final ClientMemory memory;
  private final CpuBudget anonymousBudget = new CpuBudget(0, System.nanoTime());
  private final Map<Endpoints, ClientConnection> connectionsByEndpoints = new HashMap<>();

  // Both are in the order of arrival.
  private final Set<ClientConnection> admittedConnections = new LinkedHashSet<>();
  private final Set<ClientConnection> excessConnections = new LinkedHashSet<>();

  private long refusalCount;
  private volatile boolean draining;

  ConnectionLimiter(int maxConnections, ClientMemory memory) {
    this.maxConnections = maxConnections;
    this.memory = memory;
  }

  /** Returns the open connection from {@code remote} to {@code local}, or null. */
  public synchronized @Nullable ClientConnection findConnection(
      @Nullable SocketAddress local, @Nullable SocketAddress remote) {
    return connectionsByEndpoints.get(new Endpoints(local, remote));
  }

  /** Records that {@code caller} has been authenticated on {@code connection}. */
  public void recordCaller(ClientConnection connection, Caller caller) {
    connection.caller = caller;
    if (connection.excess) {
      promoteConnection(connection, caller);
    }
  }

  /** Ends all pauses for CPU time, so that the requests which wait in a socket get an answer. */
  public void startDrain() {
    draining = true;
  }

  /** Returns the message for a request that is refused on an excess connection. */
  public String describeRefusal() {
    return "this server is at its cap of " + maxConnections + " client connections";
  }

  synchronized int getConnectionCount() {
    return admittedConnections.size();
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    Channel accepted = (Channel) message;
    ClientConnection connection = addConnection(accepted);
    if (connection == null) {
      // The channel has no event loop yet, which an ordinary close needs.
      accepted.unsafe().closeForcibly();
      return;
    }
    // Outside this object's lock: gRPC takes its own lock here, and closes channels under it.
    context.fireChannelRead(accepted);
    if (connection.excess) {
      scheduleTimeout(connection);
      closeOldestExcessConnections();
    }
  }

  /** Returns null if there is no room even for an excess connection. */
  private synchronized @Nullable ClientConnection addConnection(Channel accepted) {
    boolean excess = admittedConnections.size() == maxConnections;
    if (excess && Long.bitCount(++refusalCount) == 1) {
      LOGGER.warn(
          "{} client connections have exceeded the cap of {}", refusalCount, maxConnections);
    }
    if (excess && excessConnections.size() == MAX_EXCESS_CONNECTIONS) {
      return null;
    }
    ClientConnection connection =
        new ClientConnection(accepted, memory, anonymousBudget, () -> draining);
    Endpoints endpoints = new Endpoints(accepted.localAddress(), accepted.remoteAddress());
    connectionsByEndpoints.put(endpoints, connection);
    classifyConnection(connection, excess);
    accepted.closeFuture().addListener(_ -> removeConnection(endpoints, connection));
    return connection;
  }

  private synchronized void closeOldestExcessConnections() {
    excessConnections.stream()
        .limit(Math.max(0, excessConnections.size() - MAX_OPEN_EXCESS_CONNECTIONS))
        .filter(oldest -> oldest.getChannel().isRegistered())
        .forEach(oldest -> oldest.getAccount().closeConnection());
  }

  private static void scheduleTimeout(ClientConnection connection) {
    Channel channel = connection.getChannel();
    var timeout =
        channel
            .eventLoop()
            .schedule(
                () -> {
                  if (connection.excess) {
                    connection.getAccount().closeConnection();
                  }
                },
                EXCESS_TIMEOUT_SECONDS,
                TimeUnit.SECONDS);
    channel.closeFuture().addListener(_ -> timeout.cancel(false));
  }

  /** The search is linear, so each connection gets one attempt. */
  private synchronized void promoteConnection(ClientConnection connection, Caller caller) {
    if (connection.promotionAttempted || connection.getAccount().isClosed()) {
      return;
    }
    connection.promotionAttempted = true;
    if (admittedConnections.size() == maxConnections) {
      ClientConnection replaced =
          admittedConnections.stream()
              .filter(each -> each.getChannel().isRegistered())
              .filter(
                  each ->
                      (caller.hasToken() && !each.isAuthenticated()) || each.getAccount().isIdle())
              .findFirst()
              .orElse(null);
      if (replaced == null) {
        return;
      }
      classifyConnection(replaced, true);
      replaced.getAccount().closeConnection();
    }
    classifyConnection(connection, false);
  }

  private void classifyConnection(ClientConnection connection, boolean excess) {
    connection.excess = excess;
    (excess ? admittedConnections : excessConnections).remove(connection);
    (excess ? excessConnections : admittedConnections).add(connection);
  }

  private synchronized void removeConnection(Endpoints endpoints, ClientConnection connection) {
    connectionsByEndpoints.remove(endpoints, connection);
    admittedConnections.remove(connection);
    excessConnections.remove(connection);
  }
}
