package io.sunlog.node.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.sunlog.core.model.message.Lane;
import io.sunlog.node.codec.MalformedMessageException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The connections that carry one {@link SendStream}. A near peer gets one. A distant peer gets
 * several, because one congestion window is too small for the log when it is cold or packets are
 * lost (journal/separate-machines.md). The group closes with its first connection, and with any
 * that has recently carried segments, since the stream may then have a gap.
 *
 * <p>On the first connection, segments follow the handshake without waiting for the peer's, which
 * saves a round trip: the peer decodes none of them unless it accepts the handshake.
 */
final class ConnectionGroup {
  static final int MAX_CONNECTION_COUNT = 32;

  private static final long WINDOW_POLL_MILLIS = 2;
  private static final long CONNECT_RETRY_NANOS = Duration.ofSeconds(1).toNanos();

  /**
   * A peer that has not read a segment for this long has also let the first connection time out.
   */
  private static final long DELIVERY_TIME_NANOS = Connection.IDLE_TIMEOUT.plusSeconds(1).toNanos();

  private final TransportContext context;
  private final Handshake handshake;
  private final InetSocketAddress address;
  private final String description;
  private final Runnable closeListener;
  private final DuplicationPolicy duplication;
  private final SendStream stream;
  private final DeltaCodec deltaCodec = new DeltaCodec();
  private final List<OutboundConnection> connections = new ArrayList<>();
  private long peerBootId;
  private boolean distant;
  private int minConnectionCount = 1;
  private long nextConnectNanos;
  private boolean awaitingWindow;
  private boolean closed;

  /**
   * Creates a group, which {@link #addConnection} starts.
   *
   * @param handshake what each connection sends first
   * @param description names the connections in warnings
   */
  ConnectionGroup(
      TransportContext context,
      Handshake handshake,
      InetSocketAddress address,
      String description,
      Runnable closeListener) {
    this.context = context;
    this.handshake = handshake;
    this.address = address;
    this.description = description;
    this.closeListener = closeListener;
    this.duplication = new DuplicationPolicy(context::getRunningNanos);
    this.stream = new SendStream(OutboundLink.getCapacityBytes(handshake.lane()), duplication);
  }

  /** Returns 0 until the peer's handshake has arrived. */
  long getPeerBootId() {
    return peerBootId;
  }

  boolean isOpen() {
    return !connections.isEmpty() && connections.getFirst().isOpen();
  }

  /** Queues a copy of the encoded {@code message}, or returns false if the send buffer is full. */
  boolean offerMessage(ByteBuf message) {
    if (handshake.lane() != Lane.CONTROL) {
      return stream.offerFrame(message);
    }
    byte[] bytes = ByteBufUtil.getBytes(message);
    boolean queued = stream.offerFrame(deltaCodec.encodeDelta(bytes));
    if (queued) {
      deltaCodec.recordMessage(bytes);
    }
    return queued;
  }

  void writeQueuedFrames() {
    if (closed || awaitingWindow || !stream.hasQueuedBytes()) {
      return;
    }
    stream.writeQueuedBytes();
    if (distant && stream.hasQueuedBytes()) {
      // The kernel has no event for an acknowledgement.
      awaitingWindow = true;
      var _ =
          context.eventLoop.schedule(
              this::resumeWriting, WINDOW_POLL_MILLIS, TimeUnit.MILLISECONDS);
    }
  }

