package io.sunlog.bench.relay;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.channel.socket.SocketChannel;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** An accepted socket, the socket to its target, and a delay line each way, on one event loop. */
@SuppressWarnings("FutureReturnValueIgnored") // Channel failures arrive as pipeline events.
final class RelayConnection {
  private static final Logger LOGGER = LoggerFactory.getLogger(RelayConnection.class);
  private static final WriteBufferWaterMark WATER_MARK =
      new WriteBufferWaterMark(256 << 10, 512 << 10);

  private final SocketChannel accepted;
  private final DelayLine forwardLine;
  private final DelayLine returnLine;
  private final Set<RelayConnection> openConnections;
  private boolean connectStarted;
  private int openSocketCount = 1;

  RelayConnection(
      SocketChannel accepted,
      Link forwardLink,
      Link returnLink,
      LatenessRecorder recorder,
      Set<RelayConnection> openConnections) {
    this.accepted = accepted;
    this.forwardLine = new DelayLine(forwardLink, accepted.eventLoop(), recorder);
    this.returnLine = new DelayLine(returnLink, accepted.eventLoop(), recorder);
    this.openConnections = openConnections;
  }

  void startForwarding(InetSocketAddress target) {
    openConnections.add(this);
    configureSocket(accepted);
    accepted.pipeline().addLast(new SocketHandler(forwardLine, returnLine));
    forwardLine.setSource(accepted);
    returnLine.setDestination(accepted);
    // The target's socket counts from now, so that a connection that is closed early stays
    // registered until its bytes have been forwarded.
    openSocketCount++;
    forwardLine.enqueueConnect(() -> connectTarget(target));
  }

  /** Applies changed link conditions. May be called from any thread. */
  void resumeForwarding() {
    accepted
        .eventLoop()
        .execute(
            () -> {
              forwardLine.resumeForwarding();
              returnLine.resumeForwarding();
            });
  }

  private void connectTarget(InetSocketAddress target) {
    connectStarted = true;
    ChannelFuture connect =
        new Bootstrap()
            .group(accepted.eventLoop())
            .channel(accepted.getClass())
            .handler(new SocketHandler(returnLine, forwardLine))
            .connect(target);
    connect.addListener(
        _ -> {
          if (connect.isSuccess()) {
            SocketChannel channel = (SocketChannel) connect.channel();
            configureSocket(channel);
            returnLine.setSource(channel);
            forwardLine.setDestination(channel);
          } else {
            handleSocketClosed(returnLine, forwardLine);
          }
        });
  }

  private static void configureSocket(SocketChannel channel) {
    channel.config().setTcpNoDelay(true).setWriteBufferWaterMark(WATER_MARK);
    channel.config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, true);
  }

  /** True while a cut holds back the connect, so that the target knows nothing of this socket. */
  private boolean isConnectCut() {
    return !connectStarted && forwardLine.isCut();
  }

  private void handleSocketClosed(DelayLine outgoingLine, DelayLine incomingLine) {
    incomingLine.discardAll();
    openSocketCount--;
    if (isConnectCut()) {
      // In a real partition, the target never sees a connect that was abandoned.
      outgoingLine.discardAll();
      openSocketCount--;
    } else {
      outgoingLine.enqueueClose(Channel::close);
    }
    if (openSocketCount == 0) {
      openConnections.remove(this);
    }
  }

  private static void closeIfShutDown(SocketChannel channel) {
    if (channel.isShutdown()) {
      channel.close();
    }
  }

  /** Feeds the events of one of the two sockets to the delay lines. */
  private final class SocketHandler extends SimpleChannelInboundHandler<ByteBuf> {
    private final DelayLine outgoingLine;
    private final DelayLine incomingLine;

    SocketHandler(DelayLine outgoingLine, DelayLine incomingLine) {
      this.outgoingLine = outgoingLine;
      this.incomingLine = incomingLine;
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf bytes) {
      outgoingLine.enqueueBytes(bytes, context.channel());
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
      incomingLine.updateBackpressure();
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
      if (!(event instanceof ChannelInputShutdownEvent)) {
        return;
      }
      if (isConnectCut()) {
        context.close();
        return;
      }
      outgoingLine.enqueueClose(
          destination ->
              destination.shutdownOutput().addListener(_ -> closeIfShutDown(destination)));
      closeIfShutDown((SocketChannel) context.channel());
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      handleSocketClosed(outgoingLine, incomingLine);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
      if (!(failure instanceof IOException)) {
        LOGGER.error("Closing {}", context.channel(), failure);
      }
      context.close();
    }
  }
}
