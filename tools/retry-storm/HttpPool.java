import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollSocketChannel;
import io.sunlog.client.Endpoint;
import io.sunlog.client.security.Credentials;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Behaves as common HTTP libraries do: a request takes an idle connection or opens one, and its
 * timeout closes that. Beyond the limit of connections, an attempt fails at once.
 */
final class HttpPool {
  private static final int MAX_CONNECTION_COUNT = Integer.getInteger("connections", 4000);

  private final EventLoop loop =
      new MultiThreadIoEventLoopGroup(1, EpollIoHandler.newFactory()).next();
  private final ArrayDeque<Connection> idleConnections = new ArrayDeque<>();
  private final Endpoint endpoint;
  private final Duration timeout;
  private final Credentials credentials;
  private final byte[] request;
  private int connectionCount;

  HttpPool(String address, Duration timeout, Credentials credentials) {
    endpoint = Endpoint.parseAddress(address);
    this.timeout = timeout;
    this.credentials = credentials;
    String head = "GET /v1/events/none/seats/0 HTTP/1.1\r\nhost: " + address + "\r\n";
    head += credentials == null ? "" : "authorization: " + credentials.getAuthorization() + "\r\n";
    request = (head + "\r\n").getBytes(US_ASCII);
  }

  void sendRead(long number, Consumer<Boolean> callback) {
    loop.execute(
        () -> {
          if (!idleConnections.isEmpty()) {
            idleConnections.removeLast().startAttempt(callback);
          } else if (connectionCount < MAX_CONNECTION_COUNT) {
            new Connection().startAttempt(callback);
          } else {
            callback.accept(false);
          }
        });
  }

  private final class Connection extends SimpleChannelInboundHandler<ByteBuf> {
    private Channel channel;
    private Consumer<Boolean> callback;
    private Future<?> timer;

    void startAttempt(Consumer<Boolean> attemptCallback) {
      callback = attemptCallback;
      timer = loop.schedule(() -> channel.close(), timeout.toNanos(), TimeUnit.NANOSECONDS);
      if (channel != null) {
        channel.writeAndFlush(Unpooled.wrappedBuffer(request));
        return;
      }
      connectionCount++;
      var bootstrap = new Bootstrap().group(loop).channel(EpollSocketChannel.class).handler(this);
      channel = bootstrap.connect(endpoint.host(), endpoint.port()).channel();
      channel
          .closeFuture()
          .addListener(
              _ -> {
                connectionCount--;
                if (callback == null) {
                  idleConnections.remove(this);
                } else {
                  finishAttempt(false);
                }
              });
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
      if (credentials != null) {
        var tls =
            credentials
                .getHttpContext()
                .newHandler(context.alloc(), endpoint.host(), endpoint.port());
        tls.setCloseNotifyFlushTimeoutMillis(1);
        context.pipeline().addFirst(tls);
      }
      context.writeAndFlush(Unpooled.wrappedBuffer(request));
    }

    /** A response arrives in one part. The event does not exist, so its answer is 404. */
    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf response) {
      if (callback != null) {
        finishAttempt(response.toString(US_ASCII).startsWith("HTTP/1.1 404"));
        idleConnections.addLast(this);
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      context.close();
    }

    private void finishAttempt(boolean answered) {
      timer.cancel(false);
      callback.accept(answered);
      callback = null;
    }
  }
}