  /** Drives the timeouts, and adds connections one at a time, which spreads TLS handshakes. */
  void checkTimers() {
    if (context.isConnectionCheckDue()) {
      // Backwards, because a connection that closes removes itself.
      for (int index = connections.size() - 1; index >= 0 && !closed; index--) {
        connections.get(index).checkDelivery();
        connections.get(index).checkTimers();
      }
    }
    if (!closed
        && connections.size() < (awaitingWindow ? MAX_CONNECTION_COUNT : minConnectionCount)
        && connections.getLast().carriesSegments
        && context.getRunningNanos() >= nextConnectNanos) {
      addConnection();
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored") // addListener returns its receiver.
  void addConnection() {
    // On the event loop's thread, registration completes before it returns.
    ChannelFuture registration =
        Sockets.createClientBootstrap(context.eventLoop)
            .handler(new ChannelInboundHandlerAdapter())
            .register();
    if (!registration.isSuccess()) {
      context.reportWarning(description + " failed: no socket: " + registration.cause());
      handleFailure(connections.isEmpty());
      return;
    }
    Channel channel = registration.channel();
    Sockets.selectCongestionControl(channel);
    OutboundConnection connection = new OutboundConnection(channel, connections.isEmpty());
    connections.add(connection);
    channel.pipeline().addLast(connection);
    channel
        .connect(address)
        .addListener(
            result -> {
              if (!result.isSuccess()) {
                connection.abort(String.valueOf(result.cause().getMessage()));
              }
            });
  }

  void close() {
    if (!closed) {
      closed = true;
      List.copyOf(connections).forEach(Connection::disconnect);
      closeListener.run();
    }
  }

  /** The event loop's owner writes after each task, so that a failure stops the replica. */
  private void resumeWriting() {
    awaitingWindow = false;
  }

  private void handleFailure(boolean streamLost) {
    if (streamLost) {
      close();
    } else {
      nextConnectNanos = context.getRunningNanos() + CONNECT_RETRY_NANOS;
    }
  }

  private void measureDistance(Channel channel) {
    TcpState state = TcpState.readFrom(channel);
    if (state != null && state.roundTripMicros() >= context.distantRoundTripMicros) {
      distant = true;
      if (handshake.lane() == Lane.DATA) {
        // Their initial windows carry about 1 MB a second, which a new leader needs at once.
        minConnectionCount = (int) Math.min(4 + state.roundTripMicros() / 8000, 16);
      }
    }
  }

  private final class OutboundConnection extends Connection implements SendStream.Stripe {
    private final Channel channel;
    private final boolean first;
    private boolean carriesSegments;
    private long retransmissionCount;
    private long lastSegmentNanos;
    private boolean hasWrittenSegments;

    /** Whether the peer has all its segments, so that its failure leaves no gap in the stream. */
    private boolean delivered;

    OutboundConnection(Channel channel, boolean first) {
      super(context, channel, handshake.receiverId());
      this.channel = channel;
      this.first = first;
      if (!first) {
        markAdditional();
      }
    }

    @Override
    public int measureFreeBytes() {
      if (!isOpen() || hasIncompleteWrite()) {
        return 0;
      }
      TcpState state = distant ? TcpState.readFrom(channel) : null;
      if (state == null) {
        return MessageFrames.MAX_BODY_BYTES;
      }
      if (first) {
        // The others may be idle, and then report an old round trip.
        duplication.recordRoundTrip(state.roundTripMicros());
      }
      if (state.retransmissionCount() > retransmissionCount && handshake.lane() == Lane.DATA) {
        duplication.recordLoss();
      }
      retransmissionCount = state.retransmissionCount();
      // The headers of segments and TLS records must fit in the window too.
      long headerBytes = 64 + state.freeWindowBytes() / 256;
      return Math.clamp(state.freeWindowBytes() - headerBytes, 0, MessageFrames.MAX_BODY_BYTES);
    }

    @Override
    public void writeBytes(long offset, ByteBuf bytes) {
      lastSegmentNanos = context.getRunningNanos();
      delivered = false;
      hasWrittenSegments = true;
      writeFrames(Segments.encodeSegments(channel.alloc(), offset, bytes));
    }

    @Override
    String getDescription() {
      return description;
    }

    @Override
    void handleOpen() {
      sendHandshake(handshake);
      if (first) {
        joinStream();
      }
    }

    @Override
    @Nullable String checkHandshake(Handshake reply) {
      String mismatch = reply.findMismatch(context.localHandshake);
      if (mismatch == null) {
        mismatch =
            Handshake.describeMismatch("the replica id", reply.senderId(), handshake.receiverId());
      }
      return mismatch != null || first
          ? mismatch
          : Handshake.describeMismatch("the boot id", reply.bootId(), peerBootId);
    }

    @Override
    void handleHandshake(Handshake reply) {
      if (first) {
        peerBootId = reply.bootId();
        measureDistance(channel);
      } else {
        joinStream();
      }
    }

    @Override
    void handleRefusal(@Nullable Handshake reply) {
      disconnect();
    }

    @Override
    void handleSegment(ByteBuf body) {
      throw new MalformedMessageException("the accepting end may send only keepalives");
    }

    @Override
    void handleClose() {
      connections.remove(this);
      stream.removeStripe(this);
      handleFailure(first || (carriesSegments && !delivered));
    }

    private void checkDelivery() {
      delivered =
          delivered
              || (!first
                  && carriesSegments
                  && context.getRunningNanos() - lastSegmentNanos >= DELIVERY_TIME_NANOS
                  && !hasIncompleteWrite()
                  && (!hasWrittenSegments || TcpState.isAcknowledged(channel)));
    }

    private void joinStream() {
      carriesSegments = true;
      lastSegmentNanos = context.getRunningNanos();
      stream.addStripe(this);
    }
  }
}
