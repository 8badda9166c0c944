package io.sunlog.client.transport;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpContentDecompressor;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseDecoder;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.LastHttpContent;
import io.sunlog.api.v1.Response;
import io.sunlog.api.v1.StreamSeatsRequest;
import io.sunlog.client.security.Credentials;
import java.io.IOException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One stream of server-sent events. */
public final class HttpSeatConnection implements SeatConnection {
  private final Channel channel;

  public HttpSeatConnection(
      String host,
      int port,
      @Nullable Credentials credentials,
      String clusterHeader,
      EventLoop loop,
      StreamSeatsRequest request,
      Listener listener) {
    String head = formatRequest(host, port, credentials, clusterHeader, request);
    ChannelFuture connected =
        new Bootstrap()
            .group(loop)
            .resolver(HostResolver.DEFAULT)
            .channel(Sockets.getChannelType(loop))
            .handler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel socket) {
                    if (credentials != null) {
                      socket
                          .pipeline()
                          .addLast(
                              credentials.getHttpContext().newHandler(socket.alloc(), host, port));
                    }
                    socket
                        .pipeline()
                        .addLast(
                            new HttpResponseDecoder(),
                            new HttpContentDecompressor(Sockets.MAX_RESPONSE_BYTES),
                            new EventHandler(head, listener));
                  }
                })
            .connect(host, port);
    channel = connected.channel();
    var unused =
        connected.addListener(
            result -> {
              if (!result.isSuccess()) {
                loop.execute(() -> listener.onResponse(describeFailure(result.cause())));
              }
            });
  }

  /** Returns the head of the HTTP request, which accepts gzip. */
  public static String formatRequest(
      String host,
      int port,
      @Nullable Credentials credentials,
      String clusterHeader,
      StreamSeatsRequest request) {
    return "GET /v1/events/"
        + HttpRequestWriter.encodeComponent(request.getEventId())
        + "/seats/stream?resume_token="
        + HttpRequestWriter.encodeComponent(request.getResumeToken())
        + " HTTP/1.1\r\naccept-encoding: gzip\r\nhost: "
        + (host.contains(":") ? "[" + host + "]" : host)
        + ":"
        + port
        + HttpRequestWriter.appendCallerHeaders(new StringBuilder(), credentials, clusterHeader)
        + "\r\n\r\n";
  }

  @Override
  public void close() {
    var unused = channel.close();
  }

  private static Response describeFailure(Throwable cause) {
    return Objects.requireNonNullElse(
        Sockets.findRefusal(cause), Responses.createUnreachable(cause.toString()));
  }

  private static final class EventHandler extends SimpleChannelInboundHandler<HttpObject> {
    private final String head;
    private final Listener listener;
    private final SeatEventParser parser = new SeatEventParser();
    private boolean refused;

    EventHandler(String head, Listener listener) {
      this.head = head;
      this.listener = listener;
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
      var unused = context.writeAndFlush(Unpooled.copiedBuffer(head, UTF_8));
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, HttpObject message)
        throws IOException {
      if (message.decoderResult().isFailure()) {
        throw new IOException("the HTTP response is malformed");
      }
      listener.onSocketBytes();
      if (message instanceof HttpResponse response) {
        refused = !response.status().equals(HttpResponseStatus.OK);
      }
      if (message instanceof HttpContent content) {
        parser.addBytes(ByteBufUtil.getBytes(content.content()));
        if (!refused) {
          parser.takeResponses().forEach(listener::onResponse);
        } else if (content instanceof LastHttpContent) {
          listener.onResponse(parser.takeRefusal());
        }
      }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      listener.onResponse(Responses.createUnreachable("the connection is closed"));
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      listener.onResponse(describeFailure(cause));
    }
  }
}
