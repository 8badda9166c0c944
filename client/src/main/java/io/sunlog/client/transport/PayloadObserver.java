package io.sunlog.client.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;

/**
 * Reports payload when a socket reads it. gRPC reports only complete HTTP/2 frames, and on a slow
 * link a frame of 16 KiB outlasts the liveness timeout.
 */
final class PayloadObserver extends ChannelInboundHandlerAdapter {
  /**
   * Less than a full TCP segment, and more than the HTTP/2 control frames that the transport of an
   * unresponsive replica still sends.
   */
  private static final int MIN_PAYLOAD_BYTES = 512;

  private final Runnable listener;

  /** The bytes of the present read loop. */
  private long byteCount;

  PayloadObserver(Runnable listener) {
    this.listener = listener;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    if (message instanceof ByteBuf buffer) {
      byteCount += buffer.readableBytes();
    }
    context.fireChannelRead(message);
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    if (byteCount >= MIN_PAYLOAD_BYTES) {
      listener.run();
    }
    byteCount = 0;
    context.fireChannelReadComplete();
  }
}
