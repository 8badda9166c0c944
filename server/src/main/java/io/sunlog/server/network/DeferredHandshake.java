package io.sunlog.server.network;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import java.io.ByteArrayOutputStream;

/**
 * Holds the first input of a TLS connection until its turn in the {@link HandshakeQueue}, and then
 * leaves the pipeline. The socket is still read, so a caller that gives up costs no handshake.
 */
final class DeferredHandshake extends ChannelInboundHandlerAdapter implements Runnable {
  /** One TLS record. A longer ClientHello is passed on at once. */
  private static final int MAX_INPUT_BYTES = 16 << 10;

  private final Channel channel;
  private final HandshakeQueue queue;
  private final MemoryAccount.Charge charge;

  /** A copy, since the socket's buffers are larger than their content. */
  private final ByteArrayOutputStream heldInput = new ByteArrayOutputStream(0);

  DeferredHandshake(Channel channel, MemoryAccount account, HandshakeQueue queue) {
    this.channel = channel;
    this.queue = queue;
    charge = account.createTransferCharge();
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    queue.addHandshake(this);
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    queue.removeHandshake(this);
    charge.setBytes(0);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf input = (ByteBuf) message;
    heldInput.writeBytes(ByteBufUtil.getBytes(input));
    input.release();
    charge.setBytes(heldInput.size());
    if (heldInput.size() > MAX_INPUT_BYTES) {
      run();
    }
  }

  /** A client cannot finish a handshake without sending more. */
  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof ChannelInputShutdownEvent) {
      charge.getAccount().closeConnection();
    } else {
      context.fireUserEventTriggered(event);
    }
  }

  @Override
  public void run() {
    if (channel.isActive() && !charge.getAccount().isClosed()) {
      channel
          .pipeline()
          .remove(this)
          .fireChannelRead(Unpooled.wrappedBuffer(heldInput.toByteArray()))
          .fireChannelReadComplete();
    }
  }
}
