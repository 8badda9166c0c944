package io.sunlog.server.http;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.channel.socket.DuplexChannel;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.ReferenceCountUtil;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/**
 * Closes a connection in stages (RFC 9112, section 9.6): it shuts down the output, and discards
 * input until the client closes. Input to a closed socket causes a reset, and a client that is
 * still sending would get that in place of its last response.
 */
@SuppressWarnings("FutureReturnValueIgnored") // The timeout closes the channel after any failure.
final class LingeringClose extends ChannelInboundHandlerAdapter {
  private static final int TIMEOUT_SECONDS = 5;

  private LingeringClose() {}

  /** Starts to close {@code channel}, whose output has been flushed. */
  static void closeChannel(Channel channel) {
    if (!(channel instanceof DuplexChannel socket)
        || !socket.isActive()
        || socket.isInputShutdown()) {
      channel.close();
      return;
    }
    Future<?> timeout =
        socket.eventLoop().schedule(() -> socket.close(), TIMEOUT_SECONDS, TimeUnit.SECONDS);
    socket.closeFuture().addListener(_ -> timeout.cancel(false));
    socket.pipeline().addFirst(new LingeringClose());
    socket.config().setAutoRead(true);
    SslHandler tls = socket.pipeline().get(SslHandler.class);
    ChannelFuture closeNotify = tls == null ? socket.newSucceededFuture() : tls.closeOutbound();
    closeNotify.addListener(_ -> socket.shutdownOutput());
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    ReferenceCountUtil.release(message);
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof ChannelInputShutdownEvent) {
      context.close();
    }
  }
}
