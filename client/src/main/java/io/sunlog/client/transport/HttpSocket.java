package io.sunlog.client.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpUtil;
import io.sunlog.api.v1.Request;
import io.sunlog.api.v1.Response;
import io.sunlog.client.security.Credentials;
import java.io.IOException;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs one exchange at a time on a keep-alive socket. Encodes and decodes on its own I/O thread.
 */
final class HttpSocket extends SimpleChannelInboundHandler<FullHttpResponse> {
  /** Called on the socket's I/O thread. */
  interface Owner {
    void onResponse(HttpSocket socket, long requestId, Response response, boolean reusable);
  }

  private final Channel channel;
  private final String authority;
  private final @Nullable Credentials credentials;
  private final Supplier<String> clusterHeader;
  private final Owner owner;
  private final BiConsumer<HttpSocket, Request> partialResponseListener;
  private @Nullable Request pendingRequest;

  HttpSocket(
      Channel channel,
      String authority,
      @Nullable Credentials credentials,
      Supplier<String> clusterHeader,
      Owner owner,
      BiConsumer<HttpSocket, Request> partialResponseListener) {
    this.credentials = credentials;
    this.clusterHeader = clusterHeader;
    this.channel = channel;
    this.authority = authority;
    this.owner = owner;
    this.partialResponseListener = partialResponseListener;
  }

  /** Starts an exchange, which ends with one call to the owner. Any thread may call it. */
  void sendRequest(Request request) {
    if (!channel.eventLoop().inEventLoop()) {
      channel.eventLoop().execute(() -> sendRequest(request));
      return;
    }
    pendingRequest = request;
    if (channel.isActive()) {
      ByteBuf http =
          HttpRequestWriter.encodeRequest(
              request, authority, credentials, clusterHeader.get(), channel.alloc());
      var unused = channel.writeAndFlush(http).addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
    } else {
      failExchange("the connection is closed");
    }
  }

  void close() {
    var unused = channel.close();
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, FullHttpResponse http) {
    Request request = pendingRequest;
    if (request == null || http.decoderResult().isFailure()) {
      failExchange(
          "the HTTP response is malformed or unsolicited; the endpoint must be a replica's HTTP"
              + " port");
      return;
    }
    try {
      byte[] body = ByteBufUtil.getBytes(http.content());
      Response response = JsonResponseReader.decodeResponse(request.getOperationCase(), body);
      finishExchange(response, HttpUtil.isKeepAlive(http));
    } catch (IOException e) {
      failExchange("HTTP " + http.status().code() + " is not a sunlog response: " + e.getMessage());
    }
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    if (pendingRequest != null) {
      partialResponseListener.accept(this, pendingRequest);
    }
    context.fireChannelReadComplete();
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    failExchange("the connection is closed");
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    failExchange(cause.toString());
  }

  private void failExchange(String cause) {
    finishExchange(Responses.createUnreachable(cause), false);
  }

  private void finishExchange(Response response, boolean reusable) {
    Request request = pendingRequest;
    pendingRequest = null;
    if (request != null) {
      owner.onResponse(this, request.getRequestId(), response, reusable);
    }
    if (!reusable) {
      close();
    }
  }
}
