package io.sunlog.node.transport;

import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.ReferenceCountUtil;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;

/**
 * Bounds the TLS handshake work that unauthenticated connections cause on the protocol thread in
 * one tick. A connection beyond the bound stops reading, and waits for a later tick. Hosts take
 * turns, so that a flood from one does not delay the others.
 */
final class HandshakeLimiter {
  private static final int MAX_READS_PER_TICK = 8;

  /**
   * By host in the order of their turns, then oldest first. It is bounded by {@link
   * InboundConnections#MAX_UNIDENTIFIED_COUNT}.
   */
  private final SequencedMap<String, SequencedMap<ChannelHandlerContext, List<Object>>>
      deferredInput = new LinkedHashMap<>();

  private int remainingReadCount = MAX_READS_PER_TICK;

  /** Returns the handler that precedes {@code tls} in its pipeline. */
  ChannelHandler createHandler(SslHandler tls) {
    return new ChannelInboundHandlerAdapter() {
      private String host = "";

      @Override
      public void handlerAdded(ChannelHandlerContext context) {
        host = Sockets.getRemoteHost(context.channel());
      }

      @Override
      public void channelRead(ChannelHandlerContext context, Object input) {
        if (tls.handshakeFuture().isDone()) {
          context.fireChannelRead(input);
        } else if (remainingReadCount > 0) {
          remainingReadCount--;
          context.fireChannelRead(input);
        } else {
          deferredInput
              .computeIfAbsent(host, _ -> new LinkedHashMap<>())
              .computeIfAbsent(context, _ -> new ArrayList<>())
              .add(input);
          context.channel().config().setAutoRead(false);
        }
      }

      @Override
      public void channelReadComplete(ChannelHandlerContext context) {
        // SslHandler would request another read.
        if (context.channel().config().isAutoRead()) {
          context.fireChannelReadComplete();
        }
      }

      @Override
      public void handlerRemoved(ChannelHandlerContext context) {
        var connections = deferredInput.get(host);
        List<Object> input = connections == null ? null : connections.remove(context);
        if (input != null) {
          input.forEach(ReferenceCountUtil::release);
          deferredInput.remove(host, Map.of());
        }
      }
    };
  }

  void startTick() {
    remainingReadCount = MAX_READS_PER_TICK;
    while (remainingReadCount > 0 && !deferredInput.isEmpty()) {
      var turn = deferredInput.pollFirstEntry();
      var oldest = turn.getValue().pollFirstEntry();
      if (!turn.getValue().isEmpty()) {
        deferredInput.putLast(turn.getKey(), turn.getValue());
      }
      ChannelHandlerContext context = oldest.getKey();
      if (context.channel().isOpen()) {
        remainingReadCount--;
        context.channel().config().setAutoRead(true);
        oldest.getValue().forEach(context::fireChannelRead);
        context.fireChannelReadComplete();
      } else {
        oldest.getValue().forEach(ReferenceCountUtil::release);
      }
    }
  }
}
