package io.sunlog.client.transport;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpResponseDecoder;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.Future;
import io.sunlog.api.v1.Request;
import io.sunlog.api.v1.Response;
import io.sunlog.client.security.Credentials;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * HTTP/JSON over keep-alive sockets that are opened on demand. A request waits while all sockets
 * are busy, except that a status request may open one more, so that probes measure liveness.
 */
public final class HttpConnectionPool implements Connection {
  /** The request of a busy socket, and when it was sent. */
  private record Exchange(long requestId, long startNanos) {}

  private static final int CONNECT_TIMEOUT_MILLIS = 5_000;
  private static final int MIN_CONCURRENT_HANDSHAKES = 8;
  private static final long CONNECT_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** A replica answers within this time. An earlier close would add handshakes to an overload. */
  private static final long SILENCE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  private static final long SILENCE_SCAN_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final String host;
  private final int port;
  private final @Nullable Credentials credentials;
  private final int maxSocketCount;
  private final boolean rotating;
  private final EventLoopGroup group;
  private final EventLoop loop;
  private final Listener listener;
  private final UnsentRequests unsentRequests;
  private final ArrayDeque<HttpSocket> idleSockets = new ArrayDeque<>();
  private final Map<HttpSocket, Exchange> exchanges = new HashMap<>();

  /** The open and the connecting sockets. */
  private final Set<Channel> channels = new HashSet<>();

  private int busySocketCount;
  private int connectingCount;
  private long connectBackoffEndNanos = System.nanoTime();
  private long lastSilenceScanNanos;
  private boolean closed;

  /** Creates an empty pool, with I/O spread over {@code group} and events on {@code loop}. */
  public HttpConnectionPool(
      String host,
      int port,
      @Nullable Credentials credentials,
      int maxSocketCount,
      boolean rotating,
      EventLoopGroup group,
      EventLoop loop,
      Listener listener) {
    this.host = host;
    this.port = port;
    this.credentials = credentials;
    this.maxSocketCount = maxSocketCount;
    this.rotating = rotating;
    this.group = group;
    this.loop = loop;
    this.listener = listener;
    unsentRequests = new UnsentRequests(listener);
    lastSilenceScanNanos = listener.getTimeNanos();
  }

  @Override
  public void sendRequest(long requestId, Request body) {
    unsentRequests.addRequest(requestId, body);
  }

  @Override
  public long getSendDelayNanos(long nowNanos) {
    return unsentRequests.getDelayNanos(nowNanos);
  }

  @Override
  public void flushRequests() {
    closeAbandonedSockets();
    for (var next = unsentRequests.peekRequest();
        next != null && !closed;
        next = unsentRequests.peekRequest()) {
      if (busySocketCount >= (next.request().hasGetStatus() ? maxSocketCount + 1L : maxSocketCount)
          || (idleSockets.isEmpty() && !mayOpenSocket(next.request()))) {
        return;
      }
      unsentRequests.removeRequest();
      Request request = next.request().toBuilder().setRequestId(next.requestId()).build();
      busySocketCount++;
      HttpSocket socket = takeIdleSocket(request);
      if (socket == null) {
        openSocket(request);
      } else {
        startExchange(socket, request);
      }
    }
  }

  /** Returns null if {@code request} should open a socket. */
  private @Nullable HttpSocket takeIdleSocket(Request request) {
    if (!rotating || request.hasGetStatus()) {
      return idleSockets.pollLast();
    }
    boolean grows =
        channels.size() < maxSocketCount
            && connectingCount < MIN_CONCURRENT_HANDSHAKES
            && mayOpenSocket(request);
    return grows ? null : idleSockets.pollFirst();
  }

  private void startExchange(HttpSocket socket, Request request) {
    exchanges.put(socket, new Exchange(request.getRequestId(), listener.getTimeNanos()));
    socket.sendRequest(listener.addClockFields(request));
  }

  /**
   * Closes the sockets whose responses are no longer awaited: a silent one would occupy the pool,
   * and a downloading one would slow the retry. Each probe triggers it.
   */
  private void closeAbandonedSockets() {
    long nowNanos = listener.getTimeNanos();
    if (nowNanos - lastSilenceScanNanos < SILENCE_SCAN_INTERVAL_NANOS) {
      return;
    }
    lastSilenceScanNanos = nowNanos;
    for (var iterator = exchanges.entrySet().iterator(); iterator.hasNext(); ) {
      var entry = iterator.next();
      HttpSocket socket = entry.getKey();
      Exchange exchange = entry.getValue();
      if (nowNanos - exchange.startNanos() >= SILENCE_TIMEOUT_NANOS
          && !listener.isPending(exchange.requestId())) {
        iterator.remove();
        busySocketCount--;
        socket.close();
      }
    }
  }

  private boolean mayOpenSocket(Request request) {
    if (countOpenSockets() > 0 && System.nanoTime() - connectBackoffEndNanos < 0) {
      return false;
    }
    // A TLS handshake costs far more than a request, so one for each waiting request would delay
    // them all. The pool at most doubles in the time of one handshake.
    return request.hasGetStatus()
        || credentials == null
        || connectingCount < Math.max(MIN_CONCURRENT_HANDSHAKES, countOpenSockets());
  }

  private int countOpenSockets() {
    return channels.size() - connectingCount;
  }

  private void openSocket(Request request) {
    connectingCount++;
    ChannelFuture connected =
        new Bootstrap()
            .group(group)
            .resolver(HostResolver.DEFAULT)
            .channel(Sockets.getChannelType(loop))
            .option(ChannelOption.TCP_NODELAY, true)
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
            .handler(new HttpResponseDecoder())
            .connect(host, port);
    channels.add(connected.channel());
    var unused = connected.addListener(future -> awaitHandshake(connected, request));
  }

  /** Runs on the socket's I/O thread. */
  private void awaitHandshake(ChannelFuture connected, Request request) {
    Channel channel = connected.channel();
    Future<?> ready = connected;
    if (connected.isSuccess() && credentials != null) {
      SslHandler tls = credentials.getHttpContext().newHandler(channel.alloc(), host, port);
      channel.pipeline().addFirst(tls, new HandshakeFailureFilter(tls));
      ready = tls.handshakeFuture();
    }
    var unused =
        ready.addListener(result -> runOnLoop(() -> startSocket(channel, result.cause(), request)));
  }

  private void startSocket(Channel channel, @Nullable Throwable failure, Request request) {
    connectingCount--;
    if (failure != null) {
      channels.remove(channel);
      busySocketCount--;
      handleConnectFailure(failure, request);
      return;
    }
    String authority = (host.contains(":") ? "[" + host + "]" : host) + ":" + port;
    HttpSocket socket =
        new HttpSocket(
            channel,
            authority,
            credentials,
            listener::getClusterHeader,
            this::forwardResponse,
            this::forwardResponseBytes);
    channel.pipeline().addLast(new HttpObjectAggregator(Sockets.MAX_RESPONSE_BYTES), socket);
    var unused =
        channel.closeFuture().addListener(future -> runOnLoop(() -> removeSocket(channel, socket)));
    startExchange(socket, request);
    flushRequests();
  }

  private void handleConnectFailure(Throwable failure, Request request) {
    Response refusal = Sockets.findRefusal(failure);
    if (refusal != null) {
      listener.onRefusal(refusal);
    } else if (countOpenSockets() == 0) {
      listener.onFailure(Objects.requireNonNullElse(failure.getMessage(), failure.toString()));
    } else {
      // At a descriptor limit, or while the replica drains, the open sockets still work.
      connectBackoffEndNanos = System.nanoTime() + CONNECT_BACKOFF_NANOS;
      unsentRequests.addFirstRequest(request.getRequestId(), request);
      flushRequests();
      var unused = loop.schedule(this::flushRequests, CONNECT_BACKOFF_NANOS, TimeUnit.NANOSECONDS);
    }
  }

  private void removeSocket(Channel channel, HttpSocket socket) {
    channels.remove(channel);
    idleSockets.remove(socket);
  }

  private void forwardResponseBytes(HttpSocket socket, Request request) {
    runOnLoop(
        () -> {
          if (request.hasReadLog()) {
            listener.onLogPageBytes(request.getRequestId());
          } else {
            listener.onResponseBytes(request.getRequestId());
          }
        });
  }

  private void forwardResponse(
      HttpSocket socket, long requestId, Response response, boolean reusable) {
    runOnLoop(
        () -> {
          if (exchanges.remove(socket) == null) {
            // The pool has closed the socket, which must not count as a response of the replica.
            return;
          }
          busySocketCount--;
          if (response.getReason().equals(Responses.NO_LEADER)) {
            // Behind a load balancer, the pool's other sockets may lead to ready replicas.
            socket.close();
          } else if (reusable && !closed) {
            idleSockets.addLast(socket);
          }
          listener.onResponse(requestId, response);
          flushRequests();
        });
  }

  private void runOnLoop(Runnable task) {
    if (!loop.isShutdown()) {
      loop.execute(task);
    }
  }

  @Override
  public void close() {
    closed = true;
    unsentRequests.clearRequests();
    idleSockets.clear();
    for (Channel channel : channels) {
      var unused = channel.close();
    }
  }

  /** Keeps Netty from logging the exception of a failed handshake, which its future reports. */
  private static final class HandshakeFailureFilter extends ChannelInboundHandlerAdapter {
    private final SslHandler tls;

    HandshakeFailureFilter(SslHandler tls) {
      this.tls = tls;
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      if (tls.handshakeFuture().isSuccess()) {
        context.fireExceptionCaught(cause);
      } else {
        var unused = context.close();
      }
    }
  }
}
